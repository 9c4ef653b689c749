package dev.surety.node.storage;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** File operations that are atomic and durable across a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  public static void replaceFile(Path file, byte[] content) throws IOException {
    Path temporary = addSuffix(file, ".new");
    Files.write(temporary, content);
    syncPath(temporary);
    renamePath(temporary, file);
  }

  /** Writes {@code message} behind its CRC-32C. */
  public static void writeMessage(Path file, MessageLite message) throws IOException {
    byte[] bytes = message.toByteArray();
    ByteBuffer content = ByteBuffer.allocate(Integer.BYTES + bytes.length);
    replaceFile(file, content.putInt(computeChecksum(ByteBuffer.wrap(bytes))).put(bytes).array());
  }

  /** Throws {@link CorruptStateException} if the checksum does not match. */
  public static <T> T readMessage(Path file, Parser<T> parser) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    if (content.remaining() <= Integer.BYTES
        || content.getInt() != computeChecksum(content.duplicate())) {
      throw new CorruptStateException("The checksum of " + file + " does not match", null);
    }
    return parser.parseFrom(content);
  }

  /** Renames {@code directory} first, so that a crash leaves all of it or none. */
  public static void deleteDirectory(Path directory) throws IOException {
    Path deleted = addSuffix(directory, ".deleted");
    deleteTree(deleted);
    if (Files.exists(directory)) {
      renamePath(directory, deleted);
      deleteTree(deleted);
    }
  }

  static void renamePath(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(target.resolveSibling("."));
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  static Path addSuffix(Path path, String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  private static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
