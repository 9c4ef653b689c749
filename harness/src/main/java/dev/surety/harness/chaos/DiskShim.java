package dev.surety.harness.chaos;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.surety.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.IntFunction;

/** Makes a running node's disk slow, full or unreadable, through the library disk_faults.c. */
public final class DiskShim {

  /** In the order of the library's constants. */
  private static final int SPACE_AVAILABLE = 0;

  private static final int SPACE_NONE = 1;
  private static final int SPACE_TAKEN = 2;

  private final Path directory;

  /**
   * Builds the library and preloads it into each node of a cluster that has not started.
   *
   * @throws dev.surety.harness.cluster.ClusterException if there is no working gcc
   */
  public DiskShim(Path runDirectory, LocalCluster cluster) throws IOException {
    this(runDirectory.resolve("disk-shim"), cluster, "DISK", cluster::getDataDirectory);
  }

  /**
   * @param name distinguishes the environment variables of this copy of the library
   * @param faultyDirectories by node index
   */
  DiskShim(Path directory, LocalCluster cluster, String name, IntFunction<Path> faultyDirectories)
      throws IOException {
    this.directory = Files.createDirectories(directory);
    PreloadLibrary.installLibrary("disk_faults", directory, cluster, "-DNAME=\"" + name + "\"");
    for (int index = 0; index < cluster.getNodes().size(); index++) {
      clearFault(index);
      cluster
          .getNodes()
          .get(index)
          .getSpec()
          .setEnvironment(name + "_FAULT_CONTROL", getControlFile(index).toString())
          .setEnvironment(name + "_FAULT_DIRECTORY", faultyDirectories.apply(index).toString());
    }
  }

  /** Makes every write fail, whatever the node deletes. */
  public void setFull(int nodeIndex) throws IOException {
    writeControl(nodeIndex, SPACE_NONE, 0, 0);
  }

  /** Fills the disk once, so that the node can write again after it has truncated a file. */
  public void takeFreeSpace(int nodeIndex) throws IOException {
    writeControl(nodeIndex, SPACE_TAKEN, 0, 0);
  }

  /** Makes each read of {@code file} fail with EIO, under all of its names. */
  public void setUnreadable(int nodeIndex, Path file) throws IOException {
    // The link keeps the file system from giving the inode to a new file.
    Path link = Files.createLink(directory.resolve("unreadable-" + System.nanoTime()), file);
    writeControl(nodeIndex, SPACE_AVAILABLE, 0, (Long) Files.getAttribute(link, "unix:ino"));
  }

  void setSyncDelay(int nodeIndex, Duration delay) throws IOException {
    writeControl(nodeIndex, SPACE_AVAILABLE, delay.toMillis(), 0);
  }

  public void clearFault(int nodeIndex) throws IOException {
    writeControl(nodeIndex, SPACE_AVAILABLE, 0, 0);
  }

  private void writeControl(int nodeIndex, int space, long syncDelayMs, long unreadableInode)
      throws IOException {
    ByteBuffer faults = ByteBuffer.allocate(3 * Long.BYTES).order(ByteOrder.nativeOrder());
    faults.putLong(space).putLong(syncDelayMs).putLong(unreadableInode);
    // No truncation: a node that reads the mapping of an empty file gets SIGBUS.
    Files.write(getControlFile(nodeIndex), faults.array(), CREATE, WRITE);
  }

  private Path getControlFile(int nodeIndex) {
    return directory.resolve(LocalCluster.getNodeId(nodeIndex));
  }
}
