package dev.surety.raft;

import static dev.surety.raft.TestCluster.SMALL_LOG;
import static dev.surety.raft.TestCluster.holdsWithin;
import static dev.surety.raft.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ReplicationTest extends ClusterTestBase {

  @Test
  void replicatesInOrderAndSurvivesFullRestart() throws Exception {
    cluster.startNodes("a", "b", "c");
    cluster.commitEntries(2000, 10);
    cluster.commitEntries(2, 3 << 20);
    cluster.verifyReplicas("a", "b", "c");
    cluster.stopNodes("a", "b", "c");
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void entryCorruptedInTransitIsSentAgain() throws IOException {
    try (var proxy = new CorruptingProxy()) {
      cluster.routeConnections(proxy);
      cluster.startNodes("a", "b", "c");
      cluster.verifyReplicas("a", "b", "c");
      proxy.corruptNextEntry();
      cluster.commitEntries(1, CorruptingProxy.PADDING_BYTES);
      assertThat(proxy.isCorruptionPending()).isFalse();
      cluster.verifyReplicas("a", "b", "c");
    }
  }

  @Test
  void singleNodeCommitsAndRestarts() throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNode("a", List.of("a"), StartMode.CHECKED);
    cluster.commitEntries(100, 1000);
    waitUntil("a snapshot exists", () -> cluster.hasSnapshot("a"));
    cluster.commitEntries(3, 0);
    cluster.getListener("a").log.awaitReadBarrier().join();
    cluster.stopNodes("a");
    cluster.startNode("a", List.of("a"), StartMode.CHECKED);
    cluster.verifyReplicas("a");
  }

  @Test
  void closedConnectionStartsElectionWithoutTheTimeout() throws Exception {
    cluster.electionTimeout = Duration.ofMinutes(10);
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.crashNode(cluster.waitForLeader());
    cluster.commitEntries(10, 0);
    assertThat(cluster.getListener(cluster.waitForLeader()).getEntries())
        .containsSubsequence(cluster.acknowledged);
  }

  @Test
  void readBarrierCoversCommittedEntriesAndNeedsQuorum() throws Exception {
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.pinLeader("a");
    cluster.commitEntries(10, 0);
    cluster.getListener("b").log.awaitReadBarrier().join();
    assertThat(cluster.getListener("b").getEntries()).containsSubsequence(cluster.acknowledged);
    cluster.stopNodes("b", "c");
    cluster.unpinLeader();
    assertThatThrownBy(() -> cluster.getListener("a").log.awaitReadBarrier().join())
        .hasMessageContaining("group");
    assertThatThrownBy(() -> cluster.getListener("a").proposeEntry("alone").join())
        .hasRootCauseInstanceOf(IOException.class);
  }

  @Test
  void readBarrierNeedsTheOldVotersDuringAChangeOfVoters() throws Exception {
    cluster.electionTimeout = Duration.ofMinutes(10);
    cluster.startNodes("a", "b", "c", "d");
    cluster.verifyReplicas("a", "b", "c");
    waitUntil("d passes the check", () -> !cluster.getQuarantineReason("d").contains("waiting"));
    String leaderId = cluster.waitForLeader();
    List<String> followerIds = listFollowers(leaderId);
    // As far as the leader can tell, they are cut off and may have elected one of themselves.
    for (String followerId : followerIds) {
      cluster.crashNode(followerId);
    }
    ReplicatedLog log = cluster.getListener(leaderId).log;

    log.changeVoters(Set.of(leaderId, followerIds.getFirst(), "d"));
    waitUntil("the change has started", () -> log.getVoterIds().contains("d"));

    assertThatThrownBy(() -> log.awaitReadBarrier().join()).hasMessageContaining("voters");
  }

  @Test
  void followerTakesNoEntriesWhileItsListenerIsFarBehind() throws Exception {
    cluster.electionTimeout = Duration.ofMinutes(10);
    cluster.policy = new SnapshotPolicy(1 << 30, Duration.ofHours(1), 1 << 30, 100 << 20);
    cluster.startNodes("a", "b", "c", "d");
    cluster.verifyReplicas("a", "b", "c");
    RecordingListener follower =
        cluster.getListener(listFollowers(cluster.waitForLeader()).getFirst());

    synchronized (follower) {
      // More than the limit of 16 MiB plus the 4 MiB that can be in flight.
      for (int i = 0; i < 100; i++) {
        cluster.commitEntries(1, 270_000);
      }
      // A replica uses new voters as soon as it has their entry.
      cluster.changeVoters("a", "b", "c", "d");
      assertThat(
              holdsWithin(Duration.ofMillis(500), () -> follower.log.getVoterIds().contains("d")))
          .isFalse();
    }

    cluster.verifyReplicas("a", "b", "c", "d");
  }

  @Test
  void laggingFollowerCatchesUpFromTheLogBehindSnapshots() throws Exception {
    cluster.policy = new SnapshotPolicy(16 << 10, Duration.ofHours(1), 8 << 20, 100 << 20);
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.stopNodes("c");
    for (int i = 0; i < 4; i++) {
      long savedCount = cluster.getListener("a").savedEntryCount;
      cluster.commitEntries(50, 1000);
      waitUntil("a takes a snapshot", () -> cluster.getListener("a").savedEntryCount > savedCount);
    }
    cluster.startNodes("c");
    cluster.verifyReplicas("a", "b", "c");
    assertThat(cluster.getListener("c").loadCount).isZero();
  }

  @Test
  void newVoterGetsAFreshSnapshotInsteadOfALongLog() throws Exception {
    cluster.policy = new SnapshotPolicy(8 << 20, Duration.ofHours(1), 1 << 30, 100 << 20);
    cluster.startNode("a", List.of("a"), StartMode.CHECKED);
    while (cluster.getListener("a").savedEntryCount == 0) {
      cluster.commitEntries(1, 100_000);
    }
    waitUntil("a snapshot exists", () -> cluster.hasSnapshot("a"));
    cluster.commitEntries(25, 100_000);
    int entryCount = cluster.acknowledged.size();
    cluster.startNode("b", List.of(), StartMode.CHECKED);

    cluster.changeVoters("a", "b");

    cluster.verifyReplicas("a", "b");
    assertThat(cluster.getListener("b").loadCount).isPositive();
    waitUntil(
        "a takes another snapshot", () -> cluster.getListener("a").savedEntryCount == entryCount);
  }

  @Test
  void followersThatAwaitTheirLeaderDelayNeitherCommitsNorTheirElection() throws Exception {
    cluster.limits = new RaftLimits(1 << 20, 64 << 20, 256);
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.moveLeadership("a");
    List.of("a", "b", "c").forEach(id -> cluster.getListener(id).awaitsLeader = true);

    cluster.commitEntries(300, 10_000);
    cluster.moveLeadership("b");
    cluster.commitEntries(1, 10);

    List.of("a", "b", "c").forEach(id -> cluster.getListener(id).awaitsLeader = false);
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void leaderWhoseLargePacketsAreLostIsReplaced() throws Exception {
    try (var proxy = new CorruptingProxy()) {
      cluster.routeConnections(proxy);
      cluster.startNodes("a", "b", "c");
      cluster.verifyReplicas("a", "b", "c");
      proxy.stallAt("large packet");

      // Only this leader has the entry, so only its connections stall.
      CompletableFuture<Void> result =
          cluster.getListener(cluster.waitForLeader()).proposeEntry("large packet".repeat(200));

      waitUntil("the leadership ends", result::isCompletedExceptionally);
      cluster.verifyReplicas("a", "b", "c");
    }
  }

  @Test
  void followerWithAFullDiskRepeatsItsDownload() throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.stopNodes("c");
    cluster.commitUntilCompacted(15);
    Path files = cluster.getDirectory("c").resolve("snapshots/group/download/files");
    Files.createSymbolicLink(
        Files.createDirectories(files).resolve("entries"), Path.of("/dev/full"));

    cluster.startNodes("c");

    RecordingListener follower = cluster.getListener("c");
    waitUntil(
        "c loads a snapshot or fails", () -> follower.loadCount > 0 || follower.failure != null);
    assertThat(follower.failure).isNull();
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void entriesThatAreCopiedForwardGetASnapshot() throws Exception {
    cluster.policy = new SnapshotPolicy(1 << 30, Duration.ofHours(1), 64 << 10, 100 << 20);
    cluster.startNode("a", List.of("a"), StartMode.CHECKED);
    for (int i = 0; i < 10; i++) {
      cluster.commitEntries(1, 20_000);
    }

    waitUntil("a snapshot exists", () -> cluster.hasSnapshot("a"));
  }

  @Test
  void followerBehindTheCompactedLogInstallsSnapshot() throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.stopNodes("c");
    cluster.commitUntilCompacted(60);
    waitUntil(
        "the logs are compacted", () -> countFiles("a", "wal") <= 7 && countFiles("b", "wal") <= 7);
    cluster.startNodes("c");
    cluster.verifyReplicas("a", "b", "c");
    assertThat(cluster.getListener("c").loadCount).isPositive();
    cluster.stopNodes("a", "b", "c");
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void idleAndClosedGroupsDoNotPinSegments() throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNode("a", List.of("a"), StartMode.CHECKED);
    for (String groupId : List.of("idle", "closed")) {
      RecordingListener listener = openSoleVoter(groupId);
      listener.proposeEntry(groupId).join();
      if (groupId.equals("closed")) {
        listener.log.close();
      }
    }
    for (int i = 0; i < 30; i++) {
      cluster.commitEntries(1, 20_000);
    }
    waitUntil("the log is compacted", () -> countFiles("a", "wal") <= 7);
    cluster.stopNodes("a");
    cluster.startNode("a", List.of("a"), StartMode.CHECKED);
    cluster.verifyReplicas("a");
    assertThat(openSoleVoter("idle").getEntries()).containsExactly("idle");
    assertThat(openSoleVoter("closed").getEntries()).containsExactly("closed");
  }

  @Test
  void snapshotIsTakenByAge() throws Exception {
    cluster.policy = new SnapshotPolicy(1 << 30, Duration.ofMillis(200), 1 << 20, 100 << 20);
    cluster.startNode("a", List.of("a"), StartMode.CHECKED);
    cluster.commitEntries(3, 0);
    waitUntil("the entries are in a snapshot", () -> cluster.getListener("a").savedEntryCount == 3);
  }

  @Test
  void snapshotBeforeItsDelayNeedsFourTimesTheLog() throws Exception {
    Duration hour = Duration.ofHours(1);
    cluster.policy = new SnapshotPolicy(16 << 10, hour, hour, 1 << 20, 100 << 20);
    cluster.startNode("a", List.of("a"), StartMode.CHECKED);
    cluster.commitEntries(80, 1 << 10);
    waitUntil("a snapshot is taken", () -> cluster.getListener("a").savedEntryCount > 0);
    assertThat(cluster.getListener("a").savedEntryCount).isGreaterThan(40);
  }

  @Test
  void replacesDeadVoterAndMovesLeadershipUnderLoad() throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    var isLoadRunning = new AtomicBoolean(true);
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(
            () -> {
              while (isLoadRunning.get()) {
                cluster.commitEntries(5, 0);
                LockSupport.parkNanos(5_000_000);
              }
            },
            task -> new Thread(task).start());
    cluster.moveLeadership("b");
    cluster.moveLeadership("a");
    cluster.crashNode("c");
    cluster.startNode("d", List.of(), StartMode.CHECKED);
    cluster.changeVoters("a", "b", "d");
    cluster.moveLeadership("d");
    cluster.changeVoters("a", "b");
    waitUntil("d hands over", () -> cluster.getListener("d").leaderTerm == 0);
    isLoadRunning.set(false);
    load.join();
    cluster.verifyReplicas("a", "b");
    assertThat(cluster.getListener("a").log.getVoterIds()).containsExactly("a", "b");
    cluster.getListener("d").log.close();
    cluster.getNode("d").getStoredLogs().deleteLog(TestCluster.GROUP_ID);
    cluster.stopNodes("d");
    cluster.startNode("d", List.of(), StartMode.CHECKED);
    assertThat(cluster.getNode("d").getStoredGroupIds()).isEmpty();
  }

  @Test
  void failedTransferEndsTheTerm() throws Exception {
    // Long enough that c still counts as current when the transfer starts.
    cluster.electionTimeout = Duration.ofSeconds(4);
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.moveLeadership("a");
    cluster.verifyReplicas("a", "b", "c");
    long term = cluster.getListener("a").leaderTerm;

    cluster.getListener("c").log.close();
    cluster.getListener("a").log.transferLeadership("c");
    waitUntil("a's term ends", () -> cluster.getListener("a").leaderTerm != term);
    cluster.verifyReplicas("a", "b");
    assertThat(cluster.getListener(cluster.waitForLeader()).leaderTerm).isGreaterThan(term);
  }

  @Test
  void listenerThatCannotLoadItsSnapshotFailsTheOpenOnly() throws Exception {
    cluster.policy = new SnapshotPolicy(1, Duration.ofHours(1), 1 << 20, 100 << 20);
    cluster.startNode("a", List.of("a"), StartMode.CHECKED);
    cluster.commitEntries(3, 0);
    waitUntil("a snapshot exists", () -> cluster.hasSnapshot("a"));
    cluster.getListener("a").log.close();
    var listener = new RecordingListener();
    listener.loadError = new IOException("the state is unreadable");
    assertThatThrownBy(
            () ->
                cluster
                    .getNode("a")
                    .openLog(TestCluster.GROUP_ID, KnownVoters.of(List.of("a")), listener))
        .isSameAs(listener.loadError);
    cluster.openLog("a", List.of("a"), StartMode.CHECKED);
    cluster.verifyReplicas("a");
  }

  private static List<String> listFollowers(String leaderId) {
    return TestCluster.VOTER_IDS.stream().filter(nodeId -> !nodeId.equals(leaderId)).toList();
  }

  private RecordingListener openSoleVoter(String groupId) throws IOException {
    var listener = new RecordingListener();
    listener.log = cluster.getNode("a").openLog(groupId, KnownVoters.of(List.of("a")), listener);
    waitUntil(groupId + " has a leader", () -> listener.leaderTerm > 0);
    return listener;
  }

  private int countFiles(String nodeId, String path) {
    try {
      return DurableFiles.listDirectory(cluster.getDirectory(nodeId).resolve(path)).size();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
