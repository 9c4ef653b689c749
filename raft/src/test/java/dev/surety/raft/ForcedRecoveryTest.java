package dev.surety.raft;

import static dev.surety.raft.TestCluster.ELECTION_WINDOW;
import static dev.surety.raft.TestCluster.GROUP_ID;
import static dev.surety.raft.TestCluster.SMALL_LOG;
import static dev.surety.raft.TestCluster.VOTER_IDS;
import static dev.surety.raft.TestCluster.holdsWithin;
import static dev.surety.raft.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.raft.wal.GroupLog;
import dev.surety.raft.wal.LogRecord;
import dev.surety.raft.wal.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForcedRecoveryTest extends ClusterTestBase {
  private static final String UNCOMMITTED_ENTRY = "uncommitted";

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
    cluster.discardAndReopen("a");
    cluster.changeVoters("a", "c");
    cluster.verifyReplicas("a", "c");
  }

  @Test
  void damagedSoleVoterRefusesToStartUntilForced() throws Exception {
    cluster.startNode("a", List.of("a"), StartMode.CHECKED);
    for (int i = 0; i < 3; i++) {
      cluster.commitEntries(1, 0);
    }
    cluster.stopNodes("a");
    cluster.corruptEntry("a", "wal", cluster.acknowledged.get(1));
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSurvivorsContinueWithTheLongerLog(boolean needsSnapshot) throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.crashNode("a");
    if (needsSnapshot) {
      cluster.commitUntilCompacted(15);
    } else {
      for (int i = 0; i < 15; i++) {
        cluster.commitEntries(1, 0);
      }
    }
    waitUntil("the log is compacted", () -> cluster.listFiles("b", "wal").size() <= 6);
    cluster.stopNodes("c", "b");

    // The lagging survivor is listed first, so it is the first to campaign.
    forceRecovery("a", "b");
    cluster.verifyReplicas("a", "b");
    assertThat(cluster.getListener("a").loadCount > 0).isEqualTo(needsSnapshot);

    cluster.stopNodes("a", "b");
    cluster.startNodes("a", "b");
    cluster.verifyReplicas("a", "b");
  }

  @Test
  void survivorWithLongerUncommittedLogLosesToTheNewerTerm() throws Exception {
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.crashNode("a");
    appendUncommittedEntries("a", 50);
    cluster.moveLeadership("c");
    cluster.moveLeadership("b");
    cluster.verifyReplicas("b", "c");
    cluster.stopNodes("b", "c");

    forceRecovery("a", "b");

    cluster.verifyReplicas("a", "b");
    assertThat(cluster.getListener("a").getEntries()).doesNotContain(UNCOMMITTED_ENTRY);
  }

  @Test
  void damagedSurvivorCatchesUpFromTheIntactOne() throws Exception {
    cluster.startNodes("a", "b", "c");
    for (int i = 0; i < 3; i++) {
      cluster.verifyReplicas("a", "b", "c");
    }
    cluster.stopNodes("a", "b", "c");
    cluster.corruptEntry("a", "wal", cluster.acknowledged.getFirst());

    forceRecovery("a", "b");

    cluster.verifyReplicas("a", "b");
  }

  @Test
  void recoveryWaitsForEverySurvivorAndCanBeRepeated() throws Exception {
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.stopNodes("a", "c");
    cluster.startNode("a", List.of("a", "b"), StartMode.FORCED);
    assertThat(cluster.getQuarantineReason("a")).contains("waiting for b to start the forced");

    for (int i = 0; i < 2; i++) {
      cluster.stopNodes("a", "b");
      forceRecovery("a", "b");
      cluster.verifyReplicas("a", "b");
    }
  }

  @Test
  void survivorThatMissedAnEarlierRecoveryFails() throws Exception {
    cluster.policy = SMALL_LOG;
    cluster.startNodes("a", "b", "c");
    cluster.verifyReplicas("a", "b", "c");
    cluster.crashNode("a");
    cluster.commitEntries(30, 1000);
    waitUntil("b has a snapshot", () -> cluster.hasSnapshot("b"));
    cluster.stopNodes("b", "c");
    forceRecovery("a");
    cluster.acknowledged.subList(1, 31).clear();
    cluster.verifyReplicas("a");
    cluster.stopNodes("a");

    forceRecovery("a", "b");

    waitUntil(
        "b fails or there is a leader",
        () -> cluster.getListener("b").failure != null || cluster.findLeaderId() != null);
    assertThat(cluster.getListener("b").failure).hasMessageContaining("forced recovery without");
    cluster.stopNodes("a", "b");
    cluster.wipeDisk("b");
    forceRecovery("a", "b");
    cluster.verifyReplicas("a", "b");
  }

  private void forceRecovery(String... survivorIds) throws IOException {
    for (String nodeId : survivorIds) {
      cluster.startNode(nodeId, List.of(survivorIds), StartMode.FORCED);
    }
  }

  /** Extends a stopped node's log in its last term, as a leader does that has lost its quorum. */
  private void appendUncommittedEntries(String nodeId, int entryCount) throws IOException {
    try (var store = new LogStore(cluster.getDirectory(nodeId), 1 << 20)) {
      GroupLog log = store.getGroup(GROUP_ID);
      long term = log.readEntry(log.getLastIndex()).term();
      for (int i = 0; i < entryCount; i++) {
        long index = log.getLastIndex() + 1;
        ByteBuffer payload = UTF_8.encode(UNCOMMITTED_ENTRY);
        log.appendRecords(
            List.of(new LogRecord(LogRecord.Type.DATA, GROUP_ID, index, term, payload)));
      }
    }
  }
}
