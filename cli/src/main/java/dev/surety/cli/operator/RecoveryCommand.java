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

/** Records an operator's declarations after a restore or a forced recovery. */
@Command(name = "recovery", description = "Confirm timers after a restore or a forced recovery.")
public final class RecoveryCommand {
  @Command(
      name = "confirm-timers",
      description = {
        "Let timers from before the recovery cause effects again.",
        "Confirm only those that the lost history has not fired, cancelled or replaced.",
        "--since and --until select by due time."
      })
  void confirmTimers(
      @Mixin Connection connection,
      @Mixin WithheldSelection options,
      @Option(
              names = "--timer-name",
              paramLabel = "NAME",
              converter = TextConverter.class,
              description = "The timer's name, or a prefix that ends in *.")
          @Nullable String name,
      @Option(
              names = "--comment",
              defaultValue = "",
              converter = TextConverter.class,
              description = "Recorded in each stream with the token's name.")
          String comment)
      throws IOException {
    if (!options.hasSelection() && name == null) {
      throw connection.createUsageError("a selection or --all is required");
    }
    Selection selection = options.toSelection().withTimerName(name);
    BulkRunner.runAction(
        connection,
        options.dryRun,
        List.of(
            createColumn("STREAM", "stream"),
            createColumn("PROCESSOR", "processor"),
            createColumn("TIMER", "name"),
            createColumn("DUE", "due_at"),
            createColumn("REFUSAL", "refusal")),
        (admin, onItem) -> admin.confirmTimers(selection, options.dryRun, comment, onItem));
  }
}
