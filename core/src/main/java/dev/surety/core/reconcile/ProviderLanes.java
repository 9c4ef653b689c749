package dev.surety.core.reconcile;

import dev.surety.core.schedule.LatencyEstimate;

/** Counts the lanes of one provider that a leader tracks. */
final class ProviderLanes {
  final String provider;
  final LaneShares shares = new LaneShares();
  final LaneRotation rotation = new LaneRotation();

  /** Rotates the poll reserve, which holds accepted lanes that the table has no room for. */
  final LaneRotation pollRotation = new LaneRotation();

  final LatencyEstimate latency = new LatencyEstimate();
  int laneCount;

  /** The sum of {@link Lane.Id#getCost}, without the poll reserve. */
  int totalCost;

  int pollReserveCost;

  /** The part of {@link #laneCount} that is in the poll reserve. */
  int pollReserveCount;

  /** By how much the node's budget of extra lanes has raised the limit of {@link #totalCost}. */
  int extraCost;

  /** The provider's fixed part of the table when a lane last asked for room. */
  int lastLimit;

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
