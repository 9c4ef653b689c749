package dev.surety.node.http;

import dev.surety.node.http.event.Refusals;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;

/** Collects a request's body within the node's budget. After a refusal, it discards the rest. */
final class BodyReader {
  private static final byte[] EMPTY = new byte[0];
  private static final long NO_TIMER = -1;

  private final Exchange exchange;
  private final int maxBytes;
  private final Duration timeout;
  private final Consumer<byte[]> onBody;
  private byte[] body = EMPTY;
  private int length;
  private long timerId = NO_TIMER;
  private boolean stopped;

  BodyReader(Exchange exchange, int maxBytes, Duration timeout, Consumer<byte[]> onBody) {
    this.exchange = exchange;
    this.maxBytes = maxBytes;
    this.timeout = timeout;
    this.onBody = onBody;
  }

  void startReading() {
    HttpServerRequest request = exchange.getRequest();
    String encoding = request.getHeader(HttpHeaders.CONTENT_ENCODING);
    if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
      throw new ApiException(
          415, "content-encoding: expected none, actual " + Refusals.quoteValue(encoding));
    }
    String contentLength = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    if (contentLength != null) {
      growBody(Exchange.parseLong("content-length", contentLength, 0, Long.MAX_VALUE));
    }
    request.handler(this::appendChunk).endHandler(ignored -> endBody());
    request.exceptionHandler(
        failure -> failBody(new ApiException(400, "body: the transfer was interrupted")));
    if (request.headers().contains(HttpHeaders.EXPECT)) {
      request.response().writeContinue();
    }
  }

  private void appendChunk(Buffer chunk) {
    if (stopped) {
      return;
    }
    try {
      int newLength = length + chunk.length();
      if (newLength > body.length) {
        growBody(Math.max(newLength, Math.min(2L * body.length, maxBytes)));
      }
      chunk.getBytes(body, length);
      length = newLength;
    } catch (RuntimeException e) {
      failBody(e);
    }
  }

  private void growBody(long capacity) {
    if (capacity > maxBytes) {
      throw Refusals.createTooLarge("body", maxBytes, "bytes");
    }
    exchange.reserveBytes(capacity - body.length);
    body = Arrays.copyOf(body, (int) capacity);
    if (capacity >= Exchange.LARGE_BODY_BYTES && timerId == NO_TIMER) {
      timerId = exchange.getContext().owner().setTimer(timeout.toMillis(), id -> handleTimeout());
    }
  }

  private void handleTimeout() {
    failBody(new ApiException(408, "body: not received within " + timeout.toMillis() + " ms"));
    exchange.closeConnection();
  }

  private void endBody() {
    if (!stopped) {
      byte[] content = length == body.length ? body : Arrays.copyOf(body, length);
      stopReading();
      exchange.runGuarded(() -> onBody.accept(content));
    }
  }

  private void failBody(RuntimeException failure) {
    if (!stopped) {
      stopReading();
      exchange.sendProblem(failure);
    }
  }

  private void stopReading() {
    stopped = true;
    body = EMPTY;
    if (timerId != NO_TIMER) {
      exchange.getContext().owner().cancelTimer(timerId);
    }
  }
}
