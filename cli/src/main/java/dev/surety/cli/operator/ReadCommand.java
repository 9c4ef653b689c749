package dev.surety.cli.operator;

import dev.surety.client.SuretyClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
      description =
          "A negative one counts from the end. Default: the first record left, or 0 with --json.")
  private @Nullable Long fromOffset;

  @Option(names = "--limit", paramLabel = "COUNT", description = "Default: every record.")
  private long limit = Long.MAX_VALUE;

  @Override
  public Integer call() throws IOException {
    connection.runQuery(
        (client, output) ->
            output.printTable(
                client.listRecords(stream, selectOffset(client, output), limit).iterator(),
                RecordColumns.COLUMNS,
                "No records"));
    return 0;
  }

  /** JSON is an export, which fails rather than lack the trimmed records unnoticed. */
  private long selectOffset(SuretyClient client, Output output) {
    if (fromOffset != null) {
      return fromOffset;
    }
    if (output.isJson()) {
      return 0;
    }
    RetentionCommand.printTrimNotice(client, output, stream);
    return SuretyClient.FIRST_RECORD;
  }
}
