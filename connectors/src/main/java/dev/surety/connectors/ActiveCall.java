package dev.surety.connectors;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_NOT_SENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;

import dev.surety.core.port.Clock;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ResourceBudget;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.ProviderRequest;
import dev.surety.sdk.connector.ProviderResponse;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.ContextInternal;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One exchange, from the wait for a connection to its evidence. Confined to one event loop. */
final class ActiveCall implements ConnectionPool.Waiter {
  static final int MAX_RESPONSE_BYTES = 8 << 20;

  private static final Pattern TRACEPARENT =
      Pattern.compile("[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}");
  private static final Pattern TRACESTATE = Pattern.compile("[!-~][ -~]{0,511}");
  private static final Pattern KEEP_ALIVE_TIMEOUT = Pattern.compile("(?i)\\btimeout=(\\d{1,9})");
  private static final Set<EvidenceKind> NEGATIVE_KINDS =
      Set.of(EvidenceKind.EVIDENCE_KIND_ABSENT, EvidenceKind.EVIDENCE_KIND_MORE_PAGES);
  private static final RequestOptions NO_REDIRECTS = new RequestOptions().setFollowRedirects(false);

  private final ContextInternal context;
  private final Clock clock;
  private final ConnectionPool pool;
  private final ProviderCall call;
  private final Endpoint endpoint;
  private final Exchange exchange;
  private final Consumer<Evidence> onEvidence;
  private final long startNs;
  private final SendLease lease;
  private final ReplyReservation reservation;
  private @Nullable ScheduledFuture<?> timeout;
  private @Nullable PooledConnection connection;
  private @Nullable Future<Void> requestWritten;
  private @Nullable Buffer responseBody;
  private @Nullable JsonAbridger abridger;
  private boolean readingPaused;
  private boolean writeStarted;
  private boolean responseStarted;
  private boolean finished;

  ActiveCall(
      ContextInternal context,
      Clock clock,
      ConnectionPool pool,
      KillDeadlines killDeadlines,
      ProviderCall call,
      Endpoint endpoint,
      Exchange exchange,
      Consumer<Evidence> onEvidence) {
    this.context = context;
    this.clock = clock;
    this.pool = pool;
    this.call = call;
    this.endpoint = endpoint;
    this.exchange = exchange;
    this.onEvidence = onEvidence;
    reservation = new ReplyReservation(pool.getBudgets());
    lease = new SendLease(call, clock, killDeadlines);
    startNs = clock.getMonotonicNs();
  }

  void start() {
    startTimeout();
    pool.acquireConnection(this, startNs);
  }

  private void startTimeout() {
    long timeoutMs = call.provider().getCallTimeoutMs();
    timeout =
        context
            .nettyEventLoop()
            .schedule(
                () -> failCall("call_timeout of " + timeoutMs + "ms elapsed"),
                timeoutMs,
                TimeUnit.MILLISECONDS);
  }

  @Override
  public void onConnection(PooledConnection acquired) {
    connection = acquired;
    acquired
        .createRequest(context, NO_REDIRECTS)
        .onComplete(request -> writeRequest(acquired, request), this::onError);
  }

  @Override
  public void onConnectionFailure(String message) {
    failCall(message);
  }

