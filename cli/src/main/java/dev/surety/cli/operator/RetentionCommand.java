package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.client.AdminClient;
import dev.surety.client.SuretyClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** Shows, sets or removes the rules by which settled history is deleted. */
@Command(
    name = "retention",
    description = {
      "Delete settled history at an age, or show the rules. Nothing is deleted without a rule.",
      "A stream follows the rule with its longest prefix."
    })
final class RetentionCommand implements Callable<Integer> {
  private static final String NO_END = "off";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Mixin private Connection connection;
  @Mixin private Confirmation confirmation;

  @Parameters(
      paramLabel = "AGE",
      arity = "0..1",
      description = "Such as 90d, or `off` to keep everything. Without it, the rules are shown.")
  private @Nullable String age;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      converter = Converters.TextConverter.class,
      description = "Only for the streams that start with it.")
  private @Nullable String prefix;

  @Option(
      names = "--deduplication",
      paramLabel = "AGE",
      description =
          "Also delete event ids at this age, after which a repeated append is a new event. Default: never.")
  private @Nullable String deduplicationAge;

  @Option(
      names = "--remove",
      description = "Remove the prefix's rule, so that its streams follow a shorter prefix's.")
  private boolean removes;

  @Option(names = "--no-wait", description = "Return before the expired history is deleted.")
  private boolean returnsEarly;

  @Override
  public Integer call() throws IOException {
    if (prefix != null && prefix.isEmpty()) {
      throw connection.createUsageError("--prefix: is empty. Omit it to select every stream");
    } else if (removes && (age != null || deduplicationAge != null)) {
      throw connection.createUsageError("--remove takes no age");
    } else if (removes) {
      connection.runCommand((client, output) -> removeRule(client.getAdmin(), output));
    } else if (age != null) {
      setRule(parseAge("AGE", age), parseAge("--deduplication", deduplicationAge));
    } else if (prefix != null || deduplicationAge != null) {
      throw connection.createUsageError("--prefix and --deduplication need an AGE");
    } else {
      connection.runQuery(
          (client, output) -> printStatus(output, client.getAdmin().getRetention()));
    }
    return 0;
  }

  static Output.Column<JsonNode> createPrefixColumn(String emptyText) {
    return new Output.Column<>(
        "PREFIX",
        row -> row.path("prefix").asText().isEmpty() ? emptyText : row.path("prefix").asText());
  }

  static Output.Column<JsonNode> createPeriodColumn(String heading, String field) {
    return new Output.Column<>(heading, row -> formatPeriod(row.path(field).asLong()));
  }

  /** For a listing that starts at the stream's first remaining record. */
  static void printTrimNotice(SuretyClient client, Output output, String stream) {
    long firstOffset = client.getStream(stream).path("first_offset").asLong();
    if (firstOffset > 0) {
      output.printNotice("The retention has deleted the records before offset " + firstOffset);
    }
  }

  static void sleepUntilNextPoll() throws InterruptedIOException {
    try {
      Thread.sleep(POLL_INTERVAL);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the cluster");
    }
  }

  private void setRule(@Nullable Duration retention, @Nullable Duration deduplication)
      throws IOException {
    if (deduplication != null && (retention == null || deduplication.compareTo(retention) < 0)) {
      throw connection.createUsageError("--deduplication: must not be shorter than AGE");
    }
    if (retention != null) {
      confirmDeletion(retention.toSeconds(), deduplication == null ? 0 : deduplication.toSeconds());
    }
    connection.runCommand(
        (client, output) -> {
          AdminClient admin = client.getAdmin();
          awaitTrims(admin, output, admin.setRetention(getPrefix(), retention, deduplication));
        });
  }

  private void removeRule(AdminClient admin, Output output) throws IOException {
    JsonNode inherited = null;
    for (JsonNode rule : admin.getRetention().path("rules")) {
      String rulePrefix = rule.path("prefix").asText();
      if (getPrefix().startsWith(rulePrefix) && !getPrefix().equals(rulePrefix)) {
        inherited = rule; // The rules are sorted, so the last one is the longest.
      }
    }
    if (inherited != null && inherited.hasNonNull("retention_seconds")) {
      confirmDeletion(
          inherited.path("retention_seconds").asLong(),
          inherited.path("deduplication_seconds").asLong());
    }
    awaitTrims(admin, output, admin.removeRetention(getPrefix()));
  }

  private void confirmDeletion(long retentionSeconds, long deduplicationSeconds)
      throws IOException {
    String warning =
        ("From now on, settled history that is older than %s is deleted from every stream%s, unless a"
                + " longer prefix has a rule. That cannot be undone, and those streams can no longer be rebuilt"
                + " or rerun.")
            .formatted(
                spellPeriod(retentionSeconds),
                getPrefix().isEmpty() ? "" : " that starts with \"" + getPrefix() + "\"");
    if (deduplicationSeconds > 0) {
      warning +=
          " An append that is repeated after %s is a new event."
              .formatted(spellPeriod(deduplicationSeconds));
    }
    confirmation.requireAnswer(connection, warning, "delete");
  }

  private void awaitTrims(AdminClient admin, Output output, JsonNode first) throws IOException {
    var progress = new ProgressReporter(output);
    JsonNode status = first;
    while (!returnsEarly && status.path("pending_partition_count").asInt() > 0) {
      progress.reportProgress(
          "%d streams checked, %d records deleted, %d partitions left. Ctrl-C only stops waiting"
              .formatted(
                  status.path("scheduled_stream_count").asLong(),
                  Math.max(
                      0,
                      status.path("trimmed_record_count").asLong()
                          - first.path("trimmed_record_count").asLong()),
                  status.path("pending_partition_count").asInt()));
      sleepUntilNextPoll();
      status = admin.getRetention();
    }
    printStatus(output, status);
  }

  private static void printStatus(Output output, JsonNode status) {
    output.printResult(
        status,
        () -> {
          output.printFields(
              status,
              List.of(
                  Output.createCountColumn("Trimmed records", "trimmed_record_count", "complete"),
                  Output.createCountColumn(
                      "Streams that are kept longer", "blocked_stream_count", "complete"),
                  createColumn("Partitions that are catching up", "pending_partition_count")));
          output.printLine("");
          output.printTable(
              status.path("rules").iterator(),
              List.of(
                  createPrefixColumn("(all)"),
                  createPeriodColumn("RETENTION", "retention_seconds"),
                  createPeriodColumn("DEDUPLICATION", "deduplication_seconds")),
              "No rules, so nothing is deleted");
        });
  }

  private String getPrefix() {
    return prefix == null ? "" : prefix;
  }

  /** Returns null for a period without an end. */
  private @Nullable Duration parseAge(String name, @Nullable String text) {
    if (text == null || text.equals(NO_END)) {
      return null;
    }
    Duration period;
    try {
      period = new Converters.DurationConverter().convert(text);
    } catch (TypeConversionException e) {
      throw connection.createUsageError(name + ": " + e.getMessage());
    }
    if (period.toSeconds() == 0 || period.toMillisPart() != 0) {
      throw connection.createUsageError(name + ": expected whole seconds, and at least 1s");
    }
    return period;
  }

  /** Names the unit in full, because a user who types 6m can mean months. */
  static String spellPeriod(long seconds) {
    ChronoUnit unit = selectUnit(seconds);
    long count = seconds / unit.getDuration().toSeconds();
    String plural = unit.name().toLowerCase(Locale.ROOT);
    return count + " " + (count == 1 ? plural.substring(0, plural.length() - 1) : plural);
  }

  private static String formatPeriod(long seconds) {
    return seconds == 0 ? "forever" : spellPeriod(seconds).replaceFirst(" (.).*", "$1");
  }

  private static ChronoUnit selectUnit(long seconds) {
    return Stream.of(ChronoUnit.DAYS, ChronoUnit.HOURS, ChronoUnit.MINUTES)
        .filter(unit -> seconds % unit.getDuration().toSeconds() == 0)
        .findFirst()
        .orElse(ChronoUnit.SECONDS);
  }
}
