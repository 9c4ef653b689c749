package dev.surety.raft.wal;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.surety.raft.CorruptLogException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The segment files that all groups of a node append to. Only the {@link LogWriter} writes. */
final class WriteAheadLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);
  private static final int BUFFER_BYTES = 1 << 20;
  private static final long SPARE_RETRY_INTERVAL_SECONDS = 5;

  private final Path directory;
  private final int segmentBytes;
  private final DiskIdentity identity;
  private final Supplier<List<LogRecord>> stateRecords;

  /** Not channels, because an interrupted reader would close a channel for everyone. */
  private final NavigableMap<Long, RandomAccessFile> readers = new ConcurrentSkipListMap<>();

  private volatile @Nullable IOException failure;

  /** The position after the last durable batch of a segment that has its name. */
  private volatile long logEnd;

  /** The newest segment in which a read has found damage, or 0. */
  private final AtomicLong damagedSequence = new AtomicLong();

  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  // Used only by the writer.
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private CompletableFuture<Boolean> spare = CompletableFuture.completedFuture(false);
  private SegmentHeader header;

  @SuppressWarnings("NullAway.Init") // Set by startSegment.
  private FileChannel channel;

  private int usedBytes;
  private long sealedSequence;
  private boolean isPreallocated;

  /**
   * Recovers the log and starts a new segment.
   *
   * @param stateRecords every group's state, repeated in each segment so that old ones can go
   */
  WriteAheadLog(
      Path directory,
      int segmentBytes,
      DiskIdentity identity,
      WalRecovery.Visitor visitor,
      Supplier<List<LogRecord>> stateRecords)
      throws IOException {
    this.directory = DurableFiles.createDirectories(directory);
    this.segmentBytes = segmentBytes;
    this.identity = identity;
    this.stateRecords = stateRecords;
    header = new WalRecovery(directory, visitor, identity).recoverLog();
    for (long sequence = header.sequence() - 1;
        Files.exists(SegmentHeader.getPath(directory, sequence));
        sequence--) {
      openReader(sequence);
    }
    SpareFile.deleteIfShared(directory.resolve("spare"));
    SpareFile.deleteIfShared(directory.resolve("new"));
    // On a full disk, the last run's spare file has the only space. Its content has other salts.
    if (directory.resolve("spare").toFile().length() > 0
        && !FullDisk.tryWrite(
            () -> Files.write(directory.resolve("new"), new byte[SpareFile.BLOCK_BYTES]))) {
      spare = CompletableFuture.completedFuture(true);
    }
    startSegment();
  }

  static long createPosition(long sequence, int offset) {
    return sequence << Integer.SIZE | offset;
  }

  static long getSequence(long position) {
    return position >>> Integer.SIZE;
  }

  static int sumSizes(List<LogRecord> records) {
    int size = 0;
    for (LogRecord record : records) {
      size = Math.addExact(size, record.getEncodedSize());
    }
    return size;
  }

  /**
   * Makes {@code records} durable, all or none, and returns the position of the first. After one
   * failure every call fails, because the content of the file is unknown.
   */
  long appendRecords(List<LogRecord> records) throws IOException {
    if (failure != null) {
      throw failure;
    }
    return records.isEmpty() ? 0 : writeRecords(records);
  }

  void startSegmentIfDue() throws IOException {
    if (failure != null) {
      throw failure;
    }
    writeRecords(List.of());
  }

  /** Starts a new segment. */
  void sealSegment() throws IOException {
    sealedSequence = header.sequence();
    startSegmentIfDue();
  }

  private long writeRecords(List<LogRecord> records) throws IOException {
    try {
      if (usedBytes >= segmentBytes
          || (!isPreallocated && spare.getNow(false))
          || sealedSequence == header.sequence()
          || damagedSequence.get() == header.sequence()) {
        channel.close();
        header =
            new SegmentHeader(
                header.sequence() + 1, usedBytes, identity.computeSalt(header.sequence() + 1));
        startSegment();
      }
      long position =
          createPosition(header.sequence(), usedBytes + SegmentHeader.BATCH_HEADER_BYTES);
      writeBatch(records);
      recordLogEnd();
      return position;
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      failure = new IOException("cannot write the log in " + directory + ": " + e, e);
      throw failure;
    }
  }

  private void writeBatch(List<LogRecord> records) throws IOException {
    int size = sumSizes(records);
    int capacity = SegmentHeader.BYTES + SegmentHeader.BATCH_HEADER_BYTES + size;
    ByteBuffer output = capacity <= BUFFER_BYTES ? buffer.clear() : ByteBuffer.allocate(capacity);
    if (usedBytes == 0) {
      header.encodeTo(output);
    }
    long marker = header.computeBatchMarker(usedBytes + output.position(), size);
    output.putInt(size).putLong(marker);
    for (LogRecord record : records) {
      record.encodeTo(output);
    }
    output.flip();
    int startOffset = usedBytes;
    FullDisk.retryWrite(() -> writeAndSync(output.duplicate(), startOffset));
  }

  /** A retry rewrites every byte, because a failed sync may have dropped the dirty pages. */
  private void writeAndSync(ByteBuffer output, int startOffset) throws IOException {
    usedBytes = startOffset;
    while (output.hasRemaining()) {
      // In slices, because the JDK copies a heap buffer to a direct one that it keeps per thread.
      ByteBuffer slice =
          output.slice(output.position(), Math.min(output.remaining(), BUFFER_BYTES));
      int writtenBytes = channel.write(slice, usedBytes);
      output.position(output.position() + writtenBytes);
      usedBytes += writtenBytes;
    }
    channel.force(false);
  }

  /** Requires that the segment has its name, since recovery ignores it until then. */
  private void recordLogEnd() {
    logEnd = createPosition(header.sequence(), usedBytes);
    identity.recordLogEnd(logEnd);
  }

  /** Starts the segment of {@code header}, in the preallocated spare file if that is ready. */
  private void startSegment() throws IOException {
    isPreallocated = spare.getNow(false);
    Path file = directory.resolve(isPreallocated ? "spare" : "new");
    if (!isPreallocated) {
      FullDisk.retryWrite(() -> Files.write(file, new byte[0]));
    }
    FullDisk.retryWrite(() -> channel = FileChannel.open(file, WRITE));
    usedBytes = 0;
    writeBatch(stateRecords.get());
    DurableFiles.movePath(file, SegmentHeader.getPath(directory, header.sequence()));
    recordLogEnd();
    FullDisk.retryWrite(() -> openReader(header.sequence()));
    if (isPreallocated || (spare.isDone() && !spare.join())) {
      spare =
          CompletableFuture.supplyAsync(
              this::createSpareWithRetries,
              task -> Thread.ofPlatform().daemon().name("raft-preallocate").start(task));
    }
  }

  /** Returns false if the log is closed first. A retry leaves a segment's space to other writes. */
  private boolean createSpareWithRetries() {
    boolean isCreated = createSpare(Level.WARN);
    while (!isCreated
        && !closed
            .copy()
            .completeOnTimeout(false, SPARE_RETRY_INTERVAL_SECONDS, TimeUnit.SECONDS)
            .join()) {
      isCreated =
          directory.toFile().getUsableSpace() >= 2L * segmentBytes && createSpare(Level.DEBUG);
    }
    return isCreated;
  }

  /** Writes zeros, so that a later fdatasync of this file has no file metadata to commit. */
  private boolean createSpare(Level failureLevel) {
    byte[] zeros = new byte[Math.min(segmentBytes, BUFFER_BYTES / 4)];
    try (var file = new RandomAccessFile(directory.resolve("spare").toFile(), "rw")) {
      file.setLength(0);
      for (int offset = 0; offset < segmentBytes; offset += zeros.length) {
        file.write(zeros);
        // Small flushes, so that a commit never waits behind a large one.
        file.getFD().sync();
      }
      return true;
    } catch (IOException e) {
      LOG.atLevel(failureLevel)
          .log("Cannot preallocate a log segment in {}: {}", directory, e.toString());
      return false;
    }
  }

  private void openReader(long sequence) throws IOException {
    readers.put(
        sequence, new RandomAccessFile(SegmentHeader.getPath(directory, sequence).toFile(), "r"));
  }

  LogRecord readRecord(long position, int size) throws IOException {
    RandomAccessFile reader = Objects.requireNonNull(readers.get(getSequence(position)));
    byte[] bytes = new byte[size];
    int offset = (int) position;
    try {
      synchronized (reader) {
        reader.seek(offset);
        reader.readFully(bytes);
      }
    } catch (IOException e) {
      recordDamage(getSequence(position));
      throw new CorruptLogException(
          "cannot read the record at " + describePosition(position) + ": " + e);
    }
    LogRecord record = LogRecord.decodeFrom(ByteBuffer.wrap(bytes));
    if (record == null) {
      recordDamage(getSequence(position));
      throw new CorruptLogException(
          "the record at " + describePosition(position) + " has a wrong checksum");
    }
    return record;
  }

  /** Reads the segment {@code sequence} again, and records it if it is damaged. */
  void verifySegment(long sequence) throws IOException {
    if (Files.notExists(SegmentHeader.getPath(directory, sequence))
        && readers.containsKey(sequence)) {
      recordDamage(sequence);
      return;
    }
    long end = logEnd;
    int size = (int) end;
    if (sequence < getSequence(end)) {
      SegmentHeader next = SegmentFiles.readHeader(SegmentHeader.getPath(directory, sequence + 1));
      if (next == null) {
        recordDamage(sequence + 1);
        return;
      }
      size = next.previousSize();
    }
    if (!SegmentFiles.isIntact(SegmentHeader.getPath(directory, sequence), size)) {
      recordDamage(sequence);
    }
  }

  private void recordDamage(long sequence) {
    if (damagedSequence.getAndAccumulate(sequence, Math::max) < sequence) {
      LOG.error("{} is damaged, and is being replaced", SegmentHeader.getPath(directory, sequence));
    }
  }

  /** Returns the newest existing segment that is known to be damaged, or 0. */
  long getDamagedSequence() {
    long sequence = damagedSequence.get();
    return sequence >= getFirstSequence() ? sequence : 0;
  }

  private String describePosition(long position) {
    return "offset "
        + (int) position
        + " of "
        + SegmentHeader.getPath(directory, getSequence(position));
  }

  long getFirstSequence() {
    return readers.firstKey();
  }

  long getLastSequence() {
    return readers.lastKey();
  }

  /** Deletes the oldest segment, which must not be the newest. */
  void deleteFirstSegment() throws IOException {
    long sequence = getFirstSequence();
    Objects.requireNonNull(readers.remove(sequence)).close();
    Files.deleteIfExists(SegmentHeader.getPath(directory, sequence));
    // Otherwise a power loss could restore this segment without its successor, which is damage.
    DurableFiles.syncPath(directory);
  }

  /** No append may be in progress. */
  @Override
  public void close() throws IOException {
    failure = new IOException("the log in " + directory + " is closed");
    closed.complete(true);
    spare.join();
    channel.close();
    for (RandomAccessFile reader : readers.values()) {
      reader.close();
    }
  }
}
