package dev.surety.node.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Records that the archive has shown this data directory to be obsolete. Otherwise each restart
 * could acknowledge appends, which no history that continues would have.
 */
public final class VerdictFile {
  private final Path file;

  /**
   * Fails if {@code file} has a verdict, unless the operator continues from these disks anyway.
   *
   * @param isRecovery whether the node was started with --restore or --force-recovery
   */
  public VerdictFile(Path file, boolean isRecovery) throws IOException {
    this.file = file;
    if (isRecovery) {
      Files.deleteIfExists(file);
    } else if (Files.exists(file)) {
      throw new IOException(
          "The data directory is obsolete, as an earlier start has found: %s. To continue from these disks anyway, which loses history, start every node with --restore"
              .formatted(Files.readString(file).strip()));
    }
  }

  /** Returns {@code verdict} once it is durable. */
  <T extends IOException> T recordVerdict(T verdict) throws IOException {
    DurableFiles.writeFile(file, (verdict.getMessage() + "\n").getBytes(UTF_8));
    return verdict;
  }
}
