package dev.surety.raft.wal;

import dev.surety.raft.DiskOptions;
import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.proto.MarkerRun;
import dev.surety.raft.trust.MarkerRules;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A data directory's marker file and witness, which {@link MarkerRules} interprets. Thread-safe.
 *
 * <p>The marker contains its own inode and birth time, which no copy of the file has. It is
 * replaced by a new file at each start and stop and in between, so an older marker does not match
 * either if it is written into the existing file. Neither a rename nor chown changes the two
 * values.
 */
public final class DiskIdentity {
  private static final Logger LOG = LoggerFactory.getLogger(DiskIdentity.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Odd, and changes the bits of both the offset and the size in a batch marker. */
  private static final long SALT_INCREMENT = 0x9E3779B97F4A7C15L;

  private final Path file;
  private final DiskOptions options;
  private final boolean isFileCopy;
  private volatile DiskMarker marker = DiskMarker.getDefaultInstance();
  private volatile @Nullable Witness witness;
  private volatile boolean hasNewWrites;

  DiskIdentity(Path directory, DiskOptions options) throws IOException {
    this.options = options;
    file = directory.resolve("marker");
    boolean exists = Files.exists(file);
    ByteBuffer body = exists ? DurableFiles.readChecksummedFile(file) : null;
    if (body != null) {
      marker = DiskMarker.parseFrom(body);
    }
    isFileCopy = options.isRestored() || (exists && !marker.getFileId().equals(readFileId(file)));
  }

  /** Returns whether this start is known to be on a copy, even before the log is read. */
  boolean isFileCopy() {
    return isFileCopy;
  }

  /**
   * Returns whether {@code header} was written after the run of which this directory is a copy. The
   * next start's segment continues a stopped node's log exactly. Valid before {@link #recordStart}.
   */
  boolean isOfLaterRun(SegmentHeader header) {
    MarkerRun run = marker.getRun();
    return isFileCopy
        && marker.hasRun()
        && run.getFileId().equals(marker.getFileId())
        && header.sequence() >= run.getFirstSequence()
        && header.salt() != computeSalt(header.sequence());
  }

  /** Returns whether the run that the marker names wrote {@code header}. */
  boolean isOfMarkedRun(SegmentHeader header) {
    return marker.hasRun() && header.salt() == computeSalt(header.sequence());
  }

  /** Returns the salt of a segment of the run that the marker names. */
  long computeSalt(long sequence) {
    return marker.getRun().getSaltSeed() + sequence * SALT_INCREMENT;
  }

  /**
   * Compares the recovered log with the witness. Must return before the log is written.
   *
   * @param lastSalt of the last valid segment, or 0 if there is none
   * @param hadMarker the log shows that the directory once had a marker
   */
  void recordStart(long logEnd, long lastSalt, boolean hadMarker) throws IOException {
    DiskMarker stored = marker;
    boolean isCopy = isFileCopy || (hadMarker && stored.getDiskId() == 0);
    MarkerRun.Builder run =
        MarkerRun.newBuilder()
            .setFirstSequence(WriteAheadLog.getSequence(logEnd) + 1)
            .setSaltSeed(drawId());
    stored = stored.toBuilder().setRun(run).build();
    if (stored.getDiskId() == 0) {
      // Derived, so that a backup from just before the first marker finds the same witness.
      long originId =
          lastSalt == 0 ? drawId() : lastSalt ^ file.toAbsolutePath().toString().hashCode();
      stored = stored.toBuilder().setOriginId(originId).build();
    }
    Witness opened = openWitness(stored.getOriginId());
    marker =
        MarkerRules.decideMarker(
            stored,
            isCopy,
            opened == null ? null : opened.readLastRun(),
            logEnd,
            DiskIdentity::drawId);
    if (marker.getIsCopy() && marker.getDiskId() != stored.getDiskId()) {
      LOG.warn("{} is a copy, or lacks writes that it once had", file.getParent());
    }
    replaceMarker(/* mayUseSpare= */ true);
    if (opened != null) {
      opened.recordStart(marker.getWitnessId(), logEnd, marker.getDiskId());
    }
    witness = opened;
  }

  /** Returns a random id that is not zero. */
  public static long drawId() {
    return RANDOM.nextLong() | 1;
  }

  private @Nullable Witness openWitness(long originId) {
    Path directory = options.witnessDirectory();
    try {
      return directory == null ? null : new Witness(directory, originId);
    } catch (IOException e) {
      LOG.warn(
          "Cannot keep a witness in {}, so after a crash each replica waits for all its peers: {}",
          directory,
          e.toString());
      return null;
    }
  }

  /** Must be called after a write is durable, and before it is acknowledged. */
  void recordLogEnd(long logEnd) {
    hasNewWrites = true;
    Witness current = witness;
    if (current != null) {
      current.recordLogEnd(logEnd);
    }
  }

  public DiskMarker getMarker() {
    return marker;
  }

  public boolean isDeclaredRestored() {
    return options.isRestored();
  }

  public boolean hasWitness() {
    return witness != null;
  }

  /** Keeps {@code voterCount} where a restore of the directory does not set it back. */
  public void recordVoterCount(int voterCount) {
    Witness current = witness;
    if (current != null) {
      current.recordVoterCount(voterCount);
    }
  }

  /** Returns what this directory or a copy last recorded under this kernel, or 0. */
  public int getVoterCount() {
    Witness current = witness;
    return current == null ? 0 : current.getVoterCount();
  }

  /** Invalidates the marker of every copy that lacks a write. */
  public synchronized void renewMarker() throws IOException {
    if (hasNewWrites) {
      hasNewWrites = false;
      replaceMarker(/* mayUseSpare= */ false);
    }
  }

  /**
   * @param mayUseSpare on a full disk, the marker gets the spare file, which no marker has had
   */
  private void replaceMarker(boolean mayUseSpare) throws IOException {
    Path spareFile = file.resolveSibling("marker.spare");
    boolean usesSpare = mayUseSpare && SpareFile.isUsable(spareFile, SpareFile.BLOCK_BYTES);
    // A copy made of hard links shares the old file, which therefore has to be emptied.
    boolean isShared = Files.exists(file) && !Files.getAttribute(file, "unix:nlink").equals(1);
    try (FileChannel oldFile = isShared ? FileChannel.open(file, StandardOpenOption.WRITE) : null) {
      boolean isWritten =
          usesSpare
              && (FullDisk.tryWrite(() -> createMarkerFile(file, marker))
                  || FullDisk.tryWrite(() -> publishMarker(spareFile, file, marker)));
      if (!isWritten) {
        writeMarker(file, marker);
      }
      if (oldFile != null) {
        oldFile.truncate(0).force(true);
      }
    }
    SpareFile.allocateFile(spareFile, SpareFile.BLOCK_BYTES);
  }

  static void writeMarker(Path file, DiskMarker marker) throws IOException {
    FullDisk.retryWrite(() -> createMarkerFile(file, marker));
  }

  private static void createMarkerFile(Path file, DiskMarker marker) throws IOException {
    Path temporaryFile = file.resolveSibling("marker.tmp");
    Files.deleteIfExists(temporaryFile);
    publishMarker(Files.createFile(temporaryFile), file, marker);
  }

  private static void publishMarker(Path temporaryFile, Path file, DiskMarker marker)
      throws IOException {
    FileTime createdAt = Files.getLastModifiedTime(temporaryFile);
    DiskMarker.Builder bound = marker.toBuilder().setFileId(readFileId(temporaryFile));
    if (marker.hasRun()) {
      bound.getRunBuilder().setFileId(bound.getFileId());
    }
    SpareFile.overwriteFile(
        temporaryFile, DurableFiles.prependChecksum(bound.build().toByteArray()));
    // Where a file system has no birth time, the JDK reports the modification time.
    Files.setLastModifiedTime(temporaryFile, createdAt);
    DurableFiles.syncPath(temporaryFile);
    DurableFiles.movePath(temporaryFile, file);
  }

  /** Omits the device number, which can change at a reboot. */
  private static String readFileId(Path path) throws IOException {
    return Files.getAttribute(path, "unix:ino") + " " + Files.getAttribute(path, "creationTime");
  }
}
