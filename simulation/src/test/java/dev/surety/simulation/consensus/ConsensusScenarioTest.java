package dev.surety.simulation.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.consensus.RaftCore;
import dev.surety.raft.consensus.RaftMessage;
import dev.surety.raft.consensus.RaftMessage.TimeoutNow;
import dev.surety.raft.consensus.RaftMessage.VoteGranted;
import dev.surety.raft.proto.LogPosition;
import dev.surety.simulation.cluster.Timeline;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sequences that few seeds reach. The group's invariants are checked after every step here too. */
class ConsensusScenarioTest {
  private static final List<String> NODE_IDS = List.of("a", "b", "c", "d", "e");
  private static final long HUNG_SYNC_MS = 1_000_000_000;

  private final Timeline timeline = new Timeline(1);
  private final SimulatedGroup group =
      new SimulatedGroup(timeline, NODE_IDS, 0, /* hasStoppedClocks= */ true);
  private final GroupOwner owner =
      new GroupOwner(group, List.of("a", "b", "c"), /* prefersFiveVoters= */ false);
  private long proposalCount;

  @BeforeEach
  void electFirstVoter() {
    startReplicas();
    timeline.runFor(2_000);
    assertThat(getCore("a").isLeader()).isTrue();
  }

  @Test
  void candidateIgnoresAVoteOfAnEarlierTerm() {
    cutLinks("b", "ac");
    ReplicaProcess candidate = group.getMachine("b").process;
    long term = getCore("b").getTerm();
    for (RaftMessage message :
        List.of(new TimeoutNow(term), new VoteGranted(term, /* isPreVote= */ false))) {
      candidate.submitInput(() -> getCore("b").handleMessage("a", message, candidate.getNowNs()));
      timeline.runFor(20);
    }
    assertThat(getCore("b").getTerm()).isEqualTo(term + 1);
    assertThat(getCore("b").isLeader()).isFalse();
  }

  @Test
  void learnerGetsNoUncommittedEntry() {
    cutLinks("a", "bc");
    proposeEntry("a");
    owner.startMove(List.of("a", "b", "d"));
    waitUntil(() -> getCore("d").getLog().getLastIndex() > 0);
    timeline.runFor(50);
    assertThat(getCore("d").getLog().getLastIndex()).isEqualTo(group.checker.getCommitIndex());
  }

  @Test
  void newVoterLearnsOfTheChangeAfterMostOldVoters() {
    cutLinks("a", "bc");
    owner.startMove(List.of("a", "b", "d"));
    waitUntil(() -> getCore("a").getVoters().getOldNodeIdsCount() > 0);
    timeline.runFor(50);
    assertThat(getCore("d").getVoters().getNodeIdsList()).doesNotContain("d");
  }

  @Test
  void deletedReplicaThatReturnsDoesNotReviveTheOldVoters() {
    LogDisk oldImage = group.getMachine("b").disk.copy();
    cutLinks("c", "abde");
    owner.startMove(List.of("b", "d", "e"));
    waitUntil(() -> !owner.isMoving());
    owner.deleteIfMovedAway(group.getMachine("a"));
    replaceDisk("b", oldImage);
    group.network.restoreLinks();
    cutLinks("abc", "de");
    owner.startMove(List.of("a", "d", "e"));
    startReplicas();
    timeline.runFor(5_000);
    assertThat(getQuarantineReason("a")).contains("has the change of voters");
    verifyRecovery();
  }

  @Test
  void deposedLeaderDoesNotConfirmItsOutdatedVoters() {
    cutLinks("a", "bcde");
    ReplicaProcess deposed = group.getMachine("a").process;
    deposed.pause(10_000 * Timeline.NS_PER_MS);
    var confirmation = new CompletableFuture<LogPosition>();
    deposed.submitInput(
        () -> getCore("a").changeVoters(List.of("a", "b", "c"), confirmation, deposed.getNowNs()));
    owner.startMove(List.of("b", "c", "d"));
    waitUntil(() -> !owner.isMoving());
    waitUntil(confirmation::isDone);
    assertThat(confirmation).isCompletedExceptionally();
  }

