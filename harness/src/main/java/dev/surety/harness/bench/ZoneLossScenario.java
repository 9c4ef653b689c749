package dev.surety.harness.bench;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.ZonePlan.Phase;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.BalsaWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/** Runs the roles of zone-loss on one machine, and merges the reports of any run. */
final class ZoneLossScenario {
  static final String NAME = "zone-loss";

  /** Balsa's rate, rounded so that 100 times it is 42,000 events/s. */
  static final double BALSA_RATE = 420;

  static final List<Figure> FIGURES =
      List.of(
          new Figure("append_p99_ms", 100, 30),
          new Figure("deploy_resume_p99_ms", 5000, 2500),
          new Figure("zone_resume_p99_ms", 10_000, 3000),
          new Figure("second_deploy_resume_p99_ms", 5000, 2500),
          new Figure("backlog_seconds", 2, 0.5),
          new Figure("redundancy_ms", 300_000, 60_000));

  private static final List<String> OPTION_NAMES =
      List.of(
          "--report",
          "--runs",
          "--data",
          "--keep",
          "--port",
          "--rate",
          "--seconds",
          "--cluster-cores",
          "--load-cores",
          "--node-option",
          "--node-java-options");
  private static final int NODE_COUNT = 6;
  private static final int GENERATOR_COUNT = 2;
  private static final int MULTIPLE = 25;
  private static final Duration PHASE = Duration.ofMinutes(1);
  private static final Duration START_DELAY = Duration.ofSeconds(60);
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RUN_TIMEOUT = Duration.ofHours(2);

  private ZoneLossScenario() {}

