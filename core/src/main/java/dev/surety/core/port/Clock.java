package dev.surety.core.port;

/** The two clocks of a node. Thread-safe. */
public interface Clock {
  /** Epoch milliseconds. May step in either direction. */
  long getWallMs();

  /** Returns the bounds of {@link #getWallMs}, which differ while the nodes' clocks disagree. */
  default TimeRange getTimeRange() {
    return TimeRange.of(getWallMs());
  }

  /** Whether the wall time may date records and decide what is due. Once true, it stays true. */
  default boolean isConfirmed() {
    return true;
  }

  /** Nanoseconds since an arbitrary origin. Never steps, and keeps running during a pause. */
  long getMonotonicNs();
}
