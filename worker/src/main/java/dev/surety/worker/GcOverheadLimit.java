package dev.surety.worker;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the collections of an exhausted heap, each of which stops the process for seconds. The
 * serial collector throws OutOfMemoryError only after a collection that frees nothing. So the
 * worker's own threads create no garbage meanwhile, and the process exits if a processor does.
 *
 * <p>Thread-safe. Allocates nothing while the heap is exhausted.
 */
final class GcOverheadLimit {
  static final int MAX_COLLECTION_COUNT = 32;

  /** A processor has this time after each collection to fill the rest of the heap. */
  static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** More than a survivor space, which counts as free although no allocation uses it. */
  private static final long MIN_FREE_BYTES = 8 << 20;

  /** The first use of a literal allocates it, so the constructor does that. */
  private final String fatalReason;

  private final long maxHeapBytes;
  private final LongSupplier usedBytes;
  private final LongSupplier collectionCount;
  private final Consumer<String> onFatalError;
  private long lastCollectionCount = -1;

  /** The consecutive collections after which the heap was exhausted. */
  private int ineffectiveCollectionCount;

  private long pauseEndNs;

  GcOverheadLimit(Consumer<String> onFatalError) {
    this(
        Runtime.getRuntime().maxMemory(),
        () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory(),
        new CollectionCounter(),
        onFatalError);
  }

  GcOverheadLimit(
      long maxHeapBytes,
      LongSupplier usedBytes,
      LongSupplier collectionCount,
      Consumer<String> onFatalError) {
    fatalReason = "The heap is still full after " + MAX_COLLECTION_COUNT + " collections";
    this.maxHeapBytes = maxHeapBytes;
    this.usedBytes = usedBytes;
    this.collectionCount = collectionCount;
    this.onFatalError = onFatalError;
  }

  /** Each platform thread that allocates without an event calls this in its loop. */
  void awaitFreeHeap() {
    while (mustPause(System.nanoTime())) {
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    }
  }

  synchronized boolean mustPause(long nowNs) {
    // The first count loads classes, whose initialization must not fail.
    if (lastCollectionCount < 0 && (usedBytes.getAsLong() < maxHeapBytes / 2 || isExhausted())) {
      return false;
    }
    // In this order, the size is never from before the counted collection.
    long count = collectionCount.getAsLong();
    if (!isExhausted()) {
      ineffectiveCollectionCount = 0;
    } else if (count != lastCollectionCount) {
      pauseEndNs = nowNs + PAUSE_NS;
      if (++ineffectiveCollectionCount == MAX_COLLECTION_COUNT) {
        onFatalError.accept(fatalReason);
      }
    }
    lastCollectionCount = count;
    return ineffectiveCollectionCount > 0 && nowNs - pauseEndNs < 0;
  }

  private boolean isExhausted() {
    return maxHeapBytes - usedBytes.getAsLong() < Math.max(MIN_FREE_BYTES, maxHeapBytes / 50);
  }

  /**
   * Counts the serial collector's full collections, since a young one leaves the old generation's
   * garbage. Loads the management classes at its first use, because they would slow every start.
   */
  private static final class CollectionCounter implements LongSupplier {
    private GarbageCollectorMXBean @Nullable [] collectors;

    @Override
    public long getAsLong() {
      if (collectors == null) {
        collectors =
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().equals("MarkSweepCompact"))
                .toArray(GarbageCollectorMXBean[]::new);
      }
      long count = 0;
      for (GarbageCollectorMXBean collector : collectors) {
        count += collector.getCollectionCount();
      }
      return count;
    }
  }
}
