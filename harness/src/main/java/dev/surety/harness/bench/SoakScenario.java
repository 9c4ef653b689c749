package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.bench.SoakReport.Timing;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** Whether memory and latency stay flat through an hour of the Balsa workload. */
final class SoakScenario {
  private static final Duration MEASUREMENT = Duration.ofHours(1);
  private static final Duration WINDOW = Duration.ofMinutes(1);
  private static final Duration OUTCOME_TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> PROVIDERS =
      List.of(
          StandardMocks.CHAT,
          StandardMocks.PAYMENTS,
          StandardMocks.REVIEWS,
          StandardMocks.SANDBOXES);

  private SoakScenario() {}

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(testbed -> measure(testbed, runner.getOptions(), report));
  }

  private static CheckOptions measure(Testbed testbed, BenchOptions options, ObjectNode report) {
    // Otherwise the Zipf tail would add hosts throughout, which looks like a leak.
    int streamCount = options.getStreamCount(BalsaWorkload.STREAM_COUNT);
    FootprintScenario.activateHosts(
        testbed, StreamSet.createUniform(testbed.getStreamPrefix("project"), streamCount), true);

    Duration duration = options.getDuration(MEASUREMENT);
    int windowCount = 4 * (int) Math.max(1, duration.dividedBy(WINDOW) / 4);
    long windowMicros = duration.toMillis() * 1000 / windowCount;
    TrackedRun tracked = new BalsaProjects(testbed, options).startWorkload(duration);
    LoadRun run = tracked.getRun();
    var soak = new SoakReport(windowCount, run.getEventCount(), listTimings(tracked));
    for (int index = 0; index < windowCount; index++) {
      long endMicros = run.getScheduledMicros(0) + (index + 1) * windowMicros;
      waitUntilTime(testbed, endMicros);
      soak.addSample(ResourceSample.measureCluster(testbed.getCluster()));
      // An effect that is still pending would be infinite in the progress line.
      waitUntilTime(testbed, endMicros + windowMicros / 3);
      testbed.getProgress().printLine("%s", soak.describeWindow(index));
    }
    testbed.waitForProcessors(run);
    testbed.waitUntil(
        OUTCOME_TIMEOUT,
        () -> PROVIDERS.stream().allMatch(provider -> testbed.getOpenCount(provider) == 0));
    testbed.getTracker().readLog();
    report.put("window_seconds", windowMicros / 1e6);
    report.put("refused_append_count", run.getRefusedCount());
    soak.writeTo(report);
    return CheckOptions.DEFAULT;
  }

  private static List<Timing> listTimings(TrackedRun tracked) {
    LoadRun run = tracked.getRun();
    IntPredicate hasEffect = index -> !run.getEvent(index).data().contains(EventData.NO_EFFECTS);
    return List.of(
        createTiming("append", run, _ -> true, run::getAcknowledgedMicros),
        createTiming("request", run, hasEffect, tracked::getRequestMicros),
        createTiming("effect", run, hasEffect, tracked::getEffectMicros));
  }

  private static Timing createTiming(
      String name, LoadRun run, IntPredicate isIncluded, IntToLongFunction endMicros) {
    return new Timing(
        name,
        indexes -> new Latencies(indexes.filter(isIncluded), run::getScheduledMicros, endMicros));
  }

  private static void waitUntilTime(Testbed testbed, long epochMicros) {
    testbed.waitUntil(WallClock.getDurationUntil(epochMicros), () -> false);
  }
}
