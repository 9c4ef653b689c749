package dev.surety.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.surety.cli.operator.Converters.TextConverter;
import dev.surety.client.AdminClient;
import dev.surety.client.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options and the output that all bulk actions share. */
final class BulkOptions {
  private static final int MAX_BUFFERED_ROW_COUNT = 1000;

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

  /** Prints the refused items, or in a dry run all items, and then the totals. */
  void runAction(AdminClient.BulkAction action, Selection selected) throws IOException {
    Connection.Action body =
        (client, output) -> {
          Output.TablePrinter<JsonNode> table =
              output.createTable(
                  List.of(
                      Output.createColumn("STREAM", "stream"),
                      Output.createColumn("OFFSET", "offset"),
                      Output.createColumn("OBLIGATION", "obligation_id"),
                      Output.createColumn("REFUSAL", "refusal")));
          List<JsonNode> rows = new ArrayList<>();
          AdminClient.BulkResult result;
          try {
            result =
                client
                    .getAdmin()
                    .runBulkAction(
                        action,
                        processorId,
                        selected,
                        dryRun,
                        comment,
                        item -> {
                          if (dryRun || item.hasNonNull("refusal")) {
                            rows.add(item);
                          }
                          if (rows.size() == MAX_BUFFERED_ROW_COUNT) {
                            table.printRows(rows.iterator());
                            rows.clear();
                          }
                        });
          } finally {
            table.printRows(rows.iterator());
          }
          output.printResult(
              JsonNodeFactory.instance
                  .objectNode()
                  .put("dry_run", dryRun)
                  .put("applied_count", result.appliedCount())
                  .put("refused_count", result.refusedCount()),
              () ->
                  output.printLine(
                      "%s: %d. Refused: %d"
                          .formatted(
                              dryRun ? "Would apply" : "Applied",
                              result.appliedCount(),
                              result.refusedCount())));
        };
    if (dryRun) {
      connection.runQuery(body);
    } else {
      connection.runCommand(body);
    }
  }
}
