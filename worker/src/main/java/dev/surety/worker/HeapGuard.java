package dev.surety.worker;

import dev.surety.worker.host.StateCache;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Distinguishes an event that exhausted the heap from a heap that stays full. A worker with a full
 * heap would fail every event and so park healthy streams, so it has to exit instead.
 */
final class HeapGuard {
  private static final int ATTEMPT_COUNT = 5;
  private static final int RETRY_DELAY_MS = 200;

  private final StateCache cache;
  private final Consumer<String> onFatalError;

  HeapGuard(StateCache cache, Consumer<String> onFatalError) {
    this.cache = cache;
    this.onFatalError = onFatalError;
  }

  /** Call after an OutOfMemoryError. Retries, because another event may hold the heap briefly. */
  void requireFreeHeap() {
    cache.evictAllHosts();
    Runtime runtime = Runtime.getRuntime();
    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      runtime.gc();
      if (runtime.totalMemory() - runtime.freeMemory() < runtime.maxMemory() / 4 * 3) {
        return;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MS));
    }
    onFatalError.accept("The heap is still full after an OutOfMemoryError");
  }
}
