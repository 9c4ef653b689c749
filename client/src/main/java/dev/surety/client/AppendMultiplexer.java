package dev.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the appends of different streams share requests. An append is sent at once unless its
 * partition's window of requests is full. Only streams of one partition share a request, so a
 * partition without a leader delays no other. A stream must have at most one append here at a time.
 */
final class AppendMultiplexer {
  private static final int PARTITION_WINDOW_SIZE = 2;

  /** Applies to all streams together while the partition count is unknown. */
  private static final int SHARED_WINDOW_SIZE = 8;

  /** A slower request leaves the window, so that it delays the queued appends no further. */
  private static final long WINDOW_TIMEOUT_MS = 100;

  private static final int MAX_BATCH_APPEND_COUNT = 500;
  private static final int MAX_BATCH_BYTES = 512 << 10;
  private static final int MAX_SHARED_APPEND_BYTES = 64 << 10;
  private static final long DEFAULT_RETRY_AFTER_SECONDS = 1;

  private sealed interface Result {}

  private record Stored(JsonNode offsets) implements Result {}

  /** The append failed in a shared request. */
  private record Failed(SuretyException failure, long retryAfterSeconds) implements Result {}

  /** The append has to use a request of its own, and then completes {@code windowSlot}. */
  private record SendAlone(boolean ambiguous, CompletableFuture<Boolean> windowSlot)
      implements Result {}

  private record Append(
      String stream, Request.Body events, long startNs, CompletableFuture<Result> result) {}

  private final Transport transport;
  private final NodeDirectory nodes;
  private final Map<Integer, Window> windows = new ConcurrentHashMap<>();

  AppendMultiplexer(Transport transport) {
    this.transport = transport;
    nodes = transport.getNodes();
  }

  /** Blocks until the JSON array {@code events} is stored, and returns the array of offsets. */
  JsonNode appendEvents(String stream, byte[] events, @Nullable Long expectedOffset) {
    long startNs = System.nanoTime();
    if (expectedOffset != null
        || stream.isEmpty()
        || ClientJson.encodeUtf8("name", stream).length + events.length > MAX_SHARED_APPEND_BYTES) {
      return sendAlone(stream, events, expectedOffset, startNs);
    }
    boolean ambiguous = false;
    try {
      while (true) {
        var append =
            new Append(stream, new Request.Body(events), startNs, new CompletableFuture<>());
        windows.computeIfAbsent(nodes.findPartition(stream), Window::new).addAppend(append);
        switch (SuretyException.waitForResult(append.result, true)) {
          case Stored stored -> {
            return stored.offsets;
          }
          case SendAlone alone -> {
            ambiguous |= alone.ambiguous;
            try {
              return sendAlone(stream, events, null, startNs);
            } finally {
              alone.windowSlot.complete(true);
            }
          }
          case Failed failed -> {
            ambiguous |= failed.failure.mayHaveTakenEffect();
            waitForRetry(failed, startNs);
          }
        }
      }
    } catch (SuretyException e) {
      // Without an expected offset, these two refusals apply to every copy.
      throw ambiguous && e.getStatus() != 400 && e.getStatus() != 409
          ? new SuretyException(e.getStatus(), String.valueOf(e.getMessage()), true, e.getCause())
          : e;
    }
  }

  private void waitForRetry(Failed failed, long startNs) {
    long delayMs = RequestExecution.addJitter(1000 * failed.retryAfterSeconds);
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
    if (!SuretyException.isRetryable(failed.failure.getStatus())
        || transport.isClosed()
        || elapsedMs + delayMs > transport.getRetryTimeoutMs()) {
      throw failed.failure;
    }
    try {
      Thread.sleep(delayMs);
    } catch (InterruptedException e) {
      throw SuretyException.createInterrupted(e, false);
    }
  }

  private JsonNode sendAlone(
      String stream, byte[] events, @Nullable Long expectedOffset, long startNs) {
    Request request =
        Request.createForStream("POST", stream, "events")
            .withQuery("expected_offset", expectedOffset)
            .withEvents(stream, events);
    return ClientJson.parseTree(transport.fetchResponse(request, startNs).body()).path("offsets");
  }

