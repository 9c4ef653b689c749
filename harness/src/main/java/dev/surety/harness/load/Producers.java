package dev.surety.harness.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Many producers of one run, each with a connection, which obey {@code Retry-After}. The schedule
 * waits while {@code maxPendingCount} events have no acknowledgement. Thread-safe.
 */
public final class Producers implements EventSender, AutoCloseable {
  /** How the events are sent. */
  public enum Mode {
    /** Each in a request of its own, to its partition's leader. */
    SINGLE,
    /** About {@link #MAX_BATCH_SIZE} streams in a request to {@code /v1/appends}, to any node. */
    BATCHED
  }

  public static final int MAX_BATCH_SIZE = 64;

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MAX_CONNECTING_COUNT = 512;
  private static final int RETRY_DELAY_SECONDS = 1;

  private record Request(LoadRun run, List<Integer> indexes) {}

  private final ClusterClient client;
  private final Mode mode;
  private final LeaderRouter router;
  private final Semaphore pendingPermits;
  private final Semaphore connectPermits = new Semaphore(MAX_CONNECTING_COUNT);
  private final CountDownLatch connected;
  private final AtomicLongArray lastSendMicros;
  private final List<BlockingQueue<Request>> queuesByNode = new ArrayList<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  public Producers(
      ClusterClient client, Mode mode, int producerCount, int maxPendingCount, int eventCount) {
    this.client = client;
    this.mode = mode;
    router = new LeaderRouter(client);
    pendingPermits = new Semaphore(maxPendingCount);
    connected = new CountDownLatch(producerCount);
    lastSendMicros = new AtomicLongArray(eventCount);
    for (URI nodeUrl : client.getNodeUrls()) {
      var queue = new LinkedBlockingQueue<Request>();
      queuesByNode.add(queue);
      for (int count = Math.ceilDiv(producerCount, client.getNodeUrls().size());
          count > 0;
          count--) {
        threads.execute(() -> runProducer(nodeUrl, queue));
      }
    }
  }

  @Override
  public void sendEvents(LoadRun run, int firstIndex, int count) {
    for (int offset = 0; offset < count; offset += MAX_BATCH_SIZE) {
      enqueueEvents(run, firstIndex + offset, Math.min(MAX_BATCH_SIZE, count - offset));
    }
  }

  private void enqueueEvents(LoadRun run, int firstIndex, int count) {
    pendingPermits.acquireUninterruptibly(count);
    List<Integer> indexes = IntStream.range(firstIndex, firstIndex + count).boxed().toList();
    if (mode == Mode.BATCHED) {
      enqueueRequest(createBatch(run, indexes));
    } else {
      indexes.forEach(index -> enqueueRequest(new Request(run, List.of(index))));
    }
  }

  /** Returns whether as many connections were opened as there are producers. */
  public boolean isConnected() {
    return connected.getCount() == 0;
  }

  /** Returns when the latest request with the event at {@code index} was sent. */
  public long getLastSendMicros(int index) {
    return lastSendMicros.get(index);
  }

  @Override
  public void close() {
    router.close();
    threads.shutdownNow();
    threads.close();
  }

  private void enqueueRequest(Request request) {
    int nodeIndex =
        mode == Mode.SINGLE
            ? router.getNodeIndex(request.run.getEvent(request.indexes.getFirst()).stream())
            : ThreadLocalRandom.current().nextInt(queuesByNode.size());
    queuesByNode.get(nodeIndex).add(request);
  }

  private void runProducer(URI nodeUrl, BlockingQueue<Request> queue) {
    try {
      while (true) {
        try (var connection = openConnection(nodeUrl)) {
          connected.countDown();
          while (trySendRequest(connection, takeRequest(queue))) {}
        } catch (IOException e) {
          TimeUnit.SECONDS.sleep(RETRY_DELAY_SECONDS);
        }
      }
    } catch (InterruptedException e) {
      // close() ends this thread.
    }
  }

