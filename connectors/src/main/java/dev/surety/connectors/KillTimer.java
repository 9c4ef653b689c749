package dev.surety.connectors;

/**
 * Ends the process at a deadline, before the thread that set it can run again, also if the process
 * is stopped then. Times are monotonic. Confined to one thread.
 */
public interface KillTimer {
  /** For calls on which no guarantee rests, and for systems without such a timer. */
  KillTimer NONE = deadlineNs -> {};

  /** Replaces the deadline. {@code Long.MAX_VALUE} clears it. */
  void setDeadline(long deadlineNs);

  /** Whether the system may have been suspended, with its monotonic clock, after {@code timeNs}. */
  default boolean wasSuspendedSince(long timeNs) {
    return false;
  }
}
