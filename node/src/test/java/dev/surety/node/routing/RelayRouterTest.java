package dev.surety.node.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.query.Responses;
import dev.surety.node.RequestRouter;
import dev.surety.node.cluster.ClusterView;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.HealthSignals;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.PeerNetwork;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Node b leads the only partition, and a sends to it. Both reach c. */
class RelayRouterTest {
  private static final PartitionRequest REQUEST =
      PartitionRequest.newBuilder().setStream("stream").build();

  private final Map<String, PeerNetwork.Handler> handlers = new HashMap<>();
  private final List<String> forwarderIds = new ArrayList<>();
  private final FakeNode sender = new FakeNode("a");
  private final FakeNode relay = new FakeNode("c");

  @Test
  void sendsDirectlyToAReachableLeader() {
    exchangeStatuses();

    assertThat(sender.router.routeRequest(REQUEST).join().hasError()).isFalse();
    assertThat(forwarderIds).containsExactly("a");
  }

  @Test
  void relaysAroundACutLink() {
    sender.reachableIds.remove("b");
    exchangeStatuses();

    assertThat(sender.router.routeRequest(REQUEST).join().hasError()).isFalse();
    assertThat(forwarderIds).containsExactly("c");
  }

  @Test
  void doesNotRelayThroughANodeThatHasLostTheLeaderToo() {
    sender.reachableIds.remove("b");
    relay.reachableIds.remove("b");
    exchangeStatuses();

    assertThat(sender.router.routeRequest(REQUEST).join().hasError()).isTrue();
    assertThat(forwarderIds).containsExactly("a");
  }

  @Test
  void lostRelayLeavesTheResultUnknown() {
    sender.reachableIds.remove("b");
    exchangeStatuses();
    handlers.put("c", (_, _) -> CompletableFuture.failedFuture(new IOException("closed")));

    assertThat(sender.router.routeRequest(REQUEST).join().getError().getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE);
  }

  private void exchangeStatuses() {
    for (FakeNode node : List.of(sender, relay)) {
      node.view.recordStatus(createStatus("b", Set.of("c")));
      node.view.recordStatus(createStatus("a", sender.reachableIds));
      node.view.recordStatus(createStatus("c", relay.reachableIds));
    }
  }

  private static NodeStatus createStatus(String nodeId, Set<String> reachableIds) {
    HealthSignals.Builder signals = HealthSignals.newBuilder().setCoreCount(1);
    reachableIds.forEach(id -> signals.putRoundTripMs(id, 1));
    return NodeStatus.newBuilder()
        .setNodeId(nodeId)
        .setSignals(signals)
        .addReplicas(ReplicaStatus.newBuilder().setLeaderId("b").setLeading(nodeId.equals("b")))
        .build();
  }

  private final class FakeNode implements RequestRouter, PeerNetwork {
    final String id;
    final Set<String> reachableIds = new HashSet<>(Set.of("a", "b", "c"));
    final ClusterView view;
    final RelayRouter router;

    FakeNode(String id) {
      this.id = id;
      view = new ClusterView(id, reachableIds::contains);
      router = new RelayRouter(this, view::findRelayId, this);
    }

    @Override
    public CompletableFuture<PartitionResponse> routeRequest(PartitionRequest request) {
      return routeRequest(0, request);
    }

    @Override
    public CompletableFuture<PartitionResponse> routeRequest(
        int partition, PartitionRequest request) {
      forwarderIds.add(id);
      return CompletableFuture.completedFuture(
          getLeaderId(partition) == null
              ? Responses.createError(ErrorCode.ERROR_CODE_UNAVAILABLE, "no leader")
              : PartitionResponse.getDefaultInstance());
    }

    @Override
    public int getPartitionCount() {
      return 1;
    }

    @Override
    public String getLeaderId(int partition) {
      return view.getLeaderId(partition);
    }

    @Override
    public void setAddress(String nodeId, InetSocketAddress address) {}

    @Override
    public void removeAddress(String nodeId) {}

    @Override
    public void registerHandler(int serviceId, Handler handler) {
      handlers.put(id, handler);
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(
        String nodeId, int serviceId, byte[] request, Duration timeout) {
      return handlers.get(nodeId).handleRequest(id, request);
    }

    @Override
    public boolean isReachable(String nodeId) {
      return reachableIds.contains(nodeId);
    }
  }
}
