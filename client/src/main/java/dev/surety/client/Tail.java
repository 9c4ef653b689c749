package dev.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A stream's records as they are committed, each once and in order. It reconnects by itself, to
 * another node if needed. One thread reads; any thread may close.
 */
public final class Tail implements AutoCloseable {
  /** A node sends a line at least every 5 seconds. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(15);

  private static final String DATA_PREFIX = "data: ";
  private static final long RECONNECT_DELAY_MS = 100;

  private record Connection(String url, InputStream body, BufferedReader lines) {}

  /** Closes the stream if a read blocks for too long, which makes that read fail. */
  private static final class TimeoutInputStream extends FilterInputStream {
    TimeoutInputStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      var finished = new CompletableFuture<Boolean>();
      finished
          .completeOnTimeout(false, SILENCE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .thenAccept(
              inTime -> {
                if (!inTime) {
                  closeBody(in);
                }
              });
      try {
        return in.read(buffer, offset, length);
      } finally {
        finished.complete(true);
      }
    }
  }

  private final Transport transport;
  private final String stream;
  private long nextOffset;
  private boolean hasReadRecord;
  private volatile Connection connection;
  private volatile boolean closed;

  Tail(Transport transport, String stream, long fromOffset) {
    this.transport = transport;
    this.stream = stream;
    nextOffset = fromOffset;
    connection = openConnection();
  }

  /**
   * Blocks for the next record. Returns null once the tail is closed. Throws SuretyException if no
   * node accepts it within the retry timeout; a later call tries again from the same offset. Its
   * status is 409 if a restore has removed a record that was already returned.
   */
  public @Nullable StreamRecord readNext() {
    while (!closed) {
      try {
        StreamRecord record = readRecord(connection.lines);
        nextOffset = record.offset() + 1;
        hasReadRecord = true;
        return record;
      } catch (IOException e) {
        closeBody(connection.body);
        if (!closed) {
          reconnect();
        }
      }
    }
    closeBody(connection.body);
    return null;
  }

  /** Returns the offset of the record that {@link #readNext} returns next. */
  public long getNextOffset() {
    return nextOffset;
  }

  @Override
  public void close() {
    closed = true;
    closeBody(connection.body);
  }

  private void reconnect() {
    try {
      Thread.sleep(RECONNECT_DELAY_MS);
    } catch (InterruptedException e) {
      throw SuretyException.createInterrupted(e, false);
    }
    transport.markFailed(connection.url);
    connection = openConnection();
  }

  private Connection openConnection() {
    Request request =
        Request.createForStream("GET", stream, "events").withHeader("accept", "text/event-stream");
    // Unlike "from", Last-Event-ID is refused if the stream has lost that record in a restore.
    Transport.Response<InputStream> response =
        transport.openStream(
            hasReadRecord
                ? request.withHeader("last-event-id", Long.toString(nextOffset - 1))
                : request.withQuery("from", nextOffset));
    // A negative offset is relative to the end, which moves before a reconnection.
    nextOffset = response.headers().firstValueAsLong("surety-first-offset").orElse(nextOffset);
    var text = new InputStreamReader(new TimeoutInputStream(response.body()), UTF_8);
    return new Connection(response.url(), response.body(), new BufferedReader(text));
  }

  /** An event counts only after its closing blank line, so a truncated one is read again. */
  private static StreamRecord readRecord(BufferedReader lines) throws IOException {
    String data = null;
    for (String line; (line = lines.readLine()) != null; ) {
      if (line.startsWith(DATA_PREFIX)) {
        data = line.substring(DATA_PREFIX.length());
      } else if (line.isEmpty() && data != null) {
        try (JsonParser parser = ClientJson.FACTORY.createParser(data)) {
          parser.nextToken();
          return StreamRecord.readRecord(parser, data);
        } catch (IOException e) {
          throw ClientJson.createUnreadable(e);
        }
      }
    }
    throw new EOFException();
  }

  private static void closeBody(InputStream body) {
    try {
      body.close();
    } catch (IOException e) {
      // The connection is abandoned either way.
    }
  }
}
