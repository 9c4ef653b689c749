package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;

/** The scenarios that replace processes under the Balsa workload. */
final class ResumeScenarios {
  static final String PRODUCTION_NAME = "deploy-production";
  static final String PROCESSORS_NAME = "deploy-processors";

  private static final long QUIET_WINDOW_MICROS = 5_000_000;
  private static final Duration QUIET_TIMEOUT = Duration.ofSeconds(30);
  private static final int ROLLING_STREAM_COUNT = 100;
  private static final int ROLLING_TARGET_COUNT = 8;
  private static final double ROLLING_EVENTS_PER_SECOND = 1000;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

  private ResumeScenarios() {}

  static void runDeployStorm(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(testbed -> measureStorm(testbed, runner.getOptions(), false, report));
  }

  static void runDeployProduction(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(
        testbed -> {
          if (!testbed.usesTls()) {
            throw new ClusterException(
                PRODUCTION_NAME
                    + " needs https URLs for the nodes, and `surety mock-providers --tls`");
          }
          var projects = new BalsaProjects(testbed, runner.getOptions(), true);
          new ResumeMeter(testbed, runner.getOptions(), projects, projects.getHostCount())
              .measureProductionStorm(report);
          return CheckOptions.DEFAULT.withBacklogProviders(Set.of(BalsaProjects.BACKLOG_PROVIDER));
        });
  }

  static void runFullRestart(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(
        testbed -> {
          runner.waitForNodeCache();
          return measureStorm(testbed, runner.getOptions(), true, report);
        });
  }

  static void runNodeKill(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(
        testbed -> {
          startMeter(testbed, runner.getOptions()).measureNodeKill(report);
          return CheckOptions.DEFAULT;
        });
  }

  static void runDeployQuiet(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(testbed -> measureQuietDeploy(testbed, runner.getOptions(), report));
  }

  static void runRollingDeploy(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(testbed -> measureRollingDeploy(testbed, runner, report));
  }

  private static ResumeMeter startMeter(Testbed testbed, BenchOptions options) {
    return new ResumeMeter(testbed, options, new BalsaProjects(testbed, options), 0);
  }

  private static CheckOptions measureStorm(
      Testbed testbed, BenchOptions options, boolean includesNodes, ObjectNode report) {
    var projects = new BalsaProjects(testbed, options);
    new ResumeMeter(testbed, options, projects, projects.getResidentStreams().getCount())
        .measureStorm(includesNodes, report);
    return CheckOptions.DEFAULT.withBacklogProviders(Set.of(BalsaProjects.BACKLOG_PROVIDER));
  }

  /** Times the workload's own events, from the send to the first request for their effect. */
  private static CheckOptions measureQuietDeploy(
      Testbed testbed, BenchOptions options, ObjectNode report) {
    TrackedRun tracked = startMeter(testbed, options).getBackground();
    LoadRun run = tracked.getRun();
    Waits.sleep(ResumeMeter.STEADY_STATE_DELAY);
    testbed.getProgress().printLine("Killing every worker");
    var deploy = new Deploy(testbed, options, false);
    ObjectNode timeline = Reports.createObject();
    long killMicros = deploy.sendKill();
    deploy.startProcesses(timeline);
    int[] indexes = listEventsWithEffect(run, killMicros, killMicros + QUIET_WINDOW_MICROS);
    testbed.waitUntil(
        QUIET_TIMEOUT,
        () ->
            Arrays.stream(indexes)
                .allMatch(index -> tracked.getRequestMicros(index) != LoadRun.NEVER));
    new Latencies(Arrays.stream(indexes), run::getScheduledMicros, tracked::getRequestMicros)
        .writeTo(report, "resume");
    int[] earlierIndexes =
        listEventsWithEffect(
            run, killMicros - QUIET_WINDOW_MICROS - 1_000_000, killMicros - 1_000_000);
    new Latencies(Arrays.stream(earlierIndexes), run::getScheduledMicros, tracked::getRequestMicros)
        .writeTo(report, "before_kill");
    report.put("event_count", indexes.length).put("refused_append_count", run.getRefusedCount());
    report.set("timeline", timeline);
    return CheckOptions.DEFAULT;
  }

  private static int[] listEventsWithEffect(LoadRun run, long startMicros, long endMicros) {
    return IntStream.range(run.countDue(startMicros), run.countDue(endMicros))
        .filter(index -> !run.getEvent(index).data().contains(EventData.NO_EFFECTS))
        .toArray();
  }

  /** A stream's pause shows as the time from the send of its next event to the effect. */
  private static CheckOptions measureRollingDeploy(
      Testbed testbed, BenchRunner runner, ObjectNode report) {
    startMeter(testbed, runner.getOptions());
    var streams = StreamSet.createUniform(testbed.getStreamPrefix("project"), ROLLING_STREAM_COUNT);
    TrackedRun tracked =
        testbed.startRun(
            RelayWorkload.createSampled(
                testbed.createSeed(), streams, StandardMocks.INSTANT, ROLLING_TARGET_COUNT),
            ROLLING_EVENTS_PER_SECOND,
            Duration.ofMinutes(15));
    LoadRun run = tracked.getRun();
    Waits.sleep(ResumeMeter.STEADY_STATE_DELAY);
    long startMicros = WallClock.getEpochMicros();
    LocalCluster cluster = testbed.getCluster();
    for (ManagedProcess oldWorker : cluster.getWorkers()) {
      ManagedProcess newWorker = cluster.addWorker();
      testbed
          .getProgress()
          .printLine("Replacing %s with %s", oldWorker.getName(), newWorker.getName());
      runner.configureWorker(newWorker);
      newWorker.start();
      cluster.waitUntilReady();
      if (!oldWorker.terminate(DRAIN_TIMEOUT)) {
        throw new ClusterException(oldWorker.getName() + " did not exit within 60 s of SIGTERM");
      }
    }
    report.put("deploy_ms", Latencies.toMillis(WallClock.getEpochMicros() - startMicros));
    Waits.sleep(Duration.ofSeconds(3));
    run.stop();
    testbed.waitForEffects(tracked, ResumeMeter.RESUME_TIMEOUT);
    int firstIndex = run.countDue(startMicros);
    var during =
        new Latencies(
            IntStream.range(firstIndex, run.getSentCount()),
            run::getScheduledMicros,
            tracked::getEffectMicros);
    report.put("longest_pause_ms", during.getPercentileMs(100));
    during.writeTo(report, "effect");
    new Latencies(
            IntStream.range(firstIndex / 2, firstIndex),
            run::getScheduledMicros,
            tracked::getEffectMicros)
        .writeTo(report, "before_deploy");
    report.put("refused_append_count", run.getRefusedCount());
    return CheckOptions.DEFAULT;
  }
}
