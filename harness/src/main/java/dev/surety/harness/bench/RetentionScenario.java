package dev.surety.harness.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.check.RecordCopies;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Whether disk use stays flat under a steady load, once history and event ids expire. */
final class RetentionScenario {
  static final String NAME = "retention";

  private static final Duration MEASUREMENT = Duration.ofMinutes(10);
  private static final int PERIOD_COUNT = 5;
  private static final int SAMPLES_PER_PERIOD = 60;
  private static final int COPIES_PER_PERIOD = 3;
  private static final int COPY_CONCURRENCY = 16;
  private static final double EVENTS_PER_SECOND = 2_000;
  private static final int STREAM_COUNT = 10_000;

  private RetentionScenario() {}

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(testbed -> measure(testbed, runner.getOptions(), report));
  }

  private static CheckOptions measure(Testbed testbed, BenchOptions options, ObjectNode report)
      throws IOException {
    ClusterClient client = testbed.getClient();
    Duration duration = options.getDuration(MEASUREMENT);
    long periodSeconds = Math.max(1, duration.toSeconds() / PERIOD_COUNT);
    String prefix = testbed.getStreamPrefix("project");
    RecordCopies copies = testbed.createRecordCopies();
    String rule = "{\"retention_seconds\":%d,\"deduplication_seconds\":%d}";
    client.sendJson(
        "PUT", "/v1/retention", rule.formatted(periodSeconds, periodSeconds).getBytes(UTF_8));
    StreamSet streams = StreamSet.createUniform(prefix, options.getStreamCount(STREAM_COUNT));
    LoadRun run =
        testbed
            .startRun(
                RelayWorkload.createSampled(
                    testbed.createSeed(), streams, StandardMocks.INSTANT, 1),
                options.getRate(EVENTS_PER_SECOND),
                duration)
            .getRun();

    long[] meanBytes = new long[PERIOD_COUNT];
    ArrayNode periods = report.putArray("periods");
    CompletableFuture<Void> copying = CompletableFuture.allOf();
    for (int period = 0; period < PERIOD_COUNT; period++) {
      var samples = new LongSummaryStatistics();
      for (int index = 1; index <= SAMPLES_PER_PERIOD; index++) {
        long elapsedMicros =
            (period * SAMPLES_PER_PERIOD + index) * periodSeconds * 1_000_000 / SAMPLES_PER_PERIOD;
        testbed.waitUntil(
            WallClock.getDurationUntil(run.getScheduledMicros(0) + elapsedMicros), () -> false);
        samples.accept(measureDiskBytes(testbed.getCluster()));
        if (index % (SAMPLES_PER_PERIOD / COPIES_PER_PERIOD) == 0) {
          copying =
              copying.thenRunAsync(
                  () -> copies.copyStreams(client, prefix, false, COPY_CONCURRENCY));
        }
      }
      meanBytes[period] = Math.round(samples.getAverage());
      periods
          .addObject()
          .put("mean_disk_mib", meanBytes[period] >> 20)
          .put("max_disk_mib", samples.getMax() >> 20);
      testbed.getProgress().printLine("Period %d: %s", period + 1, periods.get(period));
    }
    report.set("retention", client.sendJson("DELETE", "/v1/retention", new byte[0]));
    copying.join();
    testbed.waitForSetup("appends", run::isComplete);
    IntStream laterEvents =
        IntStream.range(run.getEventCount() / PERIOD_COUNT, run.getEventCount());
    new Latencies(laterEvents, run::getScheduledMicros, run::getAcknowledgedMicros)
        .writeTo(report, "append");
    report
        .put("period_seconds", periodSeconds)
        .put("refused_append_count", run.getRefusedCount())
        .put(
            "disk_ratio", Math.round(1000.0 * meanBytes[PERIOD_COUNT - 1] / meanBytes[1]) / 1000.0);
    return CheckOptions.DEFAULT;
  }

  /** Returns the mean of the nodes. The reserve has a fixed size, which would lower the ratio. */
  private static long measureDiskBytes(LocalCluster cluster) {
    long byteCount = 0;
    for (int index = 0; index < cluster.getNodes().size(); index++) {
      Path directory = cluster.getDataDirectory(index);
      byteCount +=
          ResourceSample.sumFileBytes(directory) - directory.resolve("reserve").toFile().length();
    }
    return byteCount / cluster.getNodes().size();
  }
}
