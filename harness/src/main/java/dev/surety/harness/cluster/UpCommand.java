package dev.surety.harness.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code surety cluster up}. */
@Command(
    name = "up",
    showDefaultValues = true,
    description = "Run every process of a local cluster until SIGINT or SIGTERM.")
public final class UpCommand implements Runnable {
  @Spec CommandSpec command;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "Holds the data, the logs, the token and cluster.json. It can be reused.")
  Path directory;

  @Option(names = "--nodes", paramLabel = "COUNT", description = "Node count.")
  int nodeCount = 3;

  @Option(
      names = "--zones",
      paramLabel = "COUNT",
      description = "The nodes take turns through this many zones, from zone-1.")
  int zoneCount;

  @Option(
      names = "--replicas",
      paramLabel = "COUNT",
      description = "A new cluster's replicas of each partition: 3 or 5.")
  @Nullable Integer replicaCount;

  @Option(names = "--workers", paramLabel = "COUNT", description = "Worker count.")
  int workerCount = 2;

  @Option(
      names = "--port",
      description = "The first of the cluster's 100 ports, or 0 for any free range.")
  int port = 7400;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Provider configuration. Without it, the mock providers are started.")
  @Nullable Path configFile;

  @Option(
      names = "--processors",
      paramLabel = "JAR",
      description = "The workers' processors. Without it, the examples.")
  @Nullable Path processorsJar;

  @Option(
      names = "--connectors",
      paramLabel = "JAR",
      description = "A jar with more connectors, for each node.")
  @Nullable Path connectorsJar;

  @Option(names = "--tls", description = "Use TLS, with certificates that it creates in DIR/tls.")
  boolean tls;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description =
          "A directory or s3://BUCKET/PREFIX for the archive, or none. A new cluster uses DIR/archive.")
  @Nullable String archiveUrl;

  @Option(
      names = "--restore-from",
      paramLabel = "URL",
      description = "Create the cluster from this archive, in a --data without nodes' data.")
  @Nullable String restoreUrl;

  @Option(
      names = "--otlp-endpoint",
      paramLabel = "URL",
      description = "An OpenTelemetry collector, for the spans of every node and worker.")
  @Nullable String otlpEndpoint;

  @Override
  public void run() {
    if (archiveUrl != null && restoreUrl != null) {
      throw new ParameterException(
          command.commandLine(), "omit --archive: a restored cluster continues --restore-from");
    }
    if (zoneCount < 0 || zoneCount > Math.max(0, nodeCount)) {
      throw new ParameterException(
          command.commandLine(),
          "--zones: expected 0 to %d, actual %d".formatted(nodeCount, zoneCount));
    }
    if (replicaCount != null && replicaCount != 3 && (replicaCount != 5 || nodeCount < 5)) {
      throw new ParameterException(
          command.commandLine(),
          "--replicas: expected 3, or 5 with --nodes 5 or more, actual " + replicaCount);
    }
    PrintWriter out = command.commandLine().getOut();
    PortRange ports = port == 0 ? PortRange.findFreeRange() : new PortRange(port);
    var options =
        new ClusterOptions(
            directory, ports, nodeCount, workerCount, configFile, processorsJar, tls);
    try (var cluster = new LocalCluster(options)) {
      Topology.assignZones(cluster, zoneCount);
      if (replicaCount != null) {
        Topology.setInitialReplicaCount(cluster, replicaCount);
      }
      if (connectorsJar != null) {
        Path jar = connectorsJar.toAbsolutePath();
        cluster.getNodes().forEach(node -> node.getSpec().setOption("--connectors", jar));
      }
      if (otlpEndpoint != null) {
        String endpoint = otlpEndpoint;
        cluster.getNodes().forEach(node -> node.getSpec().setOption("--otlp-endpoint", endpoint));
        cluster
            .getWorkers()
            .forEach(worker -> worker.getSpec().setOption("--otlp-endpoint", endpoint));
      }
      if (restoreUrl != null) {
        String url = LocalCluster.resolveUrl(restoreUrl);
        cluster.getNodes().forEach(node -> node.getSpec().setOption("--restore-from", url));
      }
      String enabledUrl = selectArchiveUrl(cluster);
      out.printf(
          "Starting %d nodes and %d workers in %s%n", nodeCount, workerCount, options.directory());
      cluster.limitCompilersOnFewCores();
      cluster.start(enabledUrl);
      for (URI nodeUrl : cluster.getClient().getNodeUrls()) {
        out.println("  Node:       " + nodeUrl);
      }
      out.println("  Console:    " + cluster.getNodeUrl(0) + "/console");
      out.println("  Token file: " + cluster.getTokenFile());
      if (tls) {
        out.println("  CA file:    " + cluster.getCaFile());
      }
      out.println("  Processes:  " + cluster.getManifestFile());
      printArchive(cluster.getClient().getJson("/v1/archive"), out);
      out.println("The cluster is ready. Ctrl-C stops it.");
      reportExits(cluster, out);
    }
  }

  /** Returns the archive to enable. An existing or restored cluster keeps its own setting. */
  private @Nullable String selectArchiveUrl(LocalCluster cluster) {
    if (archiveUrl == null && (restoreUrl != null || cluster.hasNodeData())) {
      return null;
    }
    String url = LocalCluster.resolveArchiveUrl(archiveUrl, directory);
    if (archiveUrl == null && url != null && Files.exists(Path.of(url))) {
      throw new ClusterException(
          "%s has an archive, but no node's data. Add --restore-from %s, or use another --data."
              .formatted(directory, url));
    }
    return url;
  }

  private static void printArchive(JsonNode archive, PrintWriter out) {
    out.println("  Archive:    " + archive.path("url").asText("none"));
    if (archive.path("awaits_confirmation").asBoolean()) {
      for (JsonNode group : archive.at("/restore/groups")) {
        out.printf(
            "  Restored:   %s until %s%n",
            group.path("group").asText(), group.path("ends_at").asText());
      }
      out.println("Nothing is processed or sent until `surety recovery confirm`.");
    }
  }

  /** Never returns: a signal ends the JVM, whose shutdown hook stops the cluster. */
  private static void reportExits(LocalCluster cluster, PrintWriter out) {
    var reportedNames = new HashSet<String>();
    while (true) {
      Waits.sleep(Duration.ofMillis(500));
      for (ManagedProcess process : cluster.getProcesses()) {
        // A signal to the process group also ends the processes that close() has not reached.
        if (process.hasCrashed() && !cluster.isClosed() && reportedNames.add(process.getName())) {
          out.println(
              process.describeExit() + "It is not restarted; cluster.json has its command.");
        }
      }
    }
  }
}
