package dev.surety.node.archive;

import dev.surety.core.port.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Dates the archive's objects by the confirmed time. A run's dates never decrease, so a late one
 * would outlast the error of a clock. While the clocks disagree, this is therefore the earliest
 * possible time that does not precede one which is known to have passed. Thread-safe.
 */
final class ArchiveClock implements InstantSource {
  private final Clock clock;
  private final AtomicLong passedMs = new AtomicLong();

  ArchiveClock(Clock clock) {
    this.clock = clock;
  }

  /** Takes the date of an object that is already stored. */
  void recordPassedTime(long timeMs) {
    passedMs.accumulateAndGet(timeMs, Math::max);
  }

  /** Returns a time that has certainly been reached, which decides what has expired. */
  long getEarliestMs() {
    return clock.getTimeRange().earliestMs();
  }

  @Override
  public long millis() {
    return passedMs.updateAndGet(clock.getTimeRange()::clampTime);
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }
}
