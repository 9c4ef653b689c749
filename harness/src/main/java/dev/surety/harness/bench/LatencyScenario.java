package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.load.Workload;
import dev.surety.harness.provider.StandardMocks;
import java.io.IOException;
import java.time.Duration;

/** The time from an event's scheduled send to its effect, at Balsa's peak rate. */
final class LatencyScenario {
  private static final Duration MEASUREMENT = Duration.ofSeconds(60);
  private static final Duration WARM_UP = Duration.ofSeconds(20);
  private static final Duration EFFECT_TIMEOUT = Duration.ofSeconds(60);
  private static final int WARM_UP_EVENT_COUNT = 60_000;

  private LatencyScenario() {}

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(testbed -> measure(testbed, runner.getOptions(), report));
  }

  private static CheckOptions measure(Testbed testbed, BenchOptions options, ObjectNode report) {
    int streamCount = options.getStreamCount(BalsaWorkload.STREAM_COUNT);
    String prefix = testbed.getStreamPrefix("project");
    StreamSet streams = StreamSet.createZipf(prefix, streamCount);
    double rate = options.getBalsaRate();
    Duration duration = options.getDuration(MEASUREMENT);

    testbed.getProgress().printLine("Warming up");
    testbed.runBurst(
        createWorkload(testbed, StreamSet.createUniform(prefix, streamCount)),
        Math.min(streamCount, WARM_UP_EVENT_COUNT));
    runLoad(testbed, streams, rate, duration.compareTo(WARM_UP) < 0 ? duration : WARM_UP);

    testbed
        .getProgress()
        .printLine("Measuring %,.0f events/s for %d s", rate, duration.toSeconds());
    long startNanos = System.nanoTime();
    var cpu = new CpuMeter(testbed);
    TrackedRun tracked = runLoad(testbed, streams, rate, duration);
    double cpuSeconds = cpu.writeTo(report);
    if (!options.usesExistingCluster()) {
      report.put(
          "used_core_count",
          Reports.computeRatio(cpuSeconds, (System.nanoTime() - startNanos) / 1e9));
    }
    LoadRun run = tracked.getRun();
    Latencies.measureFromSend(run, tracked::getEffectMicros).writeTo(report, "effect");
    Latencies.measureFromSend(run, run::getAcknowledgedMicros).writeTo(report, "append");
    report
        .put("event_count", run.getSentCount())
        .put("refused_append_count", run.getRefusedCount());
    return CheckOptions.DEFAULT;
  }

  /** Returns events of 256 bytes with one effect each, on one target of the instant provider. */
  static Workload createWorkload(Testbed testbed, StreamSet streams) {
    return RelayWorkload.createSampled(testbed.createSeed(), streams, StandardMocks.INSTANT, 1);
  }

  private static TrackedRun runLoad(
      Testbed testbed, StreamSet streams, double rate, Duration duration) {
    TrackedRun run = testbed.startRun(createWorkload(testbed, streams), rate, duration);
    Waits.sleep(duration);
    testbed.waitForEffects(run, EFFECT_TIMEOUT);
    return run;
  }
}
