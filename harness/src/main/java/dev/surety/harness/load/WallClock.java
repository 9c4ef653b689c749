package dev.surety.harness.load;

import java.time.Instant;

/** The clock that the load generator shares with the mock providers on the same machine. */
public final class WallClock {
  private WallClock() {}

  /** Returns the microseconds since the epoch. */
  public static long getMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }
}
