package dev.surety.raft.snapshot;

import dev.surety.raft.proto.SnapshotFile;
import dev.surety.raft.proto.SnapshotManifest;
import dev.surety.raft.proto.SnapshotRequest;
import dev.surety.raft.wal.DurableFiles;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** Copies a leader's snapshot. Keeps the files that an interrupted attempt has completed. */
public final class SnapshotDownload {
  private static final int WINDOW_CHUNK_COUNT = 4;

  // A download leaves this many bytes free, or this fraction of a smaller disk.
  private static final long MAX_SPARE_BYTES = 64L << 20;
  private static final int SPARE_SHARE = 16;

  /** Flushing in steps keeps one large flush from delaying the log's commits. */
  private static final int SYNC_CHUNK_COUNT = 16;

  private final SnapshotStore store;
  private final SnapshotRequest manifestRequest;
  private final Function<SnapshotRequest, CompletableFuture<byte[]>> sender;
  private final Throttle throttle;
  private volatile boolean isCancelled;

  public SnapshotDownload(
      SnapshotStore store,
      SnapshotRequest manifestRequest,
      Function<SnapshotRequest, CompletableFuture<byte[]>> sender,
      Throttle throttle) {
    this.store = store;
    this.manifestRequest = manifestRequest;
    this.sender = sender;
    this.throttle = throttle;
  }

  public void cancelDownload() {
    isCancelled = true;
  }

  /**
   * Blocks until the snapshot is the store's newest. Throws an {@link IOException} if the local
   * disk fails, and an unchecked exception if the transfer does.
   */
  public void runDownload() throws IOException {
    SnapshotManifest manifest =
        SnapshotManifest.parseFrom(awaitReply(sender.apply(manifestRequest)));
    Path snapshot = store.getDownloadPath();
    Path filesDirectory = DurableFiles.createDirectories(SnapshotFiles.getFilesDirectory(snapshot));
    SnapshotFiles.deleteUnlistedFiles(snapshot, manifest);
    requireSpace(filesDirectory, manifest);
    for (SnapshotFile expected : manifest.getFilesList()) {
      Path file = filesDirectory.resolve(expected.getName()).normalize();
      if (!filesDirectory.normalize().equals(file.getParent())) {
        throw new IllegalStateException(
            "the snapshot has the invalid file name " + expected.getName());
      }
      try {
        if (!SnapshotFiles.isValidFile(snapshot, expected)) {
          downloadFile(expected, file);
        }
        DurableFiles.syncPath(file);
      } catch (IOException e) {
        // After a failed sync, the page cache may have bytes that the disk lacks.
        Files.deleteIfExists(file);
        throw e;
      }
    }
    store.publishSnapshot(snapshot, manifest);
  }

  /** Leaves room for the log, which the node's other replicas need. */
  private static void requireSpace(Path filesDirectory, SnapshotManifest manifest)
      throws IOException {
    FileStore fileSystem = Files.getFileStore(filesDirectory);
    long requiredBytes = Math.min(MAX_SPARE_BYTES, fileSystem.getTotalSpace() / SPARE_SHARE);
    for (SnapshotFile file : manifest.getFilesList()) {
      requiredBytes += file.getSize() - new File(filesDirectory.toFile(), file.getName()).length();
    }
    long usableBytes = fileSystem.getUsableSpace();
    if (usableBytes < requiredBytes) {
      throw new IOException(
          "No space left on device: the snapshot needs %d free bytes, but there are %d"
              .formatted(requiredBytes, usableBytes));
    }
  }

  private void downloadFile(SnapshotFile expected, Path file) throws IOException {
    SnapshotRequest.Builder request = manifestRequest.toBuilder().setFileName(expected.getName());
    var replies = new ArrayDeque<CompletableFuture<byte[]>>();
    var checksum = new CRC32C();
    long offset = 0;
    try (var output = new FileOutputStream(file.toFile())) {
      for (int chunkCount = 1; offset < expected.getSize() || !replies.isEmpty(); chunkCount++) {
        for (;
            offset < expected.getSize() && replies.size() < WINDOW_CHUNK_COUNT;
            offset += SnapshotStore.CHUNK_BYTES) {
          throttle.awaitBytes(
              (int) Math.min(SnapshotStore.CHUNK_BYTES, expected.getSize() - offset));
          replies.add(sender.apply(request.setOffset(offset).build()));
        }
        byte[] chunk = awaitReply(replies.remove());
        checksum.update(chunk);
        output.write(chunk);
        if (chunkCount % SYNC_CHUNK_COUNT == 0) {
          output.getChannel().force(false);
        }
      }
    }
    if ((int) checksum.getValue() != expected.getCrc32C()) {
      awaitReply(sender.apply(request.setVerify(true).build()));
      throw new IllegalStateException(
          "the copy of " + expected.getName() + " has a wrong checksum");
    }
  }

  private byte[] awaitReply(CompletableFuture<byte[]> reply) {
    if (isCancelled) {
      throw new CancellationException("the download was cancelled");
    }
    return reply.join();
  }
}
