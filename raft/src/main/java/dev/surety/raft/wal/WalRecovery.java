package dev.surety.raft.wal;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replays the longest valid prefix of a write-ahead log, and cuts the log there.
 *
 * <p>A batch is written only after the previous one is durable. So an invalid batch with nothing
 * behind it is a torn write that was never acknowledged, and any other invalid batch is damage. In
 * a copy, segments that do not continue the log are no damage either: they remain from the
 * directory that it overwrote, or were copied later than their predecessor.
 */
final class WalRecovery {
  interface Visitor {
    /** The payload of {@code record} is valid only during the call. */
    void visitRecord(LogRecord record, long position) throws IOException;

    /** Called before anything is cut. Returns the directory that receives the damaged files. */
    Path recordDamage(String description) throws IOException;

    /** Returns the directory that receives the segments that do not continue a copy. */
    Path prepareLeftoverDirectory() throws IOException;

    /** Called last. {@code lastSalt} is that of the last valid segment, or 0 if there is none. */
    void finishRecovery(long logEnd, long lastSalt) throws IOException;
  }

  private static final int SLICE_BYTES = 1 << 20;

  private final Visitor visitor;
  private final List<Path> files;
  private final DiskIdentity identity;
  private final boolean isCopy;
  private int validFileCount;
  private long lastSequence;
  private int lastSize;
  private long lastSalt;

  /** The verified bytes of the last valid batch. */
  private ByteBuffer lastBatch = ByteBuffer.allocate(0);

  private boolean hasLeftovers;

  WalRecovery(Path directory, Visitor visitor, DiskIdentity identity) throws IOException {
    this.identity = identity;
    isCopy = identity.isFileCopy();
    this.visitor = visitor;
    files = SegmentFiles.listSegments(directory);
  }

  /** Returns the header of the segment that continues the log. */
  SegmentHeader recoverLog() throws IOException {
    String damage = null;
    long maxBytes = files.stream().mapToLong(file -> file.toFile().length()).max().orElse(0);
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer segment = arena.allocate(maxBytes).asByteBuffer();
      for (int i = 0; i < files.size() && damage == null && !hasLeftovers; i++) {
        damage = readSegment(files.get(i), segment.clear());
        if (damage == null) {
          damage = replaySegment(files.get(i), segment.flip());
        }
      }
    }
    if (hasLeftovers) {
      requireNoLeftoverOfMarkedRun();
    }
    if (damage != null || hasLeftovers) {
      Path damagedDirectory =
          damage == null ? visitor.prepareLeftoverDirectory() : visitor.recordDamage(damage);
      for (Path file : files.subList(validFileCount, files.size()).reversed()) {
        DurableFiles.movePath(file, damagedDirectory.resolve(file.getFileName()));
      }
      if (validFileCount > 0) {
        Path file = files.get(validFileCount - 1);
        Path copy = damagedDirectory.resolve(file.getFileName());
        FullDisk.retryWrite(() -> Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING));
      }
    }
    if (validFileCount > 0) {
      FullDisk.retryWrite(() -> rewriteLastBatch(files.get(validFileCount - 1)));
    }
    visitor.finishRecovery(WriteAheadLog.createPosition(lastSequence, lastSize), lastSalt);
    return new SegmentHeader(lastSequence + 1, lastSize, identity.computeSalt(lastSequence + 1));
  }

  /** Otherwise the replayed segments can be those of the directory that the copy overwrote. */
  private void requireNoLeftoverOfMarkedRun() throws IOException {
    for (Path file : files.subList(validFileCount, files.size())) {
      SegmentHeader header = SegmentFiles.readHeader(file);
      if (header != null && identity.isOfMarkedRun(header)) {
        throw new IOException(
            "%s belongs to the copied log, but does not continue %s. Copy the backup into an empty directory"
                .formatted(file, files.getFirst()));
      }
    }
  }

  /**
   * Cuts the segment behind its last batch, which the last process may not have synced. A failed
   * sync marks the cached pages as clean, so another sync alone would not write them.
   */
  private void rewriteLastBatch(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(lastSize);
      for (ByteBuffer rest = lastBatch.duplicate(); rest.hasRemaining(); ) {
        // In slices, because the JDK copies a heap buffer to a direct one that it keeps per thread.
        ByteBuffer slice = rest.slice(rest.position(), Math.min(rest.remaining(), SLICE_BYTES));
        rest.position(rest.position() + channel.write(slice, lastSize - rest.remaining()));
      }
      channel.force(true);
    }
  }

  /** Returns a description of a read error, or null. In a mapping, one would end the process. */
  private static @Nullable String readSegment(Path file, ByteBuffer segment) throws IOException {
    FileChannel channel = FileChannel.open(file);
    try (channel) {
      while (channel.read(segment) > 0) {}
      return null;
    } catch (IOException e) {
      return file + " cannot be read: " + e;
    }
  }

  /** Returns a description of the damage, or null. */
  private @Nullable String replaySegment(Path file, ByteBuffer segment) throws IOException {
    SegmentHeader header = SegmentHeader.decodeFrom(segment);
    if (header == null) {
      return file + " has an invalid header";
    }
    if (validFileCount > 0
        && (header.sequence() != lastSequence + 1
            || header.previousSize() != lastSize
            || identity.isOfLaterRun(header))) {
      hasLeftovers = isCopy;
      return isCopy
          ? null
          : "records are missing or invalid between offset "
              + lastSize
              + " of "
              + files.get(validFileCount - 1)
              + " and "
              + file;
    }
    int size = SegmentHeader.BYTES;
    int lastBatchOffset = size;
    while (replayBatch(header, segment, size)) {
      lastBatchOffset = size;
      size += SegmentHeader.BATCH_HEADER_BYTES + segment.getInt(size);
    }
    String damage = file + " has an invalid record at offset " + size;
    // The first batch is durable before the file gets its name, so it is never torn. The whole file
    // is invalid then: its header alone would count as damage again at every later start.
    if (size == SegmentHeader.BYTES) {
      return damage;
    }
    validFileCount++;
    lastSequence = header.sequence();
    lastSize = size;
    lastSalt = header.salt();
    lastBatch = ByteBuffer.allocate(size - lastBatchOffset);
    lastBatch.put(segment.slice(lastBatchOffset, lastBatch.capacity())).flip();
    return (isCopy || validFileCount == files.size()) && hasLaterBatch(header, segment)
        ? damage
        : null;
  }

  /** Replays all records of the batch at {@code offset}, or none if any is invalid. */
  private boolean replayBatch(SegmentHeader header, ByteBuffer segment, int offset)
      throws IOException {
    List<LogRecord> records = header.decodeBatch(segment, offset);
    if (records == null) {
      return false;
    }
    long position =
        WriteAheadLog.createPosition(header.sequence(), offset + SegmentHeader.BATCH_HEADER_BYTES);
    for (LogRecord record : records) {
      visitor.visitRecord(record, position);
      position += record.getEncodedSize();
    }
    return true;
  }

  private boolean hasLaterBatch(SegmentHeader header, ByteBuffer segment) {
    for (int offset = lastSize + 1; offset < segment.limit(); offset++) {
      if (header.hasBatchMarker(segment, offset)) {
        return true;
      }
    }
    return false;
  }
}
