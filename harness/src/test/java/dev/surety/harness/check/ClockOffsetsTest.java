package dev.surety.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.cluster.FakeNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockOffsetsTest {
  @ParameterizedTest
  @CsvSource({"20, 0", "30000, 1"})
  void checkerToleratesOnlyASmallMeasuredOffset(
      long lagMs, int expectedViolationCount, @TempDir Path directory) throws IOException {
    var run = new RecordedRun();
    run.setSent(3, RecordedRun.getTimeMs(3) + lagMs, 9);
    assertThat(run.check(directory).violationCounts())
        .containsOnlyKeys(Violation.Kind.EARLY_EXPIRY);

    var committedMs = new AtomicLong();
    try (var node =
        new FakeNode(
            () -> committedMs.set(System.currentTimeMillis() - lagMs),
            _ ->
                "{\"records\":[{\"committed_at\":\"%s\"}]}"
                    .formatted(RecordedRun.formatTime(committedMs.get())))) {
      run.options = run.options.withClockTolerance(ClockOffsets.measureMaxLag(node.getClient()));
    }

    assertThat(run.check(directory).getViolationCount()).isEqualTo(expectedViolationCount);
  }
}
