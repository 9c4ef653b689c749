package dev.surety.raft.wal;

import java.nio.ByteBuffer;
import java.nio.file.Path;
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
    return directory.resolve("%010d".formatted(sequence) + FILE_SUFFIX);
  }

  long computeBatchMarker(int offset, int size) {
    return salt ^ ((long) offset << Integer.SIZE | Integer.toUnsignedLong(size));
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