  @Test
  void groupRecoversFromLosingTheUncommittedEntryThatItsVotersWaitFor() {
    cutLinks("a", "bc");
    proposeEntry("a");
    group.listMachines().forEach(group::cutPower);
    group.network.restoreLinks();
    group.getMachine("a").maxSyncMs = 300;
    startReplicas();
    waitUntil(
        () ->
            getQuarantineReason("b").contains("catching up")
                && getQuarantineReason("c").contains("catching up"));
    replaceDisk("a", new LogDisk());
    verifyRecovery();
  }

  @Test
  void checkCoversAnEntryThatCommitsBetweenTwoReports() {
    group.getMachine("a").maxSyncMs = HUNG_SYNC_MS;
    cutLinks("a", "c");
    proposeEntry("a");
    long index = getCore("b").getLog().getLastIndex();
    replaceDisk("b", new LogDisk());
    cutLinks("a", "b");
    startReplicas();
    waitUntil(() -> getQuarantineReason("b").contains("waiting for a to"));
    group.network.restoreLinks();
    cutLinks("b", "ac");
    waitUntil(() -> group.checker.getCommitIndex() == index);
    group.cutPower(group.getMachine("a"));
    group.getMachine("a").maxSyncMs = 2;
    group.network.restoreLinks();
    cutLinks("c", "ab");
    startReplicas();
    timeline.runFor(10_000);
    assertThat(getQuarantineReason("b")).contains("waiting for c");
    verifyRecovery();
  }

  @Test
  void replacedProcessThatResumesFormsNoSecondQuorum() {
    Machine replaced = replaceLeaderAndCommitWithoutC();

    resumeBeside(replaced, "c");

    assertThat(replaced.process).isNull();
    assertThat(getCore("c").isLeader()).isFalse();
    verifyRecovery();
  }

  @Test
  void replacedProcessIsRefusedByAPeerThatHasSinceLostItsDisk() {
    Machine replaced = replaceLeaderAndCommitWithoutC();
    replaceDisk("c", new LogDisk());
    verifyRecovery();
    commitWithoutC();

    resumeBeside(replaced, "c");

    assertThat(replaced.process).isNull();
    verifyRecovery();
  }

  @Test
  void replacedProcessIsRefusedAfterAReplacementOnItsImage() {
    Machine replaced = replaceMachine("a", group.getMachine("a").disk.copy());
    commitWithoutC();

    resumeBeside(replaced, "c");

    assertThat(replaced.process).isNull();
    assertThat(getCore("c").isLeader()).isFalse();
    verifyRecovery();
  }

  @Test
  void replicaThatMissesTheReplyToItsSealRestartsBesideADeadVoter() {
    group.killProcess(group.getMachine("c"));
    group.getMachine("a").process.pause(2_500 * Timeline.NS_PER_MS);
    group.ifRunning("b", ReplicaProcess::stopCleanly);
    waitUntil(() -> group.getMachine("b").process == null);
    waitUntil(() -> group.getMachine("a").disk.state.getHeldTokensOrThrow("b").getIsSeal());

    owner.startReplica(group.getMachine("b"));

    waitUntil(() -> getQuarantineReason("b").isEmpty() && getCore("b").getLeaderId() != null);
  }

  @Test
  void rebootedReplicaOfFiveProvesItsDiskBesideTwoDeadVoters() {
    moveTo("abcde");
    group.killProcess(group.getMachine("d"));
    group.killProcess(group.getMachine("e"));
    assertThat(sealAndReboot("c").state.getSealHolderIdsList()).containsExactly("a", "b");

    owner.startReplica(group.getMachine("c"));

    waitUntil(() -> getQuarantineReason("c").isEmpty());
    commitEntry("abc");
  }

