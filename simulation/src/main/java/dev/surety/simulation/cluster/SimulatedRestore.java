package dev.surety.simulation.cluster;

import dev.surety.protocol.ProviderDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stops every node, replaces its disks with copies from a random earlier time, and resumes. */
final class SimulatedRestore {
  /** With a longer outage, even the key window of a resolvable scenario may end. */
  private static final long SHORT_OUTAGE_MS = 5_000;

  private static final long REVIEW_INTERVAL_MS = 1_000;

  private final SimulatedCluster cluster;
  private long stoppedAtMs = Long.MIN_VALUE;
  private boolean isInProgress;
  private @Nullable SimulatedRestoreOperator operator;

  SimulatedRestore(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  boolean isInProgress() {
    return isInProgress;
  }

  /** Leaves every node stopped. */
  void restoreCopies(SimulatedClients clients) {
    Timeline timeline = cluster.timeline;
    isInProgress = true;
    operator = null;
    cluster.nodes.forEach(node -> node.getProcess().kill());
    // A restore assumes that no machine of the old cluster is merely suspended.
    timeline.runFor(Scenario.MAX_PAUSE_MS);
    stoppedAtMs = timeline.getWallMs();
    long retentionMs = getRetentionMs(cluster.scenario.providers().getFirst());
    long maxOutageMs = timeline.drawItem(List.of(SHORT_OUTAGE_MS, retentionMs * 3 / 2));
    timeline.runFor(timeline.random.nextLong(maxOutageMs));
    cluster.checker.restoreLogs(cluster.logs.stream().map(SimulatedLog::truncateRandomly).toList());
    // A client that repeated a lost event would request its effects again.
    clients.abandonAppends(cluster.checker.restores::isLost);
    cluster.nodes.forEach(SimulatedNode::clearDisks);
    isInProgress = false;
    cluster.recordRecovery();
    reviewWithheldWork(
        new SimulatedRestoreOperator(cluster, clients),
        cluster.getConfiguration().getRecoveryCount());
  }

  /** Returns null before the first restore, and while a lost request may still take effect. */
  @Nullable SimulatedRestoreOperator getOperator() {
    return operator;
  }

  boolean hasFinished() {
    SimulatedRestoreOperator current = operator;
    return stoppedAtMs == Long.MIN_VALUE
        || (current != null && SimulatedClients.STREAMS.stream().allMatch(current::hasFinished));
  }

  /** A provider forgets what it did before the restore as soon as its contract allows. */
  boolean isForgotten(ProviderDefinition provider, long receivedAtMs) {
    return receivedAtMs <= stoppedAtMs
        && cluster.timeline.getWallMs() >= receivedAtMs + getRetentionMs(provider);
  }

  /** Resumes the providers once they have finished the lost history's requests. */
  private void reviewWithheldWork(SimulatedRestoreOperator next, int recoveryCount) {
    if (isInProgress || cluster.getConfiguration().getRecoveryCount() != recoveryCount) {
      return;
    }
    if (operator == null && !cluster.checker.restores.hasRunningSend()) {
      operator = next;
      cluster.checker.obligations.clearEffectOrder();
      cluster.resumeProviders();
    }
    if (operator != null) {
      SimulatedClients.STREAMS.forEach(next::reviewStream);
    }
    cluster.timeline.schedule(
        REVIEW_INTERVAL_MS * Timeline.NS_PER_MS, () -> reviewWithheldWork(next, recoveryCount));
  }

  private static long getRetentionMs(ProviderDefinition provider) {
    return provider.getContract().hasKeyRetentionMs()
        ? provider.getContract().getKeyRetentionMs()
        : provider.getDoubtTimeoutMs();
  }
}
