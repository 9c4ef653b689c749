package dev.surety.raft.wal;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds and verifies the segment files of a write-ahead log. */
final class SegmentFiles {
  private static final String SUFFIX = Pattern.quote(SegmentHeader.FILE_SUFFIX);
  private static final Pattern NAME = Pattern.compile("[0-9]{10}" + SUFFIX);

  /** An earlier release used the digits of the locale, which this one may be unable to decode. */
  private static final Pattern LOCALIZED_NAME = Pattern.compile("[^\\p{ASCII}]+" + SUFFIX);

  private SegmentFiles() {}

  /** Returns the segments in order, after giving each the name of the sequence in its header. */
  static List<Path> listSegments(Path directory) throws IOException {
    for (Path file : DurableFiles.listDirectory(directory)) {
      SegmentHeader header = hasName(file, LOCALIZED_NAME) ? readHeader(file) : null;
      if (header != null && Files.notExists(SegmentHeader.getPath(directory, header.sequence()))) {
        DurableFiles.movePath(file, SegmentHeader.getPath(directory, header.sequence()));
      }
    }
    return DurableFiles.listDirectory(directory).stream()
        .filter(file -> hasName(file, NAME) || hasName(file, LOCALIZED_NAME))
        .toList();
  }

  /** Returns null if the header of {@code file} is invalid or unreadable. */
  static @Nullable SegmentHeader readHeader(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return SegmentHeader.decodeFrom(ByteBuffer.wrap(input.readNBytes(SegmentHeader.BYTES)));
    } catch (IOException e) {
      if (DurableFiles.isReadFailure(e)) {
        return null;
      }
      throw e;
    }
  }

  /** Returns whether the first {@code usedBytes} of {@code file} are a header and valid batches. */
  static boolean isIntact(Path file, int usedBytes) throws IOException {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      ByteBuffer segment = arena.allocate(usedBytes).asByteBuffer();
      while (channel.read(segment) > 0) {}
      SegmentHeader header = SegmentHeader.decodeFrom(segment.flip());
      int offset = SegmentHeader.BYTES;
      while (header != null && header.decodeBatch(segment, offset) != null) {
        offset += SegmentHeader.BATCH_HEADER_BYTES + segment.getInt(offset);
      }
      return offset == usedBytes;
    } catch (IOException e) {
      if (DurableFiles.isReadFailure(e)) {
        return false;
      }
      throw e;
    }
  }

  private static boolean hasName(Path file, Pattern pattern) {
    return pattern.matcher(file.getFileName().toString()).matches();
  }
}
