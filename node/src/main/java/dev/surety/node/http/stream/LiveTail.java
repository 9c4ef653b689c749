package dev.surety.node.http.stream;

import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.PageReader;
import dev.surety.node.http.PendingOutput;
import dev.surety.node.http.event.RecordWriter;
import dev.surety.node.http.transport.HttpConnection;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.ReadResponse;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends a stream's records as server-sent events. It reads the next page only after the socket has
 * taken the last one, so a slow reader holds one page. Each read is routed anew, so the tail
 * follows the partition's leader.
 */
final class LiveTail {
  static final String MEDIA_TYPE = "text/event-stream";

  /** Also the interval of the comment lines by which a client can tell idle from disconnected. */
  private static final int POLL_WAIT_MS = 5000;

  /**
   * A read that waits is outside the ReadLimiter, and one append can answer those of every tail at
   * once. So its page is small, and a larger record takes a second read.
   */
  private static final int POLL_PAGE_BYTES = 8 << 10;

  private static final int POLL_PAGE_SIZE = 64;

  /** Lets the line of an empty page come first. */
  private static final long MAX_SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(POLL_WAIT_MS + 100);

  private static final long PAGE_GROWTH_FACTOR = 4;
  private static final String IDLE_LINE = ": idle\n\n";
  private static final long RETRY_DELAY_MS = 200;

  /** After this long without a page, another node may be the better one to ask. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(30);

  private final ApiContext api;
  private final Exchange exchange;
  private final HttpConnection connection;
  private final String stream;
  private final RecordWriter writer;
  private final int pageSize;

  /** Grows with each page, so that a client which never reads costs only a few records. */
  private int recordLimit = 1;

  private int recoveryCount;
  private long nextOffset;
  private long endOffset;
  private long lastPageNs = System.nanoTime();
  private int lastPageBytes;
  private long lastWriteNs;
  private ChannelFuture lastWrite;
  private @Nullable Future<?> lineTimer;
  private boolean closed;

  /** The size of a page that the budget refused. It is read again only once it would fit. */
  private long refusedBytes;

  LiveTail(ApiContext api, Exchange exchange, int pageSize) {
    this.api = api;
    this.exchange = exchange;
    this.pageSize = pageSize;
    connection = exchange.getConnection();
    lastWrite = connection.getChannel().newSucceededFuture();
    stream = exchange.getStream();
    writer = new RecordWriter(stream);
  }

  void startStreaming(TailStart start) {
    nextOffset = start.firstOffset();
    endOffset = start.endOffset();
    recoveryCount = start.recoveryCount();
    exchange.startSession();
    exchange
        .addHeader("cache-control", "no-store")
        .addHeader("x-accel-buffering", "no")
        .addHeader("surety-first-offset", Long.toString(nextOffset));
    if (start.previousId() != null) {
      exchange.addHeader("surety-previous-event", formatId(start.previousId()));
    }
    connection.startStream(MEDIA_TYPE);
    continueAfter(writeLines(Json.renderContent(json -> json.writeRaw(": connected\n\n"))));
    sendLineIfSilent();
    exchange.whenClosed(this::markClosed);
  }

  private void markClosed() {
    closed = true;
    if (lineTimer != null) {
      lineTimer.cancel(false);
    }
  }

  private void readNextPage() {
    if (closed) {
      return;
    }
    if (refusedBytes > 0 && !api.responseBudget().canReserve(exchange, refusedBytes)) {
      retryLater();
      return;
    }
    requestPage().whenCompleteAsync(this::handlePage, exchange.getEventLoop());
  }

  private CompletableFuture<ReadResponse> requestPage() {
    if (nextOffset < endOffset) {
      return lastPageBytes > PageReader.SMALL_PAGE_BYTES
          ? api.pages().readLargeRecords(stream, nextOffset, recordLimit)
          : api.pages().readRecords(stream, nextOffset, recordLimit);
    }
    PartitionRequest request =
        PartitionRequest.newBuilder()
            .setStream(stream)
            .setRead(
                ReadRequest.newBuilder()
                    .setFromOffset(nextOffset)
                    .setLimit(Math.min(pageSize, POLL_PAGE_SIZE))
                    .setWaitMs(POLL_WAIT_MS)
                    .setMaxBytes(POLL_PAGE_BYTES))
            .build();
    return api.runRequest(request).thenApply(PartitionResponse::getRead);
  }

