package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import dev.surety.cli.operator.Converters.TextConverter;
import dev.surety.client.Selection;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Commands about the timers of processors. */
@Command(name = "timers", description = "List timers, and set those that an import has discarded.")
public final class TimersCommand {
  /** Selects timers. */
  static final class TimerSelection {
    @Mixin private SelectionOptions options;

    @Option(names = "--processor", paramLabel = "ID", converter = TextConverter.class)
    private @Nullable String processorId;

    @Option(
        names = "--timer-name",
        paramLabel = "NAME",
        converter = TextConverter.class,
        description = "The timer's name, or a prefix that ends in *.")
    private @Nullable String name;

    boolean hasSelection() {
      return options.hasSelection() || processorId != null || name != null;
    }

    Selection toSelection() {
      return options.toSelection().withProcessor(processorId).withTimerName(name);
    }
  }

  @Command(
      name = "list",
      description = {
        "List the pending timers that the token may read, unsorted.",
        "--since and --until select by due time."
      })
  void listTimers(
      @Mixin Connection connection,
      @Mixin TimerSelection options,
      @Option(names = "--discarded", description = "List the timers that imports have not set.")
          boolean discarded)
      throws IOException {
    Selection selection = options.toSelection();
    connection.runQuery(
        (client, output) ->
            output.printTable(
                (discarded ? client.listDiscardedTimers(selection) : client.listTimers(selection))
                    .iterator(),
                List.of(
                    createColumn("STREAM", "stream"),
                    createColumn("PROCESSOR", "processor"),
                    createColumn("TIMER", "name"),
                    createColumn("DUE", "due_at"),
                    createColumn("STATE", "state"),
                    createColumn("SOURCE OFFSET", "source_offset")),
                "No timers"));
  }

  @Command(
      name = "restore",
      description = {
        "Set timers that an import has discarded. They fire, and can cause effects.",
        "--since and --until select by due time."
      })
  void restoreTimers(
      @Mixin Connection connection,
      @Mixin TimerSelection options,
      @Option(names = "--all", description = "Select those of every stream.") boolean selectsAll,
      @Option(
              names = "--overdue",
              description = "Also those that were due before their import. They fire at once.")
          boolean includesOverdue,
      @Option(names = "--dry-run", description = "List what would happen, and change nothing.")
          boolean dryRun,
      @Option(
              names = "--comment",
              defaultValue = "",
              converter = TextConverter.class,
              description = "Recorded in each stream with the token's name.")
          String comment)
      throws IOException {
    if (options.hasSelection() == selectsAll) {
      throw connection.createUsageError("give either a selection or --all");
    }
    BulkRunner.runAction(
        connection,
        dryRun,
        BulkRunner.TIMER_COLUMNS,
        (admin, onItem) ->
            admin.restoreTimers(options.toSelection(), includesOverdue, dryRun, comment, onItem));
  }
}
