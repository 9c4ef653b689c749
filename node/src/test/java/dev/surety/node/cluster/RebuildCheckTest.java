package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ReplicaStatus;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The damaged follower b, whose view shows an intact leader a and an intact follower c. */
class RebuildCheckTest {
  private final ClusterView view = new ClusterView("b", _ -> true);
  private boolean isAnnounced;

  @BeforeEach
  void recordIntactPeers() {
    recordReplica("a", ReplicaStatus.newBuilder().setLeading(true));
    recordReplica("c", ReplicaStatus.newBuilder());
  }

  @Test
  void claimsAfterItsPeersHaveAnsweredItsAnnouncement() {
    assertThat(claimRebuild(() -> isAnnounced ? Set.of("a", "c") : Set.of())).isTrue();
    assertThat(isAnnounced).isTrue();
  }

  @Test
  void waitsForAFollowerThatHasStartedItsRebuildSinceItsLastStatus() {
    boolean isClaimed =
        claimRebuild(
            () -> {
              recordReplica("c", ReplicaStatus.newBuilder().setQuarantineReason("rebuilding"));
              return Set.of("a", "c");
            });

    assertThat(isClaimed).isFalse();
    assertThat(isAnnounced).isFalse();
  }

  @Test
  void waitsForAFollowerThatDoesNotAnswer() {
    assertThat(claimRebuild(() -> Set.of("a"))).isFalse();
  }

  private boolean claimRebuild(Supplier<Set<String>> exchangeStatuses) {
    return new RebuildCheck("b", view, exchangeStatuses)
        .claimRebuild(0, List.of("a", "b", "c"), value -> isAnnounced = value);
  }

  private void recordReplica(String nodeId, ReplicaStatus.Builder replica) {
    view.recordStatus(NodeStatus.newBuilder().setNodeId(nodeId).addReplicas(replica).build());
  }
}
