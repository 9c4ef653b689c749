package dev.surety.worker;

import dev.surety.protocol.Delivery;
import dev.surety.worker.host.StateCache;
import java.util.HashMap;
import java.util.Map;

/** Bounds the heap that queued and running deliveries take with their states. Not thread-safe. */
final class DeliveryMemory {
  /** Smaller deliveries are always admitted, because a node's credit bounds their number. */
  static final int MIN_LIMITED_BYTES = 8 << 10;

  /** So many hung deliveries of a processor return their credit, whatever their size. */
  private static final int MIN_ANNOUNCED_COUNT = 4;

  private final StateCache cache;
  private final long maxHeapBytes;

  /** What each processor may take whatever the others have. Together, a tenth of the heap. */
  private final long guaranteedBytes;

  /** The part of {@link #reservedBytes} for large deliveries, by processor id. */
  private final Map<String, Long> largeBytes = new HashMap<>();

  private long reservedBytes;

  DeliveryMemory(StateCache cache, long maxHeapBytes, int processorCount) {
    guaranteedBytes = maxHeapBytes / 10 / Math.max(1, processorCount);
    this.cache = cache;
    this.maxHeapBytes = maxHeapBytes;
  }

  /** The last admitted task may pass the limit, so that a state of any size can run. */
  boolean tryReserve(DeliveryTask task) {
    Delivery delivery = task.delivery;
    task.heapBytes =
        delivery.getSerializedSize()
            + (delivery.getStateIncluded()
                ? (long) delivery.getStateCount() * StateCache.ENTRY_OVERHEAD_BYTES
                : cache.getHeapBytes(task.host));
    String processorId = delivery.getProcessorId();
    if (task.isLarge()
        && reservedBytes >= maxHeapBytes / 5 * 2
        && largeBytes.getOrDefault(processorId, 0L) + task.heapBytes > guaranteedBytes) {
      return false;
    }
    reservedBytes += task.heapBytes;
    if (task.isLarge()) {
      largeBytes.merge(processorId, task.heapBytes, Long::sum);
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
    if (task.isLarge()) {
      largeBytes.merge(task.delivery.getProcessorId(), -task.heapBytes, Long::sum);
    }
  }
}
