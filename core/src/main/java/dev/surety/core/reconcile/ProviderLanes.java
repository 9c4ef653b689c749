package dev.surety.core.reconcile;

import dev.surety.core.schedule.LatencyEstimate;

/** Counts the lanes of one provider in a leader's cache. */
final class ProviderLanes {
  final String provider;
  final LatencyEstimate latency = new LatencyEstimate();
  int laneCount;

  /** The least {@link Lane#dueAtMs}, as of its last update. */
  long oldestDueAtMs = Long.MAX_VALUE;

  int inDoubtCount;
  int refusedCount;
  int outdatedSettingsCount;
  int unansweredCount;
  int inFlightCount;
  int permitWaitCount;

  ProviderLanes(String provider) {
    this.provider = provider;
  }
}
