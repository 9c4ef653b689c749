package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.load.WorkspaceWorkload;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How streams resume if their worker is killed or paused while its handlers block. */
final class BlockingDeployScenario {
  static final String NAME = "deploy-blocking";

  private static final int STREAM_COUNT = 10_000;
  private static final double EVENTS_PER_SECOND = 400;
  private static final int KILL_BLOCK_MS = 500;
  private static final int PAUSE_BLOCK_MS = 100;
  private static final Duration PAUSE = Duration.ofSeconds(4);

  /** The load lasts this long before a fault, and at least this long after it. */
  private static final Duration MARGIN = Duration.ofSeconds(10);

  private final Testbed testbed;
  private final BenchOptions options;
  private final StreamSet streams;
  private final ObjectNode report;

  /** An event's stream, scheduled send and effect. */
  record EventTimes(String stream, long sentMicros, long effectMicros) {}

  private BlockingDeployScenario(Testbed testbed, BenchOptions options, ObjectNode report) {
    this.testbed = testbed;
    this.options = options;
    this.report = report;
    streams =
        StreamSet.createUniform(
            testbed.getStreamPrefix("project"), options.getStreamCount(STREAM_COUNT));
  }

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(
        testbed -> {
          var scenario = new BlockingDeployScenario(testbed, runner.getOptions(), report);
          scenario.measureFault("kill", KILL_BLOCK_MS, scenario::killWorkers);
          scenario.measureFault("pause", PAUSE_BLOCK_MS, _ -> scenario.pauseWorker());
          return CheckOptions.DEFAULT;
        });
  }

  /**
   * Times each effect after the fault from the latest of the fault, its event's send and the
   * previous effect of its stream. That is how long the stream had work and made no progress.
   */
  static Latencies measureStalls(List<EventTimes> events, long faultMicros) {
    List<EventTimes> sorted =
        events.stream()
            .filter(event -> event.effectMicros() > faultMicros)
            .sorted(Comparator.comparingLong(EventTimes::effectMicros))
            .toList();
    Map<String, Long> lastProgressMicros = new HashMap<>();
    var startsMicros = new long[sorted.size()];
    for (int index = 0; index < startsMicros.length; index++) {
      EventTimes event = sorted.get(index);
      startsMicros[index] =
          Math.max(
              event.sentMicros(), lastProgressMicros.getOrDefault(event.stream(), faultMicros));
      lastProgressMicros.put(event.stream(), event.effectMicros());
    }
    return new Latencies(
        IntStream.range(0, sorted.size()),
        index -> startsMicros[index],
        index -> sorted.get(index).effectMicros());
  }

  /** {@code fault} takes the report of its case, and returns the time at which it began. */
  private void measureFault(String name, int blockMs, ToLongFunction<ObjectNode> fault) {
    testbed.getProgress().printLine("Handlers block for %d ms", blockMs);
    Duration margin = options.getDuration(MARGIN);
    TrackedRun tracked =
        testbed.startRun(
            WorkspaceWorkload.createBlocking(
                LatencyScenario.createWorkload(testbed, streams), blockMs),
            options.getRate(EVENTS_PER_SECOND),
            ResumeMeter.REDELIVERY_TIMEOUT.plus(margin.multipliedBy(2)));
    LoadRun run = tracked.getRun();
    Waits.sleep(margin);
    ObjectNode caseReport = report.putObject(name);
    long faultMicros = fault.applyAsLong(caseReport);
    Waits.sleep(margin);
    int sentCount = run.getSentCount();
    testbed.waitUntil(
        ResumeMeter.REDELIVERY_TIMEOUT,
        () ->
            IntStream.range(0, sentCount)
                .allMatch(index -> tracked.getEffectMicros(index) != LoadRun.NEVER));
    run.stop();
    testbed.waitForEffects(tracked, ResumeMeter.REDELIVERY_TIMEOUT);

    List<EventTimes> events =
        IntStream.range(0, run.getSentCount())
            .mapToObj(
                index ->
                    new EventTimes(
                        run.getEvent(index).stream(),
                        run.getScheduledMicros(index),
                        tracked.getEffectMicros(index)))
            .toList();
    Latencies stalls = measureStalls(events, faultMicros);
    stalls.writeTo(caseReport, "resume");
    Latencies.measureFromSend(run, tracked::getEffectMicros).writeTo(caseReport, "effect");
    caseReport.put("event_count", run.getSentCount());
    Reports.putMaximum(report, "resume_max_ms", stalls.getPercentileMs(100));
    report.put(
        "refused_append_count",
        report.path("refused_append_count").asLong() + run.getRefusedCount());
    testbed
        .getProgress()
        .printLine("The slowest stream resumed after %s ms", stalls.getPercentileMs(100));
  }

  private long killWorkers(ObjectNode caseReport) {
    var deploy = new Deploy(testbed, options, false);
    long killMicros = deploy.sendKill();
    deploy.startProcesses(caseReport.putObject("timeline"));
    return killMicros;
  }

  private long pauseWorker() {
    testbed.getProgress().printLine("Pausing one worker for %d s", PAUSE.toSeconds());
    long pauseMicros = WallClock.getEpochMicros();
    signalWorker(options.pauseCommand, ManagedProcess::pause);
    try {
      Waits.sleep(PAUSE);
    } finally {
      signalWorker(options.resumeCommand, ManagedProcess::resume);
    }
    return pauseMicros;
  }

  private void signalWorker(@Nullable String command, Consumer<ManagedProcess> signal) {
    if (options.usesExistingCluster()) {
      Commands.run("sh", "-c", Objects.requireNonNull(command));
    } else {
      signal.accept(testbed.getCluster().getWorkers().getFirst());
    }
  }
}
