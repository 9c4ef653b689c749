package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.cli.operator.Converters.TextConverter;
import dev.surety.cli.operator.Output.Column;
import dev.surety.client.AdminClient;
import dev.surety.client.Selection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Shows processors and their failures, and releases parked events. */
@Command(
    name = "processors",
    description = "Show, pause or remove processors, and undo a bad deploy.")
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
        names = "--failure-id",
        paramLabel = "ID",
        description =
            "As `processors failures` shows it. A decision about a rebuild, or the skip of a replay, needs it.")
    private @Nullable String failureId;

    @Option(
        names = "--comment",
        defaultValue = "",
        converter = TextConverter.class,
        description = "Recorded in the stream with the token's name.")
    private String comment;
  }

  /** The new version of a rollout, and its share. */
  static final class RolloutShare {
    @Option(
        names = "--version",
        required = true,
        paramLabel = "N",
        description = "The version of the new code.")
    private int version;

    @Option(
        names = "--percent",
        required = true,
        paramLabel = "P",
        description = "Its share of the streams, from 0 to 100.")
    private int percent;
  }

  /** Selects parked streams. */
  static final class FailureFilter {
    @Option(names = "--processor-version", paramLabel = "VERSION")
    private @Nullable Integer version;

    @Option(
        names = "--reason",
        paramLabel = "REASON",
        description =
            "As `processors failures` shows it. A decision about a rebuild, or the skip of a replay, needs it.")
    private @Nullable String reason;

    Selection narrowSelection(BulkOptions options) {
      return options.selection.toSelection().withVersion(version).withFailureReason(reason);
    }
  }

  @Command(name = "list", description = "List the registered processors.")
  void listProcessors(@Mixin Connection connection) throws IOException {
    connection.runQuery(
        (client, output) -> {
          JsonNode cluster = client.getAdmin().getCluster();
          boolean complete = cluster.path("workers_complete").asBoolean(true);
          output.printTable(
              cluster.path("processors").iterator(),
              List.of(
                  createColumn("PROCESSOR", "id"),
                  createColumn("VERSION", "version"),
                  new Column<>(
                      "WORKERS",
                      row -> Output.formatCount(row.path("worker_count").asLong(), complete)),
                  createColumn("STATE", "state"),
                  createColumn("CANARY", "rollout/version"),
                  createColumn("START", "start_position"),
                  createColumn("EVENT TYPES", "event_types")),
              "No processors");
        });
  }

  @Command(name = "status", description = "Show each processor's cursor in one stream.")
  void showStatus(
      @Mixin Connection connection,
      @Parameters(paramLabel = "STREAM", converter = TextConverter.class) String stream)
      throws IOException {
    connection.runQuery((client, output) -> printStream(output, client.getStream(stream)));
  }

  @Command(name = "state", description = "Print one processor's state in one stream, as JSON.")
  void showState(
      @Mixin Connection connection,
      @Mixin Host host,
      @Option(
              names = "--key",
              paramLabel = "NAME",
              converter = Converters.TextConverter.class,
              description = "Only this entry.")
          @Nullable String key,
      @Option(
              names = "--min-offset",
              paramLabel = "OFFSET",
              description = "Wait until the state includes this event.")
          @Nullable Long minOffset,
      @Option(
              names = "--wait-timeout",
              paramLabel = "DURATION",
              defaultValue = "10s",
              converter = Converters.DurationConverter.class,
              description = "Up to 60s. Default: ${DEFAULT-VALUE}.")
          Duration waitTimeout)
      throws IOException {
    connection.runQuery(
        (client, output) ->
            output.printLine(
                (minOffset == null
                        ? client.readProcessorState(host.stream, host.processorId, key)
                        : client.readProcessorState(
                            host.stream, host.processorId, key, minOffset, waitTimeout))
                    .state()
                    .toString()));
  }

  @Command(name = "failures", description = "List the events that fail, parked or not yet.")
  void listFailures(@Mixin Connection connection) throws IOException {
    connection.runQuery(
        (client, output) ->
            output.printTable(
                client.getAdmin().listFailures().iterator(),
                List.of(
                    createColumn("STREAM", "stream"),
                    createColumn("PROCESSOR", "processor"),
                    createColumn("OFFSET", "event_offset"),
                    createColumn("PARKED", "parked"),
                    createColumn("FAILURES", "failure_count"),
                    createColumn("AUTO RETRY", "auto_retry"),
                    createColumn("REASON", "reason"),
                    createColumn("REPLAY", "replay"),
                    createColumn("FAILURE ID", "failure_id"),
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
                    .retryEvent(
                        host.stream,
                        host.processorId,
                        event.offset,
                        event.failureId,
                        event.comment)));
  }

  @Command(
      name = "skip",
      description =
          "Continue after a parked event, without processing it, or skip a parked rebuild.")
  void skipEvent(@Mixin Connection connection, @Mixin Host host, @Mixin ParkedEvent event)
      throws IOException {
    connection.runCommand(
        (client, output) ->
            printStream(
                output,
                client
                    .getAdmin()
                    .skipEvent(
                        host.stream,
                        host.processorId,
                        event.offset,
                        event.failureId,
                        event.comment)));
  }

  @Command(name = "pause", description = "Hold back a processor's events in every stream.")
  void pauseProcessor(
      @Mixin Connection connection,
      @Parameters(paramLabel = "PROCESSOR", converter = TextConverter.class) String id)
      throws IOException {
    connection.runCommand(
        (client, output) -> printProcessor(output, client.getAdmin().setProcessorPaused(id, true)));
  }

  @Command(
      name = "rollout",
      description =
          "Give a new version a share of the streams, before its workers start. Without options, compare the versions.")
  void runRollout(
      @Mixin Connection connection,
      @Parameters(paramLabel = "PROCESSOR", converter = TextConverter.class) String id,
      @ArgGroup(exclusive = false) @Nullable RolloutShare share,
      // The option --version displaces both standard help options.
      @Option(
              names = {"-h", "--help"},
              usageHelp = true,
              description = "Show this help message and exit.")
          boolean unusedHelp)
      throws IOException {
    connection.runCommand(
        (client, output) -> {
          if (share != null) {
            client.getAdmin().setRollout(id, share.version, share.percent);
          }
          RolloutOutput.printRollout(output, client.getAdmin().getCluster(), id);
        });
  }

  @Command(name = "promote", description = "End a rollout, so that its version takes every stream.")
  void promoteRollout(
      @Mixin Connection connection,
      @Parameters(paramLabel = "PROCESSOR", converter = TextConverter.class) String id)
      throws IOException {
    connection.runCommand(
        (client, output) ->
            output.printResult(
                client.getAdmin().promoteRollout(id),
                () ->
                    output.printLine(
                        "Promoted. The highest version that has a worker takes every stream.")));
  }

  @Command(name = "abort", description = "End a rollout, and bar its version.")
  void abortRollout(
      @Mixin Connection connection,
      @Parameters(paramLabel = "PROCESSOR", converter = TextConverter.class) String id)
      throws IOException {
    connection.runCommand(
        (client, output) -> {
          JsonNode result = client.getAdmin().abortRollout(id);
          // A node of release 0.4.0 does not name it.
          String version =
              result.has("aborted_version")
                  ? "Version " + result.path("aborted_version").asInt()
                  : "Its version";
          output.printResult(
              result,
              () ->
                  output.printLine(
                      "Aborted. " + version + " commits nothing more, so stop its workers."));
        });
  }

  @Command(name = "resume", description = "End a pause.")
  void resumeProcessor(
      @Mixin Connection connection,
      @Parameters(paramLabel = "PROCESSOR", converter = TextConverter.class) String id)
      throws IOException {
    connection.runCommand(
        (client, output) ->
            printProcessor(output, client.getAdmin().setProcessorPaused(id, false)));
  }

  @Command(name = "remove", description = "Retire a processor's id permanently.")
  void removeProcessor(
      @Mixin Connection connection,
      @Parameters(paramLabel = "PROCESSOR", converter = TextConverter.class) String id)
      throws IOException {
    connection.runCommand(
        (client, output) -> printProcessor(output, client.getAdmin().removeProcessor(id)));
  }

  @Command(name = "cancel-obligations", description = "Cancel a processor's open obligations.")
  void cancelObligations(
      @Mixin BulkOptions options,
      @Option(names = "--processor-version", paramLabel = "VERSION") @Nullable Integer version,
      @Option(names = "--provider", paramLabel = "NAME", converter = TextConverter.class)
          @Nullable String provider)
      throws IOException {
    options.runAction(
        AdminClient.BulkAction.CANCEL,
        options.selection.toSelection().withVersion(version).withProvider(provider));
  }

  @Command(name = "retry-parked", description = "Retry a processor's parked events.")
  void retryParkedEvents(@Mixin BulkOptions options, @Mixin FailureFilter filter)
      throws IOException {
    options.runAction(AdminClient.BulkAction.RETRY, filter.narrowSelection(options));
  }

  @Command(name = "skip-parked", description = "Skip a processor's parked events.")
  void skipParkedEvents(@Mixin BulkOptions options, @Mixin FailureFilter filter)
      throws IOException {
    options.runAction(AdminClient.BulkAction.SKIP, filter.narrowSelection(options));
  }

  @Command(
      name = "deliver-timers",
      description = "Give the running build the parked timers that other builds have set.")
  void deliverTimers(
      @Mixin BulkOptions options,
      @Option(names = "--processor-version", paramLabel = "VERSION") @Nullable Integer version,
      @Option(
              names = "--timer-name",
              paramLabel = "NAME",
              converter = TextConverter.class,
              description = "An exact name, or a prefix that ends in *.")
          @Nullable String timerName)
      throws IOException {
    options.runAction(
        AdminClient.BulkAction.DELIVER_TIMERS,
        options.selection.toSelection().withVersion(version).withTimerName(timerName));
  }

  @Command(name = "rerun", description = "Run events that had no effect again. Requires --since.")
  void rerunEvents(
      @Mixin BulkOptions options,
      @Option(
              names = "--override",
              paramLabel = "REFUSAL",
              split = ",",
              description =
                  "earlier_output, later_output or predates_upgrade: run such events too. Check first that no other output includes their work.")
          @Nullable List<String> overrides)
      throws IOException {
    options.runAction(
        AdminClient.BulkAction.RERUN,
        options.selection.toSelection().withOverrides(overrides == null ? List.of() : overrides));
  }

  private static void printProcessor(Output output, JsonNode processor) {
    output.printResult(
        processor,
        () ->
            output.printFields(
                processor,
                List.of(createColumn("Processor", "id"), createColumn("State", "state"))));
  }

  private static void printStream(Output output, JsonNode stream) {
    output.printResult(
        stream,
        () -> {
          output.printFields(
              stream,
              List.of(
                  createColumn("Stream", "stream"),
                  createColumn("First offset", "first_offset"),
                  createColumn("Next offset", "next_offset"),
                  createColumn("Open obligations", "open_obligation_count"),
                  createColumn("Trim blocker", "trim_blocker")));
          output.printSection(
              stream.path("processors"),
              List.of(
                  createColumn("PROCESSOR", "id"),
                  createColumn("CURSOR", "cursor"),
                  createColumn("LAG", "lag"),
                  createColumn("WAITING", "waiting_reason"),
                  createColumn("FAILS AT", "failure/event_offset"),
                  createColumn("PARKED", "failure/parked"),
                  new Column<>("ERROR", row -> getFirstErrorLine(row.path("failure")))));
          for (JsonNode processor : stream.path("processors")) {
            if (processor.hasNonNull("waiting_detail")) {
              output.printLine(
                  processor.path("id").asText() + ": " + processor.path("waiting_detail").asText());
            }
          }
        });
  }

  private static String getFirstErrorLine(JsonNode failure) {
    return failure.path("error").asText().lines().findFirst().orElse("-");
  }
}
