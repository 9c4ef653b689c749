package dev.surety.harness.bench;

import dev.surety.harness.chaos.GrayFault;
import dev.surety.harness.cluster.Sdk;
import dev.surety.harness.load.BalsaWorkload;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape a benchmark run. Without any, a scenario runs as it is defined. */
final class BenchOptions {
  /** The rows of the throughput scenario. */
  enum Keys {
    UNIFORM,
    ZIPF,
    BOTH,
    /** Uniform keys through the Java client, which batches across streams. */
    BATCHED,
    ALL
  }

  /** What an event of deploy-production changes in its stream's state. */
  enum StateChange {
    COUNTER,
    /** Every value, so that committing differences gains nothing. */
    WHOLE
  }

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Where to create the run's directory. It should be on a real disk.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keep the run's data and logs.")
  boolean keepData;

  @Option(names = "--port", description = "The first of 100 ports. Default: a free range.")
  @Nullable Integer port;

  @Option(names = "--nodes", paramLabel = "COUNT", description = "Node count.")
  int nodeCount = 3;

  @Option(
      names = "--workers",
      paramLabel = "COUNT",
      description = "Worker count. Another --sdk has its own default.")
  int workerCount = 2;

  @Option(names = "--sdk", paramLabel = "LANGUAGE", description = Sdk.OPTION_DESCRIPTION)
  String sdkName = Sdk.JAVA.name();

  @Option(
      names = "--tls",
      description = "Use TLS between the load generator, the workers, the nodes and the providers.")
  boolean tls;

  @Option(
      names = "--archive",
      description = "Enable the archive, on a mock of S3 that takes 50 ms for each request.")
  boolean archive;

  @Option(
      names = "--distribution",
      paramLabel = "DIR",
      description = "Run the nodes and workers of this build. Default: those of this program.")
  @Nullable Path distributionDirectory;

  @Option(
      names = "--node-cache",
      description = "Start the nodes from the cache of `surety node --prepare`.")
  boolean nodeCache;

  @Option(
      names = "--cluster-cores",
      paramLabel = "LIST",
      description =
          "Cores of the nodes and workers. Default: the first 12, if there are 14 or more.")
  @Nullable String clusterCores;

  @Option(
      names = "--load-cores",
      paramLabel = "LIST",
      description = "Cores of the load generator and the mock providers. Default: the others.")
  @Nullable String loadCores;

  @Option(names = "--node-option", paramLabel = "ARG", description = "An argument for each node.")
  @Nullable List<String> nodeArguments;

  @Option(
      names = "--worker-option",
      paramLabel = "ARG",
      description = "An argument for each worker.")
  @Nullable List<String> workerArguments;

  @Option(
      names = "--node-java-options",
      paramLabel = "TEXT",
      description = "JVM options of each node. {name} stands for the process's name.")
  @Nullable String nodeJavaOptions;

  @Option(
      names = "--worker-java-options",
      paramLabel = "TEXT",
      description = "The same for workers.")
  @Nullable String workerJavaOptions;

  @Option(
      names = "--connections",
      paramLabel = "COUNT",
      description = "Limit on connections to a node.")
  int connectionsPerNode = 1024;

  @Option(names = "--seconds", description = "Length of the measurement, where a scenario has one.")
  @Nullable Integer seconds;

  @Option(
      names = "--rate",
      description = "Replaces the events/s of a scenario. For throughput, skips the search.")
  @Nullable Double eventsPerSecond;

  @Option(
      names = "--keys",
      description = "The rows of throughput: uniform, zipf, both, batched or all.")
  Keys keys = Keys.ALL;

  @Option(
      names = "--state-change",
      description = "What an event of deploy-production changes in its state: counter or whole.")
  StateChange stateChange = StateChange.COUNTER;

  @Option(
      names = "--streams",
      paramLabel = "COUNT",
      description = "Replaces the scenario's stream count.")
  @Nullable Integer streamCount;

