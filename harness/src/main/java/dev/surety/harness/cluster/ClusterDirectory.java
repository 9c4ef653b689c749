package dev.surety.harness.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.stream.IntStream;

/** The files of a local cluster: a lock, the token, cluster.json, logs and the nodes' data. */
final class ClusterDirectory implements AutoCloseable {
  private final Path root;
  private final FileChannel lockChannel;

  /** Creates the directory if needed, and locks it against another launcher. */
  ClusterDirectory(Path root) throws IOException {
    this.root = root;
    Files.createDirectories(root.resolve("logs"));
    lockChannel =
        FileChannel.open(
            root.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockChannel.tryLock() == null) {
      lockChannel.close();
      throw new ClusterException("Another cluster is running in " + root);
    }
  }

  Path getTokenFile() {
    return root.resolve("token");
  }

  Path getTlsDirectory() {
    return root.resolve("tls");
  }

  Path getManifestFile() {
    return root.resolve("cluster.json");
  }

  Path getMockConfigFile() {
    return root.resolve("providers.yaml");
  }

  Path getMockRequestLogFile() {
    return root.resolve("provider-requests.bin");
  }

  Path getLogFile(String processName) {
    return root.resolve("logs").resolve(processName + ".log");
  }

  Path getDataDirectory(String nodeId) {
    return root.resolve(nodeId);
  }

  /** Returns the token of an earlier run, or creates one. */
  String loadToken() throws IOException {
    if (!Files.exists(getTokenFile())) {
      var secret = new byte[32];
      new SecureRandom().nextBytes(secret);
      writePrivateFile(getTokenFile(), HexFormat.of().formatHex(secret));
    }
    return Files.readString(getTokenFile()).strip();
  }

  boolean hasNodeData() {
    return IntStream.range(0, PortRange.MAX_NODE_COUNT)
        .anyMatch(index -> Files.exists(getDataDirectory(LocalCluster.getNodeId(index))));
  }

  /** Refuses a node count other than that of the run that created the nodes' data. */
  void requireNodeCount(int nodeCount) throws IOException {
    Path countFile = root.resolve("node-count");
    if (!Files.exists(countFile) || !hasNodeData()) {
      writePrivateFile(countFile, Integer.toString(nodeCount));
    }
    String expectedCount = Files.readString(countFile).strip();
    if (!expectedCount.equals(Integer.toString(nodeCount))) {
      throw new ClusterException(
          "--nodes is %d, but the cluster in %s was created with %s. Use that, or another --data."
              .formatted(nodeCount, root, expectedCount));
    }
  }

  /** Replaces the file atomically with one that only its owner can read. */
  void writePrivateFile(Path file, String text) throws IOException {
    Path temporaryFile = Files.createTempFile(root, ".", ".tmp");
    Files.writeString(
        temporaryFile, text + "\n", StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
