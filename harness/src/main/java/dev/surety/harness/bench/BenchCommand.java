package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.Scenario.Control;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.cluster.Sdk;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.NumberFormat;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code surety bench}. */
@Command(
    name = "bench",
    showDefaultValues = true,
    sortOptions = false,
    subcommands = {
      ScaleCommand.class,
      ScaleMergeCommand.class,
      ZonePlanCommand.class,
      ZoneRoleCommand.class,
      ZoneMergeCommand.class
    },
    description = {
      "Run a benchmark on real processes, then check every promise.",
      "The last line of the output is the report. The exit status is 1 after a violation."
    })
public final class BenchCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Parameters(
      arity = "0..1",
      paramLabel = "SCENARIO",
      completionCandidates = ScenarioNames.class,
      description = "One of ${COMPLETION-CANDIDATES}.")
  @Nullable String scenarioName;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report to this file.")
  @Nullable Path reportFile;

  @Option(
      names = "--runs",
      paramLabel = "COUNT",
      description = "Report the median and the worst of this many.")
  int runCount = 1;

  @Option(names = "--plot", paramLabel = "FILE", description = "Write load-curve as an SVG image.")
  @Nullable Path plotFile;

  @Mixin BenchOptions options;

  static final class ScenarioNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Scenario.listAll().stream().map(Scenario::name).iterator();
    }
  }

  @Override
  public Integer call() throws IOException {
    Scenario scenario = findScenario();
    validateOptions(scenario);
    options.usesCounterProcessors = scenario.name().equals(ResumeScenarios.PROCESSORS_NAME);
    options.tls |=
        options.usesCounterProcessors || scenario.name().equals(ResumeScenarios.PRODUCTION_NAME);
    options.archive |= scenario.name().equals(RestoreScenario.NAME);
    if (scenario.name().equals(ResidentDeployScenario.NAME)
        && !command.commandLine().getParseResult().hasMatchedOption("--nodes")) {
      options.nodeCount = ResidentDeployScenario.NODE_COUNT;
    }
    if (!options.getSdk().equals(Sdk.JAVA)
        && !command.commandLine().getParseResult().hasMatchedOption("--workers")) {
      Path home = Objects.requireNonNullElse(options.distributionDirectory, ProcessSpec.getHome());
      options.workerCount = options.getSdk().readWorkerCount(home);
    }
    CoreLayout cores = chooseCores();

    PrintWriter out = command.commandLine().getOut();
    var progress = new Progress(out);
    List<ObjectNode> runs = new ArrayList<>();
    ObjectNode settings = Reports.createObject();
    try (var installation =
        options.usesExistingCluster() ? null : new Installation(options, progress)) {
      cores.pinThisProcess();
      for (int index = 0; index < runCount; index++) {
        var runner = new BenchRunner(options, installation, cores, progress);
        ObjectNode figures = Reports.createObject();
        scenario.body().run(runner, figures);
        runs.add(Reports.createRunReport(figures, runner.getVerdicts()));
        settings = runner.getSettings();
      }
    }
    ObjectNode report = Reports.createObject().put("scenario", scenario.name());
    report.setAll(Reports.combineRuns(scenario.figures(), runs));
    report.put("cluster_cores", cores.clusterCores());
    report.set("settings", settings);
    report.set(
        "arguments", Reports.toJson(command.root().commandLine().getParseResult().originalArgs()));
    Reports.writeReport(reportFile, report);
    printReport(out, scenario.listRatedFigures(options.getSdk()), report);
    if (report.path("violations").asLong() > 0) {
      return 1;
    }
    if (plotFile != null) {
      Files.writeString(plotFile, LoadCurvePlot.renderSvg(report));
    }
    return 0;
  }

  private Scenario findScenario() {
    return Scenario.listAll().stream()
        .filter(scenario -> scenario.name().equals(scenarioName))
        .findAny()
        .orElseThrow(
            () ->
                new ParameterException(
                    command.commandLine(),
                    "SCENARIO: expected one of %s, scale, actual %s"
                        .formatted(
                            String.join(", ", new ScenarioNames()),
                            scenarioName == null ? "none" : scenarioName)));
  }

  private void validateOptions(Scenario scenario) {
    options.validate();
    BenchOptions.requirePositive("--runs", runCount);
    Reports.requireWritable(reportFile);
    Reports.requireWritable("--plot", plotFile);
    if (plotFile != null && !scenario.name().equals(LoadCurveScenario.NAME)) {
      throw new IllegalArgumentException(
          "--plot: expected the scenario load-curve, actual " + scenario.name());
    }
    if (options.usesExistingCluster() && scenario.control() == Control.FULL) {
      throw new IllegalArgumentException(
          scenario.name()
              + " controls the cluster's processes, so it cannot use an existing cluster");
    }
    if (options.usesExistingCluster()
        && scenario.control() == Control.DEPLOY
        && (options.killCommand == null || options.startCommand == null)) {
      throw new IllegalArgumentException(
          scenario.name() + " on an existing cluster needs --kill-command and --start-command");
    }
    if (options.usesExistingCluster()
        && scenario.name().equals(BlockingDeployScenario.NAME)
        && (options.pauseCommand == null || options.resumeCommand == null)) {
      throw new IllegalArgumentException(
          scenario.name() + " on an existing cluster needs --pause-command and --resume-command");
    }
    if (options.stateChange != BenchOptions.StateChange.COUNTER
        && !scenario.name().equals(ResumeScenarios.PRODUCTION_NAME)) {
      throw new IllegalArgumentException(
          "--state-change: expected the scenario deploy-production, actual " + scenario.name());
    }
    if (!options.getSdk().equals(Sdk.JAVA) && !scenario.name().contains("deploy")) {
      throw new IllegalArgumentException(
          "--sdk: expected a scenario with deploy in its name, actual " + scenario.name());
    }
    if (!options.getSdk().equals(Sdk.JAVA)
        && scenario.name().equals(ResumeScenarios.PROCESSORS_NAME)) {
      throw new IllegalArgumentException(
          "--sdk: expected java for %s, actual %s".formatted(scenario.name(), options.sdkName));
    }
    if (scenario.name().equals(ZoneLossScenario.NAME)) {
      ZoneLossScenario.rejectUnusedOptions(command.commandLine().getParseResult());
    }
    if (options.neighbors != null && !scenario.name().equals(NoisyNeighborScenario.NAME)) {
      throw new IllegalArgumentException(
          "--neighbors: expected the scenario noisy-neighbor, actual " + scenario.name());
    }
    if (options.faults != null && !scenario.name().equals(GrayFailureScenario.NAME)) {
      throw new IllegalArgumentException(
          "--faults: expected the scenario gray-failure, actual " + scenario.name());
    }
  }

  private CoreLayout chooseCores() throws IOException {
    return options.clusterCores != null || options.usesExistingCluster()
        ? new CoreLayout(options.clusterCores, options.loadCores)
        : CoreLayout.detectLayout();
  }

  /** A subcommand has its own options, and would ignore those of this command. */
  static void rejectParentArguments(CommandSpec subcommand) {
    if (!subcommand.parent().commandLine().getParseResult().matchedArgs().isEmpty()) {
      throw new ParameterException(
          subcommand.commandLine(), "Expected every argument after " + subcommand.name());
    }
  }

  static void printReport(PrintWriter out, List<Figure> figures, ObjectNode report) {
    NumberFormat numbers = NumberFormat.getInstance(Locale.ROOT);
    for (Figure figure : figures) {
      JsonNode value = report.path(figure.field());
      if (!value.isMissingNode()) {
        out.printf(
            "%-24s %10s  %s (floor %s, goal %s)%n",
            figure.field(),
            value.isNumber() ? numbers.format(value.asDouble()) : "-",
            figure.rateValue(value),
            numbers.format(figure.floor()),
            numbers.format(figure.goal()));
      }
    }
    out.println(report);
  }
}
