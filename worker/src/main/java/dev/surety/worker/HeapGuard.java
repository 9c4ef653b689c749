package dev.surety.worker;

import dev.surety.worker.host.StateCache;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Distinguishes an event that exhausted the heap from a heap that stays full. A worker with a full
 * heap would fail every event and so park healthy streams, so it has to exit instead.
 */
final class HeapGuard {
  private static final int ATTEMPT_COUNT = 5;
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The first use of a literal allocates it, so the constructor does that. */
  private final String fatalReason;

  private final StateCache cache;
  private final Consumer<String> onFatalError;

  HeapGuard(StateCache cache, Consumer<String> onFatalError) {
    fatalReason = "The heap is still full after an OutOfMemoryError";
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
      // A virtual thread needs heap to park, and without it may never wake up.
      long retryNs = System.nanoTime() + RETRY_DELAY_NS;
      while (System.nanoTime() - retryNs < 0) {
        Thread.onSpinWait();
      }
    }
    onFatalError.accept(fatalReason);
  }
}
