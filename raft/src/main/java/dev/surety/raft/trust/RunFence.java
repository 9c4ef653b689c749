package dev.surety.raft.trust;

import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.proto.KnownRuns;
import dev.surety.raft.proto.ReplicaRun;
import dev.surety.raft.proto.ReplicaState;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps the earlier processes of a node id out of the group, since they may only be suspended.
 *
 * <p>During its disk check, a run takes a generation above every one that its peers hold for its
 * node id, and counts only the reports of peers that have stored it. A replica takes messages only
 * from the newest run that it knows of each peer. Requests and reports carry all known runs, so a
 * replica that is new or has lost its disk learns them too.
 *
 * <p>A generation is at least the start time of its process. That orders two processes that no peer
 * has seen in turn. A wrong clock can only make the wrong one of them exit.
 */
final class RunFence {
  private static final Comparator<ReplicaRun> ORDER =
      Comparator.comparingLong(ReplicaRun::getGeneration)
          .thenComparingLong(ReplicaRun::getRunId)
          .thenComparing(ReplicaRun::getDiskId, Long::compareUnsigned);

  private final String nodeId;
  private final DiskCheckPorts ports;
  private final boolean isAdded;

  /** Also read by {@link #isNewestRun} on other threads. */
  private final Map<String, ReplicaRun> runs = new ConcurrentHashMap<>();

  /** The peers that hold all of {@link #runs}, or were voters when it last changed. */
  private final Set<String> informedIds = new HashSet<>();

  /**
   * @param isAdded the replica has no state and does not know its voters, as after a move
   */
  RunFence(String nodeId, DiskCheckPorts ports, boolean isAdded) {
    this.isAdded = isAdded;
    this.nodeId = nodeId;
    this.ports = ports;
    ReplicaState state = ports.getState();
    if (state != null) {
      runs.putAll(state.getRunsMap());
    }
    advancePast(getRun(nodeId));
  }

  KnownRuns describeRuns() {
    return KnownRuns.newBuilder()
        .putAllRuns(runs)
        .setClusterId(ports.getClusterId())
        .setRecoveryCount(ports.getRestores().recoveryCount())
        .build();
  }

  /** Thread-safe. */
  boolean isNewestRun(String peerId, long runId) {
    return runId == getRun(peerId).getRunId();
  }

  /**
   * A new run asks only the voters. So any other replica has to hold the known runs before its
   * messages count, and thereby before it becomes a voter.
   */
  boolean acceptsMessages(String peerId, long runId) {
    return isNewestRun(peerId, runId) && informedIds.contains(peerId);
  }

  void resetInformedPeers(Set<String> voterIds) {
    informedIds.clear();
    informedIds.addAll(voterIds);
  }

  /** Takes a report of {@code peerId}, whose runs are durable there. */
  void recordInformedPeer(String peerId, KnownRuns other) {
    if (runs.keySet().stream().allMatch(id -> !isOlder(getRun(other, id), getRun(id)))) {
      informedIds.add(peerId);
    }
  }

  /** Returns whether {@code other} comes from the newest known run of {@code peerId}. */
  boolean isFromNewestRun(String peerId, KnownRuns other) {
    return isNewestRun(peerId, getRun(other, peerId).getRunId());
  }

  private void putPeerRun(String peerId, ReplicaRun run) {
    long seenAtMs = run.getFirstSeenAtMs() == 0 ? ports.getWallClockMs() : run.getFirstSeenAtMs();
    runs.put(peerId, run.toBuilder().setFirstSeenAtMs(seenAtMs).build());
  }

  /** Returns whether the sender of {@code other} refuses the earlier runs of this node. */
  boolean isHeldBy(KnownRuns other) {
    return ORDER.compare(getRun(other, nodeId), getRun(nodeId)) == 0;
  }

  /** Returns whether {@code other} names a newer run of this node, in this node's history. */
  boolean isSupersededIn(KnownRuns other) {
    ReplicaRun held = getRun(other, nodeId);
    return sharesHistory(other)
        && held.getRunId() != ports.getRunId()
        && isOlder(getRun(nodeId), held);
  }

  /**
   * Makes this run newer than the one in {@code other}. Returns false if it already is. Throws a
   * {@link SupersededRunException} if that run has started since this process did. A generation in
   * the future comes from a wrong clock, and must not bar every start. An added replica may meet
   * one only after its time has come, so it also passes a run that its disk has recorded, and one
   * that a peer had heard of before this process started.
   */
  boolean advanceOwnRun(String senderId, KnownRuns other) {
    ReplicaRun held = getRun(other, nodeId);
    if (isForeign(other.getClusterId()) || !isOlder(getRun(nodeId), held)) {
      return false;
    }
    boolean isEarlierRun =
        ports.getDisk().marker().getStartIdsList().contains(held.getStartId())
            || held.getFirstSeenAtMs() < ports.getStartTimeMs();
    if (isSupersededIn(other)
        && held.getGeneration() <= ports.getWallClockMs()
        && !(isAdded && isEarlierRun)) {
      throw new SupersededRunException(nodeId, senderId);
    }
    advancePast(held);
    return true;
  }

  /** Adopts the newer runs of other nodes, and returns the ids of those nodes. */
  Set<String> mergeRuns(String senderId, KnownRuns other) {
    Set<String> changedIds = new TreeSet<>();
    other
        .getRunsMap()
        .forEach(
            (id, run) -> {
              boolean isRelevant =
                  id.equals(senderId) ? !isForeign(other.getClusterId()) : sharesHistory(other);
              if (isRelevant && !id.equals(nodeId) && isOlder(getRun(id), run)) {
                putPeerRun(id, run);
                changedIds.add(id);
              }
            });
    if (!changedIds.isEmpty()) {
      storeRuns();
    }
    return changedIds;
  }

  /** A replica without a state has to keep counting as empty. It asks again after a restart. */
  void storeRuns() {
    if (ports.getState() != null) {
      ports.updateState(state -> state.putAllRuns(runs));
    }
  }

  /** A replica that is opened again by the same process keeps its generation. */
  private void advancePast(ReplicaRun earlier) {
    long runId = ports.getRunId();
    DiskMarker marker = ports.getDisk().marker();
    long generation =
        Math.max(
            ports.getStartTimeMs(),
            earlier.getGeneration() + (earlier.getRunId() == runId ? 0 : 1));
    runs.put(
        nodeId,
        ReplicaRun.newBuilder()
            .setGeneration(generation)
            .setRunId(runId)
            .setDiskId(marker.getDiskId())
            .setStartId(marker.getStartIdsList().getLast())
            .build());
    storeRuns();
  }

  /** A restore sets generations back, so a disk from before it may have higher ones. */
  private boolean sharesHistory(KnownRuns other) {
    return !isForeign(other.getClusterId())
        && other.getRecoveryCount() >= ports.getRestores().recoveryCount();
  }

  private boolean isForeign(String otherId) {
    String ownId = ports.getClusterId();
    return !ownId.isEmpty() && !otherId.isEmpty() && !ownId.equals(otherId);
  }

  private ReplicaRun getRun(String id) {
    return runs.getOrDefault(id, ReplicaRun.getDefaultInstance());
  }

  private static ReplicaRun getRun(KnownRuns other, String id) {
    return other.getRunsOrDefault(id, ReplicaRun.getDefaultInstance());
  }

  private static boolean isOlder(ReplicaRun first, ReplicaRun second) {
    return ORDER.compare(first, second) < 0;
  }
}
