package dev.surety.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A partition's snapshot: a RocksDB checkpoint, and a file whose name has its applied index. */
public final class SnapshotFiles {
  private static final String APPLIED_INDEX_PREFIX = "APPLIED-";

  private SnapshotFiles() {}

  /** Returns the index of the last command batch that the snapshot includes. */
  public static long readAppliedIndex(Path snapshotDirectory) throws IOException {
    for (Path file : DurableFiles.listDirectory(snapshotDirectory)) {
      String name = file.getFileName().toString();
      if (name.startsWith(APPLIED_INDEX_PREFIX)) {
        return Long.parseLong(name.substring(APPLIED_INDEX_PREFIX.length()));
      }
    }
    throw new CorruptStateException(snapshotDirectory + " has no applied index", null);
  }

  /** Replaces the closed database in {@code storeDirectory}. A crash leaves the old one or none. */
  public static void installSnapshot(Path snapshotDirectory, Path storeDirectory)
      throws IOException {
    Path staging = StorageFiles.addSuffix(storeDirectory, ".new");
    StorageFiles.deleteDirectory(staging);
    Files.createDirectories(staging);
    for (Path file : DurableFiles.listDirectory(snapshotDirectory)) {
      String name = file.getFileName().toString();
      if (name.endsWith(".sst")) {
        Files.createLink(staging.resolve(name), file);
      } else if (name.equals("CURRENT") || name.startsWith("MANIFEST-")) {
        DurableFiles.syncPath(Files.copy(file, staging.resolve(name)));
      }
    }
    if (!Files.exists(staging.resolve("CURRENT"))) {
      throw new CorruptStateException(snapshotDirectory + " has no CURRENT file", null);
    }
    DurableFiles.syncPath(staging);
    StorageFiles.deleteDirectory(storeDirectory);
    DurableFiles.movePath(staging, storeDirectory);
  }

  /** Moves a checkpoint's files, which RocksDB has synced, into {@code snapshotDirectory}. */
  static void publishCheckpoint(Path checkpointDirectory, Path snapshotDirectory, long appliedIndex)
      throws IOException {
    Files.createDirectories(snapshotDirectory);
    for (Path file : DurableFiles.listDirectory(checkpointDirectory)) {
      if (file.toString().endsWith(".log")) {
        Files.delete(file); // RocksDB's write-ahead log is empty.
      } else {
        Files.move(file, snapshotDirectory.resolve(file.getFileName()));
      }
    }
    Files.delete(checkpointDirectory);
    DurableFiles.writeFile(
        snapshotDirectory.resolve(APPLIED_INDEX_PREFIX + appliedIndex),
        (appliedIndex + "\n").getBytes(UTF_8));
  }
}
