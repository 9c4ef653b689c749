package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.cli.operator.Converters.DurationConverter;
import dev.surety.client.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages the archive, from which a cluster is restored after the loss of every disk. */
@Command(name = "archive", description = "Enable, show, verify or disable the archive.")
public final class ArchiveCommand {
  @Command(
      name = "enable",
      description = {
        "Upload the cluster's logs continuously, or change the retention. Needs the root token.",
        "Once every partition has a base snapshot, effects wait for the archive."
      })
  void enableArchive(
      @Mixin Connection connection,
      @Parameters(
              paramLabel = "URL",
              description =
                  "An absolute directory that all nodes share, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME.")
          String url,
      @Option(
              names = "--retention",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "How far back a restore can go. Default: unchanged, or 7d.")
          @Nullable Duration retention)
      throws IOException {
    connection.runCommand(
        (client, output) -> printStatus(output, client.getAdmin().enableArchive(url, retention)));
  }

  @Command(
      name = "status",
      description = "Show each group's lag, and from when a restore is exact.")
  void showStatus(@Mixin Connection connection) throws IOException {
    connection.runQuery((client, output) -> printStatus(output, client.getAdmin().getArchive()));
  }

  @Command(name = "verify", description = "Read and check every object that a restore would need.")
  void verifyArchive(@Mixin Connection connection) throws IOException {
    connection.runQuery(
        (client, output) -> {
          JsonNode result = client.getAdmin().verifyArchive();
          output.printResult(result, () -> printVerification(output, result));
        });
  }

  @Command(
      name = "disable",
      description = {
        "Stop uploading, and let effects go on without the archive. Needs the root token.",
        "A later restore from that archive loses history."
      })
  void disableArchive(
      @Mixin Connection connection,
      @Option(
              names = "--without-store",
              description =
                  "Do not wait for the store to record it. Declares that no earlier image of the disks will be started without --restore, which would repeat effects.")
          boolean isWithoutStore)
      throws IOException {
    connection.runCommand(
        (client, output) -> {
          AdminClient admin = client.getAdmin();
          printStatus(
              output, isWithoutStore ? admin.disableArchiveWithoutStore() : admin.disableArchive());
        });
  }

  /** Prints a paragraph if a disable waits for the store, or the restore for its declaration. */
  static void printConfirmationNotice(Output output, JsonNode status) {
    if (status.path("disabling").asBoolean()) {
      output.printLine(
          "The archive will be disabled once its store answers. See `surety archive disable --help`.");
      output.printLine("");
    }
    if (status.path("awaits_confirmation").asBoolean()) {
      output.printLine(
          "The cluster was restored from an archive. Nothing is processed or sent until `surety recovery confirm`.");
      output.printLine("");
    }
  }

  private static void printStatus(Output output, JsonNode status) {
    output.printResult(
        status,
        () -> {
          printConfirmationNotice(output, status);
          output.printFields(
              status,
              List.of(
                  createColumn("State", "state"),
                  createColumn("URL", "url"),
                  createColumn("Retention in seconds", "retention_seconds"),
                  createColumn("A restore is exact from", "exact_from"),
                  createColumn("Test copy", "test_copy"),
                  createColumn("The last restore lost history", "restore/loss_reason")));
          output.printSection(
              status.path("groups"),
              List.of(
                  createColumn("GROUP", "group"),
                  createColumn("LAG_MS", "lag_ms"),
                  createColumn("BASE SNAPSHOT", "base_snapshot_at")));
          output.printSection(
              status.path("errors"),
              List.of(createColumn("NODE", "node"), createColumn("ERROR", "message")));
          output.printSection(
              status.path("unmarked_archives"),
              List.of(createColumn("DISABLED, BUT NOT YET MARKED AS SUCH IN ITS STORE", "url")));
          if (status.path("awaits_confirmation").asBoolean()) {
            printEndTimes(output, status.path("restore"), "RESTORED UNTIL");
            output.printSection(
                status.at("/restore/paused_providers"),
                List.of(createColumn("PROVIDER THAT WAS ALREADY PAUSED", "name")));
          }
        });
  }

  private static void printVerification(Output output, JsonNode result) {
    output.printLine(
        result.hasNonNull("loss_reason")
            ? "A restore would work, but lose history: " + result.path("loss_reason").asText()
            : "A restore would work, and be exact.");
    output.printFields(
        result,
        List.of(
            createColumn("Bytes of base snapshots", "base_bytes"),
            createColumn("Log entries", "entry_count"),
            createColumn("Bytes of log entries", "entry_bytes")));
    printEndTimes(output, result, "ENDS AT");
  }

  private static void printEndTimes(Output output, JsonNode cuts, String heading) {
    output.printSection(
        cuts.path("groups"),
        List.of(createColumn("GROUP", "group"), createColumn(heading, "ends_at")));
  }
}
