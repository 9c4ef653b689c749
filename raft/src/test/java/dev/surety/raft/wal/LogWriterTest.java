package dev.surety.raft.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogWriterTest {
  @Test
  void onlyAWriteOfModerateSizeWaitsForOthers() {
    assertThat(LogWriter.computeSyncIntervalNs(1000)).isZero();
    assertThat(LogWriter.computeSyncIntervalNs(3000)).isEqualTo(MILLISECONDS.toNanos(3));
    assertThat(LogWriter.computeSyncIntervalNs(100_000)).isEqualTo(MILLISECONDS.toNanos(6));
    assertThat(LogWriter.computeSyncIntervalNs(1 << 20)).isZero();
  }
}
