package dev.surety.harness.chaos;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;

/** Makes a running node's disk slow or full, through the library that disk_faults.c describes. */
final class DiskShim {
  private static final String SOURCE_NAME = "disk_faults.c";

  private final Path directory;

  /**
   * Builds the library and preloads it into each node of a cluster that has not started.
   *
   * @throws dev.surety.harness.cluster.ClusterException if there is no working gcc
   */
  DiskShim(Path runDirectory, LocalCluster cluster) throws IOException {
    directory = Files.createDirectories(runDirectory.resolve("disk-shim"));
    Path source = directory.resolve(SOURCE_NAME);
    Path library = directory.resolve("disk_faults.so");
    try (InputStream input = DiskShim.class.getResourceAsStream(SOURCE_NAME)) {
      Files.copy(Objects.requireNonNull(input), source);
    }
    Commands.run(
        "gcc", "-O2", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl");
    for (int index = 0; index < cluster.getNodes().size(); index++) {
      clearFault(index);
      cluster
          .getNodes()
          .get(index)
          .getSpec()
          .setEnvironment("LD_PRELOAD", library.toString())
          .setEnvironment("DISK_FAULT_CONTROL", getControlFile(index).toString())
          .setEnvironment("DISK_FAULT_DIRECTORY", cluster.getDataDirectory(index).toString());
    }
  }

  void setFull(int nodeIndex) throws IOException {
    writeControl(nodeIndex, 1, 0);
  }

  /** The delay is rounded down to 10 ms, and is at most 2.55 s. */
  void setSyncDelay(int nodeIndex, Duration delay) throws IOException {
    writeControl(nodeIndex, 0, Math.min(255, delay.toMillis() / 10));
  }

  void clearFault(int nodeIndex) throws IOException {
    writeControl(nodeIndex, 0, 0);
  }

  private void writeControl(int nodeIndex, int full, long delayUnits) throws IOException {
    // No truncation: a node that reads the mapping of an empty file gets SIGBUS.
    Files.write(
        getControlFile(nodeIndex), new byte[] {(byte) full, (byte) delayUnits}, CREATE, WRITE);
  }

  private Path getControlFile(int nodeIndex) {
    return directory.resolve(LocalCluster.getNodeId(nodeIndex));
  }
}
