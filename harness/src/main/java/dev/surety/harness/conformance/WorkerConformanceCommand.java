package dev.surety.harness.conformance;

import dev.surety.harness.bench.Progress;
import dev.surety.harness.bench.RunDirectory;
import dev.surety.harness.cluster.PortRange;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code surety worker-conformance}. */
@Command(
    name = "worker-conformance",
    showEndOfOptionsDelimiterInUsageHelp = true,
    description = {
      "Test a worker in any language against real nodes. See docs/reference/worker-conformance.md.",
      "COMMAND runs the conformance processor. It gets SURETY_NODES, SURETY_TOKEN_FILE,"
          + " SURETY_EVENT_TIMEOUT_MS and SURETY_CONFORMANCE_VERSION in its environment.",
      "The exit status is 0 only if every check passes."
    })
public final class WorkerConformanceCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--checks",
      split = ",",
      paramLabel = "NAME",
      description = "Run only these: ${COMPLETION-CANDIDATES}.")
  List<Check> selectedChecks = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long the worker has for each step. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 60;

  @Option(names = "--port", description = "The first of 100 ports. Default: a free range.")
  @Nullable Integer port;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Where to create the run's directory. Default: ${DEFAULT-VALUE}.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keep the run's data and logs.")
  boolean keepData;

  @Parameters(arity = "1..*", paramLabel = "COMMAND", description = "The worker and its arguments.")
  List<String> command = new ArrayList<>();

  @Override
  public Integer call() {
    if (timeoutSeconds < 1) {
      throw new ParameterException(
          spec.commandLine(), "--timeout: expected at least 1, actual " + timeoutSeconds);
    }
    Set<Check> checks =
        selectedChecks.isEmpty() ? EnumSet.allOf(Check.class) : EnumSet.copyOf(selectedChecks);
    PrintWriter out = spec.commandLine().getOut();
    var progress = new Progress(out);
    Optional<String> failure;
    try (var directory = new RunDirectory(parentDirectory, keepData, progress)) {
      PortRange ports = port == null ? PortRange.findFreeRange() : new PortRange(port);
      var suite = new ConformanceSuite(directory.getPath(), ports);
      directory.setCluster(suite.getCluster());
      progress.printLine("Starting 3 nodes and the mock providers");
      suite.getCluster().start();
      failure = runChecks(suite, checks, progress);
      if (failure.isEmpty()) {
        directory.discardLogs();
      }
    }
    out.println(
        failure
            .map(text -> "FAIL: " + text)
            .orElse(
                "PASS: "
                    + checks.size()
                    + " of "
                    + Check.values().length
                    + " checks have run, and none failed."));
    return failure.isEmpty() ? 0 : 1;
  }

  /** Returns a summary of the failures. */
  private Optional<String> runChecks(ConformanceSuite suite, Set<Check> checks, Progress progress) {
    List<String> failedNames = new ArrayList<>();
    for (Check check : checks) {
      Optional<RuleViolation> violation =
          suite.runCheck(check, command, Timing.withTimeout(Duration.ofSeconds(timeoutSeconds)));
      if (violation.isEmpty()) {
        progress.printLine("pass %s", check);
        continue;
      }
      String report =
          "Rule: " + violation.get().getRule().describeRule() + "\n" + violation.get().getMessage();
      progress.printLine("FAIL %s%n%s", check, report.indent(11).stripTrailing());
      if (!suite.hasSeenHello()) {
        return Optional.of(
            "COMMAND has not connected to SURETY_NODES and sent its hello, so no further check has run.");
      }
      failedNames.add(check.toString());
    }
    return failedNames.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%d of %d checks failed. Repeat them with --checks %s"
                .formatted(failedNames.size(), checks.size(), String.join(",", failedNames)));
  }
}
