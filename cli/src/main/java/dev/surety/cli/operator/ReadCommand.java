package dev.surety.cli.operator;

import dev.surety.client.RecordPage;
import dev.surety.client.StreamRecord;
import dev.surety.client.SuretyClient;
import dev.surety.protocol.Limits;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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
    connection.runCommand(
        (client, output) ->
            output.printTable(
                streamRecords(client).iterator(), RecordColumns.COLUMNS, "No records"));
    return 0;
  }

  private Stream<StreamRecord> streamRecords(SuretyClient client) {
    int pageSize = (int) Math.max(Integer.MIN_VALUE, Math.min(limit, Limits.MAX_PAGE_SIZE));
    RecordPage first = client.read(stream, fromOffset, pageSize);
    long firstOffset = first.nextOffset() - first.records().size();
    long endOffset = firstOffset + Math.min(limit, first.endOffset() - firstOffset);
    return Stream.iterate(
            first,
            Objects::nonNull,
            page ->
                page.nextOffset() < endOffset
                    ? client.read(
                        stream,
                        page.nextOffset(),
                        (int) Math.min(pageSize, endOffset - page.nextOffset()))
                    : null)
        .flatMap(page -> page.records().stream());
  }
}
