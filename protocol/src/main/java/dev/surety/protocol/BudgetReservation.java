package dev.surety.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What one owner, such as a request, a call or a leader's term, holds of any {@link
 * ResourceBudget}s. The owner closes it when it ends, which releases everything. After that it
 * reserves and releases nothing, so a late callback is harmless. Thread-safe.
 */
public final class BudgetReservation implements AutoCloseable {
  private static final class Holding {
    final ResourceBudget budget;
    final @Nullable Holding next;
    long amount;

    Holding(ResourceBudget budget, @Nullable Holding next) {
      this.budget = budget;
      this.next = next;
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

  public String getOwner() {
    return owner;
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
    getHolding(budget).amount += amount;
    return true;
  }

  /** Counts an {@code amount} that is already allocated, also above the limit. */
  public synchronized void forceReserve(ResourceBudget budget, long amount) {
    if (!closed && amount != 0) {
      budget.addAmount(amount);
      getHolding(budget).amount += amount;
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
      holding.budget.reservations.remove(this);
    }
    firstHolding = null;
  }

  private Holding getHolding(ResourceBudget budget) {
    Holding holding = findHolding(budget);
    if (holding == null) {
      holding = new Holding(budget, firstHolding);
      firstHolding = holding;
      budget.reservations.add(this);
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
