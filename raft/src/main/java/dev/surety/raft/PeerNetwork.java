package dev.surety.raft;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Authenticated requests between the nodes of one cluster. Thread-safe; nothing is resent. */
public interface PeerNetwork {
  /** Serves one kind of request. Called on an I/O thread, so it must not block. */
  interface Handler {
    CompletableFuture<byte[]> handleRequest(String senderId, byte[] request);
  }

  /** Adds a node or changes its address. {@code address} may be unresolved. */
  void setAddress(String nodeId, InetSocketAddress address);

  void removeAddress(String nodeId);

  /** Registers the handler of {@code serviceId}, from 16 to 127. Lower ids are this module's. */
  void registerHandler(int serviceId, Handler handler);

  /**
   * Like {@link #registerHandler}, for a service with small messages. This node's requests to it
   * then share the heartbeats' connection, and never wait behind entries.
   */
  default void registerControlHandler(int serviceId, Handler handler) {
    registerHandler(serviceId, handler);
  }

  /**
   * Sends a request, also to this node itself. The result fails at once if the peer is unreachable
   * or its send buffer is full, and after {@code timeout} if there is no reply.
   */
  CompletableFuture<byte[]> sendRequest(
      String nodeId, int serviceId, byte[] request, Duration timeout);

  /** Returns whether {@code nodeId} is this node, or was heard from within the last second. */
  boolean isReachable(String nodeId);
}
