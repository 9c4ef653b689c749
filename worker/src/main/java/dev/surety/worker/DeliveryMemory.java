package dev.surety.worker;

import dev.surety.protocol.Delivery;
import dev.surety.worker.host.StateCache;
import java.util.HashMap;
import java.util.Map;

/** Bounds the heap that queued and running deliveries take with their states. Not thread-safe. */
final class DeliveryMemory {
  /** Smaller deliveries have a guarantee of their own, so that large ones do not exclude them. */
  static final int MIN_LIMITED_BYTES = 8 << 10;

  /** So many hung deliveries of a processor return their credit, whatever their size. */
  private static final int MIN_ANNOUNCED_COUNT = 4;

  private static final class Share {
    long largeBytes;
    long smallBytes;
  }

  private final StateCache cache;
  private final long maxHeapBytes;

  /** What each processor may take of each size, whatever the others have. */
  private final long guaranteedBytes;

  /** The parts of {@link #reservedBytes}, by processor id. */
  private final Map<String, Share> shares = new HashMap<>();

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
        task.serializedBytes
            + (delivery.getStateIncluded()
                ? (long) delivery.getStateCount() * StateCache.ENTRY_OVERHEAD_BYTES
                : cache.getHeapBytes(task.host));
    if (reservedBytes >= maxHeapBytes / 5 * 2) {
      Share share = getShare(task);
      if ((task.isLarge() ? share.largeBytes + task.heapBytes : share.smallBytes)
          > guaranteedBytes) {
        return false;
      }
    }
    addBytes(task, task.heapBytes);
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
    addBytes(task, -task.heapBytes);
  }

  private void addBytes(DeliveryTask task, long byteCount) {
    reservedBytes += byteCount;
    if (task.isLarge()) {
      getShare(task).largeBytes += byteCount;
    } else {
      getShare(task).smallBytes += byteCount;
    }
  }

  private Share getShare(DeliveryTask task) {
    return shares.computeIfAbsent(task.delivery.getProcessorId(), unused -> new Share());
  }
}
