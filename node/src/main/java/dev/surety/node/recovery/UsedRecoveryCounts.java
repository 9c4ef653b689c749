package dev.surety.node.recovery;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An empty file for each recovery count that the data directory has had. A backup that is copied
 * over the directory leaves these files in place, as it does later snapshots. A recovery has to
 * exceed their counts, or a partition with such a snapshot would ignore it.
 */
public final class UsedRecoveryCounts {
  private final Path directory;
  private int highestCount;

  public UsedRecoveryCounts(Path directory) throws IOException {
    this.directory = directory;
    if (Files.isDirectory(directory)) {
      for (Path file : DurableFiles.listDirectory(directory)) {
        String name = file.getFileName().toString();
        if (name.matches("[0-9]{1,9}")) {
          highestCount = Math.max(highestCount, Integer.parseInt(name));
        }
      }
    }
  }

  public synchronized int getHighestCount() {
    return highestCount;
  }

  public synchronized void recordCount(ClusterMetadata stored) {
    int count = stored.getConfiguration().getRecoveryCount();
    if (count > highestCount) {
      try {
        DurableFiles.writeFile(
            DurableFiles.createDirectories(directory).resolve(Integer.toString(count)),
            new byte[0]);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      highestCount = count;
    }
  }
}
