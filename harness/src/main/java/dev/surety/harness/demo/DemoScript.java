package dev.surety.harness.demo;

import dev.surety.harness.bench.Progress;
import dev.surety.harness.bench.Testbed;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Seeds;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.WallClock;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** The Balsa workload, with a fault at the end of most of its ten equal steps. */
final class DemoScript {
  private static final int STEP_COUNT = 10;

  private final SplittableRandom random = Seeds.createGenerator();
  private final Testbed testbed;
  private final LocalCluster cluster;
  private final Progress progress;

  /** Any node but the first, which serves the console. */
  private final ManagedProcess killedNode;

  private long requestCount;
  private long effectCount;

  DemoScript(Testbed testbed) {
    this.testbed = testbed;
    cluster = testbed.getCluster();
    progress = testbed.getProgress();
    killedNode = chooseProcess(cluster.getNodes().subList(1, cluster.getNodes().size()));
  }

  void run(double eventsPerSecond, int seconds) {
    testbed.getTracker().addListener(this::countEntry);
    var workload =
        BalsaWorkload.create(
            testbed.createSeed(),
            testbed.getStreamPrefix("project"),
            BalsaWorkload.Route.TYPED_PROCESSORS);
    progress.printLine(
        "Sending %.0f events/s to %,d streams for %d s. Providers allow 200 requests/s, and 1%% of calls end ambiguously",
        eventsPerSecond, BalsaWorkload.STREAM_COUNT, seconds);
    progress.printLine("Workers evict hosts after 2 s of idleness, and above 256 KiB of state");
    LoadRun run = testbed.startRun(workload, eventsPerSecond, Duration.ofSeconds(seconds)).getRun();
    for (int step = 1; step <= STEP_COUNT; step++) {
      long endMicros = run.getScheduledMicros(0) + step * 1_000_000L * seconds / STEP_COUNT;
      Waits.sleep(Duration.ofNanos(1000 * (endMicros - WallClock.getEpochMicros())));
      testbed.requireHealthy();
      testbed.getTracker().readLog();
      progress.printLine(
          "  %,6d events sent, %,6d acknowledged, %,6d provider requests, %,6d effects",
          run.getSentCount(), run.getAcknowledgedCount(), requestCount, effectCount);
      injectFault(step);
    }
    Waits.waitUntil(Duration.ofMinutes(1), () -> run.getSentCount() == run.getEventCount());
  }

  private void injectFault(int step) {
    switch (step) {
      case 2, 9 -> {
        ManagedProcess worker = chooseProcess(cluster.getWorkers());
        progress.printLine(
            "Eviction: SIGKILL %s with all of its hosts, and start it again", worker.getName());
        worker.restart();
      }
      case 4 -> {
        progress.printLine("Deploy: SIGKILL every worker, then start new ones");
        ManagedProcess.killAll(cluster.getWorkers());
        cluster.getWorkers().forEach(ManagedProcess::start);
      }
      case 6 -> {
        progress.printLine("Node failure: SIGKILL %s", killedNode.getName());
        killedNode.kill();
      }
      case 8 -> {
        progress.printLine("Recovery: start %s again", killedNode.getName());
        killedNode.start();
      }
      default -> {}
    }
  }

  private void countEntry(ProviderLogEntry entry) {
    requestCount += entry.isRequest() ? 1 : 0;
    effectCount += entry.isEffect() ? 1 : 0;
  }

  private ManagedProcess chooseProcess(List<ManagedProcess> processes) {
    return processes.get(random.nextInt(processes.size()));
  }
}
