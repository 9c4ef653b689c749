package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.client.ObligationStatus;
import dev.surety.client.OutcomeFilter;
import dev.surety.client.OutcomePage;
import dev.surety.client.SuretyClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the outcome feed. */
@Command(name = "outcomes", description = "List or follow the outcomes of all streams.")
public final class OutcomesCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final List<Output.Column<JsonNode>> COLUMNS =
      List.of(
          new Output.Column<>(
              "SETTLED",
              row ->
                  row.at(
                          new ObligationStatus(row).isFindingEntry()
                              ? "/finding/time"
                              : "/settled_at")
                      .asText()),
          new Output.Column<>("ENTRY", row -> row.path("entry").asText("outcome")),
          createColumn("ID", "obligation_id"),
          createColumn("STREAM", "stream"),
          createColumn("PROVIDER", "provider"),
          createColumn("TARGET", "target"),
          ObligationsCommand.STATE,
          createColumn("MESSAGE", "message"));

  @Mixin private Connection connection;

  @Option(names = "--provider", paramLabel = "NAME", converter = Converters.TextConverter.class)
  private @Nullable String provider;

  @Option(names = "--processor", paramLabel = "ID", converter = Converters.TextConverter.class)
  private @Nullable String processor;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      converter = Converters.TextConverter.class,
      description = "Of the stream's name.")
  private @Nullable String prefix;

  @Option(
      names = "--outcome",
      paramLabel = "OUTCOME",
      description = "fulfilled, expired or failed.")
  private @Nullable String outcome;

  @Option(
      names = "--reason",
      paramLabel = "REASON",
      description = "declined, invalid, outcome_unknown, deadline, cancelled or superseded.")
  private @Nullable String reason;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = Converters.TimeConverter.class,
      description = "An RFC 3339 timestamp, or a date in UTC.")
  private @Nullable Instant since;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = Converters.TimeConverter.class,
      description = "Exclusive.")
  private @Nullable Instant until;

  @Option(names = "--follow", description = "Keep waiting for new outcomes.")
  private boolean follow;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Continue from this file if it exists, and update it after each printed page.")
  private @Nullable Path cursorFile;

  @Override
  public Integer call() throws IOException {
    String cursor =
        cursorFile == null || Files.notExists(cursorFile)
            ? null
            : Files.readString(cursorFile).strip();
    connection.runQuery((client, output) -> printOutcomes(client, output, cursor));
    return 0;
  }

  private void printOutcomes(SuretyClient client, Output output, @Nullable String cursor) {
    OutcomeFilter filter =
        OutcomeFilter.ALL
            .withProvider(provider)
            .withProcessor(processor)
            .withStreamPrefix(prefix)
            .withOutcome(outcome)
            .withReason(reason)
            .withSince(since)
            .withUntil(until);
    Output.TablePrinter<JsonNode> table = output.createTable(COLUMNS);
    OutcomePage page;
    do {
      page = client.readOutcomes(filter, cursor);
      table.printRows(page.outcomes().stream().map(ObligationStatus::json).iterator());
      cursor = page.cursor();
      if (cursorFile != null) {
        saveCursor(cursorFile, cursor);
      }
      if (follow && page.caughtUp()) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    } while (follow || !page.caughtUp());
    table.finishTable("No outcomes");
  }

  private static void saveCursor(Path file, String cursor) {
    try {
      Path temporary = Files.writeString(Path.of(file + ".tmp"), cursor + "\n");
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException("--cursor-file: cannot write " + file, e);
    }
  }
}
