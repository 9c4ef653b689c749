package dev.surety.protocol;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What one owner, such as a request, a call or a leader's term, holds of any {@link
 * ResourceBudget}s. The owner closes it when it ends, which releases everything. After that it
 * reserves and releases nothing, so a late callback is harmless. Thread-safe.
 */
public final class BudgetReservation implements AutoCloseable {
  private static final class Holding {
    final ResourceBudget budget;
    final AtomicLong ownerCounter;
    final @Nullable Holding next;
    long amount;

    Holding(ResourceBudget budget, String owner, @Nullable Holding next) {
      this.budget = budget;
      this.next = next;
      ownerCounter = budget.getOwnerCounter(owner);
    }

    void addAmount(long addedAmount) {
      amount += addedAmount;
      ownerCounter.addAndGet(addedAmount);
    }
  }

  private final String owner;
  private @Nullable Holding firstHolding;
  private boolean closed;

  /**
   * @param owner the kind of owner, which is a label of a metric and so contains no user's text
   */
  public BudgetReservation(String owner) {
    this.owner = owner;
  }

  /** An amount above the limit is granted if the budget is unused, so that it cannot starve. */
  public boolean tryReserve(ResourceBudget budget, long amount) {
    return tryReserve(budget, amount, 0);
  }

  /** Reserves {@code amount} only if that leaves {@code headroom} for other owners. */
  public synchronized boolean tryReserve(ResourceBudget budget, long amount, long headroom) {
    if (closed || !budget.tryReserve(amount, headroom)) {
      return false;
    }
    getHolding(budget).addAmount(amount);
    return true;
  }

  /** Counts an {@code amount} that is already allocated, also above the limit. */
  public synchronized void forceReserve(ResourceBudget budget, long amount) {
    if (!closed && amount != 0) {
      budget.addAmount(amount);
      getHolding(budget).addAmount(amount);
    }
  }

  /** Throws IllegalStateException if this owner holds less than {@code amount}. */
  public synchronized void release(ResourceBudget budget, long amount) {
    if (!closed && amount > getAmount(budget)) {
      throw new IllegalStateException(
          "amount: expected at most the %d that '%s' holds, actual %d"
              .formatted(getAmount(budget), owner, amount));
    }
    forceReserve(budget, -amount);
  }

  /** Releases all that this owner holds of {@code budget}. */
  public synchronized void releaseAll(ResourceBudget budget) {
    forceReserve(budget, -getAmount(budget));
  }

  public synchronized long getAmount(ResourceBudget budget) {
    Holding holding = findHolding(budget);
    return holding == null ? 0 : holding.amount;
  }

  @Override
  public synchronized void close() {
    closed = true;
    for (Holding holding = firstHolding; holding != null; holding = holding.next) {
      holding.budget.addAmount(-holding.amount);
      holding.addAmount(-holding.amount);
    }
    firstHolding = null;
  }

  private Holding getHolding(ResourceBudget budget) {
    Holding holding = findHolding(budget);
    if (holding == null) {
      holding = new Holding(budget, owner, firstHolding);
      firstHolding = holding;
    }
    return holding;
  }

  private @Nullable Holding findHolding(ResourceBudget budget) {
    Holding holding = firstHolding;
    while (holding != null && !holding.budget.equals(budget)) {
      holding = holding.next;
    }
    return holding;
  }
}