  private void writeRequest(PooledConnection acquired, HttpClientRequest request) {
    request.exceptionHandler(this::onError);
    if (finished) {
      return;
    }
    try {
      ProviderRequest source = exchange.request();
      request.setMethod(HttpMethod.valueOf(source.getMethod()));
      request.setURI(endpoint.resolvePath(source.getPath()));
      request.putHeader(HttpHeaders.USER_AGENT, "surety");
      source.getHeaders().forEach(request::putHeader);
      addTraceContext(request, call.obligation());
      request.response().onComplete(this::readResponse, this::onError);
      boolean bodyless = source.getBody().isEmpty() && source.getMethod().equals("GET");
      Buffer body = bodyless ? null : Buffer.buffer(source.getBody());

      long waitedMs = (clock.getMonotonicNs() - startNs) / 1_000_000;
      if (!acquired.isOpen()) {
        failCall("the connection closed");
      } else if (waitedMs > call.provider().getCallTimeoutMs() / 2) {
        // A request without time for its response would only create a doubt.
        failCall("no connection was available within half of call_timeout");
      } else if (!call.tryStartPermit().getAsBoolean()) {
        failCall("the rate-limit permit was revoked");
      } else if (!lease.tryStartWrite()) {
        failCall("the send lease ended");
      } else {
        writeStarted = true;
        requestWritten = body == null ? request.end() : request.end(body);
        watchWrite(requestWritten);
      }
    } catch (RuntimeException e) {
      onError(e);
    }
  }

  private void watchWrite(Future<Void> written) {
    long callTimeoutNs = TimeUnit.MILLISECONDS.toNanos(call.provider().getCallTimeoutMs());
    written.onComplete(
        ignored -> {
          if (responseStarted) {
            lease.release();
          } else {
            lease.finishWrite(startNs + callTimeoutNs);
          }
        });
    if (!written.isComplete() && lease.getWriteTimeoutNs() < callTimeoutNs) {
      ScheduledFuture<?> writeTimeout =
          context
              .nettyEventLoop()
              .schedule(
                  () -> failCall("the request was not written before its deadline"),
                  lease.getWriteTimeoutNs(),
                  TimeUnit.NANOSECONDS);
      written.onComplete(ignored -> writeTimeout.cancel(false));
    }
  }

  /** A client supplied these values, and a malformed one must not fail the call. */
  private static void addTraceContext(HttpClientRequest request, ObligationRecorded obligation) {
    String traceparent = obligation.getTraceparent();
    if (!traceparent.isEmpty() && TRACEPARENT.matcher(traceparent).matches()) {
      request.putHeader("traceparent", traceparent);
      if (TRACESTATE.matcher(obligation.getTracestate()).matches()) {
        request.putHeader("tracestate", obligation.getTracestate());
      }
    }
  }

  private void readResponse(HttpClientResponse response) {
    responseStarted = true;
    if (requestWritten != null && requestWritten.isComplete()) {
      lease.release();
    }
    response.exceptionHandler(this::onError);
    response.handler(chunk -> readChunk(response, chunk));
    response.endHandler(ignored -> completeCall(response, isConnectionReusable(response)));
  }

  private void readChunk(HttpClientResponse response, Buffer chunk) {
    if (finished) {
      return;
    }
    if (abridger != null) {
      responseBody = abridger.appendChunk(chunk);
    } else {
      responseBody = responseBody == null ? chunk : responseBody.appendBuffer(chunk);
      if (responseBody.length() > MAX_RESPONSE_BYTES) {
        abridger = new JsonAbridger();
        responseBody = abridger.appendChunk(responseBody);
      }
    }
    if (responseBody.length() > MAX_RESPONSE_BYTES) {
      failCall(
          "the body of the HTTP %d response exceeds %d bytes"
              .formatted(response.statusCode(), MAX_RESPONSE_BYTES));
    } else if (!readingPaused && !reservation.tryAdmit(response, responseBody.length())) {
      setReadingPaused(true);
      awaitMemory(response);
    }
  }

  private void awaitMemory(HttpClientResponse response) {
    if (finished) {
      return;
    }
    if (reservation.tryAdmit(response, Objects.requireNonNull(responseBody).length())) {
      setReadingPaused(false);
    } else {
      context.setTimer(ResourceBudget.RETRY_INTERVAL_MS, id -> awaitMemory(response));
    }
  }