  @Option(
      names = "--history-events",
      paramLabel = "COUNT",
      description =
          "Replaces the length of the long stream in long-history and hot-stream, and of the history in restore.")
  @Nullable Long historyEventCount;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "The faults of gray-failure. Default: all of ${COMPLETION-CANDIDATES}.")
  @Nullable List<GrayFault> faults;

  @Option(
      names = "--neighbors",
      split = ",",
      paramLabel = "CASE",
      description = "The cases of noisy-neighbor. Default: all of ${COMPLETION-CANDIDATES}.")
  @Nullable List<Neighbor> neighbors;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "Use the existing cluster with these nodes. Needs --token-file and --mocks.")
  @Nullable List<URI> nodeUrls;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "The existing cluster's token.")
  @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The authority of the existing cluster's certificates.")
  @Nullable Path caFile;

  @Option(
      names = "--mocks",
      paramLabel = "URL",
      description = "The `surety mock-providers` that the existing cluster calls, on this machine.")
  @Nullable URI mockUrl;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "Use the existing cluster of `surety cluster up --data DIR`.")
  @Nullable Path clusterDirectory;

  @Option(
      names = "--kill-command",
      paramLabel = "COMMAND",
      description = "For an existing cluster: a shell command that kills every worker.")
  @Nullable String killCommand;

  @Option(
      names = "--start-command",
      paramLabel = "COMMAND",
      description = "For an existing cluster: a shell command that starts new workers and returns.")
  @Nullable String startCommand;

  @Option(
      names = "--pause-command",
      paramLabel = "COMMAND",
      description = "For an existing cluster: a shell command that sends SIGSTOP to one worker.")
  @Nullable String pauseCommand;

  @Option(
      names = "--resume-command",
      paramLabel = "COMMAND",
      description = "For an existing cluster: a shell command that sends SIGCONT to that worker.")
  @Nullable String resumeCommand;

  /** Whether the workers also run the counter processors. The scenario determines it. */
  boolean usesCounterProcessors;

  Sdk getSdk() {
    return new Sdk(sdkName);
  }

  boolean usesExistingCluster() {
    return nodeUrls != null || clusterDirectory != null;
  }

  Duration getDuration(Duration definedDuration) {
    return seconds == null ? definedDuration : Duration.ofSeconds(seconds);
  }

  double getBalsaRate() {
    return getRate(BalsaWorkload.EVENTS_PER_SECOND);
  }

  double getRate(double definedRate) {
    return eventsPerSecond == null ? definedRate : eventsPerSecond;
  }

  int getStreamCount(int definedCount) {
    return streamCount == null ? definedCount : streamCount;
  }

  long getHistoryEventCount(long definedCount) {
    return historyEventCount == null ? definedCount : historyEventCount;
  }

  void validate() {
    requirePositive("--workers", workerCount);
    requirePositive("--connections", connectionsPerNode);
    requirePositive("--seconds", seconds);
    requirePositive("--rate", eventsPerSecond);
    requirePositive("--streams", streamCount);
    requirePositive("--history-events", historyEventCount);
    if (!getSdk().equals(Sdk.JAVA) && usesExistingCluster()) {
      throw new IllegalArgumentException(
          "--sdk applies to a fresh cluster, not to an existing one");
    }
    if (tls && usesExistingCluster()) {
      throw new IllegalArgumentException(
          "--tls applies to a fresh cluster. For an existing one, use https URLs and --ca-file");
    }
    if ((distributionDirectory != null || nodeCache || archive) && usesExistingCluster()) {
      throw new IllegalArgumentException(
          "--distribution, --node-cache and --archive apply to a fresh cluster, not to an existing one");
    }
    if (distributionDirectory != null
        && !Files.isRegularFile(distributionDirectory.resolve("lib/surety-cli.jar"))) {
      throw new IllegalArgumentException(
          "--distribution: expected a directory with lib/surety-cli.jar, such as cli/target/surety, actual "
              + distributionDirectory);
    }
    if ((clusterCores == null) != (loadCores == null)) {
      throw new IllegalArgumentException("--cluster-cores and --load-cores go together");
    }
  }

  static void requirePositive(String option, @Nullable Number value) {
    if (value != null && !(value.doubleValue() > 0 && Double.isFinite(value.doubleValue()))) {
      throw new IllegalArgumentException(option + ": expected a positive number, actual " + value);
    }
  }
}
