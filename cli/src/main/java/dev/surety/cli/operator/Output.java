package dev.surety.cli.operator;

import static dev.surety.protocol.TerminalText.neutralizeText;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Prints tables or JSON. No text from a cluster can move the cursor or forge a line. */
final class Output {
  /** Standard output cannot be written any more. */
  static final class ClosedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  record Column<T>(String heading, Function<T, String> formatCell) {}

  static final String UNKNOWN = "unknown";

  /** A table is printed in blocks, so that a long one needs no memory and starts at once. */
  private static final int BLOCK_ROW_COUNT = 1000;

  private static final int MAX_BUFFERED_LENGTH = 64 << 10;

  private final StringBuilder bufferedLines = new StringBuilder();
  private final StandardOutput out;
  private final PrintWriter err;
  private final boolean json;
  private final boolean stopsAtFailure;
  private @Nullable IOException failure;

  /**
   * @param stopsAtFailure whether a failed write throws {@link ClosedException}. Otherwise the rest
   *     of the output is dropped, so that a change is not left half done
   */
  Output(StandardOutput out, PrintWriter err, boolean json, boolean stopsAtFailure) {
    this.stopsAtFailure = stopsAtFailure;
    this.out = out;
    this.err = err;
    this.json = json;
  }

  boolean isJson() {
    return json;
  }

  /** Returns a column with the value at {@code path}, whose parts are separated by "/". */
  static Column<JsonNode> createColumn(String heading, String path) {
    return new Column<>(heading, row -> formatValue(row.at("/" + path)));
  }

  /**
   * Returns a column with a count, which is a lower bound unless the row's {@code completeField} is
   * true.
   */
  static Column<JsonNode> createCountColumn(String heading, String field, String completeField) {
    return new Column<>(
        heading, row -> formatCount(row.path(field).asLong(), row.path(completeField).asBoolean()));
  }

  static String formatCount(long count, boolean complete) {
    if (complete) {
      return Long.toString(count);
    }
    return count == 0 ? UNKNOWN : "at least " + count;
  }

  static String formatValue(JsonNode value) {
    if (value.isMissingNode() || value.isNull() || (value.isArray() && value.isEmpty())) {
      return "-";
    } else if (value.isBoolean()) {
      return value.asBoolean() ? "yes" : "no";
    } else if (value.isArray()) {
      return StreamSupport.stream(value.spliterator(), false)
          .map(Output::formatValue)
          .collect(Collectors.joining(","));
    }
    return value.isTextual() ? value.asText() : value.toString();
  }

  /** Prints {@code result} as JSON, or else runs {@code printText}. */
  void printResult(JsonNode result, Runnable printText) {
    if (json) {
      printLine(result.toString());
    } else {
      printText.run();
    }
  }

  /** Inside a JSON string an escape has the same value, so this is also right for JSON. */
  void printLine(String line) {
    bufferLine(line);
    flushLines();
  }

  /** Like {@link #printLine}, but the line may wait for {@link #flushLines}. */
  void bufferLine(String line) {
    bufferedLines.append(neutralizeText(line)).append('\n');
    if (bufferedLines.length() >= MAX_BUFFERED_LENGTH) {
      flushLines();
    }
  }

  void flushLines() {
    try {
      if (failure == null) {
        out.writeText(bufferedLines);
      }
    } catch (IOException e) {
      failure = e;
    }
    bufferedLines.setLength(0);
    if (failure != null && stopsAtFailure) {
      throw new ClosedException();
    }
  }

  /** Returns why the output is incomplete, or null. */
  @Nullable IOException getFailure() {
    return failure;
  }

  /** Prints to standard error, which is not part of a command's result. */
  void printNotice(String line) {
    err.println(neutralizeText(line));
    err.flush();
  }

  /** A table whose rows arrive in parts. With --json, each row's toString() is a line. */
  final class TablePrinter<T> {
    private final List<Column<T>> columns;
    private final int[] widths;
    private boolean empty = true;

    private TablePrinter(List<Column<T>> columns) {
      this.columns = columns;
      widths = new int[columns.size()];
    }

    void printRows(Iterator<T> rows) {
      if (json) {
        try {
          rows.forEachRemaining(row -> bufferLine(row.toString()));
        } finally {
          flushLines();
        }
        return;
      }
      List<List<String>> block = new ArrayList<>();
      while (rows.hasNext()) {
        if (empty) {
          block.add(columns.stream().map(Column::heading).toList());
          empty = false;
        }
        T row = rows.next();
        block.add(columns.stream().map(c -> neutralizeText(c.formatCell().apply(row))).toList());
        if (block.size() == BLOCK_ROW_COUNT || !rows.hasNext()) {
          printBlock(block, widths);
          block.clear();
        }
      }
    }

    void finishTable(String emptyNotice) {
      if (empty && !json) {
        printNotice(emptyNotice);
      }
    }
  }

  <T> TablePrinter<T> createTable(List<Column<T>> columns) {
    return new TablePrinter<>(columns);
  }

  <T> void printTable(Iterator<T> rows, List<Column<T>> columns, String emptyNotice) {
    TablePrinter<T> table = createTable(columns);
    table.printRows(rows);
    table.finishTable(emptyNotice);
  }

  /** Prints the values of {@code item} that are present, each after its heading. */
  void printFields(JsonNode item, List<Column<JsonNode>> fields) {
    List<List<String>> lines = new ArrayList<>();
    for (Column<JsonNode> field : fields) {
      String value = field.formatCell().apply(item);
      if (!value.equals("-")) {
        lines.add(List.of(field.heading() + ":", neutralizeText(value)));
      }
    }
    printBlock(lines, new int[2]);
  }

  /** Prints a blank line and a table, unless {@code rows} is empty. */
  void printSection(Iterable<JsonNode> rows, List<Column<JsonNode>> columns) {
    if (rows.iterator().hasNext()) {
      printLine("");
      printTable(rows.iterator(), columns, "");
    }
  }

  private void printBlock(List<List<String>> lines, int[] widths) {
    for (List<String> cells : lines) {
      for (int index = 0; index < widths.length; index++) {
        widths[index] = Math.max(widths[index], cells.get(index).length());
      }
    }
    for (List<String> cells : lines) {
      for (int index = 0; index < widths.length - 1; index++) {
        bufferedLines
            .append(cells.get(index))
            .repeat(' ', widths[index] - cells.get(index).length() + 2);
      }
      bufferedLines.append(cells.getLast()).append('\n');
    }
    flushLines();
  }
}
