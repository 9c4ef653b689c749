package dev.surety.worker;

import dev.surety.protocol.Delivery;
import dev.surety.worker.host.StateCache;

/** Bounds the heap that queued and running deliveries take with their states. Not thread-safe. */
final class DeliveryMemory {
  /** Smaller deliveries are always admitted, because a node's credit bounds their number. */
  static final int MIN_LIMITED_BYTES = 8 << 10;

  private final StateCache cache;
  private final long maxHeapBytes;
  private long reservedBytes;

  DeliveryMemory(StateCache cache, long maxHeapBytes) {
    this.cache = cache;
    this.maxHeapBytes = maxHeapBytes;
  }

  /** The last admitted task may pass the limit, so that a state of any size can run. */
  boolean tryReserve(DeliveryTask task) {
    Delivery delivery = task.delivery;
    if (task.isLarge() && reservedBytes >= maxHeapBytes / 5 * 2) {
      return false;
    }
    task.heapBytes =
        delivery.getSerializedSize()
            + (delivery.getStateIncluded()
                ? (long) delivery.getStateCount() * StateCache.ENTRY_OVERHEAD_BYTES
                : cache.getHeapBytes(task.host));
    reservedBytes += task.heapBytes;
    if (task.isLarge()) {
      cache.evictHostsAbove(maxHeapBytes / 2 - reservedBytes);
    }
    return true;
  }

  void releaseBytes(DeliveryTask task) {
    reservedBytes -= task.heapBytes;
  }
}
