package dev.surety.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.protocol.FeatureVersions;
import dev.surety.raft.wal.DurableFiles;
import dev.surety.raft.wal.FullDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A partition's snapshot: a RocksDB checkpoint, and files that name its index and version. */
public final class SnapshotFiles {
  private static final String APPLIED_INDEX_PREFIX = "APPLIED-";

  private static final String FEATURE_VERSION_PREFIX = "FEATURE-VERSION-";

  private SnapshotFiles() {}

  /** Returns the index of the last command batch that the snapshot includes. */
  public static long readAppliedIndex(Path snapshotDirectory) throws IOException {
    return readNumber(snapshotDirectory, APPLIED_INDEX_PREFIX)
        .orElseThrow(
            () -> new CorruptStateException(snapshotDirectory + " has no applied index", null));
  }

  public static int readFeatureVersion(Path snapshotDirectory) throws IOException {
    return readNumber(snapshotDirectory, FEATURE_VERSION_PREFIX)
        .map(Math::toIntExact)
        .orElse(FeatureVersions.UNVERSIONED);
  }

  /** Replaces the closed database in {@code storeDirectory}. A crash leaves the old one or none. */
  public static void installSnapshot(Path snapshotDirectory, Path storeDirectory)
      throws IOException {
    Path staging = StorageFiles.addSuffix(storeDirectory, ".new");
    FullDisk.retryWrite(() -> stageSnapshot(snapshotDirectory, staging));
    StorageFiles.deleteDirectory(storeDirectory);
    DurableFiles.movePath(staging, storeDirectory);
  }

  private static void stageSnapshot(Path snapshotDirectory, Path staging) throws IOException {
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
  }

  /** Moves a checkpoint's files, which RocksDB has synced, into {@code snapshotDirectory}. */
  static void publishCheckpoint(
      Path checkpointDirectory, Path snapshotDirectory, long appliedIndex, int featureVersion)
      throws IOException {
    Files.createDirectories(snapshotDirectory);
    // An attempt that ran out of space has left some of its files.
    for (Path file : DurableFiles.listDirectory(snapshotDirectory)) {
      Files.delete(file);
    }
    for (Path file : DurableFiles.listDirectory(checkpointDirectory)) {
      if (file.toString().endsWith(".log")) {
        Files.delete(file); // RocksDB's write-ahead log is empty.
      } else {
        Files.move(file, snapshotDirectory.resolve(file.getFileName()));
      }
    }
    Files.delete(checkpointDirectory);
    writeNumber(snapshotDirectory, APPLIED_INDEX_PREFIX, appliedIndex);
    writeNumber(snapshotDirectory, FEATURE_VERSION_PREFIX, featureVersion);
  }

  private static void writeNumber(Path directory, String prefix, long number) throws IOException {
    DurableFiles.writeFile(directory.resolve(prefix + number), (number + "\n").getBytes(UTF_8));
  }

  private static Optional<Long> readNumber(Path directory, String prefix) throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.startsWith(prefix))
        .map(name -> Long.parseLong(name.substring(prefix.length())))
        .findAny();
  }
}
