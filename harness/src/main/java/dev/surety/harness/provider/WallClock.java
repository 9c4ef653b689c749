package dev.surety.harness.provider;

import java.time.Duration;
import java.time.Instant;

/** The clock of every time in the send log and the provider log. */
public final class WallClock {
  private WallClock() {}

  /** Returns a negative duration if {@code epochMicros} is in the past. */
  public static Duration getDurationUntil(long epochMicros) {
    return Duration.ofNanos(1000 * (epochMicros - getEpochMicros()));
  }

  public static long getEpochMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
  }
}
