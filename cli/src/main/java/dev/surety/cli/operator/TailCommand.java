package dev.surety.cli.operator;

import dev.surety.client.StreamRecord;
import dev.surety.client.SuretyClient;
import dev.surety.client.Tail;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Follows a stream. */
@Command(name = "tail", description = "Print a stream's records as they are committed.")
public final class TailCommand implements Callable<Integer> {
  @Mixin private Connection connection;

  @Parameters(paramLabel = "STREAM", converter = Converters.TextConverter.class)
  private String stream;

  @Option(
      names = "--from",
      paramLabel = "OFFSET",
      defaultValue = "-10",
      description = "A negative one counts from the end. Default: ${DEFAULT-VALUE}.")
  private long fromOffset;

  @Option(names = "--limit", paramLabel = "COUNT", description = "Exit after this many records.")
  private long limit = Long.MAX_VALUE;

  @Override
  public Integer call() throws IOException {
    connection.runQuery(this::printRecords);
    return 0;
  }

  private void printRecords(SuretyClient client, Output output) {
    try (Tail tail = client.tail(stream, fromOffset)) {
      for (long count = 0; count < limit; count++) {
        StreamRecord record = Objects.requireNonNull(tail.readNext());
        output.printLine(
            output.isJson()
                ? record.json()
                : RecordColumns.COLUMNS.stream()
                    .map(column -> column.formatCell().apply(record))
                    .collect(Collectors.joining("  ")));
      }
    }
  }
}
