package dev.surety.connectors;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_NOT_SENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;

import dev.surety.core.port.Clock;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ResourceBudget;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.ProviderResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One exchange, from the wait for a connection to its evidence. Confined to one event loop. */
final class ActiveCall implements ConnectionPool.Waiter, PooledConnection.ResponseListener {
  static final int MAX_RESPONSE_BYTES = 8 << 20;

  /** Parsing a larger body on the event loop would delay every partition of that loop. */
  private static final int MAX_INLINE_PARSE_BYTES = 32 << 10;

  /** Deflate can expand its input a thousand times. */
  private static final int MAX_INLINE_COMPRESSED_BYTES = 1 << 10;

  private static final Pattern KEEP_ALIVE_TIMEOUT = Pattern.compile("(?i)\\btimeout=(\\d{1,9})");
  private static final Set<EvidenceKind> NEGATIVE_KINDS =
      Set.of(EvidenceKind.EVIDENCE_KIND_ABSENT, EvidenceKind.EVIDENCE_KIND_MORE_PAGES);

  private final EventLoop eventLoop;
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

  /** By the clock of the event loop's timers. Moving it costs less than a new {@link #timeout}. */
  private long timeoutStartNs;

  /** Null until the write starts. */
  private @Nullable PooledConnection connection;

  private @Nullable ChannelFuture requestWritten;
  private @Nullable ByteBuf responseBody;
  private @Nullable JsonAbridger abridger;
  private long writeStartNs;
  private boolean readingPaused;
  private boolean responseStarted;
  private boolean hasSuccessStatus;
  private boolean isBodyDiscarded;
  private boolean finished;

  ActiveCall(
      EventLoop eventLoop,
      Clock clock,
      ConnectionPool pool,
      KillDeadlines killDeadlines,
      ProviderCall call,
      Endpoint endpoint,
      Exchange exchange,
      long startNs,
      Consumer<Evidence> onEvidence) {
    this.eventLoop = eventLoop;
    this.clock = clock;
    this.pool = pool;
    this.call = call;
    this.endpoint = endpoint;
    this.exchange = exchange;
    this.onEvidence = onEvidence;
    reservation = new ReplyReservation(pool.getBudgets(), call.id().stream());
    lease = new SendLease(call, clock, killDeadlines);
    this.startNs = startNs;
  }

  void start() {
    startTimeout();
    pool.acquireConnection(this, clock.getMonotonicNs());
  }

  private void startTimeout() {
    timeoutStartNs = System.nanoTime();
    timeout = eventLoop.schedule(this::checkTimeout, getCallTimeoutNs(), TimeUnit.NANOSECONDS);
  }

  private void checkTimeout() {
    long remainingNs = getCallTimeoutNs() - (System.nanoTime() - timeoutStartNs);
    if (remainingNs > 0) {
      timeout = eventLoop.schedule(this::checkTimeout, remainingNs, TimeUnit.NANOSECONDS);
    } else {
      failCall("call_timeout of " + call.provider().getCallTimeoutMs() + "ms elapsed");
    }
  }

  @Override
  public String getStream() {
    return call.id().stream();
  }

  @Override
  public boolean tryUseConnection(PooledConnection acquired) {
    ByteBuf request = null;
    try {
      request =
          RequestEncoder.encodeRequest(acquired, endpoint, exchange.request(), call.obligation());
      long waitedMs = (clock.getMonotonicNs() - startNs) / 1_000_000;
      if (waitedMs > call.provider().getCallTimeoutMs() / 2) {
        // This bounds the whole call, for those who wait for its end.
        failCall("no connection was available within half of call_timeout");
      } else if (!call.tryStartPermit().getAsBoolean()) {
        failCall("the rate-limit permit was revoked");
      } else if (!lease.tryStartWrite()) {
        failCall("the send lease ended");
      } else {
        connection = acquired;
        // The wait for a connection must not turn a reply within call_timeout into a doubt.
        writeStartNs = clock.getMonotonicNs();
        timeoutStartNs = System.nanoTime();
        requestWritten = acquired.writeRequest(exchange.request().getMethod(), request, this);
        watchWrite(requestWritten);
      }
    } catch (RuntimeException e) {
      onError(e);
    }
    if (connection == null && request != null) {
      request.release();
    }
    return connection != null;
  }

  @Override
  public void onConnectionFailure(String message) {
    failCall(message);
  }

