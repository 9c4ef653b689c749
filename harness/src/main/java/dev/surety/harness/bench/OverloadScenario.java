package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.BenchOptions.Keys;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.Producers;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.StandardMocks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** The outcomes a second while producers offer five times the sustainable rate. */
final class OverloadScenario {
  static final String NAME = "overload";

  private static final double OVERLOAD_FACTOR = 5;

  /** Sizes a run's tables. No cluster accepts this many times its sustainable rate. */
  private static final double MAX_ACCEPTED_FACTOR = 2.5;

  private static final int SINGLE_PRODUCER_COUNT = 12_000;
  private static final int BATCH_PRODUCER_COUNT = 3_000;
  private static final Duration MEASUREMENT = Duration.ofSeconds(60);
  private static final Duration EFFECT_TIMEOUT = Duration.ofMinutes(5);

  private final Testbed testbed;
  private final Duration duration;
  private final StreamSet streams;
  private final double sustainableRate;

  private OverloadScenario(Testbed testbed, BenchOptions options) {
    this.testbed = testbed;
    duration = options.getDuration(MEASUREMENT);
    streams = ThroughputScenario.warmUpCluster(testbed, options);
    sustainableRate =
        options.eventsPerSecond != null
            ? options.eventsPerSecond
            : ThroughputScenario.searchSustainableRate(testbed, options, streams);
  }

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    BenchOptions options = runner.getOptions();
    runner.runMeasurement(
        testbed -> new OverloadScenario(testbed, options).measure(options.keys, report));
  }

  /** Reports the worse of the two modes. */
  private CheckOptions measure(Keys keys, ObjectNode report) {
    List<ObjectNode> modes = new ArrayList<>();
    if (keys != Keys.BATCHED) {
      modes.add(measureMode(Producers.Mode.SINGLE, report.putObject("single")));
    }
    if (keys != Keys.UNIFORM) {
      modes.add(measureMode(Producers.Mode.BATCHED, report.putObject("batched")));
    }
    double effectP99Ms = getValues(modes, "effect_p99_ms").max().orElseThrow();
    report
        .put("sustainable_events_per_second", Math.round(sustainableRate))
        .put("goodput_ratio", getValues(modes, "goodput_ratio").min().orElseThrow())
        .put("effect_p99_ms", Double.isFinite(effectP99Ms) ? Double.valueOf(effectP99Ms) : null)
        .put("timeout_count", (long) getValues(modes, "timeout_count").sum())
        .put("moved_leader_count", (long) getValues(modes, "moved_leader_count").sum());
    return CheckOptions.DEFAULT;
  }

  private ObjectNode measureMode(Producers.Mode mode, ObjectNode report) {
    double offeredRate = OVERLOAD_FACTOR * sustainableRate;
    boolean isSingle = mode == Producers.Mode.SINGLE;
    // With a Retry-After of a second, this many pending events keep up the offered rate.
    int maxPendingCount =
        isSingle ? SINGLE_PRODUCER_COUNT : (int) Math.max(offeredRate, Producers.MAX_BATCH_SIZE);
    Duration schedule =
        Duration.ofMillis((long) (duration.toMillis() * MAX_ACCEPTED_FACTOR / OVERLOAD_FACTOR))
            .plusMillis((long) (1000 * maxPendingCount / offeredRate));
    var leaders = new LeaderWatch();
    try (var producers =
        new Producers(
            testbed.getClient(),
            mode,
            Math.min(isSingle ? SINGLE_PRODUCER_COUNT : BATCH_PRODUCER_COUNT, streams.getCount()),
            maxPendingCount,
            (int) (offeredRate * schedule.toMillis() / 1000) + 1)) {
      testbed.waitForSetup("the producers to connect", producers::isConnected);
      leaders.recordLeaders(testbed.listLeaderIds(), 0);
      long initialCount = countOutcomes();
      long startNanos = System.nanoTime();
      var cpu = new CpuMeter(testbed);
      TrackedRun tracked =
          testbed.startRun(
              LatencyScenario.createWorkload(testbed, streams), offeredRate, schedule, producers);
      while (System.nanoTime() - startNanos < duration.toNanos()) {
        testbed.waitUntil(Duration.ofMillis(500), () -> false);
        leaders.recordLeaders(testbed.listLeaderIds(), 0);
      }
      double outcomeRate =
          (countOutcomes() - initialCount) * 1e9 / (System.nanoTime() - startNanos);
      tracked.getRun().stop();
      cpu.writeTo(report);
      testbed.waitForEffects(tracked, EFFECT_TIMEOUT);
      report
          .put("outcomes_per_second", Math.round(outcomeRate))
          .put("goodput_ratio", Reports.computeRatio(outcomeRate, sustainableRate))
          .put("moved_leader_count", leaders.getMovedPartitionCount());
      writeEvents(tracked, producers, report);
    }
    testbed
        .getProgress()
        .printLine(
            "%s: %s outcomes/s of %,.0f; effect p99 %s ms; %s leaders moved; refusals %s",
            mode.name().toLowerCase(Locale.ROOT),
            report.get("outcomes_per_second"),
            sustainableRate,
            report.get("effect_p99_ms"),
            report.get("moved_leader_count"),
            report.get("refusals"));
    return report;
  }

  /** A refused request is not accepted work, so the times count from the one that was stored. */
  private static void writeEvents(TrackedRun tracked, Producers producers, ObjectNode report) {
    LoadRun run = tracked.getRun();
    IntToLongFunction sendMicros = producers::getLastSendMicros;
    new Latencies(IntStream.range(0, run.getSentCount()), sendMicros, tracked::getEffectMicros)
        .writeTo(report, "effect");
    new Latencies(IntStream.range(0, run.getSentCount()), sendMicros, run::getAcknowledgedMicros)
        .writeTo(report, "append");
    writeCountsBySecond(run, run::getAcknowledgedMicros, report.putArray("append_count_by_second"));
    writeCountsBySecond(run, tracked::getEffectMicros, report.putArray("effect_count_by_second"));
    report
        .put("timeout_count", Objects.requireNonNullElse(run.getRefusalCounts().get("timeout"), 0L))
        .set("refusals", Reports.toJson(run.getRefusalCounts()));
  }

  private static void writeCountsBySecond(
      LoadRun run, IntToLongFunction timeMicros, ArrayNode output) {
    long startMicros = run.getScheduledMicros(0);
    int[] seconds =
        IntStream.range(0, run.getSentCount())
            .mapToLong(timeMicros)
            .filter(micros -> micros != LoadRun.NEVER)
            .mapToInt(micros -> (int) ((micros - startMicros) / 1_000_000))
            .toArray();
    var counts = new int[Arrays.stream(seconds).max().orElse(0) + 1];
    Arrays.stream(seconds).forEach(second -> counts[second]++);
    Arrays.stream(counts).forEach(output::add);
  }

  /** A null stands for infinity. */
  private static DoubleStream getValues(List<ObjectNode> reports, String field) {
    return reports.stream()
        .mapToDouble(report -> report.path(field).asDouble(Double.POSITIVE_INFINITY));
  }

  private long countOutcomes() {
    return testbed
        .getClient()
        .getProviderStatus(StandardMocks.INSTANT)
        .path("fulfilled_count")
        .asLong();
  }
}
