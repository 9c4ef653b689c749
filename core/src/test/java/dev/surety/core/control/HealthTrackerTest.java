package dev.surety.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.NodeStatus;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The view of node b, which reaches c. */
class HealthTrackerTest {
  private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final ClusterMetadata METADATA =
      ClusterMetadata.newBuilder()
          .addMembers(Member.newBuilder().setId("a"))
          .addMembers(Member.newBuilder().setId("b"))
          .addMembers(Member.newBuilder().setId("c"))
          .build();

  private final HealthTracker tracker = new HealthTracker();
  private long nowNs;

  @Test
  void nodeThatAloneCannotReachTheMetadataLeaderIsSick() {
    observeFor(10, "", "a");
    assertThat(tracker.getSickReasons()).containsOnlyKeys("b");

    observeFor(1, "a", "a");
    assertThat(tracker.getSickReasons()).isEmpty();
  }

  @Test
  void electionMakesNoNodeSick() {
    observeFor(2, "", "a");
    assertThat(tracker.getSickReasons()).isEmpty();

    observeFor(60, "", "");
    observeFor(2, "", "c");
    assertThat(tracker.getSickReasons()).isEmpty();
  }

  private void observeFor(int seconds, String leaderIdOfB, String leaderIdOfC) {
    var nodes = new TreeMap<String, NodeStatus>();
    Map.of("b", leaderIdOfB, "c", leaderIdOfC)
        .forEach(
            (id, leaderId) ->
                nodes.put(
                    id,
                    NodeStatus.newBuilder()
                        .setNodeId(id)
                        .setJoined(true)
                        .setMetadataLeaderId(leaderId)
                        .build()));
    for (int step = 0; step < 10 * seconds; step++) {
      nowNs += STEP_NS;
      tracker.judgeNodes(METADATA, new ObservedStatus(nodes, Map.of()), STEP_NS, nowNs);
    }
  }
}
