package dev.surety.harness.chaos;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.Sdk;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.provider.MockProviders;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The command line of a fault run. */
@Command(
    name = "chaos",
    sortOptions = false,
    description =
        "Injects random faults into real processes under load, then checks every promise.")
public final class ChaosCommand implements Callable<Integer> {
  private static final double MAX_EVENTS_PER_SECOND = 10_000;
  private static final long MAX_EVENT_COUNT = 50_000_000;
  private static final Duration MAX_DURATION = Duration.ofHours(24);

  /** The options that select a running cluster. */
  static final class ExistingCluster {
    @Option(
        names = "--nodes",
        required = true,
        split = ",",
        paramLabel = "URL",
        description = "The nodes' URLs.")
    List<URI> nodeUrls;

    @Option(
        names = "--token-file",
        required = true,
        paramLabel = "FILE",
        description = "The cluster's token.")
    Path tokenFile;

    @Option(
        names = "--mocks",
        required = true,
        paramLabel = "URL",
        description = "The mock-providers process that the cluster is configured with.")
    URI mocksUrl;
  }

  static final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      try {
        Duration duration = Duration.parse("PT" + text);
        if (!duration.isNegative() && duration.compareTo(MAX_DURATION) <= 0) {
          return duration;
        }
      } catch (DateTimeParseException e) {
        // Reported below.
      }
      throw new TypeConversionException("expected 0s to 24h, such as 90s or 2m, actual " + text);
    }
  }

  @Spec CommandSpec spec;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Fixes the events and the order of faults. Default: random.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(
      names = "--duration",
      defaultValue = "60s",
      converter = DurationConverter.class,
      description = "How long faults are started. Default: ${DEFAULT-VALUE}.")
  Duration duration;

  @Option(names = "--report", paramLabel = "FILE", description = "Writes a JSON report.")
  @Nullable Path reportFile;

  @Option(
      names = "--port",
      paramLabel = "N",
      description = "The first of 100 ports. Default: any free range.")
  @Nullable Integer basePort;

  @Option(
      names = "--providers",
      paramLabel = "mock|vendor|rest|platform",
      description = "The wire formats to test, or the platform example. Default: mock.")
  ProviderSet providerSet = ProviderSet.MOCK;

  @Option(names = "--sdk", paramLabel = "LANGUAGE", description = Sdk.OPTION_DESCRIPTION)
  String sdkName = Sdk.JAVA.name();

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Events per second. Default: ${DEFAULT-VALUE}.")
  double eventsPerSecond = BalsaWorkload.EVENTS_PER_SECOND;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "Default: all of ${COMPLETION-CANDIDATES}.")
  List<Fault> faults = List.of(Fault.values());

  @Option(
      names = "--replicas",
      paramLabel = "3|5",
      description =
          "The replica count, and the node count without --zones. Default: ${DEFAULT-VALUE}.")
  int replicaCount = 3;

  @Option(names = "--zones", description = "Runs six nodes in three zones.")
  boolean hasZones;

  @Option(
      names = "--each-fault",
      description = "Goes on past --duration until each fault has been injected.")
  boolean injectsEachFault;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description =
          "An unused directory or s3://BUCKET/PREFIX for the archive, or none. Default: a directory of the run.")
  @Nullable String archiveUrl;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Where to create the run's directory. Default: ${DEFAULT-VALUE}.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--settle-timeout",
      defaultValue = "5m",
      converter = DurationConverter.class,
      description =
          "How long obligations may stay open after the faults. Default: ${DEFAULT-VALUE}.")
  Duration settleTimeout;

  @Option(
      names = "--clock-tolerance",
      defaultValue = "0.002s",
      converter = DurationConverter.class,
      description =
          "How far a node's clock may be behind this machine's, if that is more than the measured offset. Default: ${DEFAULT-VALUE}.")
  Duration clockTolerance;

  @ArgGroup(
      exclusive = false,
      heading = "To test a running cluster, whose own faults you inject:%n")
  @Nullable ExistingCluster existing;

  @Override
  public Integer call() throws IOException {
    ChaosRun.Options options = createOptions();
    selectFaults();
    PrintWriter output = spec.commandLine().getOut();
    Path directory =
        Directories.createUnique(parentDirectory, "surety-chaos-" + seed + "-").toRealPath();
    var timeline = new Timeline(output);
    timeline.record("seed " + seed + ", directory " + directory);
    boolean passed = false;
    try {
      passed = runAndReport(options, directory, timeline);
    } finally {
      if (passed) {
        Directories.deleteRecursively(directory);
      } else {
        output.println("Seed " + seed + " failed. Its logs and data are in " + directory);
      }
    }
    return passed ? 0 : 1;
  }

  private ChaosRun.Options createOptions() {
    if (!(eventsPerSecond >= 1 && eventsPerSecond <= MAX_EVENTS_PER_SECOND)) {
      throw new ParameterException(
          spec.commandLine(), "--rate: expected 1 to 10000, actual " + eventsPerSecond);
    }
    if (eventsPerSecond * duration.toSeconds() > MAX_EVENT_COUNT) {
      throw new ParameterException(
          spec.commandLine(),
          "--rate times --duration: expected at most " + MAX_EVENT_COUNT + " events");
    }
    if (replicaCount != 3 && replicaCount != 5) {
      throw new ParameterException(
          spec.commandLine(), "--replicas: expected 3 or 5, actual " + replicaCount);
    }
    if (existing != null && (replicaCount != 3 || hasZones)) {
      throw new ParameterException(
          spec.commandLine(),
          "omit --replicas and --zones: a run does not configure the cluster of --nodes");
    }
    if (existing != null && archiveUrl != null) {
      throw new ParameterException(
          spec.commandLine(), "omit --archive: a run does not configure the cluster of --nodes");
    }
    if (existing != null && !sdkName.equals(Sdk.JAVA.name())) {
      throw new ParameterException(
          spec.commandLine(), "omit --sdk: a run starts no worker for the cluster of --nodes");
    }
    if (providerSet == ProviderSet.PLATFORM && !sdkName.equals(Sdk.JAVA.name())) {
      throw new ParameterException(
          spec.commandLine(), "omit --sdk: the platform example is in Java");
    }
    if (reportFile != null && !Files.isDirectory(reportFile.toAbsolutePath().resolveSibling("."))) {
      throw new ParameterException(
          spec.commandLine(), "--report: the directory of " + reportFile + " does not exist");
    }
    return new ChaosRun.Options(
        seed,
        duration,
        eventsPerSecond,
        providerSet,
        CheckOptions.DEFAULT.withSettleTimeout(settleTimeout).withClockTolerance(clockTolerance));
  }

  /** A fault that needs more nodes is no part of the default, and is refused by name. */
  private void selectFaults() {
    Map<Fault, String> excluded = new ClusterShape(replicaCount, hasZones).listUnavailableFaults();
    if (spec.commandLine().getParseResult().hasMatchedOption("--faults")) {
      for (Fault fault : faults) {
        if (excluded.containsKey(fault)) {
          throw new ParameterException(
              spec.commandLine(), "--faults: " + fault + ": " + excluded.get(fault));
        }
      }
    }
    faults = faults.stream().filter(fault -> !excluded.containsKey(fault)).toList();
  }

  private boolean runAndReport(ChaosRun.Options options, Path directory, Timeline timeline)
      throws IOException {
    var findings = new Findings();
    try (ChaosTarget target = createTarget(options, directory, timeline, findings)) {
      target.start();
      Map<Fault, String> unavailable = target.getUnavailableFaults();
      var schedule =
          new FaultSchedule(
              seed,
              faults.stream().filter(it -> !unavailable.containsKey(it)).toList(),
              injectsEachFault);
      timeline.record("the load starts; unavailable faults: " + unavailable.keySet());
      Verdict verdict =
          new ChaosRun(options, timeline, findings).execute(target, schedule, directory);
      Map<String, Object> report = verdict.toReport();
      report.put("seed", seed);
      report.put("sdk", sdkName);
      report.put("duration_ms", duration.toMillis());
      report.put("fault_counts", schedule.getInjectionCounts());
      report.put("unavailable_faults", unavailable);
      report.put("timeline", timeline.listLines());
      String json = new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(report);
      Files.writeString(directory.resolve("report.json"), json + "\n");
      if (reportFile != null) {
        Files.writeString(reportFile, json + "\n");
      }
      spec.commandLine().getOut().println(verdict.describe());
      return verdict.getViolationCount() == 0;
    }
  }

  private ChaosTarget createTarget(
      ChaosRun.Options options, Path directory, Timeline timeline, Findings findings)
      throws IOException {
    if (existing == null) {
      PortRange ports = basePort == null ? PortRange.findFreeRange() : new PortRange(basePort);
      String url = LocalCluster.resolveArchiveUrl(archiveUrl, directory);
      var target =
          new LocalTarget(
              options,
              new ClusterShape(replicaCount, hasZones),
              faults,
              url,
              directory,
              ports,
              timeline,
              findings);
      target.setSdk(new Sdk(sdkName));
      return target;
    }
    String token = Files.readString(existing.tokenFile).strip().lines().findFirst().orElse("");
    return new ExistingTarget(
        new ClusterClient(existing.nodeUrls, token),
        new MockProviders(existing.mocksUrl),
        providerSet.listNames(),
        timeline);
  }
}
