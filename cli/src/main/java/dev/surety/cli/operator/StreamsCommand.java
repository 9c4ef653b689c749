package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Commands about whole streams. */
@Command(
    name = "streams",
    description = "List and erase streams, set their retention, and find the heaviest.",
    subcommands = {
      RetentionCommand.class,
      ErasureCommands.Erase.class,
      ErasureCommands.Show.class,
      ErasureCommands.ListAll.class
    })
public final class StreamsCommand {
  @Command(name = "list", description = "List the streams that the token may read, unsorted.")
  void listStreams(
      @Mixin Connection connection,
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              defaultValue = "",
              converter = Converters.TextConverter.class)
          String prefix)
      throws IOException {
    connection.runQuery(
        (client, output) ->
            output.printTable(
                client.listStreams(prefix).iterator(),
                List.of(
                    createColumn("STREAM", "stream"),
                    createColumn("RECORDS", "record_count"),
                    createColumn("OPEN OBLIGATIONS", "open_obligation_count")),
                "No streams"));
  }

  @Command(name = "top", description = "Show the streams that used the most in the last minute.")
  void showUsage(
      @Mixin Connection connection,
      @Option(
              names = "--by",
              paramLabel = "FIGURE",
              defaultValue = "events",
              description = "events (the default), bytes, processing or calls.")
          String by,
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              defaultValue = "",
              converter = Converters.TextConverter.class)
          String prefix,
      @Option(
              names = "--limit",
              paramLabel = "COUNT",
              defaultValue = "10",
              description = "From 1 to 50. Default: 10.")
          int limit)
      throws IOException {
    connection.runQuery(
        (client, output) -> {
          JsonNode usage = client.getUsage(by, prefix, limit);
          output.printResult(
              usage,
              () ->
                  output.printTable(
                      usage.path("streams").iterator(),
                      List.of(
                          createColumn("STREAM", "stream"),
                          createRateColumn("EVENTS/S", "events_per_second", 1),
                          createRateColumn("BYTES/S", "bytes_per_second", 1),
                          createRateColumn(
                              "PROCESSING MS/S", "processing_seconds_per_second", 1000),
                          createRateColumn("CALLS/S", "calls_per_second", 1)),
                      "No stream was active"));
          if (!usage.path("complete").asBoolean()) {
            output.printNotice("The list is incomplete: a partition did not report.");
          }
        });
  }

  @Command(
      name = "storage",
      description = "Estimate the size of each stream prefix, before compression.")
  void showStorage(@Mixin Connection connection) throws IOException {
    connection.runQuery(
        (client, output) -> {
          var progress = new ProgressReporter(output);
          JsonNode storage = client.getAdmin().getStorage();
          while (!storage.path("complete").asBoolean()) {
            long streamCount =
                storage.findValues("stream_count").stream().mapToLong(JsonNode::asLong).sum();
            progress.reportProgress(streamCount + " streams counted. Waiting for every partition");
            RetentionCommand.sleepUntilNextPoll();
            storage = client.getAdmin().getStorage();
          }
          output.printTable(
              storage.path("prefixes").iterator(),
              List.of(
                  RetentionCommand.createPrefixColumn("(other)"),
                  createColumn("STREAMS", "stream_count"),
                  createColumn("RECORDS", "record_count"),
                  createRateColumn("MIB", "estimated_bytes", 1.0 / (1 << 20)),
                  RetentionCommand.createPeriodColumn("RETENTION", "retention_seconds")),
              "No streams");
        });
  }

  private static Output.Column<JsonNode> createRateColumn(
      String heading, String field, double scale) {
    return new Output.Column<>(
        heading, row -> String.format(Locale.ROOT, "%.2f", scale * row.path(field).asDouble()));
  }
}
