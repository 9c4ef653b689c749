package dev.surety.core.dispatch;

import dev.surety.core.leader.LeaderContext;
import dev.surety.protocol.ResourceBudget;
import java.util.HashMap;
import java.util.Map;

/** One leader's part of the node's budget for large states that are being loaded. */
final class StateLoadPermits {
  private final LeaderContext context;
  private final ResourceBudget budget;
  private final Map<ProcessorQueue, Long> reservedBytes = new HashMap<>();
  private boolean retryScheduled;

  StateLoadPermits(LeaderContext context) {
    this.context = context;
    budget = context.settings().memory().stateLoads;
  }

  /** A queue loads one state at a time. After a refusal, the leader is woken to ask again. */
  boolean tryAcquire(ProcessorQueue queue, long stateBytes) {
    if (reservedBytes.containsKey(queue)) {
      return true;
    }
    if (context.reservation().tryReserve(budget, stateBytes)) {
      reservedBytes.put(queue, stateBytes);
      return true;
    }
    if (!retryScheduled) {
      retryScheduled = true;
      context.scheduleAfter(ResourceBudget.RETRY_INTERVAL_MS, () -> retryScheduled = false);
    }
    return false;
  }

  void releasePermit(ProcessorQueue queue) {
    Long byteCount = reservedBytes.remove(queue);
    if (byteCount != null) {
      context.reservation().release(budget, byteCount);
    }
  }
}
