package dev.surety.simulation.consensus;

import static dev.surety.raft.consensus.LogPositions.ORDER;

import dev.surety.raft.consensus.Quorums;
import dev.surety.raft.proto.Voters;
import dev.surety.simulation.cluster.Timeline;
import dev.surety.simulation.consensus.ConsensusChecker.DiscardedLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The faults of one seed, which draws a subset of the kinds. */
final class ConsensusFaults {
  private final SimulatedGroup group;
  private final GroupOwner owner;
  private final Timeline timeline;
  private final Map<String, LogDisk> oldCopies = new HashMap<>();
  private final List<Consumer<Machine>> kinds = new ArrayList<>();
  private final List<String> initialIds;
  private final long maxDurationMs;
  private int diskFaultCount;
  private int doubleDiskFaultCount;
  private int discardedLogCount;
  private int replacementCount;

  ConsensusFaults(SimulatedGroup group, GroupOwner owner) {
    this.group = group;
    this.owner = owner;
    timeline = group.timeline;
    initialIds = owner.getReplicaIds();
    maxDurationMs = timeline.drawItem(List.of(20, 300, 3_000));
    group.network.faultProbability = timeline.drawItem(List.of(0.0, 0.0, 0.01, 0.05, 0.15));
    group.network.maxDelayMs = timeline.drawItem(List.of(50, 500, 3_000));
    List<Consumer<Machine>> allKinds =
        List.of(
            machine -> restartLater(machine, group::killProcess),
            machine -> restartLater(machine, group::cutPower),
            machine -> group.ifRunning(machine.nodeId, ReplicaProcess::stopCleanly),
            _ -> group.listMachines().forEach(each -> restartLater(each, group::cutPower)),
            machine -> group.ifRunning(machine.nodeId, each -> each.pause(timeline.drawNs(3_000))),
            machine -> machine.maxSyncMs = timeline.drawItem(List.of(2, 2, 100, 1_500)),
            this::isolateMachine,
            _ -> cutRandomLinks(),
            this::damageDisk,
            this::replaceRunningMachine,
            this::discardTwoLogs,
            this::reopenReplica,
            this::transferLeadership,
            this::takeLeadership,
            _ -> owner.startRandomMove());
    allKinds.stream().filter(_ -> timeline.drawChance(0.55)).forEach(kinds::add);
    kinds.add(_ -> group.network.restoreLinks());
    if (timeline.drawChance(0.3)) {
      kinds.add(this::replaceRunningMachine);
    }
    if (owner.prefersFiveVoters) {
      kinds.add(this::damageDisk);
      kinds.add(this::rebootCleanly);
    }
  }

  int getDiskFaultCount() {
    return diskFaultCount;
  }

  int getDoubleDiskFaultCount() {
    return doubleDiskFaultCount;
  }

  int getDiscardedLogCount() {
    return discardedLogCount;
  }

  int getReplacementCount() {
    return replacementCount;
  }

  void injectFault() {
    Machine copied = timeline.drawItem(group.listMachines());
    oldCopies.put(copied.nodeId, copied.disk.copy());
    owner.deleteIfMovedAway(timeline.drawItem(group.listMachines()));
    owner.startReplica(timeline.drawItem(group.listMachines()));
    group.listMachines().stream()
        .filter(machine -> machine.predecessor != null && timeline.drawChance(0.5))
        .forEach(this::reconnectPredecessor);
    timeline.drawItem(kinds).accept(drawVictim());
  }

  void stopFaults() {
    group.network.restoreLinks();
    group.network.faultProbability = 0;
    group.listMachines().forEach(machine -> machine.maxSyncMs = 2);
    group.listMachines().forEach(group::stopPredecessor);
  }

  private Machine drawVictim() {
    List<ReplicaProcess> leaders =
        group.listProcesses().stream()
            .filter(
                each ->
                    each.getCore().isLeader()
                        && group.getMachine(each.machine.nodeId) == each.machine)
            .toList();
    return leaders.isEmpty() || timeline.drawChance(0.6)
        ? timeline.drawItem(group.listMachines().stream().filter(owner::isPlaced).toList())
        : timeline.drawItem(leaders).machine;
  }

