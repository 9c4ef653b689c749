package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.bench.ScaleHold.Load;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.check.Checker;
import dev.surety.harness.check.ClockOffsets;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.MergedProviders;
import dev.surety.harness.check.MergedProviders.PagedLog;
import dev.surety.harness.check.SendLog;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.LeaderRouter;
import dev.surety.harness.load.LoadGenerator;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.load.Workload;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One of the load generators of the scale benchmark. It creates its share of the streams, sends its
 * share of each hold, and checks its own streams.
 */
final class ScaleGenerator {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);
  private static final int PROGRESS_INTERVAL_SECONDS = 15;

  /** Every generator detects this much idleness. The next hold starts after twice as much. */
  private static final long IDLE_MICROS = 3_000_000;

  private final ScalePart.Run run;
  private final ClusterClient client;
  private final LoadGenerator generator;
  private final OutcomeCounter outcomes;
  private final Progress progress;
  private final SplittableRandom seeds = new SplittableRandom();
  private final String streamPrefix = HexFormat.of().toHexDigits(seeds.nextInt());
  private final StreamSet streams;
  private final EffectMatcher matcher = new EffectMatcher();
  private final SaturationController controller = new SaturationController();
  private final Duration initialClockLag;
  private long initialOutcomeCount;
  private double saturatedRate;

  ScaleGenerator(
      ScalePart.Run run,
      ClusterClient client,
      LoadGenerator generator,
      OutcomeCounter outcomes,
      Progress progress) {
    this.run = run;
    this.client = client;
    this.generator = generator;
    this.outcomes = outcomes;
    this.progress = progress;
    initialClockLag = ClockOffsets.measureMaxLag(client);
    streams =
        StreamSet.createUniform(
            streamPrefix + "-project", Math.ceilDiv(run.streamCount(), run.generatorCount()));
    initialOutcomeCount = outcomes.getSample().count();
  }

  /** Returns fewer holds than {@code rates} if the cluster did not drain between two. */
  List<ScaleHold> runHolds(List<HoldRate> rates) {
    progress.printLine("Creating %,d streams", streams.getCount());
    saturateCluster(
        RelayWorkload.createSequential(
            seeds.nextLong(), streams, BalsaProjects.PROBE_EFFECT, false),
        streams.getCount(),
        Integer.MAX_VALUE);
    List<ScaleHold> holds = new ArrayList<>();
    while (waitUntilIdle() && holds.size() < rates.size()) {
      if (!holds.isEmpty() && rates.get(holds.size() - 1) instanceof HoldRate.Saturating) {
        saturatedRate = (double) countOutcomes() / run.holdSeconds();
      }
      holds.add(runHold(rates.get(holds.size()), holds.size() + 1));
    }
    return holds;
  }

  /** Ends the load, checks everything that it sent, and gives the holds their effect times. */
  Verdict checkPromises(List<PagedLog> mockLogs, Path directory) throws IOException {
    progress.printLine("Checking every promise");
    generator.close();
    var findings = new Findings();
    try (var sendLog = new SendLog(directory.resolve("sent-events.bin"));
        var router = new LeaderRouter(client)) {
      for (LoadRun loadRun : generator.getRuns()) {
        loadRun.writeTo(sendLog);
        loadRun.reportFailedAppends(findings);
      }
      return Checker.check(
          router::getStreamJson,
          sendLog,
          new MergedProviders(mockLogs, streamPrefix, matcher::matchEntry, findings),
          CheckOptions.DEFAULT
              .withStreamPrefix(streamPrefix)
              .withClockTolerance(initialClockLag)
              .withClockTolerance(ClockOffsets.measureMaxLag(client)),
          findings);
    }
  }

  private ScaleHold runHold(HoldRate rate, int holdNumber) {
    OutcomeCounter.Sample idleSample = outcomes.getSample();
    initialOutcomeCount = idleSample.count();
    JsonNode firstStatus = getStatus();
    Waits.sleep(WallClock.getDurationUntil(idleSample.activeMicros() + 2 * IDLE_MICROS));
    progress.printLine("Hold %d starts at %s", holdNumber, Instant.now());
    long startMicros = WallClock.getEpochMicros();
    long holdMicros = run.holdSeconds() * 1_000_000L;
    CompletableFuture<JsonNode> quarterStatus =
        CompletableFuture.supplyAsync(
            this::getStatus,
            CompletableFuture.delayedExecutor(holdMicros / 4, TimeUnit.MICROSECONDS));
    Workload workload =
        RelayWorkload.createSampled(seeds.nextLong(), streams, StandardMocks.INSTANT, 1);
    Load load =
        switch (rate) {
          case HoldRate.Saturating() ->
              saturateCluster(workload, Integer.MAX_VALUE, run.holdSeconds());
          case HoldRate.Absolute(int eventsPerSecond) ->
              holdRate(workload, (double) eventsPerSecond / run.generatorCount());
          case HoldRate.Relative(int percent) ->
              holdRate(workload, Math.max(1, saturatedRate * percent / 100));
        };
    return new ScaleHold(
        startMicros,
        startMicros + holdMicros,
        load,
        List.of(firstStatus, quarterStatus.join(), getStatus()));
  }

  private Load saturateCluster(Workload workload, int maxEventCount, int maxSeconds) {
    controller.resetCounts();
    List<TrackedRun> runs = new ArrayList<>();
    long startMicros = WallClock.getEpochMicros();
    int sentCount = 0;
    for (int second = 1; second <= maxSeconds && sentCount < maxEventCount; second++) {
      int firstIndex = sentCount;
      int count =
          Math.min(
              maxEventCount - sentCount, controller.chooseEventCount(sentCount, countOutcomes()));
      if (count > 0) {
        Workload slice = index -> workload.createEvent(firstIndex + index);
        runs.add(matcher.trackRun(generator.startRun(slice, count, count)));
        sentCount += count;
      }
      waitForSecond(startMicros, second, sentCount);
    }
    return new Load(runs, countOutcomes(), 0, List.of());
  }

  private Load holdRate(Workload workload, double rate) {
    LoadRun loadRun = generator.startRun(workload, rate, Duration.ofSeconds(run.holdSeconds()));
    TrackedRun tracked = matcher.trackRun(loadRun);
    List<Double> backlogSeconds = new ArrayList<>();
    for (int second = 1; second <= run.holdSeconds(); second++) {
      waitForSecond(loadRun.getScheduledMicros(0), second, Math.round(second * rate));
      OutcomeCounter.Sample sample = outcomes.getSample();
      double sampleSeconds = (sample.timeMicros() - loadRun.getScheduledMicros(0)) / 1e6;
      double lagSeconds =
          ScaleHold.computeOutcomeBacklogSeconds(
              second, sampleSeconds, countOutcomes(sample) / rate);
      backlogSeconds.add(lagSeconds);
      if (lagSeconds >= RateTrial.ABORT_BACKLOG_SECONDS) {
        progress.printLine("  the backlog is %.1f s of load, which ends the hold", lagSeconds);
        loadRun.stop();
        break;
      }
    }
    return new Load(List.of(tracked), countOutcomes(), rate, backlogSeconds);
  }

  private void waitForSecond(long startMicros, int second, long sentCount) {
    Waits.sleep(WallClock.getDurationUntil(startMicros + second * 1_000_000L));
    if (second % PROGRESS_INTERVAL_SECONDS == 0) {
      long outcomeCount = countOutcomes();
      progress.printLine(
          "  %d s: the cluster averages %,d outcomes/s, with a backlog of %,d events",
          second,
          outcomeCount * run.generatorCount() / second,
          (sentCount - outcomeCount) * run.generatorCount());
    }
  }

  /** Returns this generator's share of the cluster's outcomes since the current load started. */
  private long countOutcomes() {
    return countOutcomes(outcomes.getSample());
  }

  private long countOutcomes(OutcomeCounter.Sample sample) {
    return (sample.count() - initialOutcomeCount) / run.generatorCount();
  }

  private boolean waitUntilIdle() {
    return Waits.waitUntil(
        DRAIN_TIMEOUT,
        () -> {
          OutcomeCounter.Sample sample = outcomes.getSample();
          return sample.timeMicros() - sample.activeMicros() >= IDLE_MICROS
              && generator.getRuns().stream().allMatch(LoadRun::isComplete);
        });
  }

  private JsonNode getStatus() {
    return client.getJson("/v1/cluster");
  }
}
