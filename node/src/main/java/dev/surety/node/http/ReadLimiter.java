package dev.surety.node.http;

import dev.surety.protocol.PartitionResponse;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Bounds the pages that are read at once, because their size is unknown until they are. */
final class ReadLimiter {
  private static final int MAX_RUNNING_COUNT = 96;
  private static final int MAX_WAITING_COUNT = 32_768;

  private final Queue<CompletableFuture<Void>> waiting = new ArrayDeque<>();
  private int runningCount;

  CompletableFuture<PartitionResponse> runRead(
      Supplier<CompletableFuture<PartitionResponse>> read) {
    return acquirePermit()
        .thenCompose(ignored -> read.get().whenComplete((response, failure) -> releasePermit()));
  }

  private synchronized CompletableFuture<Void> acquirePermit() {
    if (runningCount < MAX_RUNNING_COUNT) {
      runningCount++;
      return CompletableFuture.completedFuture(null);
    }
    if (waiting.size() == MAX_WAITING_COUNT) {
      return CompletableFuture.failedFuture(
          new ApiException(429, "queued reads: the limit is " + MAX_WAITING_COUNT));
    }
    var permit = new CompletableFuture<Void>();
    waiting.add(permit);
    return permit;
  }

  private synchronized void releasePermit() {
    CompletableFuture<Void> next = waiting.poll();
    if (next == null) {
      runningCount--;
    } else {
      // Asynchronous, so that reads that fail at once do not recurse.
      next.completeAsync(() -> null);
    }
  }
}