  private void restartLater(Machine machine, Consumer<Machine> stop) {
    stop.accept(machine);
    timeline.schedule(timeline.drawNs(maxDurationMs), () -> owner.startReplica(machine));
  }

  /** Keeps an image of the stopped disk, so that two disks can come to have one seal. */
  private void rebootCleanly(Machine machine) {
    group.ifRunning(machine.nodeId, ReplicaProcess::stopCleanly);
    timeline.schedule(
        timeline.drawNs(maxDurationMs),
        () -> {
          if (machine.process == null && group.getMachine(machine.nodeId) == machine) {
            group.cutPower(machine);
            oldCopies.put(machine.nodeId, machine.disk.copy());
            owner.startReplica(machine);
          }
        });
  }

  private void reopenReplica(Machine machine) {
    ReplicaProcess process = machine.process;
    if (process != null) {
      owner.reopenReplica(process, /* discardsLog= */ false);
    }
  }

  /** Two running replicas meet damage in their databases and snapshots. */
  private void discardTwoLogs(Machine first) {
    Machine second = group.getMachine(timeline.drawItem(owner.getReplicaIds()));
    List<ReplicaProcess> processes =
        Stream.of(first, second)
            .distinct()
            .filter(machine -> owner.getReplicaIds().contains(machine.nodeId))
            .map(machine -> machine.process)
            .filter(process -> process != null && process.getQuarantineReason() == null)
            .toList();
    if (!mayLoseDisk() || processes.size() < 2 || owner.getReplicaIds().size() < 3) {
      return;
    }
    // The only peer that still has its runs may be a replaced process.
    group.listMachines().forEach(group::stopPredecessor);
    for (ReplicaProcess process : processes) {
      discardedLogCount++;
      group.starts.recordDiskRisk();
      group.checker.discardedReplicas.put(process.machine.nodeId, process);
      owner.reopenReplica(process, /* discardsLog= */ true);
    }
  }

  /**
   * Returns whether the group rightly waits for a forced recovery: most of its old, new or placed
   * voters have discarded their logs, and have since restarted or had a newer log than any voter
   * has now. A replica has to say so, unless it waits for a deleted one, whose node would answer.
   */
  boolean awaitsForcedRecovery() {
    List<ReplicaProcess> processes = group.listProcesses();
    Voters voters =
        processes.stream()
            .max(Comparator.comparing(each -> each.machine.disk.getLastPosition(), ORDER))
            .map(each -> each.getCore().getVoters())
            .orElseThrow();
    List<String> lostIds =
        group.checker.discardedLogs.keySet().stream().filter(id -> isLogLost(id, voters)).toList();
    return Stream.of(voters.getNodeIdsList(), voters.getOldNodeIdsList(), owner.getReplicaIds())
            .anyMatch(ids -> ids.stream().filter(lostIds::contains).count() > ids.size() / 2)
        && (Quorums.listMembers(voters).stream()
                .anyMatch(id -> group.getMachine(id).process == null)
            || processes.stream()
                .map(each -> String.valueOf(each.getQuarantineReason()))
                .anyMatch(
                    reason -> reason.matches(".*(force a recovery|has the change of voters).*")));
  }

  private boolean isLogLost(String nodeId, Voters voters) {
    DiscardedLog discarded = Objects.requireNonNull(group.checker.discardedLogs.get(nodeId));
    ReplicaProcess process = group.getMachine(nodeId).process;
    return process == null
        || process.getRunId() != discarded.runId()
        || Quorums.listMembers(voters).stream()
            .map(id -> group.getMachine(id).disk.getLastPosition())
            .allMatch(last -> ORDER.compare(last, discarded.disk().getLastPosition()) < 0);
  }

  private void isolateMachine(Machine machine) {
    group.network.restoreLinks();
    int directions = timeline.random.nextInt(4);
    for (Machine other : group.listMachines()) {
      if (directions != 0) {
        group.network.cutLink(machine.nodeId, other.nodeId);
      }
      if (directions != 1) {
        group.network.cutLink(other.nodeId, machine.nodeId);
      }
    }
  }

  private void cutRandomLinks() {
    group.network.restoreLinks();
    for (int count = timeline.random.nextInt(1, 8); count > 0; count--) {
      group.network.cutLink(drawVictim().nodeId, drawVictim().nodeId);
    }
  }

