package dev.surety.core.dispatch;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.WorkBudget;
import dev.surety.core.memory.PartitionMemory;

/**
 * Bounds what one task dispatches for all processors together: by its work, and by the node's
 * memory, which it counts from the creation of a delivery until a worker's connection does.
 */
final class DispatchBudget {
  /** Smaller amounts skip the counter that the node's threads share. */
  private static final int MIN_RESERVED_BYTES = 32 << 10;

  private final LeaderContext context;
  private final PartitionMemory memory;
  private final WorkBudget work;
  private long reservedBytes;
  private long unreservedBytes;
  private boolean isMemoryExhausted;

  DispatchBudget(LeaderContext context) {
    this.context = context;
    memory = context.settings().memory();
    work = new WorkBudget(context.state());
    checkMemory();
  }

  boolean isExhausted() {
    return isMemoryExhausted || work.isExhausted();
  }

  boolean isMemoryExhausted() {
    return isMemoryExhausted;
  }

  void addCost(long cost) {
    work.addCost(cost);
  }

  void addUnsentBytes(long heapBytes) {
    unreservedBytes += heapBytes;
    if (unreservedBytes >= MIN_RESERVED_BYTES) {
      context.reservation().forceReserve(memory.deliveries, unreservedBytes);
      reservedBytes += unreservedBytes;
      unreservedBytes = 0;
      checkMemory();
    }
  }

  /** Call once the connections have every delivery. Small amounts add up over the processors. */
  void releaseUnsentBytes() {
    if (reservedBytes > 0) {
      context.reservation().release(memory.deliveries, reservedBytes);
      reservedBytes = 0;
      checkMemory();
    }
  }

  private void checkMemory() {
    isMemoryExhausted = memory.deliveries.isExhausted() || memory.commands.isExhausted();
  }
}
