package dev.surety.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.simulation.cluster.SettleChecker.Lane;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class SettleCheckerTest {
  private static final Lane LANE = new Lane("stream", "provider", "target");
  private static final long RETENTION_MS = 400_000;
  private static final long JOB_DURATION_MS = 344_000;

  private final SettleChecker checker = new SettleChecker();

  @Test
  void acceptsALaneWhoseJobsNeedMoreThanTheHour() {
    assertThatCode(() -> runLane(0, 11, 3_784_000, _ -> false)).doesNotThrowAnyException();
  }

  @Test
  void acceptsBriefWorkAfterEachOutcome() {
    assertThatCode(() -> runLane(0, 12, 4_128_000, nowMs -> nowMs % JOB_DURATION_MS < 4_000))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsOtherWorkThatOutlastsTheHour() {
    assertRejected(() -> runLane(0, 11, 3_784_000, nowMs -> nowMs <= 3_600_000));
  }

  @Test
  void rejectsALaneThatWasIdleBeforeItsJob() {
    assertRejected(() -> runLane(3_500_000, 1, 3_602_000, _ -> false));
  }

  @Test
  void rejectsALaneThatOutlastsItsLastJob() {
    assertRejected(() -> runLane(0, 11, 3_842_000, _ -> false));
  }

  private static void assertRejected(Runnable run) {
    assertThatThrownBy(run::run).hasMessageContaining("work never settled");
  }

  private void runLane(long firstJobMs, int jobCount, long endMs, LongPredicate hasOtherWork) {
    for (long nowMs = 0; nowMs < endMs; nowMs += 2_000) {
      long jobIndex = Math.floorDiv(nowMs - firstJobMs, JOB_DURATION_MS);
      if (jobIndex >= 0 && jobIndex < jobCount) {
        checker.recordKeylessJob("key-" + jobIndex, LANE, nowMs, RETENTION_MS);
      }
      boolean isIdle = !hasOtherWork.test(nowMs);
      checker.checkProgress(0, nowMs, lanes -> isIdle && lanes.contains(LANE), nowMs);
    }
  }
}
