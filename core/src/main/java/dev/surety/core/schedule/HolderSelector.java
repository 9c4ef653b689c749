package dev.surety.core.schedule;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Divides one budget's tokens among nodes. Every second token goes round robin to the nodes with
 * priority work. The others are divided by weighted fair queuing, with waiting streams as weights.
 * Nodes that have only retries share one token in 35, and those that no other node needs.
 */
final class HolderSelector {
  /** See {@link FairQueue} for the rest of the tenth that retries may take. */
  private static final int TOKENS_PER_RETRY = 34;

  private long turn;
  private long retryTurn;
  private int retryCredit;
  private double virtualTime;

  /** Returns the next node with demand and fewer than {@code maxReservedCount} tokens, or null. */
  @Nullable Holder selectHolder(Collection<Holder> holders, int maxReservedCount, long nowNs) {
    Holder retrying = selectRetryingHolder(holders, maxReservedCount);
    if (retrying != null && retryCredit == TOKENS_PER_RETRY) {
      return retrying;
    }
    Holder holder = selectEligibleHolder(holders, maxReservedCount, nowNs);
    if (holder == null) {
      holder = selectEligibleHolder(holders, maxReservedCount, Timing.NEVER);
    }
    return holder != null ? holder : retrying;
  }

  private static @Nullable Holder selectRetryingHolder(
      Collection<Holder> holders, int maxReservedCount) {
    Holder next = null;
    for (Holder holder : holders) {
      if (holder.demandCount > 0
          && holder.needsOnlyRetries()
          && holder.reservedCount < maxReservedCount
          && (next == null || holder.lastRetryTurn < next.lastRetryTurn)) {
        next = holder;
      }
    }
    return next;
  }

  /** Passes over the nodes that yield beyond {@code maxYieldEndNs}. */
  private @Nullable Holder selectEligibleHolder(
      Collection<Holder> holders, int maxReservedCount, long maxYieldEndNs) {
    Holder byPriority = null;
    Holder byWeight = null;
    for (Holder holder : holders) {
      if (holder.needsOnlyRetries()
          || holder.reservedCount >= maxReservedCount
          || holder.yieldEndNs > maxYieldEndNs) {
        continue;
      }
      if (isPriorityTurn(holder)
          && (byPriority == null || holder.lastPriorityTurn < byPriority.lastPriorityTurn)) {
        byPriority = holder;
      }
      if (byWeight == null || getFinishTime(holder) < getFinishTime(byWeight)) {
        byWeight = holder;
      }
    }
    return byPriority != null ? byPriority : byWeight;
  }

  void chargeToken(Holder holder) {
    if (holder.needsOnlyRetries()) {
      holder.lastRetryTurn = ++retryTurn;
      holder.demandCount--;
      retryCredit = 0;
      return;
    }
    retryCredit = Math.min(retryCredit + 1, TOKENS_PER_RETRY);
    if (isPriorityTurn(holder)) {
      holder.lastPriorityTurn = turn + 1;
      holder.priorityCount--;
    } else {
      // A node that was passed over, or whose weight has grown, gets no credit for the past.
      virtualTime = Math.max(virtualTime, getFinishTime(holder));
      holder.virtualTime = virtualTime;
    }
    holder.demandCount--;
    turn++;
  }

  private boolean isPriorityTurn(Holder holder) {
    return turn % 2 == 0 && holder.priorityCount > 0;
  }

  private static double getFinishTime(Holder holder) {
    return holder.virtualTime + 1.0 / Math.max(1, holder.report.getStreamCount());
  }

  /** A node that has just joined waits for its turn like any other. */
  void addHolder(Holder holder) {
    holder.virtualTime = virtualTime;
    holder.lastPriorityTurn = turn;
  }
}
