package dev.surety.node.storage;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.protocol.SharedProviders;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Files with a checksum, and directories that are deleted atomically. */
public final class StorageFiles {
  private StorageFiles() {}

  /** Writes {@code message} behind its CRC-32C. */
  public static void writeMessage(Path file, MessageLite message) throws IOException {
    DurableFiles.writeChecksummedFile(file, message.toByteArray());
  }

  /** Throws {@link CorruptStateException} if the checksum does not match. */
  public static <T> T readMessage(Path file, Parser<T> parser) throws IOException {
    ByteBuffer content = DurableFiles.readChecksummedFile(file);
    if (content == null) {
      throw new CorruptStateException("The checksum of " + file + " does not match", null);
    }
    return SharedProviders.parseMessage(parser, UnsafeByteOperations.unsafeWrap(content));
  }

  /** Renames {@code directory} first, so that a crash leaves all of it or none. */
  public static void deleteDirectory(Path directory) throws IOException {
    Path deleted = addSuffix(directory, ".deleted");
    DurableFiles.deleteRecursively(deleted);
    if (Files.exists(directory)) {
      DurableFiles.movePath(directory, deleted);
      DurableFiles.deleteRecursively(deleted);
    }
  }

  /** Whether neither {@code directory} nor an unfinished deletion of it exists. */
  public static boolean isDeleted(Path directory) {
    return !Files.exists(directory) && !Files.exists(addSuffix(directory, ".deleted"));
  }

  /** Deletes the database that was set aside from {@code directory}, if there is one. */
  public static void deleteSetAside(Path directory) throws IOException {
    deleteDirectory(addSuffix(directory, ".corrupt"));
  }

  static Path addSuffix(Path path, String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }
}
