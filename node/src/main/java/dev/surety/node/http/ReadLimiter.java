package dev.surety.node.http;

import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ResourceBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Bounds the bytes that are read at once: in all, for memory, and from each partition, because its
 * appends wait for the same thread. Waiting reads start in round-robin order of partitions, and of
 * streams within one. The last read to start may exceed a limit. Thread-safe.
 */
public final class ReadLimiter {
  static final int MAX_WAITING_COUNT = 32_768;

  private record Read(
      long byteCount,
      BudgetReservation reservation,
      CompletableFuture<Void> permit,
      CompletableFuture<PartitionResponse> response) {}

  private static final class PartitionQueue {
    final SequencedMap<String, SequencedMap<PartitionRequest, Read>> readsByStream =
        new LinkedHashMap<>();
    long runningBytes;

    Read removeNextRead() {
      var stream = readsByStream.pollFirstEntry();
      Read read = stream.getValue().pollFirstEntry().getValue();
      if (!stream.getValue().isEmpty()) {
        readsByStream.put(stream.getKey(), stream.getValue());
      }
      return read;
    }
  }

  private final ResourceBudget budget;
  private final long maxPartitionBytes;
  private final Executor executor;
  private final Map<Integer, PartitionQueue> queues = new HashMap<>();

  /** The queues that have a waiting read and are below {@code maxPartitionBytes}. */
  private final SequencedSet<PartitionQueue> readyQueues = new LinkedHashSet<>();

  private int runningCount;
  private int waitingCount;

  /**
   * @param executor starts the reads that had to wait, so that immediate failures do not recurse
   */
  ReadLimiter(ResourceBudget budget, long maxPartitionBytes, Executor executor) {
    this.budget = budget;
    this.maxPartitionBytes = maxPartitionBytes;
    this.executor = executor;
  }

  /**
   * Calls {@code send} once the limits allow it. Equal requests that wait together share one call,
   * which is linearizable because it starts after each of them has arrived.
   *
   * @param byteCount what the read counts against the limits while it runs
   */
  CompletableFuture<PartitionResponse> runRead(
      int partition,
      PartitionRequest request,
      long byteCount,
      Supplier<CompletableFuture<PartitionResponse>> send) {
    Read read;
    List<Read> admitted;
    synchronized (this) {
      PartitionQueue queue = queues.computeIfAbsent(partition, ignored -> new PartitionQueue());
      // Connections bound the number of streams that have one waiting read each.
      if (waitingCount >= MAX_WAITING_COUNT
          && queue.readsByStream.containsKey(request.getStream())) {
        return CompletableFuture.failedFuture(
            new ApiException(429, "queued reads: the limit is " + MAX_WAITING_COUNT));
      }
      read =
          queue
              .readsByStream
              .computeIfAbsent(request.getStream(), ignored -> new LinkedHashMap<>())
              .computeIfAbsent(request, ignored -> createWaitingRead(queue, byteCount, send));
      admitted = admitReads(queue);
    }
    admitted.forEach(next -> next.permit.complete(null));
    return read.response;
  }

  private Read createWaitingRead(
      PartitionQueue queue, long byteCount, Supplier<CompletableFuture<PartitionResponse>> send) {
    waitingCount++;
    var read =
        new Read(
            byteCount,
            new BudgetReservation("read"),
            new CompletableFuture<>(),
            new CompletableFuture<>());
    read.permit
        .thenCompose(ignored -> send.get())
        .whenComplete(
            (response, failure) -> {
              if (failure != null) {
                releaseBytes(queue, read);
                read.response.completeExceptionally(failure);
                return;
              }
              if (response.getError().getCode() == ErrorCode.ERROR_CODE_UNAVAILABLE) {
                // Each waiting read would otherwise take the router's whole timeout in its turn.
                removeWaitingReads(queue).forEach(waiting -> waiting.response.complete(response));
              }
              releaseBytes(queue, read);
              read.response.complete(response);
            });
    return read;
  }

  private synchronized List<Read> removeWaitingReads(PartitionQueue queue) {
    List<Read> reads = new ArrayList<>();
    queue.readsByStream.values().forEach(streamReads -> reads.addAll(streamReads.values()));
    queue.readsByStream.clear();
    readyQueues.remove(queue);
    waitingCount -= reads.size();
    return reads;
  }

  private void releaseBytes(PartitionQueue queue, Read read) {
    List<Read> admitted;
    synchronized (this) {
      runningCount--;
      read.reservation.close();
      queue.runningBytes -= read.byteCount;
      admitted = admitReads(queue);
    }
    admitted.forEach(next -> executor.execute(() -> next.permit.complete(null)));
  }

  private List<Read> admitReads(PartitionQueue changedQueue) {
    addIfReady(changedQueue);
    List<Read> admitted = new ArrayList<>(1);
    // Only the end of a running read admits the next, so one always runs.
    while ((runningCount == 0 || !budget.isExhausted()) && !readyQueues.isEmpty()) {
      PartitionQueue queue = readyQueues.removeFirst();
      Read read = queue.removeNextRead();
      waitingCount--;
      runningCount++;
      read.reservation.forceReserve(budget, read.byteCount);
      queue.runningBytes += read.byteCount;
      addIfReady(queue);
      admitted.add(read);
    }
    return admitted;
  }

  private void addIfReady(PartitionQueue queue) {
    if (queue.runningBytes < maxPartitionBytes && !queue.readsByStream.isEmpty()) {
      readyQueues.add(queue);
    }
  }
}
