package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.archive.MockObjectStore;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.MockProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.load.LoadGenerator;
import dev.surety.harness.provider.MockProviders;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs measurements, each on a fresh or the existing cluster, and the checker after each. */
final class BenchRunner {
  static final Duration STORE_DELAY = Duration.ofMillis(50);

  private final BenchOptions options;
  private final @Nullable Installation installation;
  private final CoreLayout cores;
  private final Progress progress;
  private final ObjectNode settings = Reports.createObject();
  private final List<Verdict> verdicts = new ArrayList<>();
  private @Nullable MockObjectStore store;

  /** The part of a scenario that uses one cluster. */
  interface Measurement {
    /** Returns what the checker has to allow for. */
    CheckOptions measure(Testbed testbed) throws IOException;
  }

  /** Changes a fresh cluster before it starts. */
  interface ClusterSetup {
    void configureCluster(LocalCluster cluster) throws IOException;
  }

  private record Endpoints(ClusterClient client, MockProviders providers) {}

  /** {@code installation} is null for an existing cluster. */
  BenchRunner(
      BenchOptions options,
      @Nullable Installation installation,
      CoreLayout cores,
      Progress progress) {
    this.installation = installation;
    this.options = options;
    this.cores = cores;
    this.progress = progress;
  }

  BenchOptions getOptions() {
    return options;
  }

  CoreLayout getCores() {
    return cores;
  }

  Progress getProgress() {
    return progress;
  }

  /** Waits until fresh nodes have built their start-up cache, if their release does that. */
  void waitForNodeCache() {
    if (installation != null) {
      installation.waitForNodeCache();
    }
  }

  /** Returns the settings that were in force in the last measurement. */
  ObjectNode getSettings() {
    return settings;
  }

  /** Returns the archive's store of the current measurement, which must have one. */
  MockObjectStore getStore() {
    return Objects.requireNonNull(store);
  }

  List<Verdict> getVerdicts() {
    return verdicts;
  }

  void runMeasurement(Measurement measurement) throws IOException {
    runMeasurement(_ -> {}, measurement);
  }

  void runMeasurement(ClusterSetup setup, Measurement measurement) throws IOException {
    try (var directory = new RunDirectory(options.parentDirectory, options.keepData, progress);
        var objects =
            options.archive
                ? new MockObjectStore(directory.getPath().resolve("archive"), STORE_DELAY)
                : null) {
      store = objects;
      LocalCluster cluster = options.usesExistingCluster() ? null : startCluster(directory, setup);
      Endpoints endpoints =
          cluster == null
              ? findExistingCluster()
              : new Endpoints(cluster.getClient(), cluster.getMocks().getProviders());
      var generator =
          new LoadGenerator(
              endpoints.client(), cores.getLoadThreadCount(), options.connectionsPerNode);
      try (var testbed =
          new Testbed(
              endpoints.client(),
              endpoints.providers(),
              cluster,
              generator,
              directory.getPath(),
              progress)) {
        recordSettings(testbed);
        long startNanos = System.nanoTime();
        CheckOptions checkOptions = measurement.measure(testbed);
        if (objects != null) {
          settings.set("archive_usage", Reports.toJson(objects.getUsage()));
          settings.put("archive_usage_seconds", (System.nanoTime() - startNanos) / 1_000_000_000);
        }
        Verdict verdict = testbed.checkPromises(checkOptions);
        verdicts.add(verdict);
        progress.printLine("%s", verdict.describe());
        if (verdict.getViolationCount() == 0) {
          directory.discardLogs();
        }
      }
    }
  }

  private void recordSettings(Testbed testbed) throws IOException {
    JsonNode status = testbed.getClient().getJson("/v1/cluster");
    settings
        .put("tls", testbed.usesTls())
        .put("node_count", status.path("nodes").size())
        .put("worker_count", status.path("workers").size())
        .put("partition_count", status.path("partitions").size());
    if (installation != null) {
      settings.put("sdk", options.sdkName);
      settings.put("distribution", installation.getSource().toString());
      recordCommand("node", testbed.getCluster().getNodes().getFirst());
      recordCommand("worker", testbed.getCluster().getWorkers().getFirst());
    }
  }

  /** The running JVM's command line has the options that the launcher and the environment added. */
  private void recordCommand(String role, ManagedProcess process) {
    String command = Commands.run("ps", "-ww", "-o", "args=", "-p", "" + process.getPid()).strip();
    settings
        .put(role + "_aot_cache", command.contains("-XX:AOTCache="))
        .put(role + "_command", command);
  }

