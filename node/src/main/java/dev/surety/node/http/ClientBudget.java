package dev.surety.node.http;

import dev.surety.core.share.FairShare;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.ResourceBudget;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * A budget that the node's clients share. While it is full, a holding that waits for its client is
 * evicted for a client that holds less. Other holdings take no shared lock. Thread-safe.
 */
public final class ClientBudget {
  private final String ownerName;
  private final ResourceBudget budget;
  private final LongAdder heldAmount = new LongAdder();

  /** The holdings that can be evicted, by client. Its monitor guards their {@code item}s. */
  private final FairShare<String, Holding> evictable = new FairShare<>();

  /**
   * @param ownerName names the owners of its reservations
   */
  ClientBudget(String ownerName, ResourceBudget budget) {
    this.ownerName = ownerName;
    this.budget = budget;
  }

  public long getLimit() {
    return budget.getLimit();
  }

  /** Returns what this server's clients hold. The servers of one process share the budget. */
  public long getUsed() {
    return heldAmount.sum();
  }

  public Holding createHolding(Exchange exchange) {
    return new Holding(exchange);
  }

  /** Returns whether {@code amount} would fit, or could evict another client's holding. */
  public boolean canReserve(Exchange exchange, long amount) {
    if (budget.hasCapacity(amount)) {
      return true;
    }
    synchronized (evictable) {
      return evictable.findVictim(exchange.getClientKey(), amount) != null;
    }
  }

  /** What one request holds. Its methods run on the request's event loop. */
  public final class Holding implements AutoCloseable {
    private final Exchange exchange;
    private final BudgetReservation reservation = new BudgetReservation(ownerName);

    /** Set while other threads may evict this holding, and after they have. */
    private @Nullable Runnable onEvicted;

    private FairShare.@Nullable Item<String, Holding> item;
    private boolean closed;

    private Holding(Exchange exchange) {
      this.exchange = exchange;
    }

    public long getAmount() {
      return reservation.getAmount(budget);
    }

    /** Adds {@code amount} if that leaves {@code headroom} for others. */
    public boolean tryAdd(long amount, long headroom) {
      if (onEvicted == null && tryReserve(amount, headroom)) {
        return true;
      }
      synchronized (evictable) {
        if (closed || isEvicted()) {
          return false;
        }
        while (!tryReserve(amount, headroom)) {
          var victim =
              evictable.findVictim(
                  exchange.getClientKey(), amount + (item == null ? getAmount() : 0));
          if (victim == null) {
            return false;
          }
          victim.getValue().evictHolding();
        }
        if (item != null) {
          evictable.addCost(item, amount);
        }
        return true;
      }
    }

    /** Adds {@code amount} to a holding that cannot be evicted, also above the limit. */
    void forceAdd(long amount) {
      reservation.forceReserve(budget, amount);
      heldAmount.add(amount);
    }

    /** From now on, {@code action} may run on the event loop, and has to free what is held. */
    public void allowEviction(Runnable action) {
      if (onEvicted == null && getAmount() > 0) {
        synchronized (evictable) {
          onEvicted = action;
          item = evictable.add(exchange.getClientKey(), this, getAmount());
        }
      }
    }

    /** Returns false if it is too late, because the holding has been evicted. */
    boolean forbidEviction() {
      if (onEvicted == null) {
        return true;
      }
      synchronized (evictable) {
        if (item == null) {
          return false;
        }
        evictable.remove(item);
        item = null;
        onEvicted = null;
        return true;
      }
    }

    @Override
    public void close() {
      closed = true;
      forbidEviction();
      closeReservation();
    }

    private boolean tryReserve(long amount, long headroom) {
      boolean isReserved = reservation.tryReserve(budget, amount, headroom);
      heldAmount.add(isReserved ? amount : 0);
      return isReserved;
    }

    private void closeReservation() {
      heldAmount.add(-getAmount());
      reservation.close();
    }

    private boolean isEvicted() {
      return onEvicted != null && item == null;
    }

    private void evictHolding() {
      evictable.remove(Objects.requireNonNull(item));
      item = null;
      closeReservation();
      exchange.getEventLoop().execute(Objects.requireNonNull(onEvicted));
    }
  }
}
