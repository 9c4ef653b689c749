package dev.surety.raft.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A file that keeps blocks allocated, so that a start can write a new file on a full disk. */
final class SpareFile {
  static final int BLOCK_BYTES = 4096;

  private SpareFile() {}

  /** Does nothing if {@code file} can take {@code byteCount}. On a full disk it stays unusable. */
  static void allocateFile(Path file, int byteCount) throws IOException {
    if (!isUsable(file, byteCount)) {
      Files.deleteIfExists(file);
      byte[] zeros = new byte[byteCount + byteCount / 4];
      FullDisk.tryWrite(() -> DurableFiles.syncPath(Files.write(file, zeros)));
    }
  }

  /** A copy made of hard links shares the file, so neither directory may write it. */
  static boolean isUsable(Path file, int byteCount) throws IOException {
    return Files.exists(file)
        && Files.size(file) >= byteCount
        && Files.getAttribute(file, "unix:nlink").equals(1);
  }

  /** Unlinks {@code file} if a copy made of hard links shares it, and may have put it to use. */
  static void deleteIfShared(Path file) throws IOException {
    if (Files.isRegularFile(file) && !isUsable(file, 0)) {
      Files.delete(file);
    }
  }

  /** Replaces the content of {@code file}, and releases no block before that. */
  static void overwriteFile(Path file, byte[] content) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      for (int offset = 0; offset < content.length; ) {
        // In slices, because the JDK copies a heap buffer to a direct one that it keeps per thread.
        int length = Math.min(BLOCK_BYTES, content.length - offset);
        offset += channel.write(ByteBuffer.wrap(content, offset, length), offset);
      }
      channel.truncate(content.length);
    }
  }
}
