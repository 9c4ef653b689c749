package dev.surety.harness.cluster;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a local cluster.
 *
 * @param configFile the provider configuration; null starts the mock providers
 * @param processorsJar the workers' processors; null uses the examples
 * @param tls whether the nodes serve HTTPS and use mutual TLS
 */
public record ClusterOptions(
    Path directory,
    PortRange ports,
    int nodeCount,
    int workerCount,
    @Nullable Path configFile,
    @Nullable Path processorsJar,
    boolean tls) {

  public ClusterOptions {
    if (nodeCount < 1 || nodeCount > PortRange.MAX_NODE_COUNT) {
      throw new ClusterException(
          "--nodes: expected 1 to %d, actual %d".formatted(PortRange.MAX_NODE_COUNT, nodeCount));
    }
    if (workerCount < 0 || workerCount > 100) {
      throw new ClusterException("--workers: expected 0 to 100, actual " + workerCount);
    }
    directory = directory.toAbsolutePath().normalize();
  }

  /** A cluster without TLS. */
  public ClusterOptions(
      Path directory,
      PortRange ports,
      int nodeCount,
      int workerCount,
      @Nullable Path configFile,
      @Nullable Path processorsJar) {
    this(directory, ports, nodeCount, workerCount, configFile, processorsJar, false);
  }

  /** Three nodes and two workers with the example processors. */
  public static ClusterOptions of(Path directory, PortRange ports, @Nullable Path configFile) {
    return new ClusterOptions(directory, ports, 3, 2, configFile, null);
  }
}
