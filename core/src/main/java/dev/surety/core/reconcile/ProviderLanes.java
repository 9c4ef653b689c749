package dev.surety.core.reconcile;

/** Counts the lanes of one provider that a leader tracks. */
final class ProviderLanes {
  final String provider;
  final OverflowQuota overflow = new OverflowQuota();
  int laneCount;
  int inDoubtCount;
  int inFlightCount;

  ProviderLanes(String provider) {
    this.provider = provider;
  }
}