  /** Joins what remains of refused batches, which would otherwise take all connections. */
  private Request takeRequest(BlockingQueue<Request> queue) throws InterruptedException {
    Request first = queue.take();
    if (mode == Mode.SINGLE || first.indexes.size() == MAX_BATCH_SIZE) {
      return first;
    }
    List<Integer> indexes = new ArrayList<>(first.indexes);
    for (Request next; indexes.size() < MAX_BATCH_SIZE && (next = queue.poll()) != null; ) {
      indexes.addAll(next.indexes);
    }
    return createBatch(first.run, indexes);
  }

  /** A stream can occur only once in a request, so its further events are queued by themselves. */
  private Request createBatch(LoadRun run, List<Integer> indexes) {
    Set<String> streams = new HashSet<>();
    List<Integer> batch = new ArrayList<>();
    for (int index : indexes) {
      if (streams.add(run.getEvent(index).stream())) {
        batch.add(index);
      } else {
        enqueueRequest(new Request(run, List.of(index)));
      }
    }
    return new Request(run, batch);
  }

  /** Returns whether {@code connection} can be used again. */
  private boolean trySendRequest(BlockingConnection connection, Request request) {
    try {
      return sendRequest(connection, request);
    } catch (IOException e) {
      request.run.recordRefusal(
          e instanceof SocketTimeoutException ? "timeout" : "connection closed");
      retryLater(request, RETRY_DELAY_SECONDS);
      return false;
    }
  }

  /** A node closes connections that wait for their first request while it has thousands of them. */
  private BlockingConnection openConnection(URI nodeUrl) throws IOException, InterruptedException {
    connectPermits.acquire();
    try {
      var connection = new BlockingConnection(client, nodeUrl);
      try {
        connection.postJson("/v1/appends", "[]");
      } catch (IOException e) {
        connection.close();
        throw e;
      }
      return connection;
    } finally {
      connectPermits.release();
    }
  }

  private boolean sendRequest(BlockingConnection connection, Request request) throws IOException {
    LoadRun run = request.run;
    Map.Entry<String, String> pathAndBody = formatRequest(request);
    long nowMicros = WallClock.getEpochMicros();
    request.indexes.forEach(index -> lastSendMicros.setRelease(index, nowMicros));
    var response = connection.postJson(pathAndBody.getKey(), pathAndBody.getValue());
    JsonNode body = JSON.readTree(response.body());
    List<Integer> refusedIndexes = new ArrayList<>();
    int retryAfterSeconds = Math.max(RETRY_DELAY_SECONDS, response.retryAfterSeconds());
    for (int position = 0; position < request.indexes.size(); position++) {
      int index = request.indexes.get(position);
      JsonNode result = body.has("results") ? body.path("results").path(position) : body;
      int status = result.path("status").asInt(response.status());
      if (status == 429 || status >= 500) {
        run.recordRefusal("status " + status);
        refusedIndexes.add(index);
        retryAfterSeconds = Math.max(retryAfterSeconds, result.path("retry_after").asInt());
      } else if (status == 200) {
        run.recordAcknowledgement(index, result.path("offsets").path(0).asLong());
      } else {
        run.recordRejection(index, result.toString());
      }
    }
    pendingPermits.release(request.indexes.size() - refusedIndexes.size());
    if (!refusedIndexes.isEmpty()) {
      retryLater(new Request(run, refusedIndexes), retryAfterSeconds);
    }
    return !response.isLast();
  }

  private Map.Entry<String, String> formatRequest(Request request) {
    var body = new StringJoiner(",", "[", "]");
    for (int index : request.indexes) {
      LoadEvent event = request.run.getEvent(index);
      String json = event.formatJson(request.run.getEventId(index));
      if (mode == Mode.SINGLE) {
        return Map.entry(ClusterClient.getStreamPath(event.stream()) + "/events", json);
      }
      body.add("{\"stream\":\"" + event.stream() + "\",\"events\":[" + json + "]}");
    }
    return Map.entry("/v1/appends", body.toString());
  }

  /** Adds up to half of the delay, as the Java client does. */
  private void retryLater(Request request, int delaySeconds) {
    long delayMs = ThreadLocalRandom.current().nextLong(1000L * delaySeconds, 1500L * delaySeconds);
    CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> enqueueRequest(request));
  }
}
