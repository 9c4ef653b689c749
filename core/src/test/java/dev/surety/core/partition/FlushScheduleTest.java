package dev.surety.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class FlushScheduleTest {
  private static final long SECOND_NS = 1_000_000_000;

  private final FlushSchedule schedule = new FlushSchedule(Duration.ofSeconds(5), 0);

  @Test
  void flushesALightLoadAfterEachInterval() {
    assertThat(listFlushSeconds(second -> 1000)).containsExactly(5, 10, 15, 20, 25);
  }

  @Test
  void postponesOnlyTheFirstFlushOfAPermanentLoad() {
    assertThat(listFlushSeconds(second -> 1 << 20)).containsExactly(8, 13, 18, 23);
    assertThat(schedule.getMaxDelay()).isEqualTo(Duration.ofSeconds(8));
  }

  @Test
  void postponesTheFlushOfEachBurst() {
    assertThat(listFlushSeconds(second -> second == 4 || second == 17 ? 1 << 20 : 0))
        .containsExactly(8, 13, 21);
  }

  @Test
  void startsAnIntervalWhenAFullBufferIsFlushed() {
    schedule.recordFlush(2 * SECOND_NS);

    assertThat(schedule.takeDueFlush(6 * SECOND_NS)).isFalse();
    assertThat(schedule.takeDueFlush(7 * SECOND_NS)).isTrue();
  }

  private List<Integer> listFlushSeconds(IntUnaryOperator getEntryBytes) {
    List<Integer> flushSeconds = new ArrayList<>();
    for (int second = 1; second <= 25; second++) {
      schedule.addEntry(getEntryBytes.applyAsInt(second));
      if (schedule.takeDueFlush(second * SECOND_NS)) {
        if (schedule.getEntryBytes() > 0) {
          schedule.recordFlush(second * SECOND_NS);
        }
        flushSeconds.add(second);
      }
    }
    return flushSeconds;
  }
}