  private void takeLeadership(Machine machine) {
    group.ifRunning(
        machine.nodeId,
        process -> process.submitInput(() -> process.getCore().takeLeadership(process.getNowNs())));
  }

  private void transferLeadership(Machine machine) {
    String successorId = timeline.drawItem(owner.getReplicaIds());
    group.ifRunning(
        machine.nodeId,
        process ->
            process.submitInput(
                () -> process.getCore().transferLeadership(successorId, process.getNowNs())));
  }

  /** The promises cover one faulty disk at a time, once a group with several replicas is ready. */
  private boolean mayLoseDisk() {
    return group.checker.faultyDiskIds.isEmpty()
        && group.checker.discardedReplicas.isEmpty()
        && group.checker.readyIds.containsAll(initialIds)
        && owner.getReplicaIds().size() > 1;
  }

  /** Five voters tolerate two faulty disks at a time. */
  private boolean mayLoseSecondDisk(Machine machine) {
    return owner.prefersFiveVoters
        && group.checker.faultyDiskIds.size() == 1
        && !group.checker.faultyDiskIds.contains(machine.nodeId)
        && group.checker.discardedReplicas.isEmpty()
        && owner.getReplicaIds().size() == GroupOwner.MAX_VOTER_COUNT
        && group.checker.toleratesFaultyDisks(owner.getTargetIds(), machine.nodeId);
  }

  /**
   * A new disk cannot tell its only peer's replaced process from the successor. Of two replaced
   * peers, one knows of the other's successor.
   */
  private void startDiskFault(Machine machine) {
    diskFaultCount++;
    group.starts.recordDiskRisk();
    group.checker.faultyDiskIds.add(machine.nodeId);
    doubleDiskFaultCount += group.checker.faultyDiskIds.size() > 1 ? 1 : 0;
    List<Machine> peers =
        owner.getReplicaIds().stream()
            .filter(id -> !id.equals(machine.nodeId))
            .map(group::getMachine)
            .toList();
    if (peers.size() == 1 && peers.getFirst().predecessor != null) {
      peers.forEach(group::stopPredecessor);
    }
  }

  /** An operator replaces a machine that only hangs, and whose process later resumes. */
  private void replaceRunningMachine(Machine machine) {
    ReplicaProcess process = machine.process;
    if (!(mayLoseDisk() || mayLoseSecondDisk(machine)) || process == null) {
      return;
    }
    startDiskFault(machine);
    replacementCount++;
    process.pause(timeline.drawNs(3_000));
    Machine replacement = group.replaceMachine(machine);
    replacement.hasUncheckedPredecessor =
        group.hasStoppedClocks && process.getQuarantineReason() != null;
    if (timeline.drawChance(0.3)) {
      replacement.disk = machine.disk.copy();
      replacement.hasCopiedFiles = timeline.drawChance(0.5);
    }
    owner.startReplica(replacement);
  }

  private void reconnectPredecessor(Machine machine) {
    group.connectPredecessor(
        machine,
        group.listMachines().stream()
            .map(each -> each.nodeId)
            .filter(_ -> timeline.drawChance(0.4))
            .toList());
  }

  private void damageDisk(Machine machine) {
    if (!mayLoseDisk() && !mayLoseSecondDisk(machine)) {
      return;
    }
    startDiskFault(machine);
    restartLater(machine, timeline.drawChance(0.5) ? group::killProcess : group::cutPower);
    LogDisk oldCopy = oldCopies.get(machine.nodeId);
    if (oldCopy == null || timeline.drawChance(0.25)) {
      machine.disk = new LogDisk();
      machine.witness = null;
    } else if (timeline.drawChance(0.3)) {
      // A damaged log is cut at its first invalid record, and the snapshot stays.
      LogDisk damaged = oldCopy.copy();
      damaged.damageCount = Math.max(oldCopy.damageCount, machine.disk.damageCount) + 1;
      damaged.marker = machine.disk.marker;
      if (machine.disk.getSnapshotIndex() > damaged.getSnapshotIndex()) {
        damaged.snapshot = machine.disk.snapshot;
      }
      machine.disk = damaged;
    } else {
      machine.disk = oldCopy.copy();
      machine.hasCopiedFiles = timeline.drawChance(0.5);
    }
  }
}
