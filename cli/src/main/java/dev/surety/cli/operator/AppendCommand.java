package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.client.NewEvent;
import dev.surety.client.ObligationStatus;
import dev.surety.client.SuretyClient;
import dev.surety.client.WaitCondition;
import dev.surety.client.WaitResult;
import dev.surety.protocol.TerminalText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Appends a file of events, and can wait for their results. */
@Command(
    name = "append",
    description = {
      "Append events from a JSON or JSON Lines file, or from standard input.",
      "Each event has id, type and data. The whole input is checked before any event is sent."
          + " Running the command again stores nothing twice."
    })
public final class AppendCommand extends EventFileCommand {
  private static final int MAX_PRINTED_COUNT = 1000;

  @Option(
      names = "--wait",
      paramLabel = "CONDITION",
      description =
          "processed, or settled, which prints the outcomes. Exits with 1 after a timeout.")
  private @Nullable WaitCondition condition;

  private final List<JsonNode> outcomes = new ArrayList<>();
  private long outcomeCount;

  /** Of the last batch that has waited. No batch waits after an incomplete one. */
  private @Nullable WaitResult lastResult;

  @Override
  CompletableFuture<List<Long>> sendBatch(
      SuretyClient client, String streamName, List<NewEvent> events) {
    WaitCondition awaited = condition;
    if (awaited == null || (lastResult != null && !lastResult.isComplete())) {
      return client.appendBatchAsync(streamName, events);
    }
    return CompletableFuture.supplyAsync(
        () -> {
          WaitResult result = client.appendAndWait(streamName, events, awaited, waitTimeout);
          lastResult = result;
          outcomeCount += result.outcomeCount();
          result.outcomes().stream()
              .limit(MAX_PRINTED_COUNT - outcomes.size())
              .map(ObligationStatus::json)
              .toList()
              .forEach(outcomes::add);
          return result.offsets();
        },
        Thread::startVirtualThread);
  }

  @Override
  void printSummary(
      SuretyClient client, String streamName, Output output, ObjectNode summary, String text)
      throws IOException {
    WaitResult result = lastResult;
    if (result != null) {
      summary.put("wait_status", result.status());
    }
    if (condition == WaitCondition.SETTLED) {
      summary.put("outcome_count", outcomeCount).putArray("outcomes").addAll(outcomes);
    }
    output.printResult(
        summary,
        () -> {
          output.printLine(text);
          output.printSection(
              outcomes,
              List.of(
                  createColumn("OBLIGATION", "obligation_id"),
                  createColumn("SOURCE EVENT", "source_event_id"),
                  createColumn("PROVIDER", "provider"),
                  createColumn("TARGET", "target"),
                  createColumn("OUTCOME", "outcome"),
                  createColumn("REASON", "reason"),
                  createColumn("CODE", "code")));
        });
    if (outcomes.size() < outcomeCount) {
      output.printNotice(
          "%d of %d outcomes are shown. `surety outcomes` lists all."
              .formatted(outcomes.size(), outcomeCount));
    }
    if (result != null && !result.isComplete()) {
      String cause =
          result
              .json()
              .path("wait_detail")
              .asText(
                  "pending processors: %s, open obligations: %d"
                      .formatted(result.pendingProcessors(), result.openObligationCount()));
      String remedy =
          result.status().equals("unknown") ? "" : ". Running the command again waits again";
      throw new IOException(
          TerminalText.neutralizeText(
              "The events are stored, but the wait has ended as %s (%s)%s"
                  .formatted(result.status(), cause, remedy)));
    }
  }
}
