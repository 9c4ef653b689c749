package dev.surety.node.routing;

import dev.surety.core.port.Clock;
import dev.surety.node.routing.Forwarder.Exchange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Collects the appends that a node forwards to one partition into messages. A message is answered
 * with its last append, and the leader delays those of a busy stream, so busy streams share no
 * message with quiet ones. Thread-safe.
 */
final class AppendBatcher {
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int WINDOW_BATCH_COUNT = 2;

  /**
   * A slower batch leaves the window, so that appends wait at the leader, which can refuse them.
   */
  private static final long WINDOW_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A stream whose unanswered appends cost more is busy until all of them are answered. */
  private static final int MAX_QUIET_COST_BYTES = 32 << 10;

  private static final int APPEND_COST_BYTES = 512;

  /** Compared by identity. */
  private static final class Batch {
    final List<Exchange> appends = new ArrayList<>();
    long sentAtNs;
  }

  /** Appends wait here only while the window is full. */
  private static final class Queue {
    final Deque<Exchange> appends = new ArrayDeque<>();
    final List<Batch> window = new ArrayList<>();
  }

  private static final class StreamLoad {
    long unansweredCostBytes;
    boolean isBusy;
  }

  private final Clock clock;
  private final BiConsumer<List<Exchange>, Runnable> sender;
  private final Queue quietQueue = new Queue();
  private final Queue busyQueue = new Queue();
  private final Map<String, StreamLoad> streams = new HashMap<>();

  /**
   * @param sender sends a batch, and runs its second argument once the batch has ended
   */
  AppendBatcher(Clock clock, BiConsumer<List<Exchange>, Runnable> sender) {
    this.clock = clock;
    this.sender = sender;
  }

  void addAppend(Exchange append) {
    String stream = append.getRequest().getStream();
    Queue queue;
    synchronized (this) {
      StreamLoad load = streams.computeIfAbsent(stream, _ -> new StreamLoad());
      boolean hasEarlierAppend = load.unansweredCostBytes > 0;
      load.unansweredCostBytes += computeCostBytes(append);
      if (!load.isBusy && load.unansweredCostBytes > MAX_QUIET_COST_BYTES) {
        load.isBusy = true;
        if (hasEarlierAppend) {
          moveToBusyQueue(stream);
        }
      }
      queue = load.isBusy ? busyQueue : quietQueue;
      queue.appends.addLast(append);
    }
    sendBatches(queue);
  }

  /** Sends the appends that wait behind slow batches. */
  void sendDelayedAppends() {
    sendBatches(quietQueue);
    sendBatches(busyQueue);
  }

  /** Keeps the order of the stream's waiting appends. */
  private void moveToBusyQueue(String stream) {
    for (int count = quietQueue.appends.size(); count > 0; count--) {
      Exchange append = quietQueue.appends.removeFirst();
      (append.getRequest().getStream().equals(stream) ? busyQueue : quietQueue)
          .appends.addLast(append);
    }
  }

  private void sendBatches(Queue queue) {
    for (Batch batch : takeBatches(queue)) {
      sender.accept(batch.appends, () -> finishBatch(queue, batch));
    }
  }

  private synchronized List<Batch> takeBatches(Queue queue) {
    if (queue.appends.isEmpty()) {
      return List.of();
    }
    long nowNs = clock.getMonotonicNs();
    queue.window.removeIf(batch -> nowNs - batch.sentAtNs >= WINDOW_TIMEOUT_NS);
    List<Batch> batches = new ArrayList<>(0);
    while (!queue.appends.isEmpty() && queue.window.size() < WINDOW_BATCH_COUNT) {
      var batch = new Batch();
      batch.sentAtNs = nowNs;
      for (long byteCount = 0; byteCount < MAX_BATCH_BYTES && !queue.appends.isEmpty(); ) {
        batch.appends.add(queue.appends.removeFirst());
        byteCount += batch.appends.getLast().getRequest().getSerializedSize();
      }
      queue.window.add(batch);
      batches.add(batch);
    }
    return batches;
  }

  private void finishBatch(Queue queue, Batch batch) {
    synchronized (this) {
      for (Exchange append : batch.appends) {
        String stream = append.getRequest().getStream();
        StreamLoad load = Objects.requireNonNull(streams.get(stream));
        load.unansweredCostBytes -= computeCostBytes(append);
        if (load.unansweredCostBytes == 0) {
          streams.remove(stream);
        }
      }
      queue.window.remove(batch);
    }
    sendBatches(queue);
  }

  private static long computeCostBytes(Exchange append) {
    return (long) APPEND_COST_BYTES + append.getRequest().getSerializedSize();
  }
}
