package dev.surety.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.BlockingDeployScenario.EventTimes;
import dev.surety.harness.load.LoadRun;
import dev.surety.protocol.StreamHash;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResumeTimesTest {
  @Test
  void leaderWatchLastsUntilTheTransferAfterAFailover() {
    var watch = new LeaderWatch();
    assertThat(watch.recordLeaders(List.of("a", "a"), 0)).isFalse();
    assertThat(watch.recordLeaders(List.of("a", ""), 1_000_000)).isFalse();
    assertThat(watch.recordLeaders(List.of("a", ""), 8_000_000)).isFalse();
    assertThat(watch.recordLeaders(List.of("a", "b"), 9_000_000)).isFalse();
    assertThat(watch.recordLeaders(List.of("a", "b"), 15_000_000)).isTrue();

    assertThat(IntStream.range(0, 20).mapToObj(index -> "s" + index))
        .allMatch(stream -> watch.hasMoved(stream) == (StreamHash.getPartition(stream, 2) == 1));
  }

  @Test
  void streamStallsFromTheFaultItsSendOrItsLastEffect() {
    Latencies stalls =
        BlockingDeployScenario.measureStalls(
            List.of(
                new EventTimes("done", 0, 900_000),
                new EventTimes("a", 500_000, 3_000_000),
                new EventTimes("a", 600_000, 3_500_000),
                new EventTimes("b", 2_000_000, 3_000_000)),
            1_000_000);

    assertThat(Stream.of(0, 50, 100).map(stalls::getPercentileMs))
        .containsExactly(500.0, 1000.0, 2000.0);
  }

  @Test
  void streamThatNeverResumesMakesTheFigureInfinite() {
    Latencies stalls =
        BlockingDeployScenario.measureStalls(List.of(new EventTimes("a", 0, LoadRun.NEVER)), 1);
    ObjectNode report = Reports.createObject();
    Stream.of(3.0, 7.0, 5.0).forEach(value -> Reports.putMaximum(report, "max", value));
    assertThat(report.path("max").asDouble()).isEqualTo(7);

    Reports.putMaximum(report, "max", stalls.getPercentileMs(100));
    Reports.putMaximum(report, "max", 9.0);
    assertThat(report.path("max").isNull()).isTrue();
  }
}
