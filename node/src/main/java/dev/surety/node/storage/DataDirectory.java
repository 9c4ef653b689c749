package dev.surety.node.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Properties;
import java.util.Set;

/** A node's data directory, locked, and checked for its format and its owner. */
public final class DataDirectory implements AutoCloseable {
  private static final String FORMAT_VERSION = "1";
  private static final String IDENTITY_FILE = "node.properties";
  private static final String LOCK_FILE = "lock";

  /** What a new directory may have: a mount point's entry, and leftovers of a first start. */
  private static final Set<String> IGNORED_NAMES =
      Set.of("lost+found", LOCK_FILE, IDENTITY_FILE + ".tmp");

  private final Path root;
  private final FileChannel lockChannel;

  private DataDirectory(Path root, FileChannel lockChannel) {
    this.root = root;
    this.lockChannel = lockChannel;
  }

  /** Creates the directory if it is absent or empty. */
  public static DataDirectory open(Path path, String nodeId) throws IOException {
    Path root = path.toAbsolutePath();
    try {
      DurableFiles.createDirectories(root);
      checkContents(root);
      FileChannel channel =
          FileChannel.open(
              root.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      try {
        acquireLock(root, channel);
        checkIdentity(root, nodeId);
        Files.createDirectories(root.resolve("state"));
        return new DataDirectory(root, channel);
      } catch (IOException e) {
        channel.close();
        throw e;
      }
    } catch (FileSystemException e) {
      throw new IOException("Cannot use " + root + " as the data directory: " + e, e);
    }
  }

  public Path getRoot() {
    return root;
  }

  public Path getRaftDirectory() {
    return root.resolve("raft");
  }

  public Path getStateDirectory(String groupName) {
    return root.resolve("state").resolve(groupName);
  }

  /** Returns the file with this node's copy of the cluster's metadata. */
  public Path getMetadataFile() {
    return root.resolve("metadata");
  }

  /** Returns the file that exists from the start of a forced recovery to the next normal start. */
  public Path getRecoveryFile() {
    return root.resolve("recovery");
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private static void checkContents(Path root) throws IOException {
    if (Files.exists(root.resolve(IDENTITY_FILE))) {
      return;
    }
    for (Path file : DurableFiles.listDirectory(root)) {
      if (!IGNORED_NAMES.contains(file.getFileName().toString())) {
        throw new IOException(
            "The data directory %s contains %s but no %s, so it is not a node's; use an empty one"
                .formatted(root, file.getFileName(), IDENTITY_FILE));
      }
    }
  }

  private static void acquireLock(Path root, FileChannel channel) throws IOException {
    String message = "The data directory " + root + " is in use by another node";
    try {
      if (channel.tryLock() == null) {
        throw new IOException(message);
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException(message, e);
    }
  }

  private static void checkIdentity(Path root, String nodeId) throws IOException {
    Path file = root.resolve(IDENTITY_FILE);
    if (!Files.exists(file)) {
      String content = "format_version=" + FORMAT_VERSION + "\nnode_id=" + nodeId + "\n";
      DurableFiles.writeFile(file, content.getBytes(ISO_8859_1));
      return;
    }
    var identity = new Properties();
    identity.load(new StringReader(Files.readString(file, ISO_8859_1)));
    if (!FORMAT_VERSION.equals(identity.getProperty("format_version"))) {
      throw new IOException(
          "%s has format_version %s, but this release reads only version %s"
              .formatted(file, identity.getProperty("format_version"), FORMAT_VERSION));
    }
    if (!nodeId.equals(identity.getProperty("node_id"))) {
      throw new IOException(
          "The data directory %s belongs to node '%s', not to '%s'"
              .formatted(root, identity.getProperty("node_id"), nodeId));
    }
  }
}
