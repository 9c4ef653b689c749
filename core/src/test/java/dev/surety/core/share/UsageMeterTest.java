package dev.surety.core.share;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.GetStatisticsRequest;
import dev.surety.protocol.PartitionStatistics;
import dev.surety.protocol.StreamUsage;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UsageMeterTest {
  private long nowNs = -123;
  private final UsageMeter meter = new UsageMeter(() -> nowNs);

  @Test
  void findsTheHeaviestStreamOfEachFigureAmongManyLightOnes() {
    for (int index = 0; index < 200_000; index++) {
      nowNs += MILLISECONDS.toNanos(1) / 5;
      meter.recordAppend("light-" + index, 1, 100);
      meter.recordDelivery("light-" + index, nowNs - 1000);
      meter.recordCall("light-" + index);
      if (index % 10 == 0) {
        meter.recordAppend("events", 1, 10);
        meter.recordCall("calls");
      }
      if (index % 10_000 == 0) {
        meter.recordAppend("bytes", 1, 1_000_000);
        meter.recordDelivery("processing", nowNs - SECONDS.toNanos(1));
      }
    }
    PartitionStatistics statistics = getStatistics(1, "");

    assertThat(statistics.getTopStreamsList())
        .extracting(StreamUsage::getStream)
        .containsExactly("events", "bytes", "processing", "calls");
    assertThat(statistics.getTopStreams(0).getEventsPerSecond()).isEqualTo(500);
    assertThat(statistics.getTopStreams(1).getBytesPerSecond()).isEqualTo(500_000);
    assertThat(statistics.getTopStreams(2).getProcessingSecondsPerSecond()).isEqualTo(0.5);
    assertThat(statistics.getTopStreams(3).getCallsPerSecond()).isEqualTo(500);
    assertThat(statistics.getTotalUsage().getCallsPerSecond()).isEqualTo(5500);
  }

  @Test
  void keepsItsBoundsForAStreamThatStartsAfterHeavierOnes() {
    var counts = new UsageCounts(4);
    var random = new Random(1);
    int lateCount = 0;
    for (int index = 0; index < 300_000; index++) {
      boolean isLate = index > 200_000 && random.nextInt(10) == 0;
      lateCount += isLate ? 1 : 0;
      String other = "s" + (index < 200_000 ? random.nextInt(100) : random.nextInt());
      counts.addAmount(isLate ? "late" : other, 0, 1);
      assertThat(counts.getStreams().size()).isLessThanOrEqualTo(UsageCounts.MAX_STREAM_COUNT);
    }

    assertThat(counts.getAmount("late", 0)).isBetween(lateCount - 300_000L / 65, (long) lateCount);
  }

  @Test
  void ranksOnlyStreamsWithThePrefixAndForgetsThemWithinAMinute() {
    meter.recordAppend("other/1", 1000, 1000);
    meter.recordAppend("acme/1", 59, 1);
    nowNs += SECONDS.toNanos(59);

    assertThat(getStatistics(1, "acme/").getTopStreamsList())
        .singleElement()
        .returns("acme/1", StreamUsage::getStream)
        .returns(1.0, StreamUsage::getEventsPerSecond);
    nowNs += SECONDS.toNanos(1);
    assertThat(getStatistics(1, "").getTopStreamsList()).isEmpty();
  }

  private PartitionStatistics getStatistics(int count, String prefix) {
    PartitionStatistics.Builder statistics = PartitionStatistics.newBuilder();
    meter.addStatistics(
        GetStatisticsRequest.newBuilder()
            .setTopStreamCount(count)
            .setTopStreamPrefix(prefix)
            .build(),
        statistics);
    return statistics.build();
  }
}
