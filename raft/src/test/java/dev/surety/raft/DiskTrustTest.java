package dev.surety.raft;

import static dev.surety.raft.TestCluster.GROUP_ID;
import static dev.surety.raft.TestCluster.VOTER_IDS;
import static dev.surety.raft.TestCluster.holdsWithin;
import static dev.surety.raft.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.raft.replica.Replica.StartMode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DiskTrustTest {
  /** Longer than JRaft's randomized election timeout. */
  private static final Duration ELECTION_WINDOW = Duration.ofMillis(2500);

  private static final SnapshotPolicy SMALL_LOG =
      new SnapshotPolicy(16 << 10, Duration.ofHours(1), 64 << 10, 100 << 20);

  enum DiskFault {
    EMPTY,
    COPY_FROM_THE_LAST_RUN,
    CORRUPT
  }

  private TestCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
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
    switch (fault) {
      case EMPTY -> cluster.wipeDisk("b");
      case COPY_FROM_THE_LAST_RUN -> cluster.copyDisk("copy", "b");
      case CORRUPT -> corruptEntry("b", "wal", firstUnsharedEntry);
    }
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
  void twoLostDisksNeedForcedRecovery() throws Exception {
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.stopNodes("a", "b", "c");
    cluster.wipeDisk("a");
    cluster.wipeDisk("b");
    cluster.startNodes("a", "b", "c");
    for (String nodeId : VOTER_IDS) {
      waitUntil(
          nodeId + " says why",
          () -> cluster.getQuarantineReason(nodeId).contains("a, b is missing or damaged"));
    }
    assertThat(holdsWithin(ELECTION_WINDOW, () -> cluster.findLeaderId() != null)).isFalse();
    for (String nodeId : VOTER_IDS) {
      cluster.stopNodes(nodeId);
      cluster.startNode(nodeId, VOTER_IDS, StartMode.FORCED);
    }
    cluster.verifyReplicas("a", "b", "c");
    cluster.stopNodes("a", "b", "c");
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void replicasThatMissedForcedRecoveryFailAndCanRejoinEmpty() throws Exception {
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.stopNodes("a", "b", "c");
    cluster.startNode("c", List.of("c"), StartMode.FORCED);
    cluster.verifyReplicas("c");
    cluster.startNodes("a", "b");
    waitUntil("a fails", () -> cluster.getListener("a").failure instanceof CorruptLogException);
    assertThat(cluster.getListener("a").failure).hasMessageContaining("forced recovery");
    discardAndReopen("a");
    waitUntil(
        "a is a voter",
        () ->
            cluster
                .getListener("c")
                .log
                .changeVoters(Set.of("a", "c"))
                .handle((_, error) -> error == null)
                .join());
    cluster.verifyReplicas("a", "c");
  }

  @Test
  void damagedSoleVoterRefusesToStartUntilForced() throws Exception {
    cluster.startNode("a", List.of("a"), StartMode.CHECKED);
    for (int i = 0; i < 3; i++) {
      cluster.commitEntries(1, 0);
    }
    cluster.stopNodes("a");
    corruptEntry("a", "wal", cluster.acknowledged.get(1));
    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> cluster.startNode("a", List.of("a"), StartMode.CHECKED))
          .hasMessageContaining("is damaged and has no other replica");
      cluster.stopNodes("a");
    }
    cluster.startNode("a", List.of("a"), StartMode.FORCED);
    cluster.acknowledged.subList(1, 3).clear();
    cluster.verifyReplicas("a");
    assertThat(cluster.getListener("a").getEntries()).isEqualTo(cluster.acknowledged);
  }

  @Test
  void corruptSnapshotIsSetAsideAtStart() throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.commitEntries(30, 1000);
    waitUntil("b has a snapshot", () -> cluster.hasSnapshot("b"));
    cluster.stopNodes("b");
    corruptEntry("b", "snapshots", cluster.acknowledged.getFirst());
    cluster.startNodes("b");
    cluster.verifyReplicas("a", "b", "c");
    assertThat(cluster.getDirectory("b").resolve("damaged/snapshots-group")).isNotEmptyDirectory();
  }

  @Test
  void leaderThatReadsCorruptEntryFailsInsteadOfSendingIt() throws Exception {
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.moveLeadership("a");
    cluster.crashNode("c");
    cluster.commitEntries(200, 10);
    corruptEntry("a", "wal", cluster.acknowledged.get(10));
    cluster.startNodes("c");
    waitUntil("a fails", () -> cluster.getListener("a").failure instanceof CorruptLogException);
    discardAndReopen("a");
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void leaderWithCorruptSnapshotFailsInsteadOfInstallingIt() throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.moveLeadership("a");
    cluster.crashNode("c");
    for (int i = 0; i < 15; i++) {
      cluster.commitEntries(1, 20_000);
    }
    waitUntil(
        "the log is compacted",
        () ->
            listFiles("a", "wal").size() <= 6
                && listFiles("a", "snapshots").size() == 2
                && cluster.getListener("a").savedEntryCount == cluster.acknowledged.size());
    corruptEntry("a", "snapshots", cluster.acknowledged.getFirst());
    cluster.startNodes("c");
    waitUntil("a fails", () -> cluster.getListener("a").failure instanceof CorruptLogException);
    discardAndReopen("a");
    cluster.verifyReplicas("a", "b", "c");
  }

  @Test
  void replicaThatCannotWriteAcknowledgesNothingAndRecoversAfterRestart() throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.moveLeadership("a");
    cluster.crashNode("c");
    // With its directory gone, b cannot start another segment.
    Path wal = cluster.getDirectory("b").resolve("wal");
    Files.move(wal, wal.resolveSibling("moved"));
    String entry = "x".repeat(20_000);
    while (cluster
        .getListener("a")
        .proposeEntry(cluster.acknowledged.size() + entry)
        .handle((_, error) -> error == null)
        .join()) {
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

  private void discardAndReopen(String nodeId) throws IOException {
    cluster.getListener(nodeId).log.close();
    cluster.getNode(nodeId).discardLog(GROUP_ID);
    cluster.openLog(nodeId, VOTER_IDS, StartMode.CHECKED);
  }

  /** Returns no files if they change meanwhile. */
  private List<Path> listFiles(String nodeId, String directory) {
    try (Stream<Path> paths = Files.walk(cluster.getDirectory(nodeId).resolve(directory))) {
      return paths.filter(Files::isRegularFile).toList();
    } catch (IOException | UncheckedIOException e) {
      return List.of();
    }
  }

  /** Flips one bit of {@code entry} in every file that contains it. */
  private void corruptEntry(String nodeId, String directory, String entry) throws IOException {
    int fileCount = 0;
    for (Path path : listFiles(nodeId, directory)) {
      int offset = Files.readString(path, ISO_8859_1).indexOf(entry);
      if (offset >= 0) {
        fileCount++;
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          file.seek(offset);
          file.write(entry.charAt(0) ^ 1);
        }
      }
    }
    assertThat(fileCount).isPositive();
  }
}
