package dev.surety.worker;

import dev.surety.protocol.Delivery;
import dev.surety.worker.host.StateCache;

/** Bounds the heap that queued and running deliveries take with their states. Not thread-safe. */
final class DeliveryMemory {
  /** Smaller deliveries are always admitted, because a node's credit bounds their number. */
  static final int MIN_LIMITED_BYTES = 8 << 10;

  /** So many hung deliveries of a processor return their credit, whatever their size. */
  private static final int MIN_ANNOUNCED_COUNT = 4;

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

  /**
   * Whether a running delivery may return its bytes to the node's credit, for which the node sends
   * more. The limit is low because parsed JSON takes up to ten times its serialized size.
   *
   * @param announcedCount the running deliveries of the same processor that have done so
   */
  boolean canReturnCredit(int announcedCount) {
    return announcedCount < MIN_ANNOUNCED_COUNT || reservedBytes < maxHeapBytes / 40;
  }

  void releaseBytes(DeliveryTask task) {
    reservedBytes -= task.heapBytes;
  }
}
