package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.cli.operator.Converters.TextConverter;
import dev.surety.cli.operator.Output.Column;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Shows processors and their failures, and releases parked events. */
@Command(name = "processors", description = "Show processors, and retry or skip a parked event.")
public final class ProcessorsCommand {
  /** One processor in one stream. */
  static final class Host {
    @Parameters(index = "0", paramLabel = "STREAM", converter = TextConverter.class)
    private String stream;

    @Parameters(index = "1", paramLabel = "PROCESSOR", converter = TextConverter.class)
    private String processorId;
  }

  /** The event at which a host is parked. */
  static final class ParkedEvent {
    @Option(names = "--offset", required = true, description = "As `processors failures` shows it.")
    private long offset;

    @Option(
        names = "--comment",
        defaultValue = "",
        converter = TextConverter.class,
        description = "Recorded in the stream with the token's name.")
    private String comment;
  }

  @Command(name = "list", description = "List the registered processors.")
  void listProcessors(@Mixin Connection connection) throws IOException {
    connection.runCommand(
        (client, output) ->
            output.printTable(
                client.getAdmin().getCluster().path("processors").iterator(),
                List.of(
                    createColumn("PROCESSOR", "id"),
                    createColumn("VERSION", "version"),
                    createColumn("WORKERS", "worker_count"),
                    createColumn("START", "start_position"),
                    createColumn("EVENT TYPES", "event_types")),
                "No processors"));
  }

  @Command(name = "status", description = "Show each processor's cursor in one stream.")
  void showStatus(
      @Mixin Connection connection,
      @Parameters(paramLabel = "STREAM", converter = TextConverter.class) String stream)
      throws IOException {
    connection.runCommand((client, output) -> printStream(output, client.getStream(stream)));
  }

  @Command(name = "state", description = "Print one processor's state in one stream, as JSON.")
  void showState(@Mixin Connection connection, @Mixin Host host) throws IOException {
    connection.runCommand(
        (client, output) ->
            output.printLine(client.getProcessorState(host.stream, host.processorId).toString()));
  }

  @Command(name = "failures", description = "List the events that fail, parked or not yet.")
  void listFailures(@Mixin Connection connection) throws IOException {
    connection.runCommand(
        (client, output) ->
            output.printTable(
                client.getAdmin().listFailures().iterator(),
                List.of(
                    createColumn("STREAM", "stream"),
                    createColumn("PROCESSOR", "processor"),
                    createColumn("OFFSET", "event_offset"),
                    createColumn("PARKED", "parked"),
                    createColumn("FAILURES", "failure_count"),
                    new Column<>("ERROR", ProcessorsCommand::getFirstErrorLine)),
                "No failures"));
  }

  @Command(name = "retry", description = "Run a parked event again.")
  void retryEvent(@Mixin Connection connection, @Mixin Host host, @Mixin ParkedEvent event)
      throws IOException {
    connection.runCommand(
        (client, output) ->
            printStream(
                output,
                client
                    .getAdmin()
                    .retryEvent(host.stream, host.processorId, event.offset, event.comment)));
  }

  @Command(name = "skip", description = "Continue after a parked event, without processing it.")
  void skipEvent(@Mixin Connection connection, @Mixin Host host, @Mixin ParkedEvent event)
      throws IOException {
    connection.runCommand(
        (client, output) ->
            printStream(
                output,
                client
                    .getAdmin()
                    .skipEvent(host.stream, host.processorId, event.offset, event.comment)));
  }

  private static void printStream(Output output, JsonNode stream) {
    output.printResult(
        stream,
        () -> {
          output.printFields(
              stream,
              List.of(
                  createColumn("Stream", "stream"),
                  createColumn("Next offset", "next_offset"),
                  createColumn("Open obligations", "open_obligation_count")));
          output.printSection(
              stream.path("processors"),
              List.of(
                  createColumn("PROCESSOR", "id"),
                  createColumn("CURSOR", "cursor"),
                  createColumn("LAG", "lag"),
                  createColumn("FAILS AT", "failure/event_offset"),
                  createColumn("PARKED", "failure/parked"),
                  new Column<>("ERROR", row -> getFirstErrorLine(row.path("failure")))));
        });
  }

  private static String getFirstErrorLine(JsonNode failure) {
    return failure.path("error").asText().lines().findFirst().orElse("-");
  }
}
