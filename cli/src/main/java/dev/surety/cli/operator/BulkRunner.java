package dev.surety.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.surety.cli.operator.Output.Column;
import dev.surety.client.AdminClient;
import dev.surety.client.AdminClient.BulkResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Runs a bulk action, and prints the refused items, or in a dry run all items, and the totals. */
final class BulkRunner {
  interface Action {
    BulkResult runPages(AdminClient admin, Consumer<JsonNode> onItem);
  }

  static final List<Column<JsonNode>> ITEM_COLUMNS =
      List.of(
          Output.createColumn("STREAM", "stream"),
          Output.createColumn("OFFSET", "offset"),
          Output.createColumn("OBLIGATION", "obligation_id"),
          Output.createColumn("REFUSAL", "refusal"));

  static final List<Column<JsonNode>> TIMER_COLUMNS =
      List.of(
          Output.createColumn("STREAM", "stream"),
          Output.createColumn("PROCESSOR", "processor"),
          Output.createColumn("TIMER", "name"),
          Output.createColumn("DUE", "due_at"),
          Output.createColumn("REFUSAL", "refusal"));

  private static final int MAX_BUFFERED_ROW_COUNT = 1000;

  private BulkRunner() {}

  static void runAction(
      Connection connection, boolean dryRun, List<Column<JsonNode>> columns, Action action)
      throws IOException {
    Connection.Action body =
        (client, output) -> {
          Output.TablePrinter<JsonNode> table = output.createTable(columns);
          List<JsonNode> rows = new ArrayList<>();
          BulkResult result;
          try {
            result =
                action.runPages(
                    client.getAdmin(),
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
          printTotals(output, dryRun, result);
        };
    if (dryRun) {
      connection.runQuery(body);
    } else {
      connection.runCommand(body);
    }
  }

  private static void printTotals(Output output, boolean dryRun, BulkResult result) {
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
  }
}
