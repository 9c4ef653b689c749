package dev.surety.simulation.consensus;

import dev.surety.raft.KnownVoters;
import dev.surety.raft.RaftNodeOptions;
import dev.surety.raft.consensus.Timeouts;
import dev.surety.simulation.cluster.Timeline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** The machines of one Raft group. Its invariants are checked after every step of a replica. */
final class SimulatedGroup {
  final Timeline timeline;
  final SimulatedNetwork network;
  final ConsensusChecker checker = new ConsensusChecker(this::getMachine);
  final Timeouts timeouts = Timeouts.of(RaftNodeOptions.DEFAULT_ELECTION_TIMEOUT);
  final int windowBytes;
  final boolean hasWitnesses;
  private final Map<String, Machine> machines = new LinkedHashMap<>();

  SimulatedGroup(Timeline timeline, List<String> nodeIds, long minLatencyMs) {
    this.timeline = timeline;
    network = new SimulatedNetwork(timeline, minLatencyMs);
    windowBytes = timeline.drawItem(List.of(2 << 10, 8 << 10, 1 << 20));
    hasWitnesses = timeline.drawChance(0.8);
    nodeIds.forEach(nodeId -> machines.put(nodeId, new Machine(nodeId)));
  }

  Machine getMachine(String nodeId) {
    return Objects.requireNonNull(machines.get(nodeId));
  }

  List<Machine> listMachines() {
    return List.copyOf(machines.values());
  }

  List<ReplicaProcess> listProcesses() {
    return machines.values().stream().map(each -> each.process).filter(Objects::nonNull).toList();
  }

  void ifRunning(String nodeId, Consumer<ReplicaProcess> action) {
    ReplicaProcess process = getMachine(nodeId).process;
    if (process != null) {
      action.accept(process);
    }
  }

  /** Gives {@code input} to each leader and some other replicas, at random intervals. */
  void repeatOnReplicas(long maxIntervalMs, Consumer<ReplicaProcess> input) {
    timeline.repeatWhile(
        () -> true,
        maxIntervalMs,
        () -> {
          for (ReplicaProcess process : listProcesses()) {
            if (process.getCore().isLeader() || timeline.drawChance(0.3)) {
              process.submitInput(() -> input.accept(process));
            }
          }
        });
  }

  void startProcess(Machine machine, KnownVoters voters) {
    machine.process = new ReplicaProcess(this, machine, voters);
    announceConnection(machine.nodeId, true);
  }

  void killProcess(Machine machine) {
    machine.process = null;
    announceConnection(machine.nodeId, false);
  }

  /** Closes no connection, and clears the witness. */
  void cutPower(Machine machine) {
    machine.process = null;
    machine.witness = null;
  }

  private void announceConnection(String nodeId, boolean isConnected) {
    for (ReplicaProcess peer : listProcesses()) {
      if (!peer.machine.nodeId.equals(nodeId)) {
        network.sendMessage(
            nodeId, peer.machine.nodeId, () -> peer.handleConnectionChange(nodeId, isConnected));
      }
    }
  }
}
