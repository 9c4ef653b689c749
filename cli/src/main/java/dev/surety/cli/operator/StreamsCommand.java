package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Commands about whole streams. */
@Command(name = "streams", description = "List streams.")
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
                    createColumn("RECORDS", "next_offset"),
                    createColumn("OPEN OBLIGATIONS", "open_obligation_count")),
                "No streams"));
  }
}
