package dev.surety.core.reconcile;

import dev.surety.core.schedule.LatencyEstimate;
import dev.surety.core.schedule.RateMeter;

/** Counts the lanes of one provider in a leader's cache. */
final class ProviderLanes {
  final String provider;
  final LatencyEstimate latency = new LatencyEstimate();
  final RateMeter callMeter = new RateMeter();
  int laneCount;

  /** The least {@link Lane#dueAtMs}, as of its last update. */
  long oldestDueAtMs = Long.MAX_VALUE;

  int inDoubtCount;
  int refusedCount;
  int outdatedSettingsCount;
  int unansweredCount;
  int inFlightCount;
  int permitWaitCount;
  int credentialWaitCount;

  /** The latest error of the resolver, since the last statistics without a waiting lane. */
  String credentialsError = "";

  ProviderLanes(String provider) {
    this.provider = provider;
  }
}