  private LocalCluster startCluster(RunDirectory directory, ClusterSetup setup) throws IOException {
    PortRange ports =
        options.port == null ? PortRange.findFreeRange() : new PortRange(options.port);
    var cluster =
        new LocalCluster(
            new ClusterOptions(
                directory.getPath(),
                ports,
                options.nodeCount,
                options.workerCount,
                null,
                Objects.requireNonNull(installation).getExamplesJar(),
                options.tls));
    directory.setCluster(cluster);
    cluster.setSdk(options.getSdk());
    if (options.usesCounterProcessors) {
      cluster.addProcessors(List.of(Objects.requireNonNull(installation).getCountersJar()));
    }
    if (options.tls) {
      cluster.getMocks().enableTls();
    }
    if (!Objects.requireNonNull(installation).acceptsReplyDeclarations()) {
      cluster.getMocks().omitReplyDeclarations();
    }
    setup.configureCluster(cluster);
    cores.pinCluster(cluster);
    cluster
        .getNodes()
        .forEach(node -> configureProcess(node, options.nodeArguments, options.nodeJavaOptions));
    cluster.getWorkers().forEach(this::configureWorker);
    progress.printLine(
        "Starting %d nodes and %d workers at %s in %s",
        options.nodeCount, options.workerCount, cluster.getNodeUrl(0), directory.getPath());

    if (store != null) {
      cluster.getNodes().forEach(node -> MockObjectStore.setCredentials(node.getSpec()));
    }
    cluster.start();
    if (store != null) {
      cluster.enableArchive(store.getUrl());
    }

    return cluster;
  }

  /** Gives a worker the cores and the options of this run. */
  void configureWorker(ManagedProcess worker) {
    worker.getSpec().setCores(cores.clusterCores());
    configureProcess(worker, options.workerArguments, options.workerJavaOptions);
  }

  private void configureProcess(
      ManagedProcess process, @Nullable List<String> arguments, @Nullable String javaOptions) {
    Objects.requireNonNull(installation).configureProcess(process.getSpec());
    if (arguments != null) {
      process.getSpec().addArguments(arguments);
    }
    if (javaOptions != null) {
      process
          .getSpec()
          .setEnvironment("SURETY_JAVA_OPTS", javaOptions.replace("{name}", process.getName()));
    }
  }

  private Endpoints findExistingCluster() throws IOException {
    if (options.clusterDirectory != null) {
      Path manifestFile = options.clusterDirectory.resolve("cluster.json");
      JsonNode manifest = new ObjectMapper().readTree(manifestFile.toFile());
      URI mockUrl = options.mockUrl;
      if (mockUrl == null && manifest.has(MockProcess.NAME)) {
        mockUrl = URI.create(manifest.path(MockProcess.NAME).path("url").asText());
      }
      List<URI> nodeUrls =
          manifest.path("nodes").findValuesAsText("url").stream().map(URI::create).toList();
      Path caFile = manifest.has("ca_file") ? Path.of(manifest.path("ca_file").asText()) : null;
      return createEndpoints(nodeUrls, manifest.path("token").asText(), caFile, mockUrl);
    }
    if (options.nodeUrls == null || options.tokenFile == null) {
      throw new IllegalArgumentException("--url needs --token-file");
    }
    return createEndpoints(
        options.nodeUrls, readToken(options.tokenFile), options.caFile, options.mockUrl);
  }

  static String readToken(Path tokenFile) throws IOException {
    if (!Files.isRegularFile(tokenFile)) {
      throw new IllegalArgumentException("--token-file: " + tokenFile + " is not a file");
    }
    return Files.readString(tokenFile).strip().lines().findFirst().orElse("");
  }

  private static Endpoints createEndpoints(
      List<URI> nodeUrls, String token, @Nullable Path caFile, @Nullable URI mockUrl) {
    if (mockUrl == null) {
      throw new IllegalArgumentException(
          "--mocks is required: the URL of the `surety mock-providers` that the cluster calls");
    }
    return new Endpoints(createClient(nodeUrls, token, caFile), new MockProviders(mockUrl));
  }

  static ClusterClient createClient(List<URI> nodeUrls, String token, @Nullable Path caFile) {
    for (URI nodeUrl : nodeUrls) {
      if (!nodeUrl.toString().matches("https?://.*") || nodeUrl.getPort() < 0) {
        throw new IllegalArgumentException(
            "--url: expected http://HOST:PORT or https://HOST:PORT, actual " + nodeUrl);
      }
    }
    return new ClusterClient(nodeUrls, token, caFile);
  }
}