  private void watchWrite(ChannelFuture written) {
    if (written.isDone()) {
      finishWrite(written);
      return;
    }
    written.addListener(ignored -> finishWrite(written));
    if (lease.getWriteTimeoutNs() < getCallTimeoutNs()) {
      ScheduledFuture<?> writeTimeout =
          eventLoop.schedule(
              () -> failCall("the request was not written before its deadline"),
              lease.getWriteTimeoutNs(),
              TimeUnit.NANOSECONDS);
      written.addListener(ignored -> writeTimeout.cancel(false));
    }
  }

  private void finishWrite(ChannelFuture written) {
    if (!written.isSuccess()) {
      onError(written.cause());
    } else if (responseStarted) {
      lease.release();
    } else {
      lease.finishWrite(writeStartNs + getCallTimeoutNs());
    }
  }

  private long getCallTimeoutNs() {
    return TimeUnit.MILLISECONDS.toNanos(call.provider().getCallTimeoutMs());
  }

  @Override
  public void onResponse(HttpResponse response) {
    responseStarted = true;
    hasSuccessStatus = response.status().code() / 100 == 2;
    if (requestWritten != null && requestWritten.isSuccess()) {
      lease.release();
    }
  }

  @Override
  public void onResponseEnd(HttpResponse response) {
    completeCall(response, isConnectionReusable(response));
  }

  @Override
  public void onContent(HttpResponse response, ByteBuf chunk) {
    if (finished || isBodyDiscarded) {
      return;
    }
    if (abridger != null) {
      responseBody = abridger.appendChunk(chunk);
    } else {
      if (responseBody == null) {
        responseBody = Unpooled.buffer(chunk.readableBytes());
      }
      responseBody.writeBytes(chunk);
      if (responseBody.readableBytes() > MAX_RESPONSE_BYTES
          && ReplyBody.isAsciiCompatible(response, responseBody)) {
        abridger = new JsonAbridger();
        responseBody = abridger.appendChunk(responseBody);
      }
    }
    if (responseBody.readableBytes() > MAX_RESPONSE_BYTES) {
      isBodyDiscarded = true;
      responseBody = Unpooled.EMPTY_BUFFER;
      abridger = null;
    } else if (!readingPaused && !tryAdmitBody(response)) {
      setReadingPaused(true);
      awaitMemory(response);
    }
  }

  private boolean tryAdmitBody(HttpResponse response) {
    return reservation.tryAdmit(
        response, Objects.requireNonNull(responseBody).readableBytes(), clock.getMonotonicNs());
  }