  static void rejectUnusedOptions(ParseResult arguments) {
    for (OptionSpec option : arguments.matchedOptions()) {
      if (!OPTION_NAMES.contains(option.longestName())) {
        throw new IllegalArgumentException(
            "%s: %s takes only %s".formatted(option.longestName(), NAME, OPTION_NAMES));
      }
    }
  }

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    BenchOptions options = runner.getOptions();
    var plan =
        new ZonePlan(
            Collections.nCopies(NODE_COUNT, PortRange.HOST),
            PortRange.HOST,
            PortRange.HOST,
            options.port == null ? PortRange.findFreeRange().basePort() : options.port,
            GENERATOR_COUNT,
            (int) Math.ceil(options.getRate(MULTIPLE * BALSA_RATE) / BALSA_RATE),
            (int) options.getDuration(PHASE).toSeconds());
    Progress progress = runner.getProgress();
    try (var directory = new RunDirectory(options.parentDirectory, options.keepData, progress)) {
      Path root = directory.getPath();
      Path logDirectory = Files.createDirectory(root.resolve("logs"));
      plan.writePlan(root.resolve("plan"));
      long setupSeconds =
          Math.round(BalsaWorkload.STREAM_COUNT / BALSA_RATE / ZoneGenerator.SETUP_RATE_FACTOR);
      Instant startAt = Instant.now().plus(START_DELAY).plusSeconds(setupSeconds);
      List<ManagedProcess> roles =
          plan.listRoles().stream()
              .map(
                  role ->
                      new ManagedProcess(
                          role,
                          createSpec(runner, plan, role, root, startAt),
                          logDirectory.resolve(role + ".log")))
              .toList();
      directory.setCloseAction(() -> stopRoles(roles));
      progress.printLine("Starting %s in %s, with load from %s", plan.listRoles(), root, startAt);
      roles.forEach(ManagedProcess::start);
      if (!Waits.waitUntil(RUN_TIMEOUT, () -> haveReported(roles, logDirectory))) {
        throw new ClusterException("The roles have not reported after " + RUN_TIMEOUT);
      }
      List<ZonePart> parts =
          roles.stream()
              .map(role -> ZonePart.getFile(logDirectory, role.getName()))
              .filter(Files::exists)
              .map(ZonePart::readFile)
              .toList();
      List<Verdict> verdicts = mergeParts(plan, parts, report);
      verdicts.forEach(verdict -> progress.printLine("%s", verdict.describe()));
      runner.getVerdicts().addAll(verdicts);
      if (verdicts.stream().allMatch(verdict -> verdict.getViolationCount() == 0)) {
        directory.discardLogs();
      }
    }
  }

  /**
   * Adds the worst generator's value of each figure to {@code report}, and returns the verdicts.
   */
  static List<Verdict> mergeParts(ZonePlan plan, List<ZonePart> parts, ObjectNode report) {
    List<String> roles = parts.stream().map(ZonePart::role).sorted().toList();
    List<String> expectedRoles =
        plan.listRoles().stream()
            .filter(it -> !it.equals(ZonePlan.PROVIDERS_ROLE))
            .sorted()
            .toList();
    if (!roles.equals(expectedRoles)) {
      throw new IllegalArgumentException(
          "Expected one report of each of %s, actual %s".formatted(expectedRoles, roles));
    }
    List<String> startTimes = parts.stream().map(ZonePart::startAt).distinct().toList();
    if (startTimes.size() > 1) {
      throw new IllegalArgumentException("Expected one --start-at, actual " + startTimes);
    }
    report.put("events_per_second", Math.round(plan.multiple() * BALSA_RATE));
    report.put("stream_count", plan.generatorCount() * plan.countGeneratorStreams());
    List<ZonePart> loadParts = parts.stream().filter(part -> part.verdict() != null).toList();
    for (ZonePart part : loadParts) {
      putMaximum(report, "append_p99_ms", part.getPhase(Phase.STEADY).path("append_p99_ms"));
      for (Phase phase : List.of(Phase.DEPLOY, Phase.ZONE, Phase.SECOND_DEPLOY)) {
        String field = ZonePart.getFieldName(phase) + "_resume_p99_ms";
        putMaximum(report, field, part.getPhase(phase).path("resume_p99_ms"));
      }
      for (Phase phase : List.of(Phase.STEADY, Phase.DEPLOY, Phase.ZONE, Phase.SECOND_DEPLOY)) {
        putMaximum(report, "backlog_seconds", part.getPhase(phase).path("backlog_seconds"));
      }
      putMaximum(report, "redundancy_ms", part.figures().path("redundancy_ms"));
    }
    parts.forEach(part -> report.withObjectProperty("roles").set(part.role(), part.figures()));
    return loadParts.stream().map(part -> Objects.requireNonNull(part.verdict())).toList();
  }

  private static void putMaximum(ObjectNode report, String field, JsonNode value) {
    Reports.putMaximum(report, field, value.isNumber() ? value.asDouble() : null);
  }

  private static ProcessSpec createSpec(
      BenchRunner runner, ZonePlan plan, String role, Path root, Instant startAt) {
    BenchOptions options = runner.getOptions();
    var spec =
        new ProcessSpec("bench")
            .addArguments(List.of("zone-role", role))
            .setOption("--plan", root.resolve("plan"))
            .setOption("--start-at", startAt)
            .setOption("--output", root.resolve("logs"))
            .setOption("--data", root);
    int nodeIndex = plan.listNodeRoles().indexOf(role);
    if (nodeIndex < 0) {
      return spec;
    }
    if (options.nodeJavaOptions != null) {
      spec.addArguments(List.of("--node-java-options=" + options.nodeJavaOptions));
    }
    if (options.nodeArguments != null) {
      spec.addArguments(options.nodeArguments.stream().map(it -> "--node-option=" + it).toList());
    }
    return spec.setCores(selectCores(runner.getCores().clusterCores(), nodeIndex));
  }

  /** Gives each node and its worker their own share of the cores, if there are enough. */
  private static @Nullable String selectCores(@Nullable String clusterCores, int nodeIndex) {
    List<Integer> cores = clusterCores == null ? List.of() : CoreLayout.parseCores(clusterCores);
    int coreCount = cores.size() / NODE_COUNT;
    return coreCount == 0
        ? clusterCores
        : cores.subList(nodeIndex * coreCount, (nodeIndex + 1) * coreCount).stream()
            .map(String::valueOf)
            .collect(joining(","));
  }

  private static boolean haveReported(List<ManagedProcess> roles, Path logDirectory) {
    boolean isLoadRunning = false;
    for (ManagedProcess role : roles) {
      boolean isLoad = role.getName().startsWith(ZonePlan.LOAD_PREFIX);
      if (role.hasCrashed()
          && !(isLoad && Files.exists(ZonePart.getFile(logDirectory, role.getName())))) {
        throw new ClusterException(role.describeExit());
      }
      isLoadRunning |= isLoad && role.isAlive();
    }
    return !isLoadRunning;
  }

  private static void stopRoles(List<ManagedProcess> roles) {
    roles.forEach(ManagedProcess::sendTerminate);
    roles.forEach(role -> role.terminate(STOP_TIMEOUT));
  }
}
