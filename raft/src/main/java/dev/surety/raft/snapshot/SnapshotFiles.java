package dev.surety.raft.snapshot;

import dev.surety.raft.CorruptLogException;
import dev.surety.raft.proto.SnapshotFile;
import dev.surety.raft.proto.SnapshotManifest;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Set;
import java.util.stream.Collectors;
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
    if (!Files.isRegularFile(getFilesDirectory(snapshot).resolve(expected.getName()))) {
      return false;
    }
    try {
      verifyFile(snapshot, expected, /* readsContent= */ true);
      return true;
    } catch (CorruptLogException e) {
      return false;
    }
  }

  private static void verifyFile(Path snapshot, SnapshotFile expected, boolean readsContent)
      throws IOException {
    Path file = getFilesDirectory(snapshot).resolve(expected.getName());
    boolean isValid;
    try {
      isValid =
          readsContent
              ? describeFile(file).equals(expected)
              : Files.size(file) == expected.getSize();
    } catch (IOException e) {
      throw translateFailure(file, e);
    }
    if (!isValid) {
      throw new CorruptLogException(file + " has a wrong size or checksum");
    }
  }

  private static IOException translateFailure(Path file, IOException failure) {
    if (failure instanceof NoSuchFileException) {
      return new CorruptLogException(file + " is missing");
    }
    return DurableFiles.isReadFailure(failure)
        ? new CorruptLogException("cannot read " + file, failure)
        : failure;
  }

  static void writeManifest(Path snapshot, SnapshotManifest manifest) throws IOException {

    DurableFiles.syncPath(getFilesDirectory(snapshot));
    DurableFiles.writeChecksummedFile(snapshot.resolve(MANIFEST), manifest.toByteArray());
  }

  static SnapshotManifest parseManifest(Path snapshot) throws IOException {
    Path manifestFile = snapshot.resolve(MANIFEST);
    ByteBuffer content;
    try {
      content = DurableFiles.verifyChecksum(Files.readAllBytes(manifestFile));
    } catch (IOException e) {
      throw translateFailure(manifestFile, e);
    }
    if (content == null) {
      throw new CorruptLogException(manifestFile + " has a wrong checksum");
    }
    return SnapshotManifest.parseFrom(content);
  }

  /** Reads the manifest, and verifies every file's size and the checksums of the small files. */
  static SnapshotManifest readManifest(Path snapshot) throws IOException {
    SnapshotManifest manifest = parseManifest(snapshot);
    long totalBytes = 0;
    for (SnapshotFile expected :
        manifest.getFilesList().stream()
            .sorted(Comparator.comparingLong(SnapshotFile::getSize))
            .toList()) {
      totalBytes += expected.getSize();
      verifyFile(snapshot, expected, totalBytes <= STARTUP_VERIFICATION_BYTES);
    }
    return manifest;
  }

  /** Deletes what an earlier download, or the directory that a copy overwrote, has left. */
  static void deleteUnlistedFiles(Path snapshot, SnapshotManifest manifest) throws IOException {
    Set<String> names =
        manifest.getFilesList().stream().map(SnapshotFile::getName).collect(Collectors.toSet());
    for (Path file : DurableFiles.listDirectory(getFilesDirectory(snapshot))) {
      if (!names.contains(file.getFileName().toString())) {
        Files.delete(file);
      }
    }
  }
}
