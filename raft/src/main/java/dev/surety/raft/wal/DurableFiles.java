package dev.surety.raft.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** File operations that survive a power loss. Those that need space wait for it. */
public final class DurableFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DurableFiles.class);

  private DurableFiles() {}

  /** Flushes a file's content, or a directory's list of names. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  public static Path createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = createDirectories(getParent(directory));
      FullDisk.retryWrite(() -> Files.createDirectories(directory));
      FullDisk.retryWrite(() -> syncPath(parent));
    }
    return directory;
  }

  public static void movePath(Path source, Path target) throws IOException {
    FullDisk.retryWrite(() -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
    FullDisk.retryWrite(() -> syncPath(getParent(target)));
  }

  /** Replaces {@code file} atomically. */
  public static void writeFile(Path file, byte[] content) throws IOException {
    FullDisk.retryWrite(() -> writeTemporaryFile(file, content));
    movePath(getTemporaryFile(file), file);
  }

  /** Like {@link #writeChecksummedFile}, but returns false if {@code body} does not fit. */
  public static boolean tryWriteChecksummedFile(Path file, byte[] body) throws IOException {
    boolean isWritten = FullDisk.tryWrite(() -> writeTemporaryFile(file, prependChecksum(body)));
    if (isWritten) {
      movePath(getTemporaryFile(file), file);
    }
    return isWritten;
  }

  private static void writeTemporaryFile(Path file, byte[] content) throws IOException {
    syncPath(Files.write(getTemporaryFile(file), content));
  }

  /** Returns the file that an interrupted or failed write of {@code file} leaves. */
  public static Path getTemporaryFile(Path file) {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  /** Replaces {@code file} atomically with the CRC-32C of {@code body}, followed by it. */
  public static void writeChecksummedFile(Path file, byte[] body) throws IOException {
    writeFile(file, prependChecksum(body));
  }

  static byte[] prependChecksum(byte[] body) {
    ByteBuffer content = ByteBuffer.allocate(Integer.BYTES + body.length);
    return content.putInt(LogRecord.computeChecksum(ByteBuffer.wrap(body))).put(body).array();
  }

  /** Returns whether a file was opened and could not be read, which counts as damage. */
  public static boolean isReadFailure(IOException failure) {
    return !(failure instanceof FileSystemException
        || failure instanceof ClosedByInterruptException);
  }

  /**
   * Returns the content of {@code file}, or null after a {@linkplain #isReadFailure read failure}.
   */
  public static byte @Nullable [] tryReadFile(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      if (!isReadFailure(e)) {
        throw e;
      }
      LOG.error("Cannot read {}: {}", file, e.getMessage());
      return null;
    }
  }

  /** Returns the body of a checksummed file, or null if it is empty, unreadable or invalid. */
  public static @Nullable ByteBuffer readChecksummedFile(Path file) throws IOException {
    byte[] bytes = tryReadFile(file);
    return bytes == null ? null : verifyChecksum(bytes);
  }

  /** Returns the body in the {@code bytes} of a checksummed file, or null if they are invalid. */
  public static @Nullable ByteBuffer verifyChecksum(byte[] bytes) {
    ByteBuffer content = ByteBuffer.wrap(bytes);
    boolean valid =
        content.remaining() > Integer.BYTES
            && content.getInt() == LogRecord.computeChecksum(content.duplicate());
    return valid ? content : null;
  }

  /** Returns the sorted children of {@code directory}, or none if it does not exist. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.sorted().toList();
    } catch (NoSuchFileException | NotDirectoryException e) {
      return List.of();
    }
  }

  public static void deleteRecursively(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      for (Path child : listDirectory(path)) {
        deleteRecursively(child);
      }
    }
    Files.deleteIfExists(path);
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