  /** Once the request is written, a wait for this node's memory must not create a doubt. */
  private void setReadingPaused(boolean paused) {
    readingPaused = paused;
    Objects.requireNonNull(connection).setReading(!paused);
    ScheduledFuture<?> current = Objects.requireNonNull(timeout);
    if (paused && requestWritten != null && requestWritten.succeeded()) {
      current.cancel(false);
    } else if (current.isCancelled() && !finished) {
      startTimeout();
    }
  }

  private boolean isConnectionReusable(HttpClientResponse response) {
    String options = response.getHeader(HttpHeaders.CONNECTION);
    return requestWritten != null
        && requestWritten.succeeded()
        && response.statusCode() >= 200 // Otherwise the final response is still to come.
        && response.version() == HttpVersion.HTTP_1_1
        && (options == null || !options.toLowerCase(Locale.ROOT).contains("close"));
  }

  private void completeCall(HttpClientResponse response, boolean reusable) {
    if (!markFinished()) {
      return;
    }
    Evidence evidence = readEvidence(response);
    if (abridger != null && NEGATIVE_KINDS.contains(evidence.getKind())) {
      String message = "a body over " + MAX_RESPONSE_BYTES + " bytes cannot prove an absence";
      evidence =
          EvidenceMessages.createEvidence(EVIDENCE_KIND_UNKNOWN, message, endpoint.redactor())
              .build();
    }
    if (!reusable || connection == null) {
      reportAfterAbort(evidence);
      return;
    }
    try {
      onEvidence.accept(evidence);
    } finally {
      // Vert.x defers a flush on a connection that it is reading from. Releasing last keeps the
      // callback's work from running between the next call's lease check and its write.
      pool.releaseConnection(connection, parseKeepAliveSeconds(response));
    }
  }

  /** Returns -1 if the response announces no idle timeout. */
  private static int parseKeepAliveSeconds(HttpClientResponse response) {
    String header = response.getHeader(HttpHeaders.KEEP_ALIVE);
    if (header == null) {
      return -1;
    }
    Matcher timeout = KEEP_ALIVE_TIMEOUT.matcher(header);
    return timeout.find() ? Integer.parseInt(timeout.group(1)) : -1;
  }

  private Evidence readEvidence(HttpClientResponse response) {
    String body = responseBody == null ? "" : responseBody.toString();
    responseBody = null; // An idle connection may still refer to this call.
    var reply = new ProviderResponse(response.statusCode(), response::getHeader, body);
    try {
      return EvidenceMessages.toMessage(
          exchange.responseReader().apply(reply), reply, endpoint.redactor(), clock.getWallMs());
    } catch (Exception | LinkageError | StackOverflowError | AssertionError e) {
      String message =
          "the connector cannot read the HTTP " + reply.getStatus() + " response: " + e;
      return EvidenceMessages.createEvidence(EVIDENCE_KIND_UNKNOWN, message, endpoint.redactor())
          .build();
    }
  }

  private void onError(Throwable error) {
    failCall(error.getMessage() == null ? error.toString() : error.getMessage());
  }

  private void failCall(String message) {
    if (markFinished()) {
      pool.removeWaiter(this);
      reportAfterAbort(
          EvidenceMessages.createEvidence(
                  writeStarted ? EVIDENCE_KIND_UNKNOWN : EVIDENCE_KIND_NOT_SENT,
                  endpoint + ": " + message,
                  endpoint.redactor())
              .build());
    }
  }

  private void reportAfterAbort(Evidence evidence) {
    if (connection != null) {
      connection.abort();
    }
    // The JDK closes a registered socket in its next selection, which precedes a timer.
    context.setTimer(
        1,
        id -> {
          lease.release();
          onEvidence.accept(evidence);
        });
  }

  /** Returns false if the call has finished before. */
  private boolean markFinished() {
    if (timeout != null) {
      timeout.cancel(false);
    }
    boolean first = !finished;
    finished = true;
    reservation.releaseMemory();
    if (readingPaused) {
      setReadingPaused(false);
    }
    return first;
  }
}