  @Test
  void sealGoesToTwoOfThreeReachablePeers() {
    moveTo("abcde");
    group.killProcess(group.getMachine("e"));

    assertThat(sealAndReboot("c").state.getSealHolderIdsList()).containsExactly("a", "b");
    assertThat(group.getMachine("d").disk.state.getHeldTokensOrThrow("c").getIsSeal()).isFalse();
  }

  @Test
  void sealIsUsedOnceAlthoughTheGroupHasShrunk() {
    moveTo("abcde");
    group.killProcess(group.getMachine("e"));
    LogDisk image = sealAndReboot("c");
    owner.startReplica(group.getMachine("e"));
    moveTo("abc");
    cutLinks("b", "acde");
    owner.startReplica(group.getMachine("c"));
    timeline.runFor(5_000);
    boolean isProvedByA = getQuarantineReason("c").isEmpty();

    replaceDisk("c", image);
    group.network.restoreLinks();
    cutLinks("a", "bcde");
    owner.startReplica(group.getMachine("c"));
    timeline.runFor(5_000);

    assertThat(isProvedByA).isFalse();
    assertThat(getQuarantineReason("c")).contains("waiting for a");
    verifyRecovery();
  }

  @Test
  void sealThatOneHolderMissesIsNotStored() {
    moveTo("abcde");
    group.killProcess(group.getMachine("e"));
    group.getMachine("b").process.pause(2_500 * Timeline.NS_PER_MS);
    group.ifRunning("c", ReplicaProcess::stopCleanly);
    waitUntil(() -> group.getMachine("c").process == null);
    group.killProcess(group.getMachine("b"));

    owner.startReplica(group.getMachine("c"));

    waitUntil(() -> getQuarantineReason("c").isEmpty() && getCore("c").getLeaderId() != null);
  }

  @Test
  void emptyReplicaOfFiveWaitsForEveryReport() {
    moveTo("abcde");
    group.killProcess(group.getMachine("e"));
    replaceDisk("d", new LogDisk());

    owner.startReplica(group.getMachine("d"));

    commitEntry("abc");
    assertThat(getQuarantineReason("d")).contains("waiting for e");
    verifyRecovery();
  }

  /** Each letter is a node id. */
  private void moveTo(String nodeIds) {
    owner.startMove(List.of(nodeIds.split("")));
    waitUntil(() -> !owner.isMoving());
    timeline.runFor(1_000);
  }

  /** Returns an image of the stopped disk. */
  private LogDisk sealAndReboot(String nodeId) {
    Machine machine = group.getMachine(nodeId);
    group.ifRunning(nodeId, ReplicaProcess::stopCleanly);
    waitUntil(() -> machine.process == null);
    group.cutPower(machine);
    return machine.disk.copy();
  }

  /** Returns the old machine of a, whose process is paused. */
  private Machine replaceLeaderAndCommitWithoutC() {
    Machine replaced = replaceMachine("a", new LogDisk());
    commitWithoutC();
    return replaced;
  }

  /** Returns the old machine, whose process is paused. */
  private Machine replaceMachine(String nodeId, LogDisk disk) {
    Machine replaced = group.getMachine(nodeId);
    replaced.process.pause(20_000 * Timeline.NS_PER_MS);
    group.checker.faultyDiskIds.add(nodeId);
    Machine replacement = group.replaceMachine(replaced);
    replacement.disk = disk;
    verifyRecovery();
    return replaced;
  }

  private void commitWithoutC() {
    cutLinks("c", "ab");
    commitEntry("ab");
  }

  /** Each letter is the id of a node that may lead. */
  private void commitEntry(String nodeIds) {
    timeline.runFor(3_000);
    long index = group.checker.getCommitIndex();
    Stream.of(nodeIds.split("")).filter(id -> getCore(id).isLeader()).forEach(this::proposeEntry);
    assertThat(group.checker.getCommitIndex()).isGreaterThan(index);
  }

  /** Lets only the replaced process and {@code peerId} reach each other. */
  private void resumeBeside(Machine replaced, String peerId) {
    group.network.restoreLinks();
    cutLinks(peerId, "b");
    group.connectPredecessor(group.getMachine(replaced.nodeId), List.of(peerId));
    timeline.runFor(30_000);
  }

