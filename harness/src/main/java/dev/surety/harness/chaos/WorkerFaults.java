package dev.surety.harness.chaos;

import static dev.surety.harness.chaos.FaultInjector.sleepBetween;

import dev.surety.harness.check.Findings;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ManagedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** Evictions, deploys, kills and pauses of the workers. */
final class WorkerFaults implements FaultInjector {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);

  private final List<ManagedProcess> workers;
  private final Timeline timeline;
  private final Findings findings;

  WorkerFaults(List<ManagedProcess> workers, Timeline timeline, Findings findings) {
    this.workers = workers;
    this.timeline = timeline;
    this.findings = findings;
  }

  @Override
  public void injectFault(Fault fault, Random random, Outages outages) {
    ManagedProcess victim = workers.get(random.nextInt(workers.size()));
    restartCrashedWorkers();
    timeline.record(fault + ": first " + victim.getName());
    switch (fault) {
      case EVICT -> {
        // From now on this worker evicts hosts all the time, for one of the two reasons.
        boolean idle = random.nextBoolean();
        victim
            .getSpec()
            .setOption("--idle-timeout", idle ? "1s" : "5m")
            .setOption("--memory-budget", idle ? "256MiB" : "1MiB");
        drainAndRestart(victim);
      }
      case DEPLOY -> killWorkers(workers, random);
      case ROLLING_DEPLOY -> {
        for (ManagedProcess worker : workers) {
          drainAndRestart(worker);
          sleepBetween(500, 2_000, random);
        }
      }
      case KILL_WORKER -> killWorkers(List.of(victim), random);
      case PAUSE_WORKER -> pauseWorkers(List.of(victim), random);
      case PAUSE_ALL_WORKERS -> {
        outages.startOutage(fault.track, System.currentTimeMillis());
        pauseWorkers(workers, random);
        outages.endOutage(fault.track, System.currentTimeMillis());
      }
      default -> throw new IllegalArgumentException("fault: not a worker fault: " + fault);
    }
    sleepBetween(1_000, 6_000, random);
  }

  /** No fault entitles a worker to exit. */
  void restartCrashedWorkers() {
    for (ManagedProcess worker : workers) {
      if (worker.hasCrashed()) {
        findings.report(Kind.PROCESS_CRASH, worker.describeExit());
        worker.start();
      }
    }
  }

  private void drainAndRestart(ManagedProcess worker) {
    if (!worker.terminate(DRAIN_TIMEOUT)) {
      findings.report(Kind.NO_RECOVERY, worker.getName() + " ignored SIGTERM for 60 s");
    }
    worker.start();
  }

  private static void killWorkers(List<ManagedProcess> victims, Random random) {
    ManagedProcess.killAll(victims);
    sleepBetween(0, 2_000, random);
    victims.forEach(ManagedProcess::start);
  }

  private static void pauseWorkers(List<ManagedProcess> victims, Random random) {
    victims.forEach(ManagedProcess::pause);
    sleepBetween(500, 8_000, random);
    victims.forEach(ManagedProcess::resume);
  }
}
