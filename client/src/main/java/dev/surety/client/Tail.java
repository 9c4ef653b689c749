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
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A stream's records as they are committed, each once and in order. It reconnects by itself, to
 * another node if needed. One thread reads; any thread may close.
 */
public final class Tail implements AutoCloseable {
  /** A node sends a line at least every 5 seconds. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(400);

  private static final String ID_PREFIX = "id: ";
  private static final String DATA_PREFIX = "data: ";
  private static final long RECONNECT_DELAY_MS = 100;

  private record Connection(String url, InputStream body, BufferedReader lines) {}

  /** Closes the stream while a read is blocked on a failed node, which makes that read fail. */
  private final class MonitoredInputStream extends FilterInputStream {
    private final String url;
    private volatile long readStartNs;
    private volatile boolean reading;
    private volatile boolean inputClosed;

    MonitoredInputStream(String url, InputStream input) {
      super(input);
      this.url = url;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      readStartNs = System.nanoTime();
      reading = true;
      try {
        return in.read(buffer, offset, length);
      } finally {
        reading = false;
      }
    }

    @Override
    public void close() throws IOException {
      inputClosed = true;
      in.close();
    }

    void scheduleCheck() {
      CompletableFuture.delayedExecutor(
              CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
          .execute(this::checkNode);
    }

    private void checkNode() {
      if (inputClosed || transport.isClosed()) {
        return;
      }
      long blockedNs = reading ? System.nanoTime() - readStartNs : 0;
      if (blockedNs > SILENCE_TIMEOUT.toNanos()
          || (blockedNs > CHECK_INTERVAL.toNanos() && transport.getNodes().detectFailure(url))) {
        Transport.closeBody(this);
      } else {
        scheduleCheck();
      }
    }
  }

  private final Transport transport;
  private final String stream;
  private long nextOffset;

  /** The id of the record before {@code nextOffset}, which the node compares with its own. */
  private @Nullable String lastEventId;

  private volatile Connection connection;
  private volatile Future<?> reconnection = new CompletableFuture<>();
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
   * status is 409 if a restore has removed the record before that offset.
   */
  public @Nullable StreamRecord readNext() {
    while (!closed) {
      try {
        StreamRecord record = readRecord(connection.lines);
        nextOffset = record.offset() + 1;
        return record;
      } catch (IOException e) {
        discardConnection();
        if (!closed) {
          reconnect();
        }
      } catch (RuntimeException e) {
        discardConnection(); // It has consumed the record, which a later call would skip.
        throw e;
      }
    }
    Transport.closeBody(connection.body);
    return null;
  }

  /** Returns the offset of the record that {@link #readNext} returns next. */
  public long getNextOffset() {
    return nextOffset;
  }

  @Override
  public void close() {
    closed = true;
    reconnection.cancel(true);
    Transport.closeBody(connection.body);
  }

  /** Also drops the lines that are already buffered. */
  private void discardConnection() {
    Transport.closeBody(connection.lines);
  }

  /** Connects on another thread, so that {@link #close} can end the wait. */
  private void reconnect() {
    var task = new FutureTask<>(this::replaceConnection);
    reconnection = task;
    Thread.startVirtualThread(task);
    try {
      if (!closed) {
        var unused = SuretyException.waitForResult(task, false);
      }
    } catch (CancellationException e) {
      // The tail is closed.
    } finally {
      task.cancel(true);
    }
  }

  private Connection replaceConnection() throws InterruptedException {
    Thread.sleep(RECONNECT_DELAY_MS);
    transport.getNodes().getHealth(connection.url).recordFailure();
    Connection opened = openConnection();
    connection = opened;
    if (closed) {
      Transport.closeBody(opened.body);
    }
    return opened;
  }

  private Connection openConnection() {
    Request request =
        Request.createForStream("GET", stream, "events").withHeader("accept", "text/event-stream");
    // Unlike "from", Last-Event-ID is refused if the stream has lost that record in a restore.
    Transport.Response<InputStream> response =
        transport.openStream(
            lastEventId != null
                ? request.withHeader("last-event-id", lastEventId)
                : request.withQuery("from", nextOffset));
    // A negative offset is relative to the end, which moves before a reconnection.
    nextOffset = response.headers().firstValueAsLong("surety-first-offset").orElse(nextOffset);
    lastEventId = response.headers().firstValue("surety-previous-event").orElse(lastEventId);
    var body = new MonitoredInputStream(response.url(), response.body());
    body.scheduleCheck();
    return new Connection(
        response.url(), body, new BufferedReader(new InputStreamReader(body, UTF_8)));
  }

  /** An event counts only after its closing blank line, so a truncated one is read again. */
  private StreamRecord readRecord(BufferedReader lines) throws IOException {
    String id = null;
    String data = null;
    for (String line; (line = lines.readLine()) != null; ) {
      if (line.startsWith(ID_PREFIX)) {
        id = line.substring(ID_PREFIX.length());
      } else if (line.startsWith(DATA_PREFIX)) {
        data = line.substring(DATA_PREFIX.length());
      } else if (line.isEmpty() && data != null) {
        try (JsonParser parser = ClientJson.RESPONSE_FACTORY.createParser(data)) {
          parser.nextToken();
          StreamRecord record = StreamRecord.readRecord(parser, data);
          lastEventId = id;
          return record;
        } catch (IOException e) {
          throw ClientJson.createUnreadable(e);
        }
      }
    }
    throw new EOFException();
  }
}
