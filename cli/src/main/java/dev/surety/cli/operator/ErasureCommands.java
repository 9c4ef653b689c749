package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.client.SuretyClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code streams} that erase one, and show how far that is. */
final class ErasureCommands {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private static final List<Output.Column<JsonNode>> FIELDS =
      List.of(
          createColumn("Erasure", "erasure_id"),
          createColumn("Erased at", "erased_at"),
          createColumn("Operator", "operator"),
          createColumn("Records", "record_count"),
          createColumn("State", "state"),
          createColumn("Pending nodes", "pending_nodes"),
          createColumn("Archive", "archive_state"),
          createColumn("Leaves the archive by", "archive_expires_at"));

  private ErasureCommands() {}

  /** The arguments of the commands about one erasure. */
  static final class Target {
    @Parameters(paramLabel = "STREAM", converter = Converters.TextConverter.class)
    private String stream = "";

    @Option(names = "--wait", description = "Return once no node has a byte of the stream.")
    private boolean waits;
  }

  @Command(name = "erase", description = "Erase a stream from every node, for good.")
  static final class Erase implements Callable<Integer> {
    @Mixin private final Connection connection = new Connection();
    @Mixin private final Target target = new Target();
    @Mixin private final Confirmation confirmation = new Confirmation();

    @Option(
        names = "--force",
        description = "Also discard unprocessed events, unresolved outcomes and cleanup calls.")
    private boolean force;

    @Override
    public Integer call() throws IOException {
      confirmation.requireAnswer(
          connection,
          "An erasure cannot be undone, and the stream's name can never be used again.",
          target.stream);
      connection.runCommand(
          (client, output) ->
              printStatus(
                  client, output, target, client.getAdmin().eraseStream(target.stream, force)));
      return 0;
    }
  }

  @Command(name = "erasure", description = "Show how far a stream's erasure is.")
  static final class Show implements Callable<Integer> {
    @Mixin private final Connection connection = new Connection();
    @Mixin private final Target target = new Target();

    @Override
    public Integer call() throws IOException {
      connection.runQuery(
          (client, output) ->
              printStatus(client, output, target, client.getAdmin().getErasure(target.stream)));
      return 0;
    }
  }

  @Command(name = "erasures", description = "List the newest erasures.")
  static final class ListAll implements Callable<Integer> {
    @Mixin private final Connection connection = new Connection();

    @Option(
        names = "--limit",
        paramLabel = "COUNT",
        defaultValue = "100",
        description = "From 1 to 1000. Default: 100.")
    private int limit;

    @Override
    public Integer call() throws IOException {
      connection.runQuery(
          (client, output) ->
              output.printTable(
                  client.getAdmin().listErasures(limit).iterator(),
                  List.of(
                      createColumn("ERASED AT", "erased_at"),
                      createColumn("OPERATOR", "operator"),
                      createColumn("STATE", "state"),
                      createColumn("PENDING NODES", "pending_nodes"),
                      createColumn("ARCHIVE", "archive_state"),
                      createColumn("UNTIL", "archive_expires_at"),
                      createColumn("ERASURE", "erasure_id")),
                  "No stream was erased"));
      return 0;
    }
  }

  private static void printStatus(
      SuretyClient client, Output output, Target target, JsonNode first) {
    JsonNode status = target.waits ? awaitCompletion(client, output, target.stream, first) : first;
    output.printResult(status, () -> output.printFields(status, FIELDS));
    if (!isComplete(status) && !output.isJson()) {
      output.printNotice(
          "The nodes continue. Follow them with: surety streams erasure --wait STREAM");
    }
  }

  private static JsonNode awaitCompletion(
      SuretyClient client, Output output, String stream, JsonNode first) {
    var progress = new ProgressReporter(output);
    JsonNode status = first;
    while (!isComplete(status)) {
      progress.reportProgress(
          status.path("state").asText().equals("deleting")
              ? "Deleted %,d keys of a stream with %,d records"
                  .formatted(
                      status.path("deleted_key_count").asLong(),
                      status.path("record_count").asLong())
              : "Purging the files of " + Output.formatValue(status.path("pending_nodes")));
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      status = client.getAdmin().getErasure(stream);
    }
    return status;
  }

  private static boolean isComplete(JsonNode status) {
    return status.path("state").asText().equals("complete");
  }
}
