package dev.surety.node.server;

import dev.surety.archive.Archive;
import dev.surety.protocol.RestoreSource;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code surety node} that create the cluster from an archive. */
final class RestoreOptions {
  @Option(
      names = "--restore-from",
      paramLabel = "URL",
      description =
          "Create the cluster from this archive, and fence the old one. Give it to every node, each with an empty data directory.")
  private @Nullable String url;

  @Option(
      names = "--restore-until",
      paramLabel = "TIME",
      description = "Restore to this RFC 3339 time, which loses the later history.")
  private @Nullable String until;

  @Option(
      names = "--test-copy",
      description = "Restore a copy that calls no provider, and leaves the archive unchanged.")
  private boolean isTestCopy;

  /** Returns null without --restore-from. Throws an IllegalArgumentException for bad options. */
  @Nullable RestoreSource parseSource(boolean recoversFromDisks) {
    if (url == null) {
      if (until != null || isTestCopy) {
        throw new IllegalArgumentException("--restore-until and --test-copy need --restore-from");
      }
      return null;
    }
    if (recoversFromDisks) {
      throw new IllegalArgumentException(
          "--restore-from cannot be combined with --restore or --force-recovery");
    }
    Archive.openArchive(url).close();
    RestoreSource.Builder source = RestoreSource.newBuilder().setUrl(url).setTestCopy(isTestCopy);
    if (until != null) {
      source.setUntilMs(parseTimeMs(until));
    }
    return source.build();
  }

  private static long parseTimeMs(String text) {
    Instant time;
    try {
      time = OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "--restore-until: expected a time such as 2030-01-31T12:00:00Z, but got '" + text + "'",
          e);
    }
    if (time.isAfter(Instant.now())) {
      throw new IllegalArgumentException(
          "--restore-until: %s is in the future. Omit it to restore to the archive's end"
              .formatted(time));
    }
    return time.toEpochMilli();
  }
}
