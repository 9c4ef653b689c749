package dev.surety.protocol;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * A processor's instant or duration in the runtime's milliseconds. It is rounded up, so that
 * nothing happens early.
 *
 * @param roundingNs what the rounding added
 */
public record RoundedTime(long timeMs, int roundingNs) {
  static final int NANOS_PER_MILLI = 1_000_000;

  /** Saturates on overflow, so that {@link InputValidator} reports the field. */
  public static RoundedTime roundUp(Duration duration) {
    int roundingNs = Math.floorMod(-duration.toNanosPart(), NANOS_PER_MILLI);
    // The conversion truncates towards zero, which already rounds a negative duration up.
    long truncatedMs = TimeUnit.MILLISECONDS.convert(duration);
    boolean increments = roundingNs > 0 && !duration.isNegative() && truncatedMs < Long.MAX_VALUE;
    return new RoundedTime(increments ? truncatedMs + 1 : truncatedMs, roundingNs);
  }

  public static RoundedTime roundUp(Instant time) {
    return roundUp(Duration.ofSeconds(time.getEpochSecond(), time.getNano()));
  }

  public static Instant getNotBefore(ObligationRequest request) {
    return new RoundedTime(request.getNotBeforeMs(), request.getNotBeforeRoundingNs()).toInstant();
  }

  /** Returns the instant before its rounding. */
  public Instant toInstant() {
    return Instant.ofEpochMilli(timeMs).minusNanos(roundingNs);
  }
}
