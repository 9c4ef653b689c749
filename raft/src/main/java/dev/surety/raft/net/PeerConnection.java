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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An authenticated connection, over which both sides send requests. A frame's payload is its kind
 * (a service id for a request), a request id and the body. All messages without a reply that wait
 * at the same time share one frame.
 */
final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
  private static final byte REPLY = -1;
  private static final byte FAILURE = -2;
  private static final byte PING = -3;
  private static final byte MESSAGES = -4;
  private static final int MAX_MESSAGES_FRAME_BYTES = 256 << 10;
  private static final int HEADER_BYTES = Byte.BYTES + Long.BYTES;
  private static final long MAX_UNSENT_BYTES = 512L << 20;
  private static final long TICK_MILLIS = 100;
  private static final int PING_TICK_COUNT = 2;

  /** Counted in ticks, not in time, so that a pause of this process does not close connections. */
  private static final int SILENCE_TICK_COUNT = 30;

  /** A peer that sends its pings is never silent for this long. */
  private static final int GAP_TICK_COUNT = 10;

  private record PendingRequest(CompletableFuture<byte[]> reply, long deadlineNanos) {}

  private final Channel channel;
  private final Route route;
  private final String peerId;
  private final long peerRunId;
  private final String provedSecret;
  private final PeerTransport transport;
  private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();
  private final AtomicLong lastRequestId = new AtomicLong();
  private final Queue<OutboundMessage> outbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
  private final Future<?> ticker;
  private volatile long lastReadNanos = System.nanoTime();
  private volatile long lastGapNanos = System.nanoTime();
  private volatile int ticksSinceWrite;
  private int ticksSinceRead;

  PeerConnection(Channel channel, Route route, Handshake handshake, PeerTransport transport) {
    peerRunId = handshake.getPeerRunId();
    provedSecret = handshake.getProvedSecret();
    this.channel = channel;
    this.route = route;
    peerId = route.peerId();
    this.transport = transport;
    ticker =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(this::runTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  long getPeerRunId() {
    return peerRunId;
  }

  boolean hasReceivedWithin(Duration duration) {
    return System.nanoTime() - lastReadNanos < duration.toNanos();
  }

  boolean hasReceivedThroughout(Duration duration) {
    return System.nanoTime() - lastGapNanos >= duration.toNanos();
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

  /** Drops {@code message} if the connection is closed or its send buffer is full. */
  void sendMessage(OutboundMessage message) {
    if (channel.isWritable()) {
      outbox.add(message);
      if (!isWriteScheduled.get() && isWriteScheduled.compareAndSet(false, true)) {
        try {
          channel.eventLoop().execute(this::writeMessages);
        } catch (RejectedExecutionException e) {
          outbox.clear(); // The transport is closed.
        }
      }
    }
  }

  private void writeMessages() {
    isWriteScheduled.set(false);
    List<OutboundMessage> messages = new ArrayList<>();
    while (!outbox.isEmpty()) {
      int size = 0;
      while (size < MAX_MESSAGES_FRAME_BYTES && !outbox.isEmpty()) {
        messages.add(outbox.remove());
        size += messages.getLast().getMaxSize();
      }
      ByteBuf payload = startFrame(MESSAGES, 0, size);
      messages.forEach(message -> message.encodeTo(payload));
      messages.clear();
      channel.writeAndFlush(payload, channel.voidPromise());
    }
  }

  void close() {
    channel.close();
  }

  private void writeFrame(byte kind, long requestId, byte[] body) {
    channel.writeAndFlush(
        startFrame(kind, requestId, body.length).writeBytes(body), channel.voidPromise());
  }

  private ByteBuf startFrame(byte kind, long requestId, int bodySize) {
    ticksSinceWrite = 0;
    return FrameCodec.allocatePayload(channel.alloc(), HEADER_BYTES + bodySize)
        .writeByte(kind)
        .writeLong(requestId);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf payload) {
    byte kind = payload.readByte();
    long requestId = payload.readLong();
    if (kind == MESSAGES) {
      transport.receiveMessages(peerId, peerRunId, payload);
      return;
    }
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
    if (!transport.acceptsSecret(provedSecret)) {
      LOG.info("Closing the connection to {}: its cluster secret was removed", peerId);
      close();
      return;
    }
    if (++ticksSinceRead > GAP_TICK_COUNT) {
      lastGapNanos = System.nanoTime();
    }
    if (ticksSinceRead > SILENCE_TICK_COUNT) {
      transport.recordSilence(route, Duration.ofMillis(SILENCE_TICK_COUNT * TICK_MILLIS));
    }
    if (ticksSinceRead > SILENCE_TICK_COUNT || channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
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
    transport.removeConnection(route, this);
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
