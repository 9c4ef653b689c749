package dev.surety.cli.operator;

import dev.surety.cli.operator.Converters.TextConverter;
import dev.surety.cli.operator.Converters.TimeConverter;
import dev.surety.client.Selection;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects obligations or events by stream and time. */
final class SelectionOptions {
  @Option(names = "--stream", paramLabel = "STREAM", converter = TextConverter.class)
  private @Nullable String stream;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      converter = TextConverter.class,
      description = "Of the stream's name.")
  private @Nullable String prefix;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "The earliest commit time: an RFC 3339 timestamp, or a date in UTC.")
  private @Nullable Instant since;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Exclusive.")
  private @Nullable Instant until;

  @Nullable String getStream() {
    return stream;
  }

  boolean hasSelection() {
    return stream != null || prefix != null || since != null || until != null;
  }

  Selection toSelection() {
    return Selection.ALL.withStream(stream).withStreamPrefix(prefix).withTimeRange(since, until);
  }
}
