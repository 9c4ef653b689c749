package dev.surety.raft;

import static dev.surety.raft.TestCluster.SMALL_LOG;
import static dev.surety.raft.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The faults that other tests inject under {@link TestCluster#pinLeader}, with the election timeout
 * running. Each must end correctly whichever replica leads.
 */
class UnpinnedLeaderTest extends ClusterTestBase {
  @ParameterizedTest
  @CsvSource({"wal, false", "wal, true", "snapshots, false", "snapshots, true"})
  void corruptFileOfALeaderReachesNoFollower(String directory, boolean changesLeader)
      throws Exception {
    boolean usesSnapshot = directory.equals("snapshots");
    if (usesSnapshot) {
      cluster.policy = SMALL_LOG;
    }
    startReplicas();
    cluster.crashNode("c");
    if (usesSnapshot) {
      cluster.commitUntilCompacted(15);
      waitUntil(
          "a has one snapshot, of all entries",
          () ->
              cluster.listFiles("a", "snapshots").size() == 2
                  && cluster.getListener("a").savedEntryCount
                      == cluster.getListener("a").getEntries().size());
    } else {
      cluster.commitEntries(200, 10);
    }
    cluster.moveLeadership("a");
    RecordingListener damaged = cluster.getListener("a");
    long term = damaged.leaderTerm;
    cluster.corruptEntry("a", directory, cluster.acknowledged.get(usesSnapshot ? 0 : 10));
    if (changesLeader) {
      damaged.log.transferLeadership("b");
    }
    cluster.startNodes("c");

    waitUntil(
        "a fails or c catches up",
        () ->
            damaged.failure != null
                || cluster.getListener("c").getEntries().contains(cluster.acknowledged.getLast()));
    if (damaged.failure == null) {
      assertThat(term == 0 || damaged.leaderTerm != term).as("another leader served c").isTrue();
    } else {
      assertThat(damaged.failure).isInstanceOf(CorruptLogException.class);
    }
    cluster.discardAndReopen("a");
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void replicaThatCannotWriteCompletesNoQuorum() throws Exception {
    cluster.policy = SMALL_LOG;
    startReplicas();
    cluster.crashNode("c");
    // With its directory gone, b cannot start another segment.
    Path wal = cluster.getDirectory("b").resolve("wal");
    Files.move(wal, wal.resolveSibling("moved"));
    waitUntil(
        "b fails",
        () -> {
          String leaderId = cluster.findLeaderId();
          String entry = UUID.randomUUID() + "x".repeat(20_000);
          if (leaderId != null && isSuccessful(cluster.getListener(leaderId).proposeEntry(entry))) {
            cluster.acknowledged.add(entry);
          }
          assertThat(cluster.acknowledged.size()).isLessThan(5);
          return cluster.getListener("b").failure != null;
        });
    assertThat(cluster.getListener("b").failure).hasMessageContaining("cannot write the log");
    assertThat(isSuccessful(cluster.getListener("a").proposeEntry("alone"))).isFalse();

    cluster.stopNodes("b");
    Files.move(wal.resolveSibling("moved"), wal);
    cluster.startNodes("b", "c");
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void readBarrierCoversCommittedEntriesAndNeedsQuorum() throws Exception {
    startReplicas();
    for (String nodeId : List.of("a", "b", "c")) {
      cluster.commitEntries(10, 0);
      RecordingListener reader = cluster.getListener(nodeId);
      waitUntil("the read barrier passes", () -> isSuccessful(reader.log.awaitReadBarrier()));
      assertThat(reader.getEntries()).containsSubsequence(cluster.acknowledged);
    }
    cluster.moveLeadership("a");
    cluster.stopNodes("b", "c");

    assertThat(isSuccessful(cluster.getListener("a").log.awaitReadBarrier())).isFalse();
    assertThat(isSuccessful(cluster.getListener("a").proposeEntry("alone"))).isFalse();
  }

  private void startReplicas() throws Exception {
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
  }

  private static boolean isSuccessful(CompletableFuture<?> result) {
    return result.handle((_, error) -> error == null).join();
  }
}
