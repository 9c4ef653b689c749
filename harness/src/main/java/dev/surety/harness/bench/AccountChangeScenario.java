package dev.surety.harness.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.provider.StandardMocks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Whether a change of one of 60,000 accounts delays the appends of the Balsa workload. */
final class AccountChangeScenario {
  static final String NAME = "account-change";

  private static final Duration MEASUREMENT = Duration.ofSeconds(30);
  private static final Duration WARM_UP = Duration.ofSeconds(20);
  private static final int ROUND_COUNT = 5;
  private static final String ACCOUNTS_PATH = "/v1/providers/" + StandardMocks.CHAT + "/accounts/";

  private record Change(String method, String path, String body) {}

  private AccountChangeScenario() {}

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    int accountCount = runner.getOptions().getStreamCount(BalsaWorkload.STREAM_COUNT);
    runner.runMeasurement(
        cluster ->
            cluster.getMocks().setConfigurationEditor(yaml -> addAccounts(yaml, accountCount)),
        testbed ->
            measure(testbed, runner.getOptions(), report.put("account_count", accountCount)));
  }

  /** The nodes' file lists them, so the metadata also has an origin for each. */
  private static String addAccounts(String yaml, int count) {
    String heading = "\n  " + StandardMocks.CHAT + ":\n";
    if (!yaml.contains(heading)) {
      throw new ClusterException("The mocks' configuration has no provider " + StandardMocks.CHAT);
    }
    return yaml.replace(
        heading,
        IntStream.range(0, count)
            .mapToObj("      project-%d: {rate_limit: 100/m, concurrency: 10}\n"::formatted)
            .collect(Collectors.joining("", heading + "    accounts:\n", "")));
  }

  private static CheckOptions measure(Testbed testbed, BenchOptions options, ObjectNode report) {
    var projects = new BalsaProjects(testbed, options);
    Duration duration = options.getDuration(MEASUREMENT);
    projects.activateHosts();
    runLoad(testbed, projects, duration.compareTo(WARM_UP) < 0 ? duration : WARM_UP);

    testbed.getProgress().printLine("Measuring without a change");
    LoadRun baseline = runLoad(testbed, projects, duration);
    Latencies.measureFromSend(baseline, baseline::getAcknowledgedMicros)
        .writeTo(report, "baseline_append");

    testbed.getProgress().printLine("Adding, changing, pausing and resuming accounts");
    List<Change> changes =
        IntStream.range(0, ROUND_COUNT)
            .boxed()
            .flatMap(round -> listChanges(round).stream())
            .toList();
    TrackedRun tracked = projects.startWorkload(duration);
    long maxChangeNanos = 0;
    for (Change change : changes) {
      Waits.sleep(duration.dividedBy(changes.size() + 2));
      long startNanos = System.nanoTime();
      testbed.getClient().sendJson(change.method(), change.path(), change.body().getBytes(UTF_8));
      maxChangeNanos = Math.max(maxChangeNanos, System.nanoTime() - startNanos);
    }
    LoadRun run = tracked.getRun();
    testbed.waitForSetup("appends", run::isComplete);
    Latencies.measureFromSend(run, run::getAcknowledgedMicros).writeTo(report, "append");
    report
        .put("change_count", changes.size())
        .put("change_max_ms", Latencies.toMillis(maxChangeNanos / 1000))
        .put("refused_append_count", run.getRefusedCount());
    return CheckOptions.DEFAULT;
  }

  private static List<Change> listChanges(int round) {
    String existing = ACCOUNTS_PATH + "project-" + round;
    return List.of(
        new Change("PUT", ACCOUNTS_PATH + "added-" + round, "{\"rate_limit\":\"100/m\"}"),
        new Change("PUT", existing, "{\"rate_limit\":\"200/m\"}"),
        new Change("POST", existing + "/pause", ""),
        new Change("POST", existing + "/resume", ""));
  }

  private static LoadRun runLoad(Testbed testbed, BalsaProjects projects, Duration duration) {
    LoadRun run = projects.startWorkload(duration).getRun();
    Waits.sleep(duration);
    testbed.waitForSetup("appends", run::isComplete);
    return run;
  }
}
