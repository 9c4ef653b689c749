package dev.surety.raft.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.surety.raft.proto.HandshakeMessage;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates a new connection. The acceptor answers the dialer's greeting with its own, or with
 * a refusal, which every release logs. The dialer then proves that it knows the secret, and only
 * then the acceptor does, so an unauthenticated dialer learns nothing. The proofs cover both
 * greetings.
 */
final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
  static final int FORMAT_VERSION = 2;
  private static final int MAX_GREETING_BYTES = 1024;
  private static final int NONCE_BYTES = 32;
  private static final int TIMEOUT_SECONDS = 10;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final List<String> secrets;
  private final @Nullable String dialedId;
  private final HandshakeMessage greeting;
  private final CompletableFuture<Route> route = new CompletableFuture<>();
  private @Nullable HandshakeMessage peerGreeting;
  private @Nullable String provedSecret;

  /** {@code dialed} is null on the accepting side. */
  Handshake(String nodeId, long runId, List<String> secrets, @Nullable Route dialed) {
    this.secrets = secrets;
    dialedId = dialed == null ? null : dialed.peerId();
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    greeting =
        HandshakeMessage.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setNodeId(nodeId)
            .setRunId(runId)
            .setNonce(ByteString.copyFrom(nonce))
            .setIsControlLane(dialed != null && dialed.lane() == Lane.CONTROL)
            .build();
  }

  /** Completes on the event loop with the authenticated peer, before the next frame is read. */
  CompletableFuture<Route> getRoute() {
    return route;
  }

  /** Requires that {@link #getRoute} has completed normally. */
  long getPeerRunId() {
    return Objects.requireNonNull(peerGreeting).getRunId();
  }

  /**
   * Returns the secret that the peer knows. Requires that {@link #getRoute} has completed normally.
   */
  String getProvedSecret() {
    return Objects.requireNonNull(provedSecret);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (dialedId != null) {
      sendMessage(context, greeting);
    }
    var timeout =
        context
            .executor()
            .schedule(
                () ->
                    exceptionCaught(
                        context, new IOException("no handshake in " + TIMEOUT_SECONDS + " s")),
                TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
    route.whenComplete((_, _) -> timeout.cancel(false));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
      throws IOException, GeneralSecurityException {
    if (route.isDone()) {
      return;
    }
    HandshakeMessage message = HandshakeMessage.parseFrom(frame.nioBuffer());
    if (!message.getRefusal().isEmpty()) {
      throw new IOException("the peer refused the connection: " + message.getRefusal());
    }
    if (peerGreeting == null) {
      acceptGreeting(context, message);
    } else {
      acceptProof(context, peerGreeting, message.getProof());
    }
  }

  private void acceptGreeting(ChannelHandlerContext context, HandshakeMessage message)
      throws GeneralSecurityException {
    peerGreeting = message;
    if (message.getFormatVersion() <= FORMAT_VERSION && message.getRunId() == 0) {
      refuseConnection(
          context,
          ("node %s runs release 0.1.0 or 0.2.0, which cannot run beside the release of node %s;"
                  + " stop all nodes, and then start all of them with the new release")
              .formatted(message.getNodeId(), greeting.getNodeId()));
    } else if (message.getFormatVersion() != FORMAT_VERSION) {
      refuseConnection(
          context,
          "unknown peer format version "
              + message.getFormatVersion()
              + "; "
              + greeting.getNodeId()
              + " supports version "
              + FORMAT_VERSION);
    } else if (message.getNodeId().equals(greeting.getNodeId())) {
      refuseConnection(context, "both nodes have the id " + greeting.getNodeId());
    } else if (dialedId != null && !dialedId.equals(message.getNodeId())) {
      refuseConnection(context, "the address of " + dialedId + " belongs to another node");
    } else if (dialedId != null) {
      sendProof(context, message);
    } else {
      sendMessage(context, greeting);
    }
  }

  private void acceptProof(ChannelHandlerContext context, HandshakeMessage peer, ByteString proof)
      throws GeneralSecurityException {
    for (String secret : secrets) {
      if (MessageDigest.isEqual(
          computeProof(secret, dialedId == null, peer, greeting), proof.toByteArray())) {
        provedSecret = secret;
      }
    }
    if (provedSecret == null) {
      refuseConnection(context, "the nodes have different cluster secrets");
      return;
    }
    if (dialedId == null) {
      sendProof(context, peer);
    }
    context.pipeline().remove(this).addLast(FrameCodec.createHandlers());
    boolean isControlLane = greeting.getIsControlLane() || peer.getIsControlLane();
    route.complete(new Route(peer.getNodeId(), isControlLane ? Lane.CONTROL : Lane.BULK));
    // Removed last, because it then passes its buffered input to the connection's handlers.
    context.pipeline().remove(MessageDecoder.class);
  }

  private void sendProof(ChannelHandlerContext context, HandshakeMessage peer)
      throws GeneralSecurityException {
    byte[] proof = computeProof(secrets.getFirst(), dialedId != null, greeting, peer);
    sendMessage(
        context, HandshakeMessage.newBuilder().setProof(ByteString.copyFrom(proof)).build());
  }

  private static byte[] computeProof(
      String secret, boolean isDialer, HandshakeMessage prover, HandshakeMessage verifier)
      throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
    mac.update((byte) (isDialer ? 1 : 0));
    for (HandshakeMessage message : new HandshakeMessage[] {prover, verifier}) {
      mac.update(ByteBuffer.allocate(Integer.BYTES).putInt(message.getSerializedSize()).flip());
      mac.update(message.toByteArray());
    }
    return mac.doFinal();
  }

  private void refuseConnection(ChannelHandlerContext context, String reason) {
    route.completeExceptionally(new IOException(reason));
    sendMessage(context, HandshakeMessage.newBuilder().setRefusal(reason).build())
        .addListener(ChannelFutureListener.CLOSE);
  }

  private static ChannelFuture sendMessage(
      ChannelHandlerContext context, HandshakeMessage message) {
    byte[] bytes = message.toByteArray();
    return context.writeAndFlush(context.alloc().buffer().writeInt(bytes.length).writeBytes(bytes));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    route.completeExceptionally(new IOException("the connection closed during the handshake"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    route.completeExceptionally(cause);
    context.close();
  }

  /** Splits the input into handshake messages. It must precede the handshake in the pipeline. */
  static final class MessageDecoder extends LengthFieldBasedFrameDecoder {
    MessageDecoder() {
      super(Integer.BYTES + MAX_GREETING_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    }

    @Override
    protected Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
      try {
        return super.decode(context, input);
      } catch (TooLongFrameException e) {
        throw new TooLongFrameException(
            "the other side is not a Surety peer port, or only one side uses TLS", e);
      }
    }
  }
}
