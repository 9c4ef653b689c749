package dev.surety.core.reconcile;

/** Counts the lanes of one provider that a leader tracks. */
final class ProviderLanes {
  final String provider;
  final OverflowQuota overflow;
  int laneCount;

  /** The memory of long names, in lanes. */
  int nameWeight;

  int inDoubtCount;
  int refusedCount;
  int outdatedSettingsCount;
  int unansweredCount;
  int inFlightCount;

  ProviderLanes(String provider, int overflowSlotCount) {
    overflow = new OverflowQuota(overflowSlotCount);
    this.provider = provider;
  }
}
