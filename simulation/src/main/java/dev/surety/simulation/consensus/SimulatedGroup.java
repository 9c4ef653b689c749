package dev.surety.simulation.consensus;

import dev.surety.raft.KnownVoters;
import dev.surety.raft.RaftNodeOptions;
import dev.surety.raft.consensus.Timeouts;
import dev.surety.simulation.cluster.Timeline;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machines of one Raft group. Its invariants are checked after every step of a replica. */
final class SimulatedGroup {
  final Timeline timeline;
  final SimulatedNetwork network;
  final ConsensusChecker checker = new ConsensusChecker(this::getMachine);
  final Timeouts timeouts = Timeouts.of(RaftNodeOptions.DEFAULT_ELECTION_TIMEOUT);
  final int windowBytes;
  final boolean hasWitnesses;
  final StartRecorder starts;

  /**
   * Safety must not depend on the wall clocks. Only they order two runs that no peer has seen in
   * turn, so with stopped clocks the later process can be the one that exits.
   */
  final boolean hasStoppedClocks;

  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private long processStartCount;

  SimulatedGroup(
      Timeline timeline, List<String> nodeIds, long minLatencyMs, boolean hasStoppedClocks) {
    this.hasStoppedClocks = hasStoppedClocks;
    this.timeline = timeline;
    network = new SimulatedNetwork(timeline, minLatencyMs);
    windowBytes = timeline.drawItem(List.of(2 << 10, 8 << 10, 1 << 20));
    hasWitnesses = timeline.drawChance(0.8);
    starts = new StartRecorder(this);
    nodeIds.forEach(nodeId -> machines.put(nodeId, new Machine(nodeId)));
  }

  long getWallClockMs() {
    return hasStoppedClocks ? 0 : timeline.getNowNs() / Timeline.NS_PER_MS + processStartCount;
  }

  /** Returns the start time of a new process. Each start takes 1 ms on the wall clock. */
  long recordProcessStart() {
    processStartCount++;
    return getWallClockMs();
  }

  Machine getMachine(String nodeId) {
    return Objects.requireNonNull(machines.get(nodeId));
  }

  List<Machine> listMachines() {
    return List.copyOf(machines.values());
  }

  List<ReplicaProcess> listProcesses() {
    return machines.values().stream()
        .flatMap(each -> Stream.of(each, each.predecessor))
        .filter(Objects::nonNull)
        .map(each -> each.process)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the process that the connection from {@code sender} to {@code nodeId} leads to. */
  @Nullable ReplicaProcess findConnectedProcess(Machine sender, String nodeId) {
    Machine recipient = findConnectedMachine(sender.nodeId, nodeId);
    return findConnectedMachine(nodeId, sender.nodeId) == sender ? recipient.process : null;
  }

  private Machine findConnectedMachine(String senderId, String nodeId) {
    Machine machine = getMachine(nodeId);
    return machine.predecessor != null
            && machine.predecessor.process != null
            && machine.predecessorPeerIds.contains(senderId)
        ? machine.predecessor
        : machine;
  }

  /** Gives the node id to a new machine with an empty disk. The old one's process is cut off. */
  Machine replaceMachine(Machine replaced) {
    var machine = new Machine(replaced.nodeId);
    stopPredecessor(replaced);
    machine.predecessor = replaced;
    machines.put(machine.nodeId, machine);
    return machine;
  }

  /** Connects {@code peerIds} to the replaced machine, and all other peers to {@code machine}. */
  void connectPredecessor(Machine machine, Collection<String> peerIds) {
    machine.predecessorPeerIds.clear();
    machine.predecessorPeerIds.addAll(peerIds);
    announceConnection(machine.nodeId, true);
  }

  void stopPredecessor(Machine machine) {
    if (machine.predecessor != null) {
      killProcess(machine.predecessor);
      machine.predecessor = null;
    }
    if (machine.hasUncheckedPredecessor) {
      // The disk of the predecessor is lost, so the machine's own disk is an old copy.
      machine.hasUncheckedPredecessor = false;
      killProcess(machine);
    }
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
    starts.recordDiskRisk();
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
