package dev.surety.harness.digest;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap hash table from a non-zero digest to a row of longs. An insertion invalidates row
 * handles and must not overlap any other call. Distinct rows can be read and written concurrently.
 */
public final class DigestTable implements AutoCloseable {
  public static final long NO_ROW = -1;

  private final int rowWidth;
  private final @Nullable Path directory;
  private Arena arena = Arena.ofShared();
  private MemorySegment cells;
  private long capacity = 1 << 12;
  private long rowCount;

  /**
   * @param directory where to map a temporary file that holds the rows; null for native memory
   */
  public DigestTable(int columnCount, @Nullable Path directory) {
    this.rowWidth = columnCount + 1;
    this.directory = directory;
    this.cells = allocate(arena, capacity * rowWidth * Long.BYTES, directory);
  }

  /** Returns the row of {@code digest}, or {@link #NO_ROW}. */
  public long findRow(long digest) {
    long row = probe(digest);
    return getDigest(row) == 0 ? NO_ROW : row;
  }

  /** Returns a new row of zeros, or {@link #NO_ROW} if {@code digest} already has a row. */
  public long insertRow(long digest) {
    if (rowCount >= capacity / 4 * 3) {
      doubleCapacity();
    }
    long row = probe(digest);
    if (getDigest(row) != 0) {
      return NO_ROW;
    }
    cells.setAtIndex(JAVA_LONG, row, digest);
    rowCount++;
    return row;
  }

  public long get(long row, int column) {
    return cells.getAtIndex(JAVA_LONG, row + 1 + column);
  }

  public void set(long row, int column, long value) {
    cells.setAtIndex(JAVA_LONG, row + 1 + column, value);
  }

  public void forEachRow(LongConsumer action) {
    for (long row = 0; row < capacity * rowWidth; row += rowWidth) {
      if (getDigest(row) != 0) {
        action.accept(row);
      }
    }
  }

  @Override
  public void close() {
    arena.close();
  }

  private long getDigest(long row) {
    return cells.getAtIndex(JAVA_LONG, row);
  }

  private long probe(long digest) {
    for (long slot = digest & (capacity - 1); ; slot = (slot + 1) & (capacity - 1)) {
      long found = getDigest(slot * rowWidth);
      if (found == 0 || found == digest) {
        return slot * rowWidth;
      }
    }
  }

  private void doubleCapacity() {
    MemorySegment oldCells = cells;
    Arena oldArena = arena;
    capacity *= 2;
    arena = Arena.ofShared();
    cells = allocate(arena, oldCells.byteSize() * 2, directory);
    long rowBytes = (long) rowWidth * Long.BYTES;
    for (long position = 0; position < oldCells.byteSize(); position += rowBytes) {
      long digest = oldCells.get(JAVA_LONG, position);
      if (digest != 0) {
        MemorySegment.copy(oldCells, position, cells, probe(digest) * Long.BYTES, rowBytes);
      }
    }
    oldArena.close();
  }

  private static MemorySegment allocate(Arena arena, long byteCount, @Nullable Path directory) {
    if (directory == null) {
      return arena.allocate(byteCount, Long.BYTES);
    }
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile(directory, "table", ".bin"), READ, WRITE, DELETE_ON_CLOSE)) {
      return file.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