  private void awaitMemory(HttpResponse response) {
    if (finished) {
      return;
    }
    if (tryAdmitBody(response)) {
      setReadingPaused(false);
    } else {
      eventLoop.schedule(
          () -> awaitMemory(response), ResourceBudget.RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** Once the request is written, a wait for this node's memory must not create a doubt. */
  private void setReadingPaused(boolean paused) {
    readingPaused = paused;
    Objects.requireNonNull(connection).setReading(!paused);
    ScheduledFuture<?> current = Objects.requireNonNull(timeout);
    if (paused && requestWritten != null && requestWritten.isSuccess()) {
      current.cancel(false);
    } else if (current.isCancelled() && !finished) {
      startTimeout();
    }
  }

  private boolean isConnectionReusable(HttpResponse response) {
    String options = response.headers().get(HttpHeaderNames.CONNECTION);
    return requestWritten != null
        && requestWritten.isSuccess()
        && response.status().code() >= 200 // Otherwise the final response is still to come.
        && response.protocolVersion().equals(HttpVersion.HTTP_1_1)
        && (options == null || !options.toLowerCase(Locale.ROOT).contains("close"));
  }

  private void completeCall(HttpResponse response, boolean reusable) {
    if (!markFinished()) {
      return;
    }
    boolean isReused = reusable && connection != null;
    if (isReused) {
      Objects.requireNonNull(connection).releaseAfterRead(parseKeepAliveSeconds(response));
    }
    Consumer<Evidence> report =
        evidence -> {
          reservation.close();
          if (isReused) {
            onEvidence.accept(evidence);
          } else {
            reportAfterAbort(evidence);
          }
        };
    int bodyBytes = responseBody == null ? 0 : responseBody.readableBytes();
    if (bodyBytes <= MAX_INLINE_PARSE_BYTES
        && (bodyBytes <= MAX_INLINE_COMPRESSED_BYTES || !ReplyBody.isCompressed(response))) {
      report.accept(readEvidence(response));
    } else {
      CompletableFuture.supplyAsync(
              () -> readEvidence(response),
              pool.getBudgets().replyParser.createExecutor(getStream(), bodyBytes))
          .thenAccept(evidence -> eventLoop.execute(() -> report.accept(evidence)));
    }
  }

  /** Returns -1 if the response announces no idle timeout. */
  private static int parseKeepAliveSeconds(HttpResponse response) {
    String header = response.headers().get("keep-alive");
    if (header == null) {
      return -1;
    }
    Matcher timeout = KEEP_ALIVE_TIMEOUT.matcher(header);
    return timeout.find() ? Integer.parseInt(timeout.group(1)) : -1;
  }

  /** May run on any thread, once the call has finished. */
  private Evidence readEvidence(HttpResponse response) {
    int status = response.status().code();
    try {
      ReplyBody body =
          isBodyDiscarded
              ? ReplyBody.DISCARDED
              : ReplyBody.decodeBody(
                  response, Objects.requireNonNullElse(responseBody, Unpooled.EMPTY_BUFFER));
      body = abridger == null ? body : body.markAbridged();
      responseBody = null;
      Evidence evidence;
      if (JsonPruner.isDense(body.text())) {
        synchronized (pool.getBudgets().denseReplyLock) {
          evidence = readBody(response, body);
        }
      } else {
        evidence = readBody(response, body);
      }
      return body.pruned() && NEGATIVE_KINDS.contains(evidence.getKind())
          ? createUnknown(
              "a body over %d bytes or %d JSON values cannot prove an absence"
                  .formatted(MAX_RESPONSE_BYTES, JsonPruner.MAX_VALUE_COUNT))
          : evidence;
    } catch (Throwable e) { // A connector's libraries can throw any Error.
      return createUnknown("the connector cannot read the HTTP " + status + " response: " + e);
    }
  }

  private Evidence readBody(HttpResponse response, ReplyBody body) {
    var reply =
        new ProviderResponse(
            response.status().code(), response.headers()::get, body.text(), body.pruned());
    Redactor redactor = endpoint.redactor().addEchoedSecrets(body.text(), call.secretDigests());
    Evidence evidence =
        EvidenceMessages.toMessage(
            exchange.responseReader().apply(reply),
            reply,
            body,
            endpoint.contract(),
            redactor,
            clock.getWallMs());
    return call.hasUnknownToken() && !body.text().isEmpty()
        ? omitReplyText(evidence, reply.getStatus())
        : evidence;
  }

  /** Even the short fields of an abridged result can have a token. */
  private static Evidence omitReplyText(Evidence evidence, int status) {
    Evidence.Builder result = evidence.toBuilder();
    if (!evidence.getResultJson().isEmpty()) {
      result.clearResultJson().setResultAbridged(true);
    }
    if (!evidence.getMessage().isEmpty()) {
      result.setMessage(
          "HTTP %d. The text is omitted, because it can have a token that was sent before the upgrade"
              .formatted(status));
    }
    return result.build();
  }

  private Evidence createUnknown(String message) {
    return EvidenceMessages.createEvidence(EVIDENCE_KIND_UNKNOWN, message, endpoint.redactor())
        .setAcknowledged(hasSuccessStatus)
        .build();
  }

  @Override
  public void onError(Throwable error) {
    failCall(describeError(error));
  }

  static String describeError(Throwable error) {
    String message = error.getMessage() == null ? error.toString() : error.getMessage();
    // The OpenSSL engine has the reason for a rejected certificate only as its cause.
    Throwable cause = error.getCause();
    return cause == null || cause.getMessage() == null || message.contains(cause.getMessage())
        ? message
        : message + ": " + cause.getMessage();
  }

  private void failCall(String message) {
    if (markFinished()) {
      reservation.close();
      if (connection == null) {
        pool.removeWaiter(this);
      }
      reportAfterAbort(
          EvidenceMessages.createEvidence(
                  connection != null ? EVIDENCE_KIND_UNKNOWN : EVIDENCE_KIND_NOT_SENT,
                  endpoint + ": " + message,
                  endpoint.redactor())
              .setAcknowledged(hasSuccessStatus)
              .build());
    }
  }

  private void reportAfterAbort(Evidence evidence) {
    if (connection != null) {
      connection.abort();
    }
    // The JDK closes a registered socket in its next selection, which precedes a timer.
    eventLoop.schedule(
        () -> {
          lease.release();
          onEvidence.accept(evidence);
        },
        1,
        TimeUnit.MILLISECONDS);
  }

  /** Returns false if the call has finished before. */
  private boolean markFinished() {
    if (timeout != null) {
      timeout.cancel(false);
    }
    boolean first = !finished;
    finished = true;
    if (readingPaused) {
      setReadingPaused(false);
    }
    return first;
  }
}