  private void handlePage(ReadResponse page, @Nullable Throwable failure) {
    if (closed) {
      return;
    }
    if (getRecoveryCount(api) != recoveryCount) {
      // The offsets may have been used again, which is checked when the client reconnects.
      endStream();
      return;
    }
    if (failure != null
        && failure.getCause() instanceof ApiException error
        && error.getStatus() == 410) {
      endStream(); // The client gets the error when it reconnects.
      return;
    }
    if (failure != null || !isTokenValid()) {
      retryLater();
      return;
    }
    lastPageBytes = page.getSerializedSize();
    endOffset = page.getEndOffset();
    if (page.getRecordsCount() == 0 && nextOffset < endOffset) {
      readNextPage();
      return;
    }
    long byteCount = RecordWriter.estimateBytes(stream, page);
    // Small pages are outside the budget, so that slow readers of large ones do not stop them.
    var output = new PendingOutput(api, exchange);
    if (byteCount > POLL_PAGE_BYTES && !output.tryReservePage(byteCount)) {
      refusedBytes = byteCount;
      retryLater();
      return;
    }
    refusedBytes = 0;
    nextOffset += page.getRecordsCount();
    recordLimit = Math.clamp(PAGE_GROWTH_FACTOR * page.getRecordsCount(), recordLimit, pageSize);
    CompletableFuture.supplyAsync(() -> renderEvents(page), exchange.selectExecutor(byteCount))
        .whenCompleteAsync(
            (events, error) -> {
              int renderedBytes = error == null ? events.readableBytes() : 0;
              ChannelFuture written =
                  error == null
                      ? writeLines(events)
                      : connection.getChannel().newFailedFuture(error);
              output.reserveUntilWritten(written, renderedBytes);
              continueAfter(written.addListener(_ -> lastPageNs = System.nanoTime()));
            },
            exchange.getEventLoop());
  }

  private boolean isTokenValid() {
    try {
      exchange.requireValidToken();
      return true;
    } catch (ApiException e) {
      return false;
    }
  }

  /** A read that fails or waits for memory writes no line. */
  private void sendLineIfSilent() {
    long delayNs = lastWriteNs + MAX_SILENCE_NS - System.nanoTime();
    if (delayNs <= 0) {
      delayNs = MAX_SILENCE_NS;
      if (!closed && lastWrite.isDone()) {
        writeLines(Json.renderContent(json -> json.writeRaw(IDLE_LINE)));
      }
    }
    lineTimer =
        exchange.getEventLoop().schedule(this::sendLineIfSilent, delayNs, TimeUnit.NANOSECONDS);
  }

  private ChannelFuture writeLines(ByteBuf lines) {
    lastWriteNs = System.nanoTime();
    lastWrite = connection.writeChunk(lines);
    return lastWrite;
  }

  private ByteBuf renderEvents(ReadResponse page) {
    return Json.renderContent(
        json -> {
          if (page.getRecordsCount() == 0) {
            json.writeRaw(IDLE_LINE);
          }
          for (int index = 0; index < page.getRecordsCount(); index++) {
            long offset = page.getFirstOffset() + index;
            TailId id = TailId.createId(stream, offset, page.getRecords(index));
            json.writeRaw("id: " + formatId(id) + "\ndata: ");
            writer.writeRecord(json, offset, page.getRecords(index));
            json.writeRaw("\n\n");
          }
        });
  }

  private String formatId(TailId id) {
    return TailStart.usesHashes(api.getMetadata().getConfiguration())
        ? id.toString()
        : Long.toString(id.offset());
  }

  private void retryLater() {
    if (System.nanoTime() - lastPageNs > OUTAGE_TIMEOUT.toNanos()) {
      endStream();
    } else {
      exchange.getEventLoop().schedule(this::readNextPage, RETRY_DELAY_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void endStream() {
    markClosed();
    exchange.limitTransferTime(connection.endStream()).addListener(_ -> connection.abort());
  }

  private static int getRecoveryCount(ApiContext api) {
    return api.getMetadata().getConfiguration().getRecoveryCount();
  }

  private void continueAfter(ChannelFuture write) {
    exchange
        .limitTransferTime(write)
        .addListener(
            result -> {
              if (result.isSuccess()) {
                exchange.getEventLoop().execute(this::readNextPage);
              } else {
                connection.abort();
              }
            });
  }
}
