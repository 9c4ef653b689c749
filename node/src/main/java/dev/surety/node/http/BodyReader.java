package dev.surety.node.http;

import dev.surety.node.http.event.Refusals;
import dev.surety.node.http.transport.HttpConnection;
import dev.surety.protocol.RequestChecksum;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects a request's body within the node's budget. After a refusal, it discards the rest. */
final class BodyReader implements HttpConnection.BodyListener {
  private static final byte[] EMPTY = new byte[0];

  private final Exchange exchange;
  private final int maxBytes;
  private final Duration timeout;
  private final Consumer<byte[]> onBody;
  private byte[] body = EMPTY;
  private int length;
  private @Nullable Future<?> timer;
  private boolean stopped;

  BodyReader(Exchange exchange, int maxBytes, Duration timeout, Consumer<byte[]> onBody) {
    this.exchange = exchange;
    this.maxBytes = maxBytes;
    this.timeout = timeout;
    this.onBody = onBody;
  }

  void startReading() {
    HttpHeaders headers = exchange.getRequest().headers();
    String encoding = headers.get(HttpHeaderNames.CONTENT_ENCODING);
    if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
      throw new ApiException(
          415, "content-encoding: expected none, actual " + Refusals.quoteValue(encoding));
    }
    String contentLength = headers.get(HttpHeaderNames.CONTENT_LENGTH);
    if (contentLength != null) {
      growBody(Exchange.parseLong("content-length", contentLength, 0, Long.MAX_VALUE));
    }
    exchange.getConnection().readBody(this);
    if (headers.contains(HttpHeaderNames.EXPECT)) {
      exchange.getConnection().sendContinue();
    }
  }

  @Override
  public void onInterruption() {
    failBody(new ApiException(400, "body: the transfer was interrupted"));
  }

  @Override
  public void onContent(ByteBuf chunk) {
    if (stopped) {
      return;
    }
    try {
      int newLength = length + chunk.readableBytes();
      if (newLength > body.length) {
        growBody(Math.max(newLength, Math.min(2L * body.length, maxBytes)));
      }
      chunk.readBytes(body, length, newLength - length);
      length = newLength;
    } catch (RuntimeException e) {
      failBody(e);
    }
  }

  private void growBody(long capacity) {
    if (capacity > maxBytes) {
      throw Refusals.createTooLarge("body", maxBytes, "bytes");
    }
    exchange.reserveBytes(capacity - body.length, capacity);
    body = Arrays.copyOf(body, (int) capacity);
  }

  @Override
  public void onPause() {
    if (timer == null && !stopped) {
      timer =
          exchange
              .getEventLoop()
              .schedule(this::handleTimeout, timeout.toMillis(), TimeUnit.MILLISECONDS);
      exchange.getHolding().allowEviction(() -> failBody(exchange.createBudgetRefusal()));
    }
  }

  private void handleTimeout() {
    failBody(new ApiException(408, "body: not received within " + timeout.toMillis() + " ms"));
    exchange.getConnection().abort();
  }

  @Override
  public void onEnd() {
    if (stopped) {
      return;
    }
    if (!exchange.getHolding().forbidEviction()) {
      failBody(exchange.createBudgetRefusal());
    } else {
      byte[] content = length == body.length ? body : Arrays.copyOf(body, length);
      stopReading();
      exchange.runGuarded(
          () -> {
            exchange.requireValidToken();
            verifyChecksum(content);
            onBody.accept(content);
          });
    }
  }

  /** A corrupted request did not arrive, so a client may repeat it like a late one. */
  private void verifyChecksum(byte[] content) {
    String expected = exchange.getRequest().headers().get(RequestChecksum.HEADER);
    if (expected == null) {
      return;
    }
    String actual;
    try {
      actual = RequestChecksum.computeChecksum(exchange.getRequest().uri(), content);
    } catch (IllegalArgumentException e) {
      actual = "none, since the URL has an invalid escape";
    }
    if (!actual.equalsIgnoreCase(expected)) {
      throw new ApiException(
          408,
          "%s: the request was corrupted in transit: expected %s, actual %s"
              .formatted(RequestChecksum.HEADER, Refusals.quoteValue(expected), actual));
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
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
