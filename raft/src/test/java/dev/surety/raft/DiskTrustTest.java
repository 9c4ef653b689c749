package dev.surety.raft;

import static dev.surety.raft.TestCluster.ELECTION_WINDOW;
import static dev.surety.raft.TestCluster.SMALL_LOG;
import static dev.surety.raft.TestCluster.VOTER_IDS;
import static dev.surety.raft.TestCluster.holdsWithin;
import static dev.surety.raft.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.wal.DurableFiles;
import dev.surety.raft.wal.LogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskTrustTest extends ClusterTestBase {
  enum DiskFault {
    EMPTY,
    COPY_FROM_THE_LAST_RUN,
    IMAGE_FROM_THE_LAST_RUN,
    LAST_WRITE_LOST,
    CORRUPT
  }

  @ParameterizedTest
  @EnumSource
  void faultyDiskCostsNoEntryWithLeaderDownAndThirdReplicaLagging(DiskFault fault)
      throws Exception {
    commitOnTwoDisksAndDamageOne(fault);
    cluster.startNodes("b", "c");
    assertThat(holdsWithin(ELECTION_WINDOW, () -> cluster.findLeaderId() != null)).isFalse();
    assertThat(cluster.getQuarantineReason("b")).contains("waiting for a");
    cluster.startNodes("a");
    cluster.verifyReplicas("a", "b", "c");
  }

  @ParameterizedTest
  @EnumSource
  void faultyDiskCostsEntriesWithoutTheCheck(DiskFault fault) throws Exception {
    commitOnTwoDisksAndDamageOne(fault);
    cluster.startMode = StartMode.UNCHECKED;
    cluster.startNodes("b", "c");
    assertThat(cluster.getListener(cluster.waitForLeader()).getEntries())
        .doesNotContain(cluster.acknowledged.getLast());
  }

  @ParameterizedTest
  @EnumSource
  void replicaThatPassedTheCheckElectsNoLogThatLacksItsEntries(DiskFault fault) throws Exception {
    commitOnTwoDisksAndDamageOne(fault);
    // The only complete replica reports, but cannot lead: it waits for the absent node d.
    cluster.startNode("a", List.of("a", "d"), StartMode.FORCED);
    cluster.startNodes("b", "c");
    waitUntil("b passes the check", () -> cluster.getQuarantineReason("b").contains("catching up"));
    cluster.stopNodes("a");
    assertThat(holdsWithin(ELECTION_WINDOW, () -> cluster.findLeaderId() != null)).isFalse();
    cluster.startNodes("a");
    cluster.verifyReplicas("a", "b", "c");
  }

  /** Leaves all nodes stopped; the last acknowledged entries are only on a's disk. */
  private void commitOnTwoDisksAndDamageOne(DiskFault fault) throws Exception {
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.moveLeadership("a");
    cluster.verifyReplicas("a", "b", "c");
    cluster.crashNode("c");
    cluster.copyDisk("b", "copy");
    cluster.commitEntries(1, 0);
    String firstUnsharedEntry = cluster.acknowledged.getLast();
    cluster.commitEntries(200, 10);
    cluster.crashNode("a");
    cluster.crashNode("b");
    damageDisk(fault, firstUnsharedEntry);
  }

  private void damageDisk(DiskFault fault, String firstUnsharedEntry) throws IOException {
    switch (fault) {
      case IMAGE_FROM_THE_LAST_RUN -> cluster.copyImage("copy", "b");
      case LAST_WRITE_LOST -> cluster.corruptEntry("b", "wal", cluster.acknowledged.getLast());
      case EMPTY -> cluster.wipeDisk("b");
      case COPY_FROM_THE_LAST_RUN -> cluster.copyDisk("copy", "b");
      case CORRUPT -> cluster.corruptEntry("b", "wal", firstUnsharedEntry);
    }
  }

  @Test
  void restartsRepeatedlyWhileAnotherVoterIsDead() throws Exception {
    startAll();
    cluster.crashNode("a");
    for (String nodeId : List.of("b", "c")) {
      cluster.crashNode(nodeId);
      cluster.startNodes(nodeId);
      cluster.verifyReplicas("b", "c");
      // A seal needs neither the witness nor the original files.
      cluster.stopNodes(nodeId);
      cluster.copyDisk(nodeId, "copy");
      cluster.copyDisk("copy", nodeId);
      cluster.machineNames.put(nodeId, "new-" + nodeId);
      cluster.startNodes(nodeId);
      cluster.verifyReplicas("b", "c");
    }
    cluster.startNodes("a");
    cluster.verifyReplicas("a", "b", "c");
    cluster.crashNode("c");
    cluster.verifyReplicas("a", "b");
    cluster.crashNode("b");
    cluster.startNodes("b");
    cluster.verifyReplicas("a", "b");
  }

  @Test
  void restartsIfAnotherVoterDiedWhileItWasStopped() throws Exception {
    startAll();
    cluster.stopNodes("b");
    cluster.verifyReplicas("a", "c");
    cluster.crashNode("a");
    cluster.startNodes("b");
    cluster.verifyReplicas("b", "c");
  }

  @Test
  void tornWriteThatWasNeverAcknowledgedKeepsTheProof() throws Exception {
    startAll();
    cluster.crashNode("a");
    cluster.crashNode("b");
    Path segment =
        cluster.listFiles("b", "wal").stream()
            .filter(file -> file.toString().endsWith(".wal"))
            .max(Path::compareTo)
            .orElseThrow();
    Files.writeString(segment, "the start of a batch", StandardOpenOption.APPEND);
    cluster.startNodes("b");
    cluster.verifyReplicas("b", "c");
  }

  @ParameterizedTest
  @EnumSource
  void faultyDiskHasNoProofDespiteAWitnessAndARunningPeer(DiskFault fault) throws Exception {
    startAll();
    cluster.copyDisk("b", "copy");
    cluster.verifyReplicas("a", "b", "c");
    String firstUncopiedEntry = cluster.acknowledged.getLast();
    cluster.verifyReplicas("a", "b", "c");
    cluster.crashNode("b");
    cluster.crashNode("a");
    damageDisk(fault, firstUncopiedEntry);
    verifyRestartWaitsForDeadVoter();
  }

  @Test
  void crashWithARebootHasNoProof() throws Exception {
    startAll();
    cluster.crashNode("a");
    cluster.crashNode("b");
    cluster.machineNames.put("b", "rebooted");
    verifyRestartWaitsForDeadVoter();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void imageCannotUseASealThatItLacksOrThatWasUsed(boolean isTakenAfterSeal) throws Exception {
    startAll();
    cluster.crashNode("a");
    cluster.verifyReplicas("b", "c");
    cluster.copyImage("b", "image");
    cluster.verifyReplicas("b", "c");
    cluster.stopNodes("b");
    if (isTakenAfterSeal) {
      cluster.copyImage("b", "image");
      cluster.startNodes("b");
      cluster.verifyReplicas("b", "c");
      cluster.crashNode("b");
    }
    cluster.copyImage("image", "b");
    cluster.machineNames.put("b", "other");
    verifyRestartWaitsForDeadVoter();
  }

  @Test
  void witnessIsVoidOnceTheNodeHasRunElsewhere() throws Exception {
    startAll();
    cluster.crashNode("b");
    Files.move(cluster.getDirectory("b"), cluster.getDirectory("original"));
    cluster.copyImage("original", "b");
    cluster.machineNames.put("b", "other");
    cluster.startNodes("b");
    cluster.verifyReplicas("a", "b", "c");
    cluster.crashNode("a");
    cluster.crashNode("b");
    cluster.wipeDisk("b");
    Files.move(cluster.getDirectory("original"), cluster.getDirectory("b"));
    cluster.machineNames.remove("b");
    verifyRestartWaitsForDeadVoter();
  }

  @Test
  void witnessIsVoidIfAnImageUsedTheSealWithAnotherPeer() throws Exception {
    startAll();
    cluster.crashNode("c");
    cluster.verifyReplicas("a", "b");
    cluster.stopNodes("b");
    cluster.copyImage("b", "original");
    cluster.machineNames.put("b", "other");
    cluster.startNodes("b");
    cluster.verifyReplicas("a", "b");
    cluster.crashNode("b");
    // c still holds the token of b's first run, whose witness is intact.
    cluster.startNodes("c");
    cluster.verifyReplicas("a", "c");
    cluster.crashNode("a");
    cluster.copyImage("original", "b");
    cluster.machineNames.remove("b");
    verifyRestartWaitsForDeadVoter();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void majorityOfCopiesWaitsUntilEveryNodeKnowsOfTheRestore(int copyCount) throws Exception {
    startAll();
    List<String> copiedIds = VOTER_IDS.subList(0, copyCount);
    for (String nodeId : copiedIds) {
      cluster.copyDisk(nodeId, "copy-" + nodeId);
    }
    for (String nodeId : copiedIds) {
      cluster.crashNode(nodeId);
      cluster.copyDisk("copy-" + nodeId, nodeId);
    }
    cluster.startNodes(copiedIds.toArray(String[]::new));
    waitUntil("a needs a restore", () -> !cluster.getNode("a").getUnrecordedRestores().isEmpty());
    Map<String, Long> diskIds = cluster.getNode("a").getUnrecordedRestores();
    assertThat(diskIds).containsOnlyKeys(copiedIds);
    var record = new RestoreRecord("metadata", 1, diskIds, Map.of(), Map.of(), Map.of());
    cluster.getNode("a").setRestoreRecord(record);
    cluster.getNode("b").setRestoreRecord(record);
    assertThat(holdsWithin(ELECTION_WINDOW, () -> cluster.getQuarantineReason("a").isEmpty()))
        .isFalse();
    cluster.getNode("c").setRestoreRecord(record);
    cluster.verifyReplicas("a", "b", "c");
  }

  private void startAll() throws IOException {
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.waitUntilTokensAreHeld();
  }

  /** With a dead and c running. The second start of b has a witness that matches its disk. */
  private void verifyRestartWaitsForDeadVoter() throws Exception {
    for (int startCount = 0; startCount < 2; startCount++) {
      cluster.startNodes("b");
      waitUntil("b has the report of c", () -> !cluster.getQuarantineReason("b").contains("a, c"));
      assertThat(cluster.getQuarantineReason("b")).contains("waiting for a to report");
      cluster.crashNode("b");
    }
    cluster.startNodes("a", "b");
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void wipedFollowerOfIdleLeaderCatchesUpAndVotes() throws Exception {
    cluster.startNodes("a", "b", "c");
    cluster.commitEntries(100, 10);
    cluster.moveLeadership("a");
    cluster.verifyReplicas("a", "b", "c");
    cluster.crashNode("b");
    cluster.wipeDisk("b");
    cluster.startNodes("b");
    waitUntil(
        "b catches up",
        () -> cluster.getListener("b").getEntries().containsAll(cluster.acknowledged));
    cluster.crashNode("a");
    cluster.verifyReplicas("b", "c");
  }

  @Test
  void copyFromWhenTheReplicaWasTheSoleVoterDoesNotLead() throws Exception {
    growGroupFromSoleVoter();
    cluster.stopNodes("a", "b", "c");
    cluster.copyDisk("copy", "a");

    cluster.startNodes("a");

    assertThat(cluster.getListener("a").log.getLeaderId()).isNull();
    assertThat(cluster.getQuarantineReason("a")).contains("waiting for b, c");
    cluster.startNodes("b", "c");
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void replicaThatHasCaughtUpOnlyToWhenItWasTheSoleVoterDoesNotLead() throws Exception {
    growGroupFromSoleVoter();
    // Whichever of them leads fails after it has sent the first entries.
    cluster.corruptEntry("b", "wal", cluster.acknowledged.get(4));
    cluster.corruptEntry("c", "wal", cluster.acknowledged.get(4));
    cluster.crashNode("a");
    cluster.wipeDisk("a");

    cluster.startNodes("a");

    RecordingListener listener = cluster.getListener("a");
    waitUntil("a has the first entries", () -> !listener.getEntries().isEmpty());
    assertThat(holdsWithin(ELECTION_WINDOW, () -> listener.leaderTerm > 0)).isFalse();
    assertThat(cluster.getQuarantineReason("a")).contains("catching up");
  }

  /** Leaves a copy of a's disk from before b and c became voters in the directory "copy". */
  private void growGroupFromSoleVoter() throws IOException {
    cluster.policy = new SnapshotPolicy(4 << 20, Duration.ofHours(1), 8 << 20, 100 << 20);
    cluster.startNode("a", List.of("a"), StartMode.CHECKED);
    cluster.commitEntries(5, 100_000);
    cluster.copyDisk("a", "copy");
    cluster.startNode("b", List.of(), StartMode.CHECKED);
    cluster.startNode("c", List.of(), StartMode.CHECKED);
    cluster.commitEntries(100, 0);
    cluster.changeVoters("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void diskOfAnotherClusterStaysInQuarantine() throws Exception {
    cluster.startNodes("a", "b", "c");
    for (String nodeId : List.of("c", "b", "a", "b", "c")) {
      cluster.moveLeadership(nodeId);
    }
    cluster.verifyReplicas("a", "b", "c");
    cluster.stopNodes("a", "b", "c");
    cluster.copyDisk("c", "foreign");
    for (String nodeId : VOTER_IDS) {
      cluster.wipeDisk(nodeId);
    }
    cluster.acknowledged.clear();
    cluster.clusterId = "second";
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.stopNodes("c");
    cluster.copyDisk("foreign", "c");
    cluster.clusterId = "first";

    cluster.startNodes("c");

    waitUntil("c has a report", () -> !cluster.getQuarantineReason("c").endsWith("an old copy"));
    assertThat(cluster.getQuarantineReason("c")).contains("belongs to cluster second");
    cluster.verifyReplicas("a", "b");
  }

  @Test
  void corruptSnapshotIsSetAsideAtStart() throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.commitEntries(30, 1000);
    waitUntil("b has a snapshot", () -> cluster.hasSnapshot("b"));
    cluster.stopNodes("b");
    cluster.corruptEntry("b", "snapshots", cluster.acknowledged.getFirst());
    cluster.startNodes("b");
    cluster.verifyReplicas("a", "b", "c");
    assertThat(cluster.getDirectory("b").resolve("damaged/snapshots-group")).isNotEmptyDirectory();
  }

  @Test
  void leaderThatReadsCorruptEntryFailsInsteadOfSendingIt() throws Exception {
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.pinLeader("a");
    cluster.crashNode("c");
    cluster.commitEntries(200, 10);
    cluster.corruptEntry("a", "wal", cluster.acknowledged.get(10));
    cluster.startNodes("c");
    waitUntil("a fails", () -> cluster.getListener("a").failure instanceof CorruptLogException);
    cluster.unpinLeader();
    cluster.discardAndReopen("a");
    cluster.verifyReplicas("a", "b", "c");

    waitUntil("the damaged segment is gone", () -> !cluster.getNode("a").hasDamagedSegment());
    cluster.stopNodes("a");
    try (var store = new LogStore(cluster.getDirectory("a"), 1 << 20)) {
      assertThat(store.describeDisk().hasEverBeenDamaged()).isFalse();
    }
  }

  @Test
  void leaderWithCorruptSnapshotFailsInsteadOfInstallingIt() throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.pinLeader("a");
    cluster.crashNode("c");
    cluster.commitUntilCompacted(15);
    waitUntil(
        "the log is compacted",
        () ->
            cluster.listFiles("a", "wal").size() <= 6
                && cluster.listFiles("a", "snapshots").size() == 2
                && cluster.getListener("a").savedEntryCount
                    == cluster.getListener("a").getEntries().size());
    cluster.corruptEntry("a", "snapshots", cluster.acknowledged.getFirst());
    cluster.startNodes("c");
    waitUntil("a fails", () -> cluster.getListener("a").failure instanceof CorruptLogException);
    cluster.unpinLeader();
    cluster.discardAndReopen("a");
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void replicaThatCannotWriteAcknowledgesNothingAndRecoversAfterRestart() throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.pinLeader("a");
    cluster.crashNode("c");
    // With its directory gone, b cannot start another segment.
    Path wal = cluster.getDirectory("b").resolve("wal");
    Files.move(wal, wal.resolveSibling("moved"));
    String entry = "x".repeat(20_000);
    while (true) {
      CompletableFuture<Void> result =
          cluster.getListener("a").proposeEntry(cluster.acknowledged.size() + entry);
      waitUntil(
          "the proposal ends",
          () -> {
            // Only the election timeout ends a proposal that has no quorum.
            if (cluster.getListener("b").failure != null) {
              cluster.unpinLeader();
            }
            return result.isDone();
          });
      if (result.isCompletedExceptionally()) {
        break;
      }
      cluster.acknowledged.add(cluster.acknowledged.size() + entry);
      assertThat(cluster.acknowledged).hasSizeLessThan(5);
    }
    waitUntil("b fails", () -> cluster.getListener("b").failure != null);
    assertThat(cluster.getListener("b").failure).hasMessageContaining("cannot write the log");
    cluster.stopNodes("b");
    Files.move(wal.resolveSibling("moved"), wal);
    cluster.startNodes("b", "c");
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void replicaWithoutItsOldestSegmentsHasNoProof() throws Exception {
    startAll();
    cluster.crashNode("b");
    cluster.crashNode("a");
    List<Path> segments = DurableFiles.listDirectory(cluster.getDirectory("b").resolve("wal"));
    // Begins a segment that has the replica's state and none of its entries.
    new LogStore(
            cluster.getDirectory("b"),
            1 << 20,
            new DiskOptions(cluster.getWitnessDirectory("b"), false))
        .close();
    for (Path segment : segments) {
      Files.deleteIfExists(segment);
    }

    verifyRestartWaitsForDeadVoter();
  }

  @Test
  void suspendedReplicasResumeBesideADeadVoter() throws Exception {
    startAll();
    cluster.crashNode("a");
    cluster.verifyReplicas("b", "c");

    cluster.getNode("b").suspendLog(TestCluster.GROUP_ID);
    cluster.getNode("c").suspendLog(TestCluster.GROUP_ID);
    cluster.reopenLog("b");
    cluster.reopenLog("c");

    cluster.verifyReplicas("b", "c");
    // The witnessed token is still the one that c holds.
    cluster.crashNode("b");
    cluster.startNodes("b");
    cluster.verifyReplicas("b", "c");
  }

  @Test
  void suspendedReplicaWhoseLogIsDiscardedIsCheckedAgain() throws Exception {
    startAll();
    cluster.crashNode("a");
    cluster.getNode("b").suspendLog(TestCluster.GROUP_ID);
    cluster.getNode("b").getStoredLogs().discardLog(TestCluster.GROUP_ID);

    cluster.reopenLog("b");

    waitUntil("b waits for a", () -> cluster.getQuarantineReason("b").contains("waiting for a to"));
  }

  @Test
  void twoLogsThatAreDiscardedAtOnceAreRebuiltFromTheThird() throws Exception {
    startAll();
    cluster.pinLeader("a");
    cluster.verifyReplicas("a", "b", "c");

    discardRunningLogs("a", "b");
    cluster.unpinLeader();

    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void discardedLogsThatAreSuspendedAgainDuringTheirCheckAreRebuilt() throws Exception {
    startAll();
    cluster.pinLeader("a");
    cluster.verifyReplicas("a", "b", "c");
    cluster.crashNode("c");
    discardRunningLogs("a", "b");

    for (String nodeId : List.of("a", "b")) {
      cluster.getNode(nodeId).suspendLog(TestCluster.GROUP_ID);
      cluster.reopenLog(nodeId);
    }
    cluster.unpinLeader();
    cluster.startNodes("c");

    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void twoDiscardedLogsAreNotRebuiltFromOneThatLacksTheirEntries() throws Exception {
    startAll();
    cluster.crashNode("c");
    cluster.verifyReplicas("a", "b");

    discardRunningLogs("a", "b");
    cluster.startNodes("c");

    for (String nodeId : VOTER_IDS) {
      waitUntil(
          nodeId + " reports the loss",
          () -> cluster.getQuarantineReason(nodeId).contains("a, b is missing or damaged"));
    }
  }

  private void discardRunningLogs(String... nodeIds) throws IOException {
    for (String nodeId : nodeIds) {
      cluster.getNode(nodeId).suspendLog(TestCluster.GROUP_ID);
      cluster.getNode(nodeId).getStoredLogs().discardLog(TestCluster.GROUP_ID);
    }
    for (String nodeId : nodeIds) {
      cluster.reopenLog(nodeId);
    }
  }
}
