package dev.surety.raft.snapshot;

import dev.surety.raft.CorruptLogException;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.SnapshotFile;
import dev.surety.raft.proto.SnapshotManifest;
import dev.surety.raft.proto.SnapshotRequest;
import dev.surety.raft.proto.Voters;
import dev.surety.raft.wal.DurableFiles;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One replica's snapshots: the newest, and older ones while they are in use. Thread-safe. */
public final class SnapshotStore {
  static final int CHUNK_BYTES = 256 << 10;

  private final Path directory;
  private final Object publicationLock = new Object();
  private final NavigableMap<Long, SnapshotManifest> manifests = new TreeMap<>();
  private final Map<Long, Integer> useCounts = new HashMap<>();
  private volatile @Nullable SnapshotManifest newest;
  private long oldestServedIndex = Long.MAX_VALUE;

  /**
   * Opens {@code directory}.
   *
   * @throws CorruptLogException if its newest snapshot is damaged
   */
  public SnapshotStore(Path directory) throws IOException {
    this.directory = directory;
    long newestIndex = findNewestIndex(directory);
    if (newestIndex > 0) {
      SnapshotManifest manifest = SnapshotFiles.readManifest(getPath(newestIndex));
      SnapshotFiles.deleteUnlistedFiles(getPath(newestIndex), manifest);
      manifests.put(newestIndex, manifest);
      newest = manifest;
    }
    for (Path child : DurableFiles.listDirectory(directory)) {
      if (!child.equals(getPath(newestIndex)) && !child.equals(getDownloadPath())) {
        DurableFiles.deleteRecursively(child);
      }
    }
  }

  /** Returns the index of the newest snapshot in {@code directory}, or 0. */
  public static long findNewestIndex(Path directory) throws IOException {
    return listIndexes(directory).stream().findFirst().orElse(0L);
  }

  /** Returns the indexes of the snapshots in {@code directory}, newest first. */
  public static List<Long> listIndexes(Path directory) throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .map(child -> child.getFileName().toString())
        .filter(name -> name.matches("[0-9]{1,18}"))
        .map(Long::parseLong)
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  /** Reads the term of the snapshot at {@code index} in {@code directory}. */
  public static long readTerm(Path directory, long index) throws IOException {
    return SnapshotFiles.parseManifest(getPath(directory, index)).getPosition().getTerm();
  }

  public static Path getPath(Path directory, long index) {
    return directory.resolve(Long.toString(index));
  }

  public @Nullable SnapshotManifest getNewest() {
    return newest;
  }

  /** Returns the position of the newest snapshot, or term 0 and index 0. */
  public LogPosition getNewestPosition() {
    SnapshotManifest manifest = newest;
    return manifest == null ? LogPosition.getDefaultInstance() : manifest.getPosition();
  }

  /** Returns 0 if there is no snapshot. */
  public synchronized long getOldestIndex() {
    return manifests.isEmpty() ? 0 : manifests.firstKey();
  }

  /** Whether a download is running, or has left files from which another could resume. */
  public boolean hasDownload() {
    return Files.exists(getDownloadPath());
  }

  /** No download may be running. */
  public void deleteDownload() throws IOException {
    DurableFiles.deleteRecursively(getDownloadPath());
  }

  /** Returns the newest snapshot, which is kept until {@link #releaseSnapshot}. */
  public synchronized @Nullable SnapshotManifest acquireNewest() {
    if (newest != null) {
      useCounts.merge(newest.getPosition().getIndex(), 1, Integer::sum);
    }
    return newest;
  }

  public synchronized void releaseSnapshot(long index) {
    useCounts.computeIfPresent(index, (_, count) -> count == 1 ? null : count - 1);
  }

  /**
   * Returns the lowest index of a snapshot that a follower has read since the last call, or {@link
   * Long#MAX_VALUE}. A snapshot that is only offered does not count, since that follower may hang.
   */
  public synchronized long takeOldestServedIndex() {
    long index = oldestServedIndex;
    oldestServedIndex = Long.MAX_VALUE;
    return index;
  }

  public Path getFilesDirectory(long index) {
    return SnapshotFiles.getFilesDirectory(getPath(index));
  }

  Path getPath(long index) {
    return getPath(directory, index);
  }

  Path getDownloadPath() {
    return directory.resolve("download");
  }

  /** Returns the empty directory that the listener fills before {@link #finishSave}. */
  public Path beginSave() throws IOException {
    Path snapshot = directory.resolve("saving");
    DurableFiles.deleteRecursively(snapshot);
    return DurableFiles.createDirectories(SnapshotFiles.getFilesDirectory(snapshot));
  }

