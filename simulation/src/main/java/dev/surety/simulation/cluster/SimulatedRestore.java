package dev.surety.simulation.cluster;

import dev.surety.protocol.ProviderDefinition;
import java.util.List;

/** Stops every node and replaces its disks with copies from a random earlier time. */
final class SimulatedRestore {
  /** With a longer outage, even the key window of a resolvable scenario may end. */
  private static final long SHORT_OUTAGE_MS = 5_000;

  private final SimulatedCluster cluster;
  private long stoppedAtMs = Long.MIN_VALUE;
  private boolean isInProgress;

  SimulatedRestore(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  boolean isInProgress() {
    return isInProgress;
  }

  /** Leaves every node stopped. */
  void restoreCopies() {
    Timeline timeline = cluster.timeline;
    isInProgress = true;
    cluster.nodes.forEach(node -> node.getProcess().kill());
    // A restore assumes that no machine of the old cluster is merely suspended.
    timeline.runFor(Scenario.MAX_PAUSE_MS);
    stoppedAtMs = timeline.getWallMs();
    long retentionMs = getRetentionMs(cluster.scenario.providers().getFirst());
    long maxOutageMs = timeline.drawItem(List.of(SHORT_OUTAGE_MS, retentionMs * 3 / 2));
    timeline.runFor(timeline.random.nextLong(maxOutageMs));

    cluster.checker.restoreLogs(
        cluster.logs.stream().map(SimulatedLog::truncateRandomly).toList(),
        maxOutageMs > SHORT_OUTAGE_MS);
    cluster.nodes.forEach(SimulatedNode::clearDisks);
    isInProgress = false;
  }

  /**
   * A provider forgets what it did before the restore as soon as its contract allows, but a restore
   * assumes that the error between two clocks stays under half of the retention.
   */
  boolean isForgotten(ProviderDefinition provider, long receivedAtMs) {
    long maxClockErrorMs = 2 * cluster.scenario.maxClockOffsetMs();
    long retentionMs = Math.max(getRetentionMs(provider), 2 * maxClockErrorMs);
    return receivedAtMs <= stoppedAtMs
        && cluster.timeline.getWallMs() >= receivedAtMs + retentionMs;
  }

  private static long getRetentionMs(ProviderDefinition provider) {
    return provider.getContract().hasKeyRetentionMs()
        ? provider.getContract().getKeyRetentionMs()
        : provider.getDoubtTimeoutMs();
  }
}
