package dev.surety.archive.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file for each object. A file is written and synced under a temporary name, and then linked to
 * its key, which is atomic and fails if the key exists, also between processes.
 */
public final class DirectoryStore implements ObjectStore {
  private static final Duration TEMPORARY_FILE_LIFETIME = Duration.ofDays(1);
  private static final Duration WRITE_GRACE_PERIOD = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_LINK_ATTEMPT_COUNT = 10;
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryStore.class);

  /** The objects hold every event. Nodes with different user ids share them through the group. */
  private static final FileAttribute<?> FILE_PERMISSIONS =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-rw----"));

  private final Path root;
  private final Path temporaryDirectory;
  private final AtomicBoolean isPrepared = new AtomicBoolean();

  public DirectoryStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
    this.temporaryDirectory = this.root.resolve("tmp");
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    Path file = resolveKey(key);
    prepareRoot();
    Path temporaryFile = temporaryDirectory.resolve(UUID.randomUUID().toString());
    try {
      syncPath(Files.write(Files.createFile(temporaryFile, FILE_PERMISSIONS), content));
      boolean isCreated = linkFile(file, temporaryFile);
      // Also for an existing file or directory, whose creator may not have synced it yet.
      syncAncestors(file);
      return isCreated;
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /**
   * Creates the root only once. If it vanishes later, as with an unmounted volume, writes fail
   * instead of starting a second archive.
   */
  private void prepareRoot() throws IOException {
    if (isPrepared.get()) {
      return;
    }
    Path existingAncestor = root;
    while (!Files.exists(existingAncestor)) {
      existingAncestor = getParent(existingAncestor);
    }
    Files.createDirectories(temporaryDirectory);
    denyOtherUsers();
    for (Path path = root; !path.equals(existingAncestor); path = getParent(path)) {
      syncPath(getParent(path));
    }
    Instant expiryTime = Instant.now().minus(TEMPORARY_FILE_LIFETIME);
    for (String name : listNames("tmp/")) {
      Path file = temporaryDirectory.resolve(name);
      try {
        if (isUuid(name) && Files.getLastModifiedTime(file).toInstant().isBefore(expiryTime)) {
          Files.delete(file);
        }
      } catch (NoSuchFileException _) {
        // Its writer has finished.
      }
    }
    isPrepared.set(true);
  }

  /** Also protects the files of earlier releases, which have the default permissions. */
  private void denyOtherUsers() throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(root);
    if (permissions.removeAll(PosixFilePermissions.fromString("------rwx"))) {
      try {
        Files.setPosixFilePermissions(root, permissions);
      } catch (FileSystemException e) {
        LOG.warn(
            "Every user can enter {}, and only its owner can change that: {}", root, e.toString());
      }
    }
  }

  /** First gives the writers of the current temporary files time to finish. */
  @Override
  public void deletePartialWrites() throws IOException {
    List<Path> files =
        listNames("tmp/").stream()
            .filter(DirectoryStore::isUuid)
            .map(temporaryDirectory::resolve)
            .toList();
    long endNs = System.nanoTime() + WRITE_GRACE_PERIOD.toNanos();
    for (Path file : files) {
      while (Files.exists(file) && System.nanoTime() - endNs < 0) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
      if (Files.deleteIfExists(file)) {
        syncPath(temporaryDirectory);
      }
    }
  }

  private static boolean isUuid(String name) {
    return name.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  }

  private static boolean linkFile(Path file, Path temporaryFile) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        Files.createLink(file, temporaryFile);
        return true;
      } catch (FileAlreadyExistsException e) {
        return false;
      } catch (NoSuchFileException e) {
        if (attemptCount == MAX_LINK_ATTEMPT_COUNT) {
          throw e;
        }
        createParents(file);
      }
    }
  }

  private static void createParents(Path file) throws IOException {
    try {
      Files.createDirectories(getParent(file));
    } catch (NoSuchFileException | FileAlreadyExistsException _) {
      // A concurrent deletion removed an empty directory. The caller retries.
    }
  }

  @Override
  public byte @Nullable [] getObject(String key) throws IOException {
    Path file = resolveKey(key);
    byte[] content;
    try {
      content = Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      return null;
    }
    // A link is visible before it is durable, and the caller may rely on what it has read.
    syncAncestors(file);
    return content;
  }

  @Override
  public List<String> listNames(String prefix) throws IOException {
    try (Stream<Path> children = Files.list(resolveKey(prefix))) {
      return children
          .map(child -> child.getFileName() + (Files.isDirectory(child) ? "/" : ""))
          .toList();
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw new IOException("cannot list " + resolveKey(prefix), e);
    }
  }

  @Override
  public void deleteObject(String key) throws IOException {
    try {
      for (Path path = resolveKey(key); !path.equals(root); path = getParent(path)) {
        Files.deleteIfExists(path);
      }
    } catch (DirectoryNotEmptyException _) {
      // Only empty ancestors are removed.
    }
  }

  private void syncAncestors(Path file) throws IOException {
    for (Path path = file; !path.equals(root); path = getParent(path)) {
      try {
        syncPath(getParent(path));
      } catch (NoSuchFileException _) {
        // The object has been deleted since.
      }
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private Path resolveKey(String key) {
    Path path = root.resolve(key).normalize();
    if (!path.startsWith(root) || path.equals(root)) {
      throw new IllegalArgumentException("key " + key + " is not inside " + root);
    }
    return path;
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
