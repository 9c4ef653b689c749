package dev.surety.raft.snapshot;

import dev.surety.raft.CorruptLogException;
import dev.surety.raft.proto.SnapshotFile;
import dev.surety.raft.proto.SnapshotManifest;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** The layout of one snapshot: a checksummed manifest, and a directory of the listener's files. */
final class SnapshotFiles {
  private static final String MANIFEST = "manifest";

  /** Larger snapshots are verified in full only when they are sent, so that a start stays fast. */
  private static final long STARTUP_VERIFICATION_BYTES = 16L << 20;

  private SnapshotFiles() {}

  static Path getFilesDirectory(Path snapshot) {
    return snapshot.resolve("files");
  }

  static SnapshotFile describeFile(Path file) throws IOException {
    var checksum = new CRC32C();
    try (InputStream input = new CheckedInputStream(Files.newInputStream(file), checksum)) {
      long size = input.transferTo(OutputStream.nullOutputStream());
      return SnapshotFile.newBuilder()
          .setName(file.getFileName().toString())
          .setSize(size)
          .setCrc32C((int) checksum.getValue())
          .build();
    }
  }

  static boolean isValidFile(Path snapshot, SnapshotFile expected) throws IOException {
    Path file = getFilesDirectory(snapshot).resolve(expected.getName());
    try {
      return Files.isRegularFile(file) && describeFile(file).equals(expected);
    } catch (FileSystemException | ClosedByInterruptException e) {
      throw e;
    } catch (IOException e) {
      return false; // The file was opened, and a read failed.
    }
  }

  static void writeManifest(Path snapshot, SnapshotManifest manifest) throws IOException {

    DurableFiles.syncPath(getFilesDirectory(snapshot));
    DurableFiles.writeChecksummedFile(snapshot.resolve(MANIFEST), manifest.toByteArray());
  }

  /** Reads the manifest, and verifies every file's size and the checksums of the small files. */
  static SnapshotManifest readManifest(Path snapshot) throws IOException {
    Path manifestFile = snapshot.resolve(MANIFEST);
    ByteBuffer content =
        Files.exists(manifestFile) ? DurableFiles.readChecksummedFile(manifestFile) : null;
    if (content == null) {
      throw new CorruptLogException(manifestFile + " is missing or has a wrong checksum");
    }
    SnapshotManifest manifest = SnapshotManifest.parseFrom(content);
    long totalBytes = 0;
    for (SnapshotFile expected :
        manifest.getFilesList().stream()
            .sorted(Comparator.comparingLong(SnapshotFile::getSize))
            .toList()) {
      Path file = getFilesDirectory(snapshot).resolve(expected.getName());
      totalBytes += expected.getSize();
      boolean isValid =
          totalBytes <= STARTUP_VERIFICATION_BYTES
              ? isValidFile(snapshot, expected)
              : Files.exists(file) && Files.size(file) == expected.getSize();
      if (!isValid) {
        throw new CorruptLogException(file + " is missing or has a wrong size or checksum");
      }
    }
    return manifest;
  }
}
