package dev.surety.raft;

import static dev.surety.raft.TestCluster.VOTER_IDS;
import static dev.surety.raft.TestCluster.holdsWithin;
import static dev.surety.raft.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReceiveLimitTest extends ClusterTestBase {
  private static final String LARGE_ENTRY = "x".repeat(2 << 20);

  @Test
  void followerHoldsOneOversizedAppendForAllGroupsAndCatchesUpLater() throws IOException {
    cluster.limits = new RaftLimits(16 << 20, 1 << 20, 256);
    cluster.electionTimeout = Duration.ofSeconds(5);
    cluster.startNodes("a", "b", "c");
    Map<String, RecordingListener> others = new HashMap<>();
    for (String id : VOTER_IDS) {
      var listener = new RecordingListener();
      listener.log =
          cluster
              .getNode(id)
              .openReplica("other", KnownVoters.of(VOTER_IDS), listener, StartMode.CHECKED);
      others.put(id, listener);
    }
    RecordingListener leader = cluster.getListener(cluster.waitForLeader());
    waitUntil("a leader", () -> others.values().stream().anyMatch(each -> each.leaderTerm > 0));
    RecordingListener otherLeader =
        others.values().stream().filter(each -> each.leaderTerm > 0).findAny().orElseThrow();
    String followerId =
        VOTER_IDS.stream()
            .filter(id -> cluster.getListener(id).leaderTerm + others.get(id).leaderTerm == 0)
            .findAny()
            .orElseThrow();
    RecordingListener follower = cluster.getListener(followerId);
    RecordingListener otherFollower = others.get(followerId);
    otherLeader.proposeEntry("first").join();
    waitUntil("the other group's first entry", () -> otherFollower.getEntries().size() == 1);

    waitUntil("the follower may vote", () -> follower.log.getQuarantineReason() == null);

    synchronized (follower) {
      follower.isDelivering = false;
      leader.proposeEntry("blocking").join();
      waitUntil("the follower's thread is blocked", () -> follower.isDelivering);
      leader.proposeEntry(LARGE_ENTRY).join();
      holdsWithin(Duration.ofSeconds(1), () -> false); // The append is on its way.
      otherLeader.proposeEntry(LARGE_ENTRY).join();

      assertThat(holdsWithin(Duration.ofSeconds(1), () -> otherFollower.getEntries().size() > 1))
          .isFalse();
    }

    for (RecordingListener each : List.of(follower, otherFollower)) {
      waitUntil("the follower has caught up", () -> each.getEntries().size() == 2);
    }
  }
}
