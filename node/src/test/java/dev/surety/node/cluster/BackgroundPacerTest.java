package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackgroundPacerTest {
  private static final long SECOND_NS = 1_000_000_000;

  private long nowNs;
  private long busyEndNs;
  private final BackgroundPacer pacer =
      new BackgroundPacer(
          () -> Math.min(nowNs, busyEndNs),
          delayNs -> {
            nowNs += delayNs;
            return true;
          });

  @Test
  void sleepsForTheAllottedTimeOnAnIdleNode() {
    assertThat(pacer.awaitNextStep(2 * SECOND_NS)).isTrue();

    assertThat(nowNs).isEqualTo(2 * SECOND_NS);
  }

  @Test
  void waitsForTheEndOfABurst() {
    busyEndNs = 5 * SECOND_NS;

    pacer.awaitNextStep(2 * SECOND_NS);

    assertThat(nowNs).isEqualTo(busyEndNs + BackgroundPacer.SAMPLE_INTERVAL_NS);
  }

  @Test
  void runsAtAThirdOfItsRateUnderAPermanentLoad() {
    busyEndNs = Long.MAX_VALUE;

    for (int step = 0; step < 1000; step++) {
      pacer.awaitNextStep(SECOND_NS / 100);
    }

    assertThat(nowNs).isBetween(30 * SECOND_NS, 30 * SECOND_NS + BackgroundPacer.MAX_DELAY_NS);
  }

  @Test
  void endsWithItsTask() {
    assertThat(new BackgroundPacer(() -> 0, _ -> false).awaitNextStep(SECOND_NS)).isFalse();
  }
}
