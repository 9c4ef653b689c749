package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.Behavior;
import dev.surety.harness.provider.MockContext;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** The time from send to effect on quiet streams, beside each kind of noisy project. */
final class NoisyNeighborScenario {
  static final String NAME = "noisy-neighbor";

  private static final double EVENTS_PER_SECOND = 200;
  private static final int STREAM_COUNT = 10_000;
  private static final int WARM_UP_EVENTS_PER_STREAM = 10;
  private static final Duration MEASUREMENT = Duration.ofSeconds(20);
  private static final Duration EFFECT_TIMEOUT = Duration.ofMinutes(2);

  private final Testbed testbed;
  private final Neighbor neighbor;
  private final StreamSet streams;
  private final double eventsPerSecond;
  private final Duration duration;
  private int retryCount;

  private NoisyNeighborScenario(Testbed testbed, BenchOptions options, Neighbor neighbor) {
    this.testbed = testbed;
    this.neighbor = neighbor;
    streams =
        StreamSet.createUniform(
            testbed.getStreamPrefix("quiet"), options.getStreamCount(STREAM_COUNT));
    eventsPerSecond =
        options.getRate(
            neighbor.usesLimitedProvider() ? NeighborLoad.LIMIT_PER_SECOND / 2 : EVENTS_PER_SECOND);
    duration = options.getDuration(MEASUREMENT);
  }

  /** Each case has a fresh cluster, so that none inherits the backlog of another. */
  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    BenchOptions options = runner.getOptions();
    for (Neighbor neighbor :
        Objects.requireNonNullElse(options.neighbors, List.of(Neighbor.values()))) {
      runner.runMeasurement(
          neighbor.hasSlowCalls() ? NoisyNeighborScenario::raiseCallTimeout : _ -> {},
          testbed -> new NoisyNeighborScenario(testbed, options, neighbor).measure(report));
    }
  }

  private static void raiseCallTimeout(LocalCluster cluster) {
    String setting = "call_timeout: " + MockContext.CALL_TIMEOUT_MS + "ms";
    cluster.getMocks().setConfigurationEditor(yaml -> yaml.replace(setting, "call_timeout: 30s"));
  }

  private CheckOptions measure(ObjectNode report) throws IOException {
    ObjectNode caseReport =
        report.withArray("cases").addObject().put("neighbor", neighbor.toString());
    warmUp();
    TrackedRun control = startQuietStreams(duration.dividedBy(4));
    testbed.waitForEffects(control, EFFECT_TIMEOUT);
    Latencies.measureFromSend(control.getRun(), control::getEffectMicros)
        .writeTo(caseReport, "without_neighbor");

    Duration ramp =
        neighbor == Neighbor.FAILING_TARGETS ? NeighborLoad.FAILURE_RAMP : Duration.ZERO;
    TrackedRun tracked;
    try (var load = new NeighborLoad(testbed, ramp, duration)) {
      if (!ramp.isZero()) {
        startQuietStreams(ramp);
        load.startFailingTargets();
        Waits.sleep(ramp);
      }
      tracked = startQuietStreams(duration);
      long endMicros = WallClock.getEpochMicros() + duration.toNanos() / 1000;
      countRetriesFrom(endMicros - duration.toNanos() / 2000);
      load.startLoad(neighbor);
      Waits.sleep(WallClock.getDurationUntil(endMicros));
      caseReport.put("unchecked_record_count", load.countUncheckedRecords());
    }
    testbed.waitForEffects(tracked, EFFECT_TIMEOUT);
    writeFigures(tracked, report, caseReport);
    return CheckOptions.DEFAULT.withSettleTimeout(Duration.ofMinutes(5));
  }

  private void warmUp() throws IOException {
    testbed
        .getProviders()
        .updateBehavior(
            NeighborLoad.LIMITED_PROVIDER,
            behavior -> Behavior.INSTANT.withRequestsPerSecond(behavior.requestsPerSecond()));
    testbed.runBurst(
        LatencyScenario.createWorkload(testbed, streams),
        WARM_UP_EVENTS_PER_STREAM * streams.getCount());
    // The compilers are busy for some seconds after the burst.
    testbed.waitForEffects(startQuietStreams(duration.dividedBy(2)), EFFECT_TIMEOUT);
  }

  /** By {@code startMicros}, each failing target has had the calls that show its fault. */
  private void countRetriesFrom(long startMicros) {
    testbed
        .getTracker()
        .addListener(
            entry -> {
              if (entry.result() == Result.UNAVAILABLE && entry.timeMicros() >= startMicros) {
                retryCount++;
              }
            });
  }

  private TrackedRun startQuietStreams(Duration runDuration) {
    String provider =
        neighbor.usesLimitedProvider() ? NeighborLoad.LIMITED_PROVIDER : StandardMocks.INSTANT;
    return testbed.startRun(
        RelayWorkload.createSampled(testbed.createSeed(), streams, provider, 1),
        eventsPerSecond,
        runDuration);
  }

  private void writeFigures(TrackedRun tracked, ObjectNode report, ObjectNode caseReport) {
    LoadRun run = tracked.getRun();
    Latencies effects = Latencies.measureFromSend(run, tracked::getEffectMicros);
    effects.writeTo(caseReport, "effect");
    Latencies.measureFromSend(run, run::getAcknowledgedMicros).writeTo(caseReport, "append");
    Latencies.writeMaxBySecond(
        run, tracked::getEffectMicros, caseReport.putArray("effect_max_ms_by_second"));
    caseReport.put("refused_append_count", run.getRefusedCount());
    Reports.putMaximum(report, "quiet_stream_p99_ms", effects.getPercentileMs(99));
    if (neighbor == Neighbor.FAILING_TARGETS) {
      report.put(
          "retry_share",
          Reports.computeRatio(
              (double) retryCount, NeighborLoad.LIMIT_PER_SECOND * duration.toSeconds() / 2));
    }
    testbed
        .getProgress()
        .printLine(
            "%s: quiet streams' p50 %s ms, p99 %s ms; %d refused appends",
            neighbor,
            effects.getPercentileMs(50),
            effects.getPercentileMs(99),
            run.getRefusedCount());
  }
}
