package dev.surety.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.SoakReport.Timing;
import dev.surety.harness.load.LoadRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SoakReportTest {
  @Test
  void memoryRatioIsThatOfTheProcessThatGrewMostAfterTheFirstQuarter() {
    ObjectNode report = createReport(_ -> 1000);

    assertThat(report.path("node_rss_ratio").asDouble()).isEqualTo(1.32);
    assertThat(report.path("node_rss_max_mib").asLong()).isEqualTo(900);
    assertThat(report.path("worker_rss_ratio").asDouble()).isEqualTo(1);
    assertThat(report.path("node_heap_ratio").isNull()).isTrue();
    assertThat(report.path("node_disk_mib_per_million_events").asLong()).isEqualTo(3000);
  }

  @Test
  void latencyBelongsToTheWindowOfTheSend() {
    ObjectNode report = createReport(index -> 1000L * (1 + index / 1000));

    assertThat(report.path("windows").findValuesAsText("effect_p99_ms"))
        .containsExactly("1.0", "2.0", "3.0", "4.0", "5.0", "6.0", "7.0", "8.0");
    assertThat(report.path("effect_p99_ratio").asDouble()).isEqualTo(2);
  }

  @Test
  void infiniteLatencyHasNoRatio() {
    ObjectNode report = createReport(index -> index >= 7900 ? LoadRun.NEVER : 1000);

    assertThat(report.path("effect_p50_ratio").asDouble()).isEqualTo(1);
    assertThat(report.path("effect_p99_ratio").isNull()).isTrue();
  }

  @Test
  void heapAfterCollectionExcludesEden() {
    String output =
        """
        Picked up JAVA_TOOL_OPTIONS: -Xss1m
           S0C   S0U     S1U       EU       OU     MU
        4096.0     -  2048.0  90000.0  10240,0  512.0
        """;

    assertThat(ResourceSample.parseHeapMib(output)).isEqualTo(12);
  }

  @Test
  void diskUseCountsHardLinksOnce(@TempDir Path directory) throws IOException {
    Path table = Files.write(directory.resolve("1.sst"), new byte[100]);
    Path snapshot = Files.createDirectory(directory.resolve("snapshot"));
    Files.createLink(snapshot.resolve("1.sst"), table);
    Files.write(snapshot.resolve("2.sst"), new byte[100]);

    assertThat(ResourceSample.sumFileBytes(directory)).isEqualTo(200);
  }

  /** Has 8 windows of 1,000 events. The second node leaks, and the worker only warms up. */
  private static ObjectNode createReport(IntToLongFunction latencyMicros) {
    var timing = new Timing("effect", indexes -> new Latencies(indexes, _ -> 0, latencyMicros));
    var soak = new SoakReport(8, 8000, List.of(timing));
    for (long index = 0; index < 8; index++) {
      soak.addSample(
          new ResourceSample(
              List.of(900L, 100 + 10 * index),
              List.of(index < 2 ? 50L : 200L),
              List.of(),
              List.of(),
              List.of(500 + 3 * index)));
    }
    ObjectNode report = Reports.createObject();
    soak.writeTo(report);
    return report;
  }
}
