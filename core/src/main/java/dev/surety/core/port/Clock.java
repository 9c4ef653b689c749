package dev.surety.core.port;

/** The two clocks of a node. Thread-safe. */
public interface Clock {
  /** Epoch milliseconds. May step in either direction. */
  long getWallMs();

  /** Nanoseconds since an arbitrary origin. Never steps, and keeps running during a pause. */
  long getMonotonicNs();
}
