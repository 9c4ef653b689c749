package dev.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Sends requests, and repeats them on other nodes where that is safe. Blocks. Thread-safe. */
final class Transport implements AutoCloseable {
  /** The body of a 200 response, or the failure that another response means. */
  private record Reply<T>(@Nullable T body, String problem) {}

  /** One failed attempt. */
  private static final class AttemptException extends Exception {
    private static final long serialVersionUID = 1;

    final int status;
    final boolean retryable;
    final boolean ambiguous;
    final long retryAfterMs;

    AttemptException(int status, String message, long retryAfterMs) {
      super(message, null, false, false);
      this.status = status;
      this.retryAfterMs = retryAfterMs;
      ambiguous = status >= 500;
      retryable = ambiguous || status == 429 || status == 408;
    }

    AttemptException(String url, Throwable cause) {
      super(url + ": " + describeFailure(cause), cause, false, false);
      status = 0;
      retryAfterMs = 0;
      ambiguous =
          !(cause instanceof ConnectException
              || cause instanceof HttpConnectTimeoutException
              || cause instanceof SSLHandshakeException);
      retryable = true;
    }
  }

  private static final int MAX_CONCURRENT_REQUESTS = 256;
  private static final long MAX_BACKOFF_MS = 1000;

  private static final long LEADER_CHECK_MS = 500;

  private final HttpClient http;
  private final NodeDirectory nodes;
  private final Supplier<String> token;
  private final Duration requestTimeout;
  private final Duration retryTimeout;
  private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUESTS, true);
  private volatile boolean closed;

  Transport(
      HttpClient http,
      NodeDirectory nodes,
      Supplier<String> token,
      Duration requestTimeout,
      Duration retryTimeout) {
    this.http = http;
    this.nodes = nodes;
    this.token = token;
    this.requestTimeout = requestTimeout;
    this.retryTimeout = retryTimeout;
  }

  /** Returns a transport on the same connections that makes one attempt for each request. */
  Transport withSingleAttempt(Duration timeout) {
    return new Transport(http, nodes, token, timeout, Duration.ZERO);
  }

  JsonNode fetchJson(Request request) {
    return ClientJson.parseTree(fetchText(request));
  }

  String fetchText(Request request) {
    return sendWithRetries(request, () -> BodySubscribers.ofString(UTF_8)).body();
  }

  /** Returns once the headers have arrived. */
  Response<InputStream> openStream(Request request) {
    return sendWithRetries(request, BodySubscribers::ofInputStream);
  }

  void markFailed(String url) {
    nodes.markFailed(url);
  }

  @Override
  public void close() {
    closed = true;
    http.shutdownNow();
  }

  /** A 200 response from the node at {@code url}. */
  record Response<T>(String url, HttpHeaders headers, T body) {}

  private <T> Response<T> sendWithRetries(Request request, Supplier<BodySubscriber<T>> reader) {
    long startNs = System.nanoTime();
    boolean ambiguous = false;
    try {
      for (int attempt = 0; ; attempt++) {
        if (closed) {
          throw new SuretyException(0, "The client is closed", ambiguous, null);
        }
        try {
          return sendOnce(request, reader);
        } catch (AttemptException e) {
          // The cluster refuses content for good, so it also refused every earlier attempt.
          boolean contentRefused = SuretyException.isContentRefused(e.status);
          ambiguous = (ambiguous && !contentRefused) || e.ambiguous;
          long delayMs = Math.max(e.retryAfterMs, computeBackoffMs(attempt));
          long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
          if (!e.retryable
              || (ambiguous && !request.idempotent())
              || elapsedMs + delayMs > retryTimeout.toMillis()) {
            throw new SuretyException(
                e.status,
                String.valueOf(e.getMessage()),
                ambiguous && !request.method().equals("GET"),
                e.getCause());
          }
          Thread.sleep(delayMs);
        }
      }
    } catch (InterruptedException e) {
      throw SuretyException.createInterrupted(e, true);
    }
  }

  private <T> Response<T> sendOnce(Request request, Supplier<BodySubscriber<T>> reader)
      throws AttemptException, InterruptedException {
    requestPermits.acquire();
    try {
      String url = nodes.selectNode(request.stream());
      HttpResponse<Reply<T>> response = exchangeMessages(url, request, reader);
      T body = response.body().body();
      if (body != null) {
        return new Response<>(url, response.headers(), body);
      }
      int status = response.statusCode();
      if (status >= 500) {
        nodes.markFailed(url);
      }
      // After a 503 the next attempt goes to another node, so only a 429 delays it.
      String retryAfter = response.headers().firstValue("retry-after").orElse("");
      long retryAfterMs =
          status == 429 && retryAfter.matches("\\d{1,4}") ? 1000L * Long.parseLong(retryAfter) : 0;
      throw new AttemptException(
          status, describeProblem(url, status, response.body().problem()), retryAfterMs);
    } finally {
      requestPermits.release();
    }
  }

  private <T> HttpResponse<Reply<T>> exchangeMessages(
      String url, Request request, Supplier<BodySubscriber<T>> reader)
      throws AttemptException, InterruptedException {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(url + request.target()))
            .method(request.method(), BodyPublishers.ofByteArray(request.body().bytes))
            .header("authorization", "Bearer " + token.get());
    request.headers().forEach(builder::header);
    CompletableFuture<HttpResponse<Reply<T>>> response =
        http.sendAsync(
            builder.build(),
            head ->
                head.statusCode() == 200
                    ? BodySubscribers.mapping(reader.get(), body -> new Reply<>(body, ""))
                    : BodySubscribers.mapping(
                        BodySubscribers.ofString(UTF_8), text -> new Reply<T>(null, text)));
    try {
      // HttpRequest's own timeout would not cover a stalled body.
      return waitForResponse(response, url, request.stream());
    } catch (ExecutionException | TimeoutException e) {
      nodes.markFailed(url);
      throw new AttemptException(url, e.getCause() == null ? e : e.getCause());
    } finally {
      response.cancel(true);
    }
  }

  /** Gives up early on a node that was the stream's leader and no longer is: it may be paused. */
  private <T> T waitForResponse(CompletableFuture<T> response, String url, @Nullable String stream)
      throws ExecutionException, InterruptedException, TimeoutException {
    boolean sentToLeader = url.equals(nodes.findLeader(stream));
    long remainingMs = requestTimeout.toMillis();
    while (true) {
      try {
        return response.get(Math.min(remainingMs, LEADER_CHECK_MS), TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        remainingMs -= LEADER_CHECK_MS;
        if (remainingMs <= 0 || (sentToLeader && !url.equals(nodes.findLeader(stream)))) {
          throw e;
        }
      }
    }
  }

  private static long computeBackoffMs(int attempt) {
    long ceilingMs = Math.min(MAX_BACKOFF_MS, 10L << Math.min(attempt, 16));
    return ThreadLocalRandom.current().nextLong(ceilingMs / 2, ceilingMs);
  }

  private static String describeProblem(String url, int status, String body) {
    String fallback = url + ": HTTP status " + status;
    try {
      return ClientJson.parseTree(body).path("detail").asText(fallback);
    } catch (SuretyException e) {
      return fallback;
    }
  }

  private static String describeFailure(Throwable failure) {
    return switch (failure) {
      case ConnectException ignored -> "cannot connect";
      case TimeoutException ignored -> "no response in time";
      case SSLHandshakeException e ->
          "TLS handshake failed; check the certificate authority and the host name: "
              + e.getMessage();
      case IOException e ->
          "the connection ended without a response; if that persists, check the URL's port, and http against https: "
              + e;
      default -> failure.toString();
    };
  }
}
