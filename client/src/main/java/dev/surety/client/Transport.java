package dev.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.protocol.RequestChecksum;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends requests, and repeats them on other nodes where that is safe. Blocks. Thread-safe. */
final class Transport implements AutoCloseable {
  /** The body of a 200 response, or the text of another response. */
  record Reply<T>(@Nullable T body, String problem) {}

  /**
   * A 200 response from the node at {@code url}.
   *
   * @param hasAmbiguousCopy whether another attempt of the request may take effect too
   */
  record Response<T>(String url, HttpHeaders headers, T body, boolean hasAmbiguousCopy) {}

  /** How to read a body, and how to release that of an attempt which another one has overtaken. */
  record BodyType<T>(Supplier<BodySubscriber<T>> createReader, Consumer<T> discardBody) {}

  static final BodyType<String> TEXT =
      new BodyType<>(() -> BodySubscribers.ofString(UTF_8), text -> {});
  private static final BodyType<InputStream> STREAM =
      new BodyType<>(BodySubscribers::ofInputStream, Transport::closeBody);

  private static final int MAX_CONCURRENT_REQUESTS = 256;
  private static final Duration LOOKUP_INTERVAL = Duration.ofSeconds(1);

  private final HttpClient http;
  private final NodeDirectory nodes;
  private final Supplier<String> token;
  private final Duration requestTimeout;
  private final Duration retryTimeout;
  private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUESTS, true);
  private final UploadLimiter uploads = new UploadLimiter();
  private final AtomicBoolean isLookingUp = new AtomicBoolean();
  private final AtomicLong unansweredBytes = new AtomicLong();
  private final AtomicBoolean closed;

  Transport(
      HttpClient http,
      NodeDirectory nodes,
      Supplier<String> token,
      Duration requestTimeout,
      Duration retryTimeout) {
    this(http, nodes, token, requestTimeout, retryTimeout, new AtomicBoolean());
  }

  private Transport(
      HttpClient http,
      NodeDirectory nodes,
      Supplier<String> token,
      Duration requestTimeout,
      Duration retryTimeout,
      AtomicBoolean closed) {
    this.closed = closed;
    this.http = http;
    this.nodes = nodes;
    this.token = token;
    this.requestTimeout = requestTimeout;
    this.retryTimeout = retryTimeout;
  }

  /** Returns a transport on the same connections, with its own limit of requests in flight. */
  Transport withTimeout(Duration timeout) {
    return new Transport(http, nodes, token, timeout, timeout, closed);
  }

  /** Sends a request that a node holds for up to {@code timeout}. It delays no other request. */
  JsonNode fetchAfterWait(Request request, Duration timeout) {
    return new Transport(
            http, nodes, token, requestTimeout.plus(timeout), retryTimeout.plus(timeout), closed)
        .fetchJson(request.withQuery("timeout", timeout.toMillis() + "ms"));
  }

  JsonNode fetchJson(Request request) {
    return ClientJson.parseTree(fetchText(request));
  }

  String fetchText(Request request) {
    return fetchResponse(request, System.nanoTime()).body();
  }

  /** The retry timeout counts from {@code startNs}. */
  Response<String> fetchResponse(Request request, long startNs) {
    return executeRequest(request, TEXT, startNs);
  }

  /** Returns once the headers have arrived. */
  Response<InputStream> openStream(Request request) {
    return executeRequest(request, STREAM, System.nanoTime());
  }

  /** Asks for the partition count in the background, unless it is known or being asked for. */
  void startPartitionCountLookup() {
    if (nodes.hasPartitionCount() || !isLookingUp.compareAndSet(false, true)) {
      return;
    }
    Thread.startVirtualThread(
        () -> {
          try {
            Request request = Request.create("GET", "cluster", "leaders");
            nodes.setPartitionCount(fetchJson(request).path("leaders").size());
          } catch (RuntimeException e) {
            // The appends report their own failures, and a response to one names the count too.
            LockSupport.parkNanos(LOOKUP_INTERVAL.toNanos());
          } finally {
            isLookingUp.set(false);
          }
        });
  }

  NodeDirectory getNodes() {
    return nodes;
  }

  /** Returns the size of the bodies of all attempts in flight. */
  long getUnansweredBytes() {
    return unansweredBytes.get();
  }

  long getRequestTimeoutMs() {
    return requestTimeout.toMillis();
  }

  long getRetryTimeoutMs() {
    return retryTimeout.toMillis();
  }

  boolean isClosed() {
    return closed.get();
  }

  @Override
  public void close() {
    closed.set(true);
    http.shutdownNow();
  }

  /** Starts one attempt, which has no timeout. */
  <T> CompletableFuture<HttpResponse<Reply<T>>> sendRequest(
      String url, Request request, BodyType<T> bodyType) {
    return sendRequest(url, request, bodyType, () -> {});
  }

  /** Runs {@code onProgress} whenever a part of a 200 response's body arrives. */
  <T> CompletableFuture<HttpResponse<Reply<T>>> sendRequest(
      String url, Request request, BodyType<T> bodyType, Runnable onProgress) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(url + request.target()))
            .method(request.method(), BodyPublishers.ofByteArray(request.body().bytes))
            .header("authorization", "Bearer " + token.get());
    request.headers().forEach(builder::header);
    if (request.body().bytes.length > 0) {
      builder.header(
          RequestChecksum.HEADER,
          RequestChecksum.computeChecksum(request.target(), request.body().bytes));
    }
    long sentNs = System.nanoTime();
    var response =
        http.sendAsync(
            builder.build(),
            head -> {
              nodes.getHealth(url).recordResponse(sentNs);
              return head.statusCode() == 200
                  ? BodySubscribers.mapping(
                      new ProgressSubscriber<>(bodyType.createReader.get(), onProgress),
                      body -> new Reply<>(body, ""))
                  : BodySubscribers.mapping(
                      BodySubscribers.ofString(UTF_8), text -> new Reply<T>(null, text));
            });
    int byteCount = request.body().bytes.length;
    unansweredBytes.addAndGet(byteCount);
    response.whenComplete((value, error) -> unansweredBytes.addAndGet(-byteCount));
    return response;
  }

  static void closeBody(Closeable body) {
    try {
      body.close();
    } catch (IOException e) {
      // The connection is abandoned either way.
    }
  }

  private <T> Response<T> executeRequest(Request request, BodyType<T> bodyType, long startNs) {
    try {
      return new RequestExecution<>(this, request, bodyType, startNs)
          .runAttempts(requestPermits, uploads);
    } catch (InterruptedException e) {
      throw SuretyException.createInterrupted(e, true);
    }
  }
}
