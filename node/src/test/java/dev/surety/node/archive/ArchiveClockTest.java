package dev.surety.node.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.Clock;
import dev.surety.core.port.TimeRange;
import org.junit.jupiter.api.Test;

class ArchiveClockTest implements Clock {
  private static final long NOW_MS = 1_000_000_000;
  private static final long ERROR_MS = 86_400_000;

  private final ArchiveClock dates = new ArchiveClock(this);
  private TimeRange range = TimeRange.of(NOW_MS);

  @Test
  void ignoresALocalClockThatIsAheadOfTheOnlyOtherOne() {
    range = new TimeRange(NOW_MS, NOW_MS + ERROR_MS);

    assertThat(dates.millis()).isEqualTo(NOW_MS);
    assertThat(dates.getEarliestMs()).isEqualTo(NOW_MS);
  }

  @Test
  void datesNothingBeforeTheArchivesEndWhileAClockIsBehind() {
    range = new TimeRange(NOW_MS - ERROR_MS, NOW_MS);
    dates.recordPassedTime(NOW_MS - 5);

    assertThat(dates.millis()).isEqualTo(NOW_MS - 5);
    assertThat(dates.getEarliestMs()).isEqualTo(NOW_MS - ERROR_MS);
  }

  @Test
  void ignoresAStoredDateThatIsInTheFuture() {
    dates.recordPassedTime(NOW_MS + ERROR_MS);

    assertThat(dates.millis()).isEqualTo(NOW_MS);
  }

  @Override
  public TimeRange getTimeRange() {
    return range;
  }

  @Override
  public long getWallMs() {
    return range.latestMs();
  }

  @Override
  public long getMonotonicNs() {
    return 0;
  }
}
