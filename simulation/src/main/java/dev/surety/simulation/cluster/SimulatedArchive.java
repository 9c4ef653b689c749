package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.leader.ArchiveBarrier;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.protocol.ArchiveConfiguration;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.StreamHash;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The archive's end for each partition, its fence, and the disasters that it has to undo. */
final class SimulatedArchive {
  private static final ArchiveConfiguration BARRIER =
      ArchiveConfiguration.newBuilder().setBarrier(true).build();

  /** With a longer outage, the key window of a resolvable scenario may end. */
  private static final long SHORT_OUTAGE_MS = 5_000;

  final boolean isUsed;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final long[] endIndexes = new long[Scenario.PARTITION_COUNT];
  private final Set<NodeProcess> fencedProcesses = new HashSet<>();
  private long fencedAtNs = Long.MAX_VALUE;
  private long outageEndNs;
  private int historyNumber;
  private boolean isRestoring;

  SimulatedArchive(SimulatedCluster cluster, boolean isUsed) {
    this.cluster = cluster;
    timeline = cluster.timeline;
    this.isUsed = isUsed;
  }

  /** Grows with each disaster. */
  int getHistoryNumber() {
    return historyNumber;
  }

  boolean isRestoring() {
    return isRestoring;
  }

  /** The barrier can begin while work is under way. */
  void enableBarrier() {
    timeline.schedule(
        timeline.drawChance(0.7) ? 0 : timeline.drawNs(cluster.scenario.faultDurationMs() / 2),
        () ->
            cluster.publishConfiguration(
                cluster.getConfiguration().toBuilder().setArchive(BARRIER)));
  }

  void startOutage() {
    outageEndNs = timeline.getNowNs() + timeline.drawNs(timeline.drawChance(0.2) ? 8_000 : 1_500);
  }

  /** Returns whether the archive now has each partition's log up to its element of indexes. */
  boolean putEntries(NodeProcess process, long[] indexes) {
    if (isRestoring
        || fencedProcesses.contains(process)
        || (cluster.hasFaults() && timeline.getNowNs() < outageEndNs)) {
      return false;
    }
    for (int partition = 0; partition < indexes.length; partition++) {
      endIndexes[partition] = Math.max(endIndexes[partition], indexes[partition]);
    }
    return true;
  }

  /** Runs when a process has checked the lease of a send or a prepare call. */
  void checkLease(NodeProcess process, String stream) {
    int partition = StreamHash.getPartition(stream, Scenario.PARTITION_COUNT);
    long leaseIndex = process.getPartition(partition).getState().getArchive().getLongLeaseIndex();
    long leaseNs =
        leaseIndex > 0 && leaseIndex <= endIndexes[partition]
            ? ArchiveBarrier.LONG_UPLOAD_LEASE_NS
            : ArchiveBarrier.UPLOAD_LEASE_NS;
    require(
        !isRestoring || timeline.getNowNs() - fencedAtNs <= leaseNs,
        "a fenced process sends",
        process.node.id);
  }

  /**
   * Destroys every disk, or replaces it by an image that has at least the archive's entries, while
   * faults go on. Requests of the old cluster can still be written. Leaves every node stopped.
   */
  void runDisaster(SimulatedClients clients) {
    waitForArchivedBarrier();
    boolean usesImages = timeline.drawChance(0.3);
    isRestoring = true;
    fencedAtNs = timeline.getNowNs();
    if (timeline.drawChance(0.4)) {
      timeline.runFor(timeline.random.nextLong(8_000)); // The old cluster keeps running.
    }
    cluster.stopFaults();
    cluster.nodes.forEach(node -> node.getProcess().kill());
    fencedProcesses.addAll(cluster.processes);
    historyNumber++;
    long maxOutageMs =
        cluster.scenario.resolvable() || timeline.drawChance(0.7) ? SHORT_OUTAGE_MS : 90_000;
    timeline.runFor(timeline.drawChance(0.5) ? 0 : timeline.random.nextLong(maxOutageMs));

    List<List<CommandBatch>> logs = new ArrayList<>();
    for (int partition = 0; partition < endIndexes.length; partition++) {
      SimulatedLog log = cluster.logs.get(partition);
      long end = endIndexes[partition];
      logs.add(
          log.truncate(usesImages ? timeline.random.nextLong(end, log.getCommitIndex() + 1) : end));
    }
    cluster.checker.restoreArchive(logs);
    clients.repeatLostAppends();
    cluster.nodes.forEach(SimulatedNode::clearDisks);
    isRestoring = false;
    ClusterConfiguration.Builder next = cluster.getConfiguration().toBuilder();
    if (usesImages) {
      cluster.publishConfiguration(next.setUnprovedStartCount(next.getUnprovedStartCount() + 1));
      return;
    }
    cluster.publishConfiguration(
        next.setLossyRecoveryCount(RestorePolicy.getLossyCount(next.build()))
            .setRecoveryCount(next.getRecoveryCount() + 1)
            .setArchive(BARRIER.toBuilder().setAwaitsConfirmation(true)));
    timeline.schedule(
        timeline.drawNs(3_000),
        () ->
            cluster.publishConfiguration(
                cluster.getConfiguration().toBuilder().setArchive(BARRIER)));
  }

  /** An earlier restore would lose history, and its status says so. */
  private void waitForArchivedBarrier() {
    for (int partition = 0; partition < endIndexes.length; partition++) {
      for (int count = 0; !cluster.logs.get(partition).hasBarrier(endIndexes[partition]); count++) {
        require(count < 6_000, "the barrier is never archived in partition", partition);
        timeline.runFor(100);
      }
    }
  }
}
