package dev.surety.connectors;

import dev.surety.core.share.RecentNames;
import dev.surety.core.share.StreamShares;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.ResourceBudget;

/** A node's budget for replies of one size class, and each stream's share of it. Thread-safe. */
final class ReplyMemory {
  private final ResourceBudget budget;
  private final StreamShares shares = new StreamShares();
  private final RecentNames activeStreams = new RecentNames();

  ReplyMemory(ResourceBudget budget) {
    this.budget = budget;
  }

  /** A stream that is alone may use the whole budget. */
  synchronized boolean tryReserve(
      BudgetReservation reservation, String stream, long byteCount, long nowNs) {
    activeStreams.recordName(stream, nowNs);
    boolean isShared = shares.hasOtherHolder(stream) || activeStreams.hasOtherName(stream, nowNs);
    if (!reservation.tryReserve(budget, byteCount, isShared ? shares.getHeadroom(stream) : 0)) {
      return false;
    }
    shares.addAmount(stream, byteCount);
    return true;
  }

  synchronized void release(BudgetReservation reservation, String stream, long byteCount) {
    reservation.release(budget, byteCount);
    shares.removeAmount(stream, byteCount);
  }
}
