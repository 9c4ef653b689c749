package dev.surety.node.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An unlinked file for bytes that may be lost. It is created by the first write, and never synced.
 * All I/O runs on one thread, in the order of the calls.
 */
public final class SpoolFile implements AutoCloseable {
  /** A write fails unless it leaves this much space, and as much again as the file has. */
  private static final long MIN_FREE_BYTES = 2L << 30;

  private static final long MAX_FILE_BYTES = 1L << 30;

  /** Small enough that no array is humongous. */
  private static final int BLOCK_BYTES = 256 << 10;

  /** The result of one write. */
  public interface Extent {
    /** Fails if the file is closed or the bytes have changed. */
    CompletableFuture<ByteString> readBytes();
  }

  private final Path path;
  private final Executor thread;
  private final long minFreeBytes;

  // These belong to the thread.
  private @Nullable RandomAccessFile file;
  private long endPosition;

  /** The file has the name {@code path} only while it is being opened. */
  public SpoolFile(Path path, Executor thread) {
    this(path, thread, MIN_FREE_BYTES);
  }

  public SpoolFile(Path path, Executor thread, long minFreeBytes) {
    this.path = path;
    this.thread = thread;
    this.minFreeBytes = minFreeBytes;
  }

  public CompletableFuture<Extent> appendBytes(ByteString bytes) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return writeExtent(bytes);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        thread);
  }

  /** No write may follow. */
  @Override
  public void close() {
    var _ =
        CompletableFuture.runAsync(
            () -> {
              try {
                if (file != null) {
                  file.close();
                }
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            thread);
  }

  private Extent writeExtent(ByteString bytes) throws IOException {
    int size = bytes.size();
    if (endPosition + size > MAX_FILE_BYTES) {
      throw new IOException(path + " would exceed " + MAX_FILE_BYTES + " bytes");
    }
    long usableBytes = Objects.requireNonNull(path.getParent()).toFile().getUsableSpace();
    if (usableBytes - size - endPosition < minFreeBytes) {
      throw new IOException("Only " + usableBytes + " bytes are free for " + path);
    }
    if (file == null) {
      file = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
    }
    RandomAccessFile opened = file;
    long position = endPosition;
    var checksum = new CRC32C();
    opened.seek(position);
    byte[] block = new byte[Math.min(size, BLOCK_BYTES)];
    for (int offset = 0; offset < size; offset += BLOCK_BYTES) {
      int length = Math.min(BLOCK_BYTES, size - offset);
      bytes.substring(offset, offset + length).copyTo(block, 0);
      checksum.update(block, 0, length);
      opened.write(block, 0, length);
    }
    endPosition += size;
    return () ->
        CompletableFuture.supplyAsync(
            () -> readExtent(opened, position, size, checksum.getValue()), thread);
  }

  private ByteString readExtent(
      RandomAccessFile opened, long position, int size, long expectedChecksum) {
    List<ByteString> blocks = new ArrayList<>();
    var checksum = new CRC32C();
    try {
      opened.seek(position);
      for (int offset = 0; offset < size; offset += BLOCK_BYTES) {
        byte[] block = new byte[Math.min(BLOCK_BYTES, size - offset)];
        opened.readFully(block);
        checksum.update(block);
        blocks.add(UnsafeByteOperations.unsafeWrap(block));
      }
      if (checksum.getValue() != expectedChecksum) {
        throw new IOException("Wrong checksum at position " + position + " of " + path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteString.copyFrom(blocks);
  }
}
