package dev.surety.node.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records outside the data directory the members that {@code --peers} omits. Without that, the
 * listed nodes could not tell the loss of all their disks from their first start, and would create
 * a second cluster. The copy in the witness directory serves a machine without another writable
 * disk, and the one in the member directory outlasts a reboot. Not thread-safe.
 */
public final class MemberFile {
  private static final Logger LOG = LoggerFactory.getLogger(MemberFile.class);

  private final ClusterOptions options;
  private @Nullable List<String> storedIds;

  public MemberFile(ClusterOptions options) {
    this.options = options;
  }

  /** Returns the user's directory for state that outlasts a reboot. */
  public static Path getDefaultDirectory() {
    String stateHome = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    return stateHome.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".local", "state", "surety")
        : Path.of(stateHome, "surety");
  }

  /** Returns a path that depends only on what a node's usual command says. */
  public static Path getPath(Path directory, String nodeId, Path dataDirectory) {
    String identity = nodeId + " " + dataDirectory.toAbsolutePath().normalize();
    return directory.resolve("surety-members-" + UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)));
  }

  /** Returns the ids that any copy has. */
  List<String> readIds() {
    return options.memberFiles().stream()
        .flatMap(file -> readCopy(file).stream())
        .distinct()
        .toList();
  }

  /** Another user's file in a shared directory does not count. */
  private static List<String> readCopy(Path file) {
    try {
      return Files.isRegularFile(file, NOFOLLOW_LINKS) && isOwnFile(file)
          ? Files.readAllLines(file)
          : List.of();
    } catch (IOException e) {
      LOG.warn("Cannot read the former members in {}: {}", file, e.toString());
      return List.of();
    }
  }

  private static boolean isOwnFile(Path file) throws IOException {
    Path process = Path.of("/proc/self");
    return !Files.exists(process) || Files.getOwner(file).equals(Files.getOwner(process));
  }

  /** Blocks if the unlisted members of {@code metadata} have changed. */
  public void storeIds(ClusterMetadata metadata) {
    List<String> listedIds = options.listInitialIds();
    List<String> ids =
        metadata.getMembersList().stream()
            .map(Member::getId)
            .filter(id -> !listedIds.contains(id))
            .sorted()
            .toList();
    if (ids.equals(storedIds)) {
      return;
    }
    storedIds = ids;
    if (!ids.isEmpty()) {
      LOG.warn(
          "--peers omits the members {}. Add them before this node's next start: if the listed nodes"
              + " all return on new machines without data, they create a second cluster",
          ids);
    }
    options.memberFiles().forEach(file -> storeCopy(file, ids));
  }

  private static void storeCopy(Path file, List<String> ids) {
    try {
      if (ids.isEmpty()) {
        Files.deleteIfExists(file);
        return;
      }
      Path directory = Files.createDirectories(file.toAbsolutePath().getParent());
      Path temporaryFile = Files.createTempFile(directory, "surety-", ".tmp");
      Files.write(temporaryFile, ids, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    } catch (IOException e) {
      LOG.warn("Cannot record the members in {}: {}", file, e.toString());
    }
  }
}
