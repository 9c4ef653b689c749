package dev.surety.connectors;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Bounds the concurrent requests to one resolver. Retries get half of them at most, so that failing
 * accounts do not delay the others. Thread-safe.
 */
final class ResolverQueue {
  private static final int MAX_ACTIVE_COUNT = 64;
  private static final int MAX_QUEUED_COUNT = 1 << 17;

  /** A failed request keeps its slot for this long, which bounds the load on a failing resolver. */
  private static final long FAILURE_PAUSE_MS = 250;

  private final Queue<BooleanSupplier> firstRequests = new ArrayDeque<>();
  private final Queue<BooleanSupplier> retries = new ArrayDeque<>();
  private int activeCount;
  private int activeRetryCount;

  /** Returns false if the queue is full. {@code request} may block, and returns its success. */
  synchronized boolean tryAddRequest(BooleanSupplier request, boolean isRetry) {
    Queue<BooleanSupplier> queue = isRetry ? retries : firstRequests;
    if (queue.size() == MAX_QUEUED_COUNT) {
      return false;
    }
    queue.add(request);
    startRequests();
    return true;
  }

  private void startRequests() {
    while (activeCount < MAX_ACTIVE_COUNT) {
      boolean isRetry = !retries.isEmpty() && activeRetryCount < MAX_ACTIVE_COUNT / 2;
      BooleanSupplier request = (isRetry ? retries : firstRequests).poll();
      if (request == null) {
        return;
      }
      activeCount++;
      activeRetryCount += isRetry ? 1 : 0;
      Thread.ofVirtual().name("resolver").start(() -> runRequest(request, isRetry));
    }
  }

  private void runRequest(BooleanSupplier request, boolean isRetry) {
    try {
      if (!request.getAsBoolean()) {
        Thread.sleep(FAILURE_PAUSE_MS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      synchronized (this) {
        activeCount--;
        activeRetryCount -= isRetry ? 1 : 0;
        startRequests();
      }
    }
  }
}