  /** Makes the files of {@link #beginSave} the newest snapshot. */
  public void finishSave(LogPosition position, Voters voters) throws IOException {
    Path snapshot = directory.resolve("saving");
    Map<String, SnapshotFile> previousFiles = new HashMap<>();
    SnapshotManifest previous = newest;
    long previousIndex = previous == null ? 0 : previous.getPosition().getIndex();
    if (previous != null) {
      previous.getFilesList().forEach(file -> previousFiles.put(file.getName(), file));
    }
    var manifest = SnapshotManifest.newBuilder().setPosition(position).setVoters(voters);
    for (Path file : DurableFiles.listDirectory(SnapshotFiles.getFilesDirectory(snapshot))) {
      SnapshotFile known = previousFiles.get(file.getFileName().toString());
      // A hard link to a file of the previous snapshot keeps its checksum and is not read again.
      Path previousFile = getFilesDirectory(previousIndex).resolve(file.getFileName());
      boolean isUnchanged = Files.exists(previousFile) && Files.isSameFile(file, previousFile);
      manifest.addFiles(known != null && isUnchanged ? known : SnapshotFiles.describeFile(file));
    }
    publishSnapshot(snapshot, manifest.build());
  }

  /** Makes the complete files in {@code snapshot} the newest snapshot, unless there is a newer. */
  void publishSnapshot(Path snapshot, SnapshotManifest manifest) throws IOException {
    long index = manifest.getPosition().getIndex();
    SnapshotFiles.writeManifest(snapshot, manifest);
    synchronized (publicationLock) {
      if (index <= getNewestPosition().getIndex()) {
        DurableFiles.deleteRecursively(snapshot);
        return;
      }
      DurableFiles.movePath(snapshot, getPath(index));
      synchronized (this) {
        manifests.put(index, manifest);
        newest = manifest;
      }
    }
  }

  /** Deletes the snapshots that are neither the newest nor in use. */
  public void deleteUnusedSnapshots() throws IOException {
    List<Long> unusedIndexes = new ArrayList<>();
    synchronized (this) {
      unusedIndexes.addAll(manifests.headMap(getNewestPosition().getIndex()).keySet());
      unusedIndexes.removeAll(useCounts.keySet());
      unusedIndexes.forEach(manifests::remove);
    }
    for (long index : unusedIndexes) {
      DurableFiles.deleteRecursively(getPath(index));
    }
  }

  /**
   * Answers a follower's request. Blocks.
   *
   * @throws CorruptLogException if the requested file is damaged
   */
  public byte[] serveRequest(SnapshotRequest request, Throttle throttle) throws IOException {
    SnapshotManifest manifest;
    synchronized (this) {
      manifest = manifests.get(request.getIndex());
      if (manifest == null) {
        throw new IOException("snapshot " + request.getIndex() + " no longer exists");
      }
      useCounts.merge(request.getIndex(), 1, Integer::sum);
      if (!request.getFileName().isEmpty()) {
        oldestServedIndex = Math.min(oldestServedIndex, request.getIndex());
      }
    }
    try {
      return request.getFileName().isEmpty()
          ? manifest.toByteArray()
          : readChunk(manifest, request, throttle);
    } finally {
      releaseSnapshot(request.getIndex());
    }
  }

  private byte[] readChunk(SnapshotManifest manifest, SnapshotRequest request, Throttle throttle)
      throws IOException {
    SnapshotFile expected =
        manifest.getFilesList().stream()
            .filter(file -> file.getName().equals(request.getFileName()))
            .findAny()
            .orElseThrow(
                () ->
                    new IOException(
                        "snapshot "
                            + request.getIndex()
                            + " has no file "
                            + request.getFileName()));
    Path file = getFilesDirectory(request.getIndex()).resolve(expected.getName());
    if (!Files.exists(file)
        || Files.size(file) != expected.getSize()
        || (request.getVerify()
            && !SnapshotFiles.isValidFile(getPath(request.getIndex()), expected))) {
      throw new CorruptLogException(file + " is missing or has a wrong size or checksum");
    }
    byte[] chunk =
        new byte
            [request.getVerify()
                ? 0
                : Math.clamp(expected.getSize() - request.getOffset(), 0, CHUNK_BYTES)];
    throttle.awaitBytes(chunk.length);
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      input.seek(request.getOffset());
      input.readFully(chunk);
    } catch (FileNotFoundException e) {
      throw e; // Also thrown if the process has no descriptor left.
    } catch (IOException e) {
      throw new CorruptLogException("cannot read " + file + ": " + e);
    }
    return chunk;
  }
}
