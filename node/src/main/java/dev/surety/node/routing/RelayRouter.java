package dev.surety.node.routing;

import dev.surety.node.Messages;
import dev.surety.node.PeerServices;
import dev.surety.node.RequestRouter;
import dev.surety.protocol.ForwardedRequests;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.StreamHash;
import dev.surety.raft.PeerNetwork;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Routes the partitions' own requests, which are idempotent. Unlike a client, a partition cannot
 * try another node, so a request for a leader behind a cut link goes through a node that reaches
 * it. That node routes it only directly.
 */
public final class RelayRouter implements RequestRouter {
  /** Covers the relay's retries and its wait for the leader's reply. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(15);

  private final RequestRouter direct;
  private final IntFunction<@Nullable String> findRelayId;
  private final PeerNetwork network;

  /** {@code findRelayId} returns null unless a partition's leader is reachable only indirectly. */
  public RelayRouter(
      RequestRouter direct, IntFunction<@Nullable String> findRelayId, PeerNetwork network) {
    this.direct = direct;
    this.findRelayId = findRelayId;
    this.network = network;
    network.registerHandler(PeerServices.RELAY_REQUEST, this::serveRequest);
  }

  @Override
  public CompletableFuture<PartitionResponse> routeRequest(PartitionRequest request) {
    int partitionCount = getPartitionCount();
    return partitionCount == 0
        ? direct.routeRequest(request)
        : routeRequest(StreamHash.getPartition(request.getStream(), partitionCount), request);
  }

  @Override
  public CompletableFuture<PartitionResponse> routeRequest(
      int partition, PartitionRequest request) {
    String relayId = findRelayId.apply(partition);
    if (relayId == null) {
      return direct.routeRequest(partition, request);
    }
    byte[] message =
        ForwardedRequests.newBuilder()
            .setPartition(partition)
            .addRequests(request)
            .build()
            .toByteArray();
    return network
        .sendRequest(relayId, PeerServices.RELAY_REQUEST, message, REPLY_TIMEOUT)
        .thenApply(bytes -> Messages.parseMessage(PartitionResponse.parser(), bytes))
        .exceptionally(_ -> Forwarder.createFailure(relayId));
  }

  @Override
  public int getPartitionCount() {
    return direct.getPartitionCount();
  }

  @Override
  public @Nullable String getLeaderId(int partition) {
    return direct.getLeaderId(partition);
  }

  private CompletableFuture<byte[]> serveRequest(String senderId, byte[] bytes) {
    ForwardedRequests message = Messages.parseMessage(ForwardedRequests.parser(), bytes);
    return direct
        .routeRequest(message.getPartition(), message.getRequests(0))
        .thenApply(PartitionResponse::toByteArray);
  }
}
