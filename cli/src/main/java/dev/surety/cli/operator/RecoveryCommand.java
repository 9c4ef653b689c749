package dev.surety.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.cli.operator.Converters.TextConverter;
import dev.surety.client.AdminClient;
import dev.surety.client.Selection;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Records an operator's declarations after a restore or a forced recovery. */
@Command(
    name = "recovery",
    description = "Confirm a restore from the archive, or deploys and timers after a recovery.")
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
      name = "confirm-deploys",
      description = {
        "Name every processor that was deployed before the recovery.",
        "One whose deploy was lost gets the events since the recovery. Any other then counts as new.",
        "Until the named ones are registered, a repeated command replaces the list."
      })
  void confirmDeploys(
      @Mixin Connection connection,
      @Parameters(paramLabel = "PROCESSOR", arity = "0..*") @Nullable List<String> processorIds,
      @Option(
              names = "--none-lost",
              description = "`surety processors list` already shows every processor.")
          boolean isNoneLost)
      throws IOException {
    if (isNoneLost == (processorIds != null)) {
      throw connection.createUsageError("give either the processors' ids or --none-lost");
    }
    connection.runCommand(
        (client, output) -> {
          JsonNode result =
              client.getAdmin().confirmDeploys(processorIds == null ? List.of() : processorIds);
          output.printResult(
              result,
              () ->
                  output.printNotice(
                      result.path("awaited_processors").isEmpty()
                          ? "Confirmed"
                          : describeAwaitedProcessors(result)));
        });
  }

  /** Prints what the deploys of {@code cluster} wait for after a recovery, if anything. */
  static void printDeployNotice(Output output, JsonNode cluster) {
    if (cluster.path("awaits_deploy_confirmation").asBoolean()) {
      output.printLine(
          "A recovery may have lost deploys, so no new LATEST processor is registered, and no record since then is trimmed.");
      output.printLine(
          cluster.path("awaited_processors").isEmpty()
              ? "Name every processor that was deployed before it with `surety recovery confirm-deploys`."
              : describeAwaitedProcessors(cluster));
      output.printLine("");
    }
  }

  private static String describeAwaitedProcessors(JsonNode result) {
    return "Waiting for the workers of %s. To correct that list, repeat `surety recovery confirm-deploys`"
        .formatted(result.path("awaited_processors"));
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