  /** The request ends with its oldest append's retry timeout. Newer appends are then retried. */
  private void sendBatch(List<Append> batch) {
    try {
      long startNs = batch.stream().mapToLong(Append::startNs).min().orElseThrow();
      Transport.Response<String> response = transport.fetchResponse(createRequest(batch), startNs);
      JsonNode body = ClientJson.parseTree(response.body());
      nodes.setPartitionCount(body.path("partition_count").asInt());
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).result.complete(parseResult(body.path("results").path(index), response));
      }
    } catch (SuretyException e) {
      // One append's malformed JSON, or a proxy's body limit, can refuse the whole request.
      Result result =
          SuretyException.isRetryable(e.getStatus())
              ? new Failed(e, Math.max(DEFAULT_RETRY_AFTER_SECONDS, e.getRetryAfterSeconds()))
              : new SendAlone(e.mayHaveTakenEffect(), new CompletableFuture<>());
      batch.forEach(append -> append.result.complete(result));
    } catch (RuntimeException e) {
      batch.forEach(append -> append.result.completeExceptionally(e));
    }
  }

  private Result parseResult(JsonNode result, Transport.Response<String> response) {
    int status = result.path("status").asInt(200);
    if (status == 200) {
      return new Stored(result.path("offsets"));
    }
    if (status >= 500) {
      nodes.getHealth(response.url()).recordFailure();
    }
    boolean ambiguous =
        status >= 500 || (response.hasAmbiguousCopy() && !SuretyException.isContentRefused(status));
    return new Failed(
        new SuretyException(status, result.path("detail").asText(), ambiguous, null),
        result.path("retry_after").asLong(DEFAULT_RETRY_AFTER_SECONDS));
  }

  private static Request createRequest(List<Append> batch) {
    var body = new ByteArrayOutputStream();
    for (Append append : batch) {
      body.write(body.size() == 0 ? '[' : ',');
      String stream = ClientJson.writeValue("stream", append.stream);
      body.writeBytes(("{\"stream\":" + stream + ",\"events\":").getBytes(UTF_8));
      body.writeBytes(append.events.bytes);
      body.write('}');
    }
    body.write(']');
    return Request.create("POST", "appends")
        .withEvents(batch.getFirst().stream, body.toByteArray());
  }

  /** One partition's requests in flight, and the appends that wait for one of them to end. */
  private final class Window {
    private final Queue<Append> queue = new ArrayDeque<>();
    private int freeSlotCount;

    Window(int partition) {
      freeSlotCount =
          partition == NodeDirectory.UNKNOWN_PARTITION ? SHARED_WINDOW_SIZE : PARTITION_WINDOW_SIZE;
    }

    void addAppend(Append append) {
      synchronized (this) {
        if (freeSlotCount == 0) {
          queue.add(append);
          return;
        }
        freeSlotCount--;
      }
      startBatch(List.of(append));
    }

    private void releaseSlot() {
      List<Append> batch = new ArrayList<>();
      synchronized (this) {
        if (queue.isEmpty()) {
          freeSlotCount++;
          return;
        }
        int byteCount = 0;
        while (!queue.isEmpty()
            && batch.size() < MAX_BATCH_APPEND_COUNT
            && byteCount < MAX_BATCH_BYTES) {
          batch.add(queue.remove());
          byteCount += batch.getLast().events.bytes.length + batch.getLast().stream.length();
        }
      }
      startBatch(batch);
    }

    private void startBatch(List<Append> batch) {
      var slot = new CompletableFuture<Boolean>();
      slot.completeOnTimeout(false, WINDOW_TIMEOUT_MS, TimeUnit.MILLISECONDS)
          .thenRun(this::releaseSlot);
      if (batch.size() == 1) {
        batch.getFirst().result.complete(new SendAlone(false, slot));
      } else {
        Thread.startVirtualThread(
            () -> {
              sendBatch(batch);
              slot.complete(true);
            });
      }
    }
  }
}
