package dev.surety.cli.operator;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints a stream up to the length that it had when the command started. */
@Command(
    name = "read",
    description = "Print a stream's records. Only --json shows long data whole.")
public final class ReadCommand implements Callable<Integer> {
  @Mixin private Connection connection;

  @Parameters(paramLabel = "STREAM", converter = Converters.TextConverter.class)
  private String stream;

  @Option(
      names = "--from",
      paramLabel = "OFFSET",
      description = "A negative one counts from the end. Default: 0.")
  private long fromOffset;

  @Option(names = "--limit", paramLabel = "COUNT", description = "Default: every record.")
  private long limit = Long.MAX_VALUE;

  @Override
  public Integer call() throws IOException {
    connection.runQuery(
        (client, output) ->
            output.printTable(
                client.listRecords(stream, fromOffset, limit).iterator(),
                RecordColumns.COLUMNS,
                "No records"));
    return 0;
  }
}
