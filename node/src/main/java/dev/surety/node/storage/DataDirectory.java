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
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory, locked, and checked for its format and its owner. */
public final class DataDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  private static final String FORMAT_VERSION = "2";

  /** Version 2 only adds to version 1, so the migration changes nothing but the identity files. */
  private static final List<String> READABLE_VERSIONS = List.of("1", FORMAT_VERSION);

  private static final String IDENTITY_FILE = "node.properties";
  private static final String IDENTITY_COPY_FILE = IDENTITY_FILE + ".copy";
  private static final String LOCK_FILE = "lock";

  /** Another release's identity file, which is never taken for a corrupt one. */
  private static final Pattern OTHER_FORMAT =
      Pattern.compile(
          "(?m)^format_version=(?!(" + String.join("|", READABLE_VERSIONS) + ")$)\\d+$");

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
        denyOtherUsers(root);
        deleteLeftovers(Files.createDirectories(root.resolve("state")));
        return new DataDirectory(root, channel);
      } catch (IOException e) {
        channel.close();
        throw e;
      }
    } catch (FileSystemException e) {
      throw new IOException("Cannot use " + root + " as the data directory: " + e, e);
    }
  }

  public Path getEvidenceFile() {
    return root.resolve("evidence");
  }

  /** Has the snapshots that are on their way to or from the archive. */
  public Path getTransferDirectory() {
    return root.resolve("transfer");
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

  /** Returns the file that exists once the archive has shown this directory to be obsolete. */
  public Path getVerdictFile() {
    return root.resolve("obsolete");
  }

  /** Returns the file that records which erasures have left the log. */
  public Path getPurgeFile() {
    return root.resolve("purged");
  }

  /** Returns the file with the last confirmed time. */
  public Path getClockFile() {
    return root.resolve("clock");
  }

  /** Returns the file that records the latest process, and the earlier ones that have exited. */
  public Path getProcessFile() {
    return root.resolve("process");
  }

  /** Returns the device and inode of the lock file, or null if the file system has none. */
  public @Nullable Object readLockFileKey() throws IOException {
    return Files.readAttributes(root.resolve(LOCK_FILE), BasicFileAttributes.class).fileKey();
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  /** What a crash has left of a database can have data that is erased later. */
  private static void deleteLeftovers(Path stateDirectory) throws IOException {
    for (Path path : DurableFiles.listDirectory(stateDirectory)) {
      if (path.getFileName().toString().matches(".*\\.(deleted|new|checkpoint|spool)")) {
        DurableFiles.deleteRecursively(path);
      }
    }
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

  /** The files hold every event. The group keeps its access, which volumes and backups rely on. */
  private static void denyOtherUsers(Path root) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(root);
    if (permissions.removeAll(
        EnumSet.of(
            PosixFilePermission.OTHERS_READ,
            PosixFilePermission.OTHERS_WRITE,
            PosixFilePermission.OTHERS_EXECUTE))) {
      try {
        Files.setPosixFilePermissions(root, permissions);
      } catch (FileSystemException e) {
        LOG.warn(
            "Every user can read {}, and only its owner can change that: {}", root, e.toString());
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
    Path copy = root.resolve(IDENTITY_COPY_FILE);
    String content = formatIdentity(FORMAT_VERSION, nodeId);
    boolean hasIntactCopy = false;
    for (String version : READABLE_VERSIONS) {
      hasIntactCopy |= hasContent(copy, formatIdentity(version, nodeId));
    }
    if (Files.exists(file) && (!hasIntactCopy || OTHER_FORMAT.matcher(readIdentity(file)).find())) {
      requireIdentity(root, file, nodeId);
    }
    // Creates or migrates both files, or repairs a corrupt one now that the other has shown the
    // owner.
    for (Path path : List.of(file, copy)) {
      if (!hasContent(path, content)) {
        DurableFiles.writeFile(path, content.getBytes(ISO_8859_1));
      }
    }
  }

  private static String formatIdentity(String version, String nodeId) {
    return "format_version=" + version + "\nnode_id=" + nodeId + "\n";
  }

  private static boolean hasContent(Path file, String content) throws IOException {
    return Files.exists(file) && readIdentity(file).equals(content);
  }

  /** An unreadable file is empty, and thereby corrupt. */
  private static String readIdentity(Path file) throws IOException {
    return new String(
        Objects.requireNonNullElse(DurableFiles.tryReadFile(file), new byte[0]), ISO_8859_1);
  }

  private static void requireIdentity(Path root, Path file, String nodeId) throws IOException {
    var identity = new Properties();
    identity.load(new StringReader(readIdentity(file)));
    if (identity.isEmpty()) {
      throw new IOException(file + " is empty or unreadable, and has no intact copy");
    }
    if (!READABLE_VERSIONS.contains(identity.getProperty("format_version", ""))) {
      throw new IOException(
          "%s has format_version %s, but this release reads only versions up to %s"
              .formatted(file, identity.getProperty("format_version"), FORMAT_VERSION));
    }
    if (!nodeId.equals(identity.getProperty("node_id"))) {
      throw new IOException(
          "The data directory %s belongs to node '%s', not to '%s'"
              .formatted(root, identity.getProperty("node_id"), nodeId));
    }
  }
}
