package dev.surety.cli.operator;

import dev.surety.cli.operator.Converters.TextConverter;
import dev.surety.client.AdminClient;
import dev.surety.client.Selection;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that the bulk actions on one processor share. */
final class BulkOptions {
  @Mixin SelectionOptions selection;

  @Mixin private Connection connection;

  @Parameters(paramLabel = "PROCESSOR", converter = TextConverter.class)
  private String processorId;

  @Option(names = "--dry-run", description = "List what would happen, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--comment",
      defaultValue = "",
      converter = TextConverter.class,
      description = "Recorded in each stream with the token's name.")
  private String comment;

  void runAction(AdminClient.BulkAction action, Selection selected) throws IOException {
    BulkRunner.runAction(
        connection,
        dryRun,
        BulkRunner.ITEM_COLUMNS,
        (admin, onItem) ->
            admin.runBulkAction(action, processorId, selected, dryRun, comment, onItem));
  }
}
