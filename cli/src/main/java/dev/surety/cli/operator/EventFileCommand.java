package dev.surety.cli.operator;

import static dev.surety.protocol.TerminalText.neutralizeText;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.client.NewEvent;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import dev.surety.protocol.InputValidator;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a whole file of events, and then appends it in batches. */
abstract class EventFileCommand implements Callable<Integer> {
  private record Batch(List<NewEvent> events, List<Integer> lines) {
    Batch slice(int fromIndex, int toIndex) {
      return new Batch(events.subList(fromIndex, toIndex), lines.subList(fromIndex, toIndex));
    }
  }

  private static final int BATCH_EVENT_COUNT = 2000;
  private static final int BATCH_BYTES = 2 << 20;

  @Mixin private Connection connection;

  @Parameters(index = "0", paramLabel = "STREAM", converter = Converters.TextConverter.class)
  private String stream;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      defaultValue = "-",
      description = "Default: standard input.")
  private Path input;

  @Option(
      names = "--wait-timeout",
      paramLabel = "DURATION",
      defaultValue = "10s",
      converter = Converters.DurationConverter.class,
      description =
          "How long to wait for processors and outcomes, up to 60s. Default: ${DEFAULT-VALUE}.")
  Duration waitTimeout;

  private final LongSummaryStatistics offsets = new LongSummaryStatistics();

  @Override
  public Integer call() throws IOException {
    InputValidator.validateName("stream", stream);
    if (waitTimeout.compareTo(Duration.ofSeconds(60)) > 0) {
      throw connection.createUsageError("--wait-timeout: the limit is 60s");
    }
    connection.runCommand(this::appendInput);
    return 0;
  }

  /** Is called once the previous batch has its result. */
  abstract CompletableFuture<List<Long>> sendBatch(
      SuretyClient client, String streamName, List<NewEvent> events);

  /**
   * Is called once every event is stored.
   *
   * @param summary the JSON result so far
   * @param text the same for people
   */
  abstract void printSummary(
      SuretyClient client, String streamName, Output output, ObjectNode summary, String text)
      throws IOException;

  private void appendInput(SuretyClient client, Output output) throws IOException {
    boolean standardInput = input.toString().equals("-");
    if (!standardInput && (!Files.isReadable(input) || Files.isDirectory(input))) {
      throw new IOException(input + ": expected a readable file");
    }
    if (!standardInput && Files.isRegularFile(input)) {
      appendFile(client, output, input, input.toString());
      return;
    }
    // The input is read twice, which a pipe does not allow.
    Path copy = Files.createTempFile("surety-append-", ".json");
    copy.toFile().deleteOnExit();
    try (InputStream source = standardInput ? System.in : Files.newInputStream(input);
        OutputStream target = Files.newOutputStream(copy)) {
      source.transferTo(target);
    }
    appendFile(client, output, copy, standardInput ? "standard input" : input.toString());
  }

  private void appendFile(SuretyClient client, Output output, Path path, String name)
      throws IOException {
    var progress = new ProgressReporter(output);
    long eventCount = checkFile(progress, path, name);
    try (var file = new EventFile(path, name)) {
      for (Batch next = readBatch(file); !next.events.isEmpty(); ) {
        Batch batch = next;
        CompletableFuture<List<Long>> result = sendBatch(client, stream, batch.events);
        // The next batch is read meanwhile, but not sent: it must not be stored if this one fails.
        next = readBatch(file);
        waitForBatch(client, name, batch, result);
        progress.reportProgress("Appended " + offsets.getCount() + " of " + eventCount + " events");
      }
    }
    printSummary(
        client,
        stream,
        output,
        JsonNodeFactory.instance
            .objectNode()
            .put("event_count", offsets.getCount())
            .put("first_offset", offsets.getMin())
            .put("last_offset", offsets.getMax()),
        ("Stored " + (eventCount == 1 ? "%d event at offset %d" : "%d events at offsets %d to %d"))
            .formatted(offsets.getCount(), offsets.getMin(), offsets.getMax()));
  }

  private long checkFile(ProgressReporter progress, Path path, String name) throws IOException {
    long eventCount = 0;
    var ids = new RepeatedIds();
    try (var file = new EventFile(path, name)) {
      for (var entry = file.readEntry(); entry != null; entry = file.readEntry()) {
        ids.addEvent(file.validateEntry(stream, entry));
        eventCount++;
        progress.reportProgress("Checked " + eventCount + " events");
      }
    }
    if (eventCount == 0) {
      throw new IOException(name + ": expected at least one event, actual none");
    }
    try (var file = new EventFile(path, name)) {
      ids.checkRepeats(file, stream);
    }
    return eventCount;
  }

  private static Batch readBatch(EventFile file) throws IOException {
    var batch = new Batch(new ArrayList<>(), new ArrayList<>());
    long byteCount = 0;
    while (batch.events.size() < BATCH_EVENT_COUNT && byteCount < BATCH_BYTES) {
      EventFile.Entry entry = file.readEntry();
      if (entry == null) {
        break;
      }
      batch.events.add(entry.toEvent());
      batch.lines.add(entry.line);
      byteCount += entry.json.length;
    }
    return batch;
  }

  private void waitForBatch(
      SuretyClient client, String name, Batch batch, CompletableFuture<List<Long>> result)
      throws IOException {
    try {
      result.join().forEach(offsets::accept);
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof SuretyException failure)) {
        throw e;
      }
      int count = batch.events.size();
      if (failure.getStatus() == 413 && count > 1) { // A proxy can have a lower limit than a node.
        for (Batch half : List.of(batch.slice(0, count / 2), batch.slice(count / 2, count))) {
          waitForBatch(client, name, half, sendBatch(client, stream, half.events));
        }
        return;
      }
      throw new IOException(
          neutralizeText(
              "%s, lines %d to %d: %s. Events stored before these: %d. Running the command again stores nothing twice"
                  .formatted(
                      name,
                      batch.lines.getFirst(),
                      batch.lines.getLast(),
                      Connection.describeFailure(failure),
                      offsets.getCount())),
          e);
    }
  }
}
