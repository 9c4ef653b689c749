package dev.surety.harness.chaos;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.surety.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Makes a running node's disk slow or full, through the library that disk_faults.c describes. */
final class DiskShim {

  private final Path directory;

  /**
   * Builds the library and preloads it into each node of a cluster that has not started.
   *
   * @throws dev.surety.harness.cluster.ClusterException if there is no working gcc
   */
  DiskShim(Path runDirectory, LocalCluster cluster) throws IOException {
    directory = Files.createDirectories(runDirectory.resolve("disk-shim"));
    PreloadLibrary.installLibrary("disk_faults", directory, cluster);
    for (int index = 0; index < cluster.getNodes().size(); index++) {
      clearFault(index);
      cluster
          .getNodes()
          .get(index)
          .getSpec()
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
