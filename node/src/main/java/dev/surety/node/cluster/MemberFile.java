package dev.surety.node.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records outside the data directory the members that {@code --peers} omits. Without that, the
 * listed nodes could not tell the loss of all their disks from their first start, and would create
 * a second cluster. Not thread-safe.
 */
public final class MemberFile {
  private static final Logger LOG = LoggerFactory.getLogger(MemberFile.class);

  private final ClusterOptions options;
  private final Path file;
  private @Nullable List<String> storedIds;

  public MemberFile(ClusterOptions options) {
    this.options = options;
    file = options.memberFile();
  }

  /** Returns a path that depends only on what a node's usual command says. */
  public static Path getPath(Path witnessDirectory, String nodeId, Path dataDirectory) {
    String identity = nodeId + " " + dataDirectory.toAbsolutePath().normalize();
    return witnessDirectory.resolve(
        "surety-members-" + UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)));
  }

  /** Returns the recorded ids. Another user's file in a shared directory does not count. */
  List<String> readIds() {
    try {
      return Files.isRegularFile(file, NOFOLLOW_LINKS) && isOwnFile()
          ? Files.readAllLines(file)
          : List.of();
    } catch (IOException e) {
      LOG.warn("Cannot read the former members in {}: {}", file, e.toString());
      return List.of();
    }
  }

  private boolean isOwnFile() throws IOException {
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
    try {
      if (ids.isEmpty()) {
        Files.deleteIfExists(file);
        return;
      }
      LOG.warn(
          "--peers omits the members {}. Add them before this node's next start: if the listed nodes"
              + " all return on new or rebooted machines without data, they create a second cluster",
          ids);
      Path temporaryFile =
          Files.createTempFile(file.toAbsolutePath().getParent(), "surety-", ".tmp");
      Files.move(Files.write(temporaryFile, ids), file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn("Cannot record the members in {}: {}", file, e.toString());
    }
  }
}
