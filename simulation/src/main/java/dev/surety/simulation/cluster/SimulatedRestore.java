package dev.surety.simulation.cluster;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.StreamRecord;
import java.util.List;

/** Stops every node, replaces its disks with copies from a random earlier time, and resumes. */
final class SimulatedRestore {
  /** With a longer outage, even the key window of a resolvable scenario may end. */
  private static final long SHORT_OUTAGE_MS = 5_000;

  private static final long REVIEW_INTERVAL_MS = 500;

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
  void restoreCopies(SimulatedClients clients) {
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
    // A client that repeated a forgotten event would request its effects again.
    clients.abandonAppends(cluster.checker.restores::isForgotten);
    cluster.nodes.forEach(SimulatedNode::clearDisks);
    isInProgress = false;
    boolean needsReview = cluster.checker.reruns.hasForgottenReruns();
    cluster.recordRecovery(needsReview);
    if (needsReview) {
      cluster.checker.restores.recordReview();
      reviewObligations(clients, cluster.getConfiguration().getRecoveryCount());
    }
  }

  /** A provider forgets what it did before the restore as soon as its contract allows. */
  boolean isForgotten(ProviderDefinition provider, long receivedAtMs) {
    return receivedAtMs <= stoppedAtMs
        && cluster.timeline.getWallMs() >= receivedAtMs + getRetentionMs(provider);
  }

  /** Follows docs/bad-deploys.md: cancels again what a forgotten rerun replaced, then resumes. */
  private void reviewObligations(SimulatedClients clients, int recoveryCount) {
    if (isInProgress || cluster.getConfiguration().getRecoveryCount() != recoveryCount) {
      return;
    }
    boolean isDone = true;
    for (String stream : SimulatedClients.STREAMS) {
      isDone &= reviewStream(clients, stream);
    }
    if (isDone) {
      cluster.resumeProviders();
    } else {
      cluster.timeline.schedule(
          REVIEW_INTERVAL_MS * Timeline.NS_PER_MS, () -> reviewObligations(clients, recoveryCount));
    }
  }

  private boolean reviewStream(SimulatedClients clients, String stream) {
    PartitionState state = cluster.checker.getState(stream);
    var keys = new StreamKeys(stream);
    Checkpoint checkpoint = state.findCheckpoint(keys, SimulatedProcessors.MAIN_ID);
    List<StreamRecord> records = cluster.checker.getRecords(stream);
    boolean isDone = true;
    for (int offset = 0; offset < records.size(); offset++) {
      if (cluster.checker.reruns.hasForgottenRerun(records.get(offset).getEvent().getId())) {
        isDone &= checkpoint != null && checkpoint.getCursor() > offset;
      }
      OpenObligation open = state.findOpenObligation(keys, offset);
      if (open != null
          && !EffectRules.isWithdrawn(open)
          // Without an abort, accepted work is only polled, and its cancellation is too late.
          && (!open.getAccepted()
              || state.getProvider(open).getContract().getAbort()
              || state.canCancel(open))
          && cluster.checker.reruns.isReplaced(
              records.get(offset).getObligationRecorded().getIdempotencyKey())) {
        isDone = false;
        clients.sendRequest(
            PartitionRequest.newBuilder()
                .setStream(stream)
                .setOperator(
                    OperatorRequest.newBuilder().setOperator("root").setCancelOffset(offset)),
            response -> {});
      }
    }
    return isDone
        && state.getConfiguration().getRecoveryCount()
            == cluster.getConfiguration().getRecoveryCount();
  }

  private static long getRetentionMs(ProviderDefinition provider) {
    return provider.getContract().hasKeyRetentionMs()
        ? provider.getContract().getKeyRetentionMs()
        : provider.getDoubtTimeoutMs();
  }
}
