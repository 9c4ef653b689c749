package dev.surety.simulation.consensus;

import dev.surety.simulation.cluster.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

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
            this::transferLeadership,
            this::takeLeadership,
            _ -> owner.startRandomMove());
    allKinds.stream().filter(_ -> timeline.drawChance(0.55)).forEach(kinds::add);
    kinds.add(_ -> group.network.restoreLinks());
  }

  int getDiskFaultCount() {
    return diskFaultCount;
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
    return group.checker.faultyDiskId == null
        && group.checker.readyIds.containsAll(initialIds)
        && owner.getReplicaIds().size() > 1;
  }

  /**
   * A new disk cannot tell its only peer's replaced process from the successor. Of two replaced
   * peers, one knows of the other's successor.
   */
  private void startDiskFault(Machine machine) {
    diskFaultCount++;
    group.checker.faultyDiskId = machine.nodeId;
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
    if (mayLoseDisk() && process != null && process.getQuarantineReason() == null) {
      startDiskFault(machine);
      process.pause(timeline.drawNs(3_000));
      owner.startReplica(group.replaceMachine(machine));
    }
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
    if (!mayLoseDisk()) {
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
