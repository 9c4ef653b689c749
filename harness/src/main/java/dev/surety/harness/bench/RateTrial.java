package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.EventSender;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.load.Workload;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One constant rate, and whether the cluster carried it to recorded outcomes.
 *
 * @param completedPerSecond the events that reached an outcome while the load was on
 * @param clusterCpuSeconds the CPU time of nodes and workers until the last outcome
 */
record RateTrial(
    double rate,
    boolean sustained,
    double completedPerSecond,
    int eventCount,
    double clusterCpuSeconds,
    ObjectNode report) {

  /** The backlog is measured in seconds of load. One this large ends a trial early. */
  static final double ABORT_BACKLOG_SECONDS = 5;

  private static final double MAX_FINAL_BACKLOG_SECONDS = 0.5;

  /** Keeps a short trial from hiding a deficit in the allowance above. */
  private static final double MAX_FINAL_BACKLOG_SHARE = 0.04;

  /** Half of the interval between uploads, and one upload. */
  private static final double ARCHIVE_DELAY_SECONDS = 0.12;

  static RateTrial runTrial(Testbed testbed, StreamSet streams, double rate, Duration duration) {
    return runTrial(testbed, streams, rate, duration, null);
  }

  /** A null {@code sender} sends each event in a request of its own. */
  static RateTrial runTrial(
      Testbed testbed,
      StreamSet streams,
      double rate,
      Duration duration,
      @Nullable EventSender sender) {
    long initialOutcomeCount =
        testbed
            .getClient()
            .getProviderStatus(StandardMocks.INSTANT)
            .path("fulfilled_count")
            .asLong();
    var cpu = new CpuMeter(testbed);
    Workload workload = LatencyScenario.createWorkload(testbed, streams);
    TrackedRun tracked =
        sender == null
            ? testbed.startRun(workload, rate, duration)
            : testbed.startRun(workload, rate, duration, sender);
    LoadRun run = tracked.getRun();
    List<Double> backlogSeconds = new ArrayList<>();
    while (backlogSeconds.size() < duration.toSeconds()
        && (backlogSeconds.isEmpty() || backlogSeconds.getLast() < ABORT_BACKLOG_SECONDS)) {
      // Just before each full second, so that the last sample is still under load.
      long dueMicros =
          run.getScheduledMicros(0) + (backlogSeconds.size() + 1) * 1_000_000L - 50_000;
      Waits.sleep(WallClock.getDurationUntil(dueMicros));
      backlogSeconds.add(measureBacklogSeconds(testbed, tracked, rate, initialOutcomeCount));
      if (backlogSeconds.size() % 30 == 0) {
        testbed
            .getProgress()
            .printLine("  the backlog is %.2f s of load", backlogSeconds.getLast());
      }
    }
    boolean hasArchive =
        testbed.getClient().getJson("/v1/cluster").path("archive").hasNonNull("exact_from");
    boolean sustained =
        isSustained(backlogSeconds, duration.toSeconds(), hasArchive ? ARCHIVE_DELAY_SECONDS : 0);
    double completedPerSecond =
        rate * Math.max(0, 1 - backlogSeconds.getLast() / backlogSeconds.size());
    if (!sustained) {
      run.stop();
    }
    testbed.waitForSetup(
        "the backlog to drain",
        () -> run.isComplete() && measureBacklog(testbed, tracked, initialOutcomeCount) == 0);

    ObjectNode report =
        Reports.createObject().put("rate", Math.round(rate)).put("sustained", sustained);
    report.put("seconds", backlogSeconds.size()).put("refused_append_count", run.getRefusedCount());
    double clusterCpuSeconds = cpu.writeTo(report);
    Latencies effects = Latencies.measureFromSend(run, tracked::getEffectMicros);
    effects.writeTo(report, "effect");
    Latencies.measureFromSend(run, run::getAcknowledgedMicros).writeTo(report, "append");
    report.put("max_backlog_seconds", backlogSeconds.stream().reduce(0.0, Math::max));
    testbed
        .getProgress()
        .printLine(
            "%,.0f events/s for %d s: %s; completed %,.0f/s, effect p99 %s ms",
            rate,
            backlogSeconds.size(),
            sustained ? "sustained" : "not sustained",
            completedPerSecond,
            effects.getPercentileMs(99));
    return new RateTrial(
        rate, sustained, completedPerSecond, run.getSentCount(), clusterCpuSeconds, report);
  }

  static boolean isSustained(List<Double> backlogSeconds, long expectedSampleCount) {
    return isSustained(backlogSeconds, expectedSampleCount, 0);
  }

  /**
   * The trial ran to its end, and the median backlog of its last tenth is small.
   *
   * @param delaySeconds what each event waits at any load. It raises only a short trial's limit
   */
  static boolean isSustained(
      List<Double> backlogSeconds, long expectedSampleCount, double delaySeconds) {
    int sampleCount = backlogSeconds.size();
    int windowSize = Math.min(sampleCount, Math.max(3, sampleCount / 10));
    List<Double> window =
        backlogSeconds.subList(sampleCount - windowSize, sampleCount).stream().sorted().toList();
    double limitSeconds =
        Math.min(MAX_FINAL_BACKLOG_SECONDS, delaySeconds + MAX_FINAL_BACKLOG_SHARE * sampleCount);
    return sampleCount == expectedSampleCount
        && Collections.max(backlogSeconds) < ABORT_BACKLOG_SECONDS
        && window.get(windowSize / 2) <= limitSeconds;
  }

  /** The age of the oldest event shows one lane falling behind, which the total count dilutes. */
  private static double measureBacklogSeconds(
      Testbed testbed, TrackedRun tracked, double rate, long initialOutcomeCount) {
    long nowMicros = WallClock.getEpochMicros();
    double loadSeconds = measureBacklog(testbed, tracked, initialOutcomeCount) / rate;
    double ageSeconds = tracked.getOldestPendingMicros(nowMicros) / 1e6;
    return Math.round(100 * Math.max(loadSeconds, ageSeconds / 2)) / 100.0;
  }

  /** Counts the due events without an effect or without an outcome, whichever are more. */
  private static long measureBacklog(
      Testbed testbed, TrackedRun tracked, long initialOutcomeCount) {
    testbed.requireHealthy();
    LoadRun run = tracked.getRun();
    int dueCount = run.countDue(WallClock.getEpochMicros()) - run.getRejections().size();
    int unacknowledgedCount = Math.max(0, dueCount - run.getAcknowledgedCount());
    testbed.getTracker().readLog();
    JsonNode provider = testbed.getClient().getProviderStatus(StandardMocks.INSTANT);
    long outcomeCount = provider.path("fulfilled_count").asLong() - initialOutcomeCount;
    // outcomeCount also has the outcomes of any earlier load, which the second term does not.
    long withoutOutcomeCount =
        Math.max(
            dueCount - outcomeCount, unacknowledgedCount + provider.path("open_count").asLong());
    return Math.max(dueCount - tracked.getEffectCount(), withoutOutcomeCount);
  }
}