  @Test
  void moveToALearnerWhoseDiskHangsCanBeRedirected() {
    owner.startMove(List.of("a", "b", "d"));
    waitUntil(() -> getCore("d").getLeaderId() != null);
    group.getMachine("d").maxSyncMs = HUNG_SYNC_MS;
    timeline.runFor(5_000);
    assertThat(owner.isMoving()).isTrue();

    owner.startMove(List.of("a", "b", "e"));

    verifyRecovery();
    assertThat(getCore("a").getVoters().getNodeIdsList()).containsExactly("a", "b", "e");
  }

  @ParameterizedTest
  @CsvSource({"b,c", "c,b"})
  void cleanRebootBesideAHungDiskKeepsTheQuorum(String hungId, String healthyId) {
    group.getMachine(hungId).maxSyncMs = HUNG_SYNC_MS;
    group.ifRunning("a", ReplicaProcess::stopCleanly);
    waitUntil(() -> group.getMachine("a").process == null);
    group.cutPower(group.getMachine("a"));

    startReplicas();

    waitUntil(() -> getQuarantineReason("a").isEmpty() && getCore(healthyId).getLeaderId() != null);
  }

  @Test
  void leaderWhoseDiskHangsCommitsAndThenHandsOver() {
    group.getMachine("a").maxSyncMs = HUNG_SYNC_MS;
    proposeEntry("a");
    assertThat(getCore("a").getDeliveredIndex()).isEqualTo(getCore("a").getLog().getLastIndex());
    waitUntil(() -> getCore("b").isLeader() || getCore("c").isLeader());
  }

  @Test
  void stallOfEveryProcessKeepsTheLeader() {
    group.listProcesses().forEach(process -> process.pause(5_000 * Timeline.NS_PER_MS));
    timeline.runFor(10_000);
    assertThat(group.checker.getTermCount()).isEqualTo(1);
    assertThat(getCore("a").isLeader()).isTrue();
  }

  @Test
  void followerThatAloneLosesTheLeaderDoesNotDeposeIt() {
    cutLinks("a", "b");
    timeline.runFor(10_000);
    verifyRecovery();
    assertThat(group.checker.getTermCount()).isEqualTo(1);
  }

  private void verifyRecovery() {
    group.network.restoreLinks();
    startReplicas();
    waitUntil(
        () ->
            !owner.isMoving()
                && owner.getReplicaIds().stream()
                    .allMatch(
                        id ->
                            getQuarantineReason(id).isEmpty()
                                && getCore(id).getLeaderId() != null));
  }

  private void startReplicas() {
    group.listMachines().forEach(owner::startReplica);
  }

  private void replaceDisk(String nodeId, LogDisk disk) {
    group.checker.faultyDiskIds.add(nodeId);
    group.cutPower(group.getMachine(nodeId));
    group.getMachine(nodeId).disk = disk;
  }

  /** Each letter is a node id. */
  private void cutLinks(String firstIds, String secondIds) {
    for (String firstId : firstIds.split("", -1)) {
      for (String secondId : secondIds.split("", -1)) {
        group.network.cutLink(firstId, secondId);
        group.network.cutLink(secondId, firstId);
      }
    }
  }

  private void proposeEntry(String nodeId) {
    ReplicaProcess process = group.getMachine(nodeId).process;
    process.submitInput(() -> process.listener.proposeEntry(process, ++proposalCount));
    timeline.runFor(20);
  }

  private RaftCore getCore(String nodeId) {
    return group.getMachine(nodeId).process.getCore();
  }

  private String getQuarantineReason(String nodeId) {
    return Objects.toString(group.getMachine(nodeId).process.getQuarantineReason(), "");
  }

  private void waitUntil(BooleanSupplier condition) {
    for (int waitedMs = 0; !condition.getAsBoolean(); waitedMs++) {
      assertThat(waitedMs).as("%s", group.listProcesses()).isLessThan(30_000);
      timeline.runFor(1);
    }
  }
}
