package dev.surety.cli;

import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.LoadGenerator;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.StandardMocks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;

/**
 * {@code surety node --prepare}: builds the AOT cache of the node's JVM. It records one node of a
 * temporary cluster on loopback that restarts under load, follows, and then leads.
 */
public final class NodeTrainingRun {
  private static final double EVENTS_PER_SECOND = 500;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Covers the time after which a restarted node gets its share of the leaders. */
  private static final Duration TRAINING_DURATION = Duration.ofSeconds(12);

  private NodeTrainingRun() {}

  /** The only argument is the cache file. */
  public static void main(String[] arguments) {
    Path cacheFile = Path.of(arguments[0]);
    Path directory =
        Directories.createUnique(Path.of(System.getProperty("java.io.tmpdir")), "surety-training-");
    try {
      // The JVM refuses to record while it uses a cache.
      Files.deleteIfExists(cacheFile);
      Path recorded = recordNode(directory);
      Path staged = Files.move(recorded, cacheFile.resolveSibling(directory.getFileName()));
      Files.move(staged, cacheFile, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException | ClusterException e) {
      System.err.println("surety node: cannot build the start-up cache: " + e);
      System.exit(1);
    }
    Directories.deleteRecursively(directory);
    System.out.println(cacheFile);
    System.exit(0);
  }

  private static Path recordNode(Path directory) {
    Path output = directory.resolve("node.aot");
    var options = ClusterOptions.of(directory.resolve("cluster"), PortRange.findFreeRange(), null);
    try (var cluster = new LocalCluster(options)) {
      // The user's options may name agents, ports and log files.
      cluster.getProcesses().forEach(each -> each.getSpec().setEnvironment("SURETY_JAVA_OPTS", ""));
      cluster.start();
      ManagedProcess node = cluster.getNodes().getFirst();
      try (var generator = new LoadGenerator(cluster.getClient(), 1, 64)) {
        StreamSet streams = StreamSet.createUniform("training", 1000);
        generator.startRun(
            RelayWorkload.createSampled(1, streams, StandardMocks.INSTANT, 2),
            EVENTS_PER_SECOND,
            TIMEOUT);
        node.getSpec().setEnvironment("SURETY_JAVA_OPTS", "-XX:AOTCacheOutput=" + output);
        node.restart();
        cluster.waitUntilReady();
        Waits.sleep(TRAINING_DURATION);
      }
      if (!node.terminate(TIMEOUT) || !Files.exists(output)) {
        throw new ClusterException(node.describeExit());
      }
    }
    return output;
  }
}
