package dev.surety.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.cli.operator.Converters.TextConverter;
import dev.surety.client.AdminClient;
import dev.surety.client.Selection;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Records an operator's declarations after a restore or a forced recovery. */
@Command(
    name = "recovery",
    description = "Confirm a restore from the archive, or timers after a recovery.")
public final class RecoveryCommand {
  @Command(
      name = "confirm",
      description = {
        "Declare whether the archive was complete, so that a restored cluster goes on.",
        "Needs the root token. `surety providers resume` follows it."
      })
  void confirmRestore(
      @Mixin Connection connection,
      @Option(
              names = "--archive-complete",
              description = "Nobody disabled the archive after the end times of the restore.")
          boolean isComplete,
      @Option(
              names = "--history-lost",
              description = "Effects may have followed the archive's end. Old work is withheld.")
          boolean isLost)
      throws IOException {
    if (isComplete == isLost) {
      throw connection.createUsageError("give either --archive-complete or --history-lost");
    }
    connection.runCommand(
        (client, output) -> {
          AdminClient admin = client.getAdmin();
          JsonNode status = isLost ? admin.confirmHistoryLost() : admin.confirmArchiveComplete();
          output.printResult(
              status,
              () -> output.printNotice("Confirmed. Providers stay paused until you resume them"));
        });
  }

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
        BulkRunner.TIMER_COLUMNS,
        (admin, onItem) -> admin.confirmTimers(selection, options.dryRun, comment, onItem));
  }
}
