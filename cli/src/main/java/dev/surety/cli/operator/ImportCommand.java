package dev.surety.cli.operator;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.client.NewEvent;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import dev.surety.client.WaitResult;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Appends a file of events as history, and reports the timers that it has discarded. */
@Command(
    name = "import",
    description = {
      "Import history that builds state and causes no effects.",
      "The input is that of `append`. Running the command again stores nothing twice."
    })
public final class ImportCommand extends EventFileCommand {
  @Option(
      names = "--keep-timers",
      description = "Also set the timers that are not due yet. They fire, and can cause effects.")
  private boolean keepsTimers;

  /** The event with the highest offset so far. */
  private List<NewEvent> lastEvent = List.of();

  private long lastOffset = -1;

  @Override
  CompletableFuture<List<Long>> sendBatch(
      SuretyClient client, String streamName, List<NewEvent> events) {
    return CompletableFuture.supplyAsync(
        () -> {
          List<Long> offsets = client.getAdmin().importEvents(streamName, events, keepsTimers);
          long offset = Collections.max(offsets);
          if (offset > lastOffset) {
            lastOffset = offset;
            lastEvent = List.of(events.get(offsets.indexOf(offset)));
          }
          return offsets;
        },
        Thread::startVirtualThread);
  }

  @Override
  void printSummary(
      SuretyClient client, String streamName, Output output, ObjectNode summary, String text) {
    WaitResult result = waitForProcessors(client, streamName);
    if (result != null) {
      summary
          .put("discarded_timer_count", result.discardedTimerCount())
          .put("overdue_timer_count", result.overdueTimerCount());
    }
    output.printResult(summary, () -> output.printLine(text));
    if (result == null) {
      output.printNotice(
          "The events are not processed yet. Afterwards, `surety timers list --discarded` shows the timers that were not set.");
      return;
    }
    if (result.discardedTimerCount() > 0) {
      output.printNotice(
          "Future timers that were discarded, because their events were first imported without --keep-timers: %d. `surety timers list --discarded` shows them, and `surety timers restore` sets them."
              .formatted(result.discardedTimerCount()));
    }
    if (result.overdueTimerCount() > 0) {
      output.printNotice(
          "Timers that were not set, because they were already due: %d. `surety timers list --discarded` shows them, and `surety timers restore --overdue` fires them."
              .formatted(result.overdueTimerCount()));
    }
  }

  /** Repeats the last event. Returns null if the wait fails, which does not fail the import. */
  private @Nullable WaitResult waitForProcessors(SuretyClient client, String streamName) {
    try {
      WaitResult result =
          client.getAdmin().importAndWait(streamName, lastEvent, keepsTimers, waitTimeout);
      return result.isComplete() ? result : null;
    } catch (SuretyException e) {
      return null;
    }
  }
}
