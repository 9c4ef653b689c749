package dev.surety.simulation.control;

/** What is wrong with a {@link ModelNode}. */
enum NodeFault {
  NONE,
  KILLED,
  FROZEN,
  ISOLATED,
  /** Runs in one of eight steps, which is too short to finish a transfer of leadership. */
  STUTTERING,
  STARVED,
  SLOW_SYNC,
  PROVIDER_UNREACHABLE,
  CLOCK_OUTLIER,
  DISK_FULL;

  boolean isSilent() {
    return this == KILLED || this == FROZEN || this == ISOLATED;
  }
}
