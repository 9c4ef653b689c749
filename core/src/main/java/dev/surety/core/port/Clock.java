package dev.surety.core.port;

/** The two clocks of a node. Thread-safe. */
public interface Clock {
  /** Epoch milliseconds. May step in either direction. */
  long getWallMs();

  /** Returns the bounds of {@link #getWallMs}, which differ while the nodes' clocks disagree. */
  default TimeRange getTimeRange() {
    return TimeRange.of(getWallMs());
  }

  /**
   * Returns {@link #getTimeRange}, narrowed to this node's holdover clock if a majority has
   * confirmed that clock. For decisions for which neither bound is safe, such as a token's expiry.
   */
  default TimeRange getNarrowedTimeRange() {
    return getTimeRange();
  }

  /** Whether the wall time may date records and decide what is due. Once true, it stays true. */
  default boolean isConfirmed() {
    return true;
  }

  /** Nanoseconds since an arbitrary origin. Never steps, and keeps running during a pause. */
  long getMonotonicNs();
}
