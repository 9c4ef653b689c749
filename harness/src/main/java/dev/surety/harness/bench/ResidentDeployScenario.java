package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.CheckOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;

/** The deploy storm with ten times the hosts. */
final class ResidentDeployScenario {
  static final String NAME = "resident-deploy";
  static final int NODE_COUNT = 5;

  private static final int HOST_COUNT = 500_000;
  private static final int HOSTS_PER_WAITING_OBLIGATION = 10;
  private static final Duration PROBE_DURATION = Duration.ofSeconds(10);

  private ResidentDeployScenario() {}

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(
        testbed -> {
          var projects = new BalsaProjects(testbed, runner.getOptions(), false, HOST_COUNT);
          int backlogCount =
              Math.ceilDiv(projects.getResidentStreams().getCount(), HOSTS_PER_WAITING_OBLIGATION);
          new ResumeMeter(testbed, runner.getOptions(), projects, backlogCount)
              .measurePacedStorm(PROBE_DURATION, report);
          return CheckOptions.DEFAULT.withBacklogProviders(Set.of(BalsaProjects.BACKLOG_PROVIDER));
        });
  }
}
