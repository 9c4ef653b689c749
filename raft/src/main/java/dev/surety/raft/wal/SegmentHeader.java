package dev.surety.raft.wal;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The start of a segment file. Batches follow it, each written with one write and one fdatasync:
 * the size of its records, a marker, and the records.
 *
 * @param previousSize the used bytes of the previous segment, so that its truncation is detected
 * @param salt random, so that no payload can imitate a batch marker
 */
record SegmentHeader(long sequence, int previousSize, long salt) {
  static final int BYTES = 24;
  static final int BATCH_HEADER_BYTES = Integer.BYTES + Long.BYTES;
  static final String FILE_SUFFIX = ".wal";

  static Path getPath(Path directory, long sequence) {
    return directory.resolve(String.format(Locale.ROOT, "%010d", sequence) + FILE_SUFFIX);
  }

  long computeBatchMarker(int offset, int size) {
    return salt ^ ((long) offset << Integer.SIZE | Integer.toUnsignedLong(size));
  }

  boolean hasBatchMarker(ByteBuffer segment, int offset) {
    return offset <= segment.limit() - BATCH_HEADER_BYTES
        && segment.getLong(offset + Integer.BYTES)
            == computeBatchMarker(offset, segment.getInt(offset));
  }

  /** Returns the records of the batch at {@code offset}, or null if any is invalid. */
  @Nullable List<LogRecord> decodeBatch(ByteBuffer segment, int offset) {
    int start = offset + BATCH_HEADER_BYTES;
    if (!hasBatchMarker(segment, offset) || segment.getInt(offset) > segment.limit() - start) {
      return null;
    }
    ByteBuffer batch = segment.slice(start, segment.getInt(offset));
    List<LogRecord> records = new ArrayList<>();
    while (batch.hasRemaining()) {
      LogRecord record = LogRecord.decodeFrom(batch);
      if (record == null) {
        return null;
      }
      records.add(record);
    }
    return records;
  }

  void encodeTo(ByteBuffer output) {
    output.putLong(sequence).putInt(previousSize).putLong(salt);
    output.putInt(LogRecord.computeChecksum(output.slice(0, BYTES - Integer.BYTES)));
  }

  /** Returns null if {@code segment} does not start with a valid header. */
  static @Nullable SegmentHeader decodeFrom(ByteBuffer segment) {
    int checksumOffset = BYTES - Integer.BYTES;
    if (segment.limit() < BYTES
        || segment.getInt(checksumOffset)
            != LogRecord.computeChecksum(segment.slice(0, checksumOffset))) {
      return null;
    }
    ByteBuffer input = segment.duplicate();
    return new SegmentHeader(input.getLong(), input.getInt(), input.getLong());
  }
}
