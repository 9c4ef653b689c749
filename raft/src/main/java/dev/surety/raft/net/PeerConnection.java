package dev.surety.raft.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An authenticated connection, over which both sides send requests. A frame's payload is its kind
 * (a service id for a request), a request id and the body.
 */
final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
  private static final byte REPLY = -1;
  private static final byte FAILURE = -2;
  private static final byte PING = -3;
  private static final int HEADER_BYTES = Byte.BYTES + Long.BYTES;
  private static final long MAX_UNSENT_BYTES = 512L << 20;
  private static final long TICK_MILLIS = 100;
  private static final int PING_TICK_COUNT = 2;

  /** Counted in ticks, not in time, so that a pause of this process does not close connections. */
  private static final int SILENCE_TICK_COUNT = 30;

  private record PendingRequest(CompletableFuture<byte[]> reply, long deadlineNanos) {}

  private final Channel channel;
  private final String peerId;
  private final PeerTransport transport;
  private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();
  private final AtomicLong lastRequestId = new AtomicLong();
  private final Future<?> ticker;
  private volatile long lastReadNanos = System.nanoTime();
  private volatile int ticksSinceWrite;
  private int ticksSinceRead;

  PeerConnection(Channel channel, String peerId, PeerTransport transport) {
    this.channel = channel;
    this.peerId = peerId;
    this.transport = transport;
    ticker =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(this::runTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  boolean wasHeardWithin(Duration duration) {
    return System.nanoTime() - lastReadNanos < duration.toNanos();
  }

  CompletableFuture<byte[]> sendRequest(int serviceId, byte[] request, Duration timeout) {
    if (!channel.isWritable()) {
      return CompletableFuture.failedFuture(
          new IOException("the connection to " + peerId + " is closed or its send buffer is full"));
    }
    var reply = new CompletableFuture<byte[]>();
    long requestId = lastRequestId.incrementAndGet();
    pendingRequests.put(
        requestId, new PendingRequest(reply, System.nanoTime() + timeout.toNanos()));
    writeFrame((byte) serviceId, requestId, request);
    if (!channel.isActive()) {
      failRequest(requestId, createClosedError());
    }
    return reply;
  }

  void close() {
    channel.close();
  }

  private void writeFrame(byte kind, long requestId, byte[] body) {
    ticksSinceWrite = 0;
    ByteBuf payload = FrameCodec.allocatePayload(channel.alloc(), HEADER_BYTES + body.length);
    payload.writeByte(kind).writeLong(requestId).writeBytes(body);
    channel.writeAndFlush(payload, channel.voidPromise());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf payload) {
    byte kind = payload.readByte();
    long requestId = payload.readLong();
    byte[] body = ByteBufUtil.getBytes(payload);
    switch (kind) {
      case PING -> {}
      case FAILURE ->
          failRequest(requestId, new IOException(peerId + ": " + new String(body, UTF_8)));
      case REPLY -> {
        PendingRequest request = pendingRequests.remove(requestId);
        if (request != null) {
          request.reply().complete(body);
        }
      }
      default ->
          transport
              .serveRequest(peerId, kind, body)
              .whenComplete((reply, error) -> writeReply(requestId, reply, error));
    }
  }

  private void writeReply(long requestId, byte[] reply, Throwable error) {
    if (error == null) {
      writeFrame(REPLY, requestId, reply);
    } else {
      Throwable cause =
          error instanceof CompletionException && error.getCause() != null
              ? error.getCause()
              : error;
      writeFrame(FAILURE, requestId, String.valueOf(cause.getMessage()).getBytes(UTF_8));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    lastReadNanos = System.nanoTime();
    ticksSinceRead = 0;
    context.fireChannelReadComplete();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // A lost update delays or adds one ping.
  private void runTick() {
    if (++ticksSinceRead > SILENCE_TICK_COUNT || channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      LOG.warn("Closing the connection to {}: the peer is silent or does not read", peerId);
      close();
      return;
    }
    if (++ticksSinceWrite > PING_TICK_COUNT) {
      writeFrame(PING, 0, new byte[0]);
    }
    long nowNanos = System.nanoTime();
    pendingRequests.forEach(
        (requestId, request) -> {
          if (nowNanos - request.deadlineNanos() > 0) {
            failRequest(requestId, new TimeoutException("no reply from " + peerId + " in time"));
          }
        });
  }

  private void failRequest(long requestId, Exception error) {
    PendingRequest request = pendingRequests.remove(requestId);
    if (request != null) {
      request.reply().completeExceptionally(error);
    }
  }

  private IOException createClosedError() {
    return new IOException("the connection to " + peerId + " closed");
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    ticker.cancel(false);
    transport.removeConnection(peerId, this);
    IOException error = createClosedError();
    pendingRequests.keySet().forEach(requestId -> failRequest(requestId, error));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof CorruptedFrameException) {
      LOG.warn("Closing the connection to {}: {}", peerId, cause.getMessage());
    } else {
      LOG.debug("Closing the connection to {}", peerId, cause);
    }
    close();
  }
}
