package dev.surety.simulation.consensus;

import dev.surety.raft.KnownVoters;
import dev.surety.raft.StartMode;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.trust.NodeDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Starts, moves and deletes a group's replicas as nodes do, from a placement that all know. */
final class GroupOwner {
  private static final int MIN_VOTER_COUNT = 2;
  static final int MAX_VOTER_COUNT = 5;

  final boolean prefersFiveVoters;

  private final SimulatedGroup group;
  private List<String> replicaIds;
  private List<String> targetIds = List.of();
  private LogPosition lastMove = LogPosition.getDefaultInstance();
  private int moveCount;
  private int finishedMoveCount;

  GroupOwner(SimulatedGroup group, List<String> initialIds, boolean prefersFiveVoters) {
    this.prefersFiveVoters = prefersFiveVoters;
    this.group = group;
    replicaIds = initialIds;
    group.repeatOnReplicas(200, this::advanceMove);
  }

  List<String> getReplicaIds() {
    return replicaIds;
  }

  List<String> getTargetIds() {
    return targetIds;
  }

  boolean isMoving() {
    return !targetIds.isEmpty();
  }

  int getFinishedMoveCount() {
    return finishedMoveCount;
  }

  boolean isPlaced(Machine machine) {
    return replicaIds.contains(machine.nodeId) || targetIds.contains(machine.nodeId);
  }

  /** Does nothing if the replica runs, or is neither placed nor stored on {@code machine}. */
  void startReplica(Machine machine) {
    boolean isStored = machine.disk.state != null;
    if (machine.process != null
        || group.getMachine(machine.nodeId) != machine
        || !(isStored || isPlaced(machine))) {
      return;
    }
    if (!isStored && moveCount == 0 && group.checker.getCommitIndex() > 0) {
      machine.disk.state = NodeDisk.LOST_STATE;
    }
    group.startProcess(
        machine, new KnownVoters(isStored || moveCount == 0 ? replicaIds : List.of(), lastMove));
  }

  /** Closes the replica and opens it again in the same process, with or without its log. */
  void reopenReplica(ReplicaProcess process, boolean discardsLog) {
    Machine machine = process.machine;
    process.suspendReplica(
        mayResume -> {
          if (discardsLog) {
            group.checker.discardedLogs.put(
                machine.nodeId,
                new ConsensusChecker.DiscardedLog(machine.disk.copy(), process.getRunId()));
            machine.disk.clearReplica(NodeDisk.LOST_STATE);
          }
          StartMode mode = mayResume && !discardsLog ? StartMode.RESUMED : StartMode.CHECKED;
          machine.process =
              new ReplicaProcess(
                  group, machine, new KnownVoters(replicaIds, lastMove), mode, process);
        });
  }

  /** Any number of voters may change at once. */
  void startRandomMove() {
    if (isMoving() || group.checker.getCommitIndex() == 0) {
      return;
    }
    List<String> ids = new ArrayList<>();
    int voterCount =
        group.timeline.drawChance(0.7)
            ? (prefersFiveVoters ? MAX_VOTER_COUNT : 3)
            : group.timeline.random.nextInt(MIN_VOTER_COUNT, MAX_VOTER_COUNT + 1);
    while (ids.size() < voterCount) {
      String nodeId = group.timeline.drawItem(group.listMachines()).nodeId;
      if (!ids.contains(nodeId)) {
        ids.add(nodeId);
      }
    }
    if (group.checker.toleratesFaultyDisks(ids, null)) {
      startMove(ids);
    }
  }

  void startMove(List<String> ids) {
    targetIds = ids;
    moveCount++;
    ids.stream()
        .filter(id -> !replicaIds.contains(id))
        .forEach(id -> startReplica(group.getMachine(id)));
  }

  /** Asks {@code process} to make the target the voters, if it leads. */
  private void advanceMove(ReplicaProcess process) {
    if (!isMoving()) {
      return;
    }
    int startedMoveCount = moveCount;
    var result = new CompletableFuture<LogPosition>();
    result.thenAccept(
        position -> {
          if (isMoving() && moveCount == startedMoveCount) {
            replicaIds = targetIds;
            lastMove = position;
            targetIds = List.of();
            finishedMoveCount++;
          }
        });
    process.getCore().changeVoters(targetIds, result, process.getNowNs());
  }

  void deleteIfMovedAway(Machine machine) {
    if (!isPlaced(machine) && !isMoving()) {
      machine.process = null;
      machine.disk.clearReplica(null);
    }
  }
}
