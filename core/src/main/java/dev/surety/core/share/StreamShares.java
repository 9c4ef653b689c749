package dev.surety.core.share;

import java.util.HashMap;
import java.util.Map;

/**
 * What each stream holds of a resource that cannot be preempted, such as permits, connections or
 * the memory of replies. A stream takes more only if an eighth of what it holds stays free, so the
 * next stream finds room. See journal/stream-shares.md. Not thread-safe.
 */
public final class StreamShares {
  private static final int RESERVE_DIVISOR = 8;

  private static final class Holding {
    long amount;
  }

  private final Map<String, Holding> holdings = new HashMap<>();
  private long reserveAmount;

  /**
   * Returns whether {@code stream} may take an amount after which {@code remainingAmount} is free.
   * A stream that holds nothing always may, so no stream starves.
   */
  public boolean admitsStream(String stream, long remainingAmount) {
    Holding holding = holdings.get(stream);
    return holding == null || holding.amount <= RESERVE_DIVISOR * remainingAmount;
  }

  /** Returns the least {@code remainingAmount} with which {@link #admitsStream} is true. */
  public long getHeadroom(String stream) {
    Holding holding = holdings.get(stream);
    return holding == null ? 0 : Math.ceilDiv(holding.amount, RESERVE_DIVISOR);
  }

  /**
   * Returns the sum of what the streams have to leave free. If a limit is raised by this amount, a
   * stream that is alone reaches exactly the limit.
   */
  public long getReserveAmount() {
    return reserveAmount;
  }

  public boolean hasOtherHolder(String stream) {
    return holdings.size() > (holdings.containsKey(stream) ? 1 : 0);
  }

  public void addAmount(String stream, long amount) {
    Holding holding = holdings.computeIfAbsent(stream, unused -> new Holding());
    setAmount(holding, holding.amount + amount);
  }

  /** Ignores the part of {@code amount} that {@code stream} does not hold. */
  public void removeAmount(String stream, long amount) {
    Holding holding = holdings.get(stream);
    if (holding != null) {
      setAmount(holding, Math.max(0, holding.amount - amount));
      if (holding.amount == 0) {
        holdings.remove(stream);
      }
    }
  }

  private void setAmount(Holding holding, long amount) {
    reserveAmount += (amount + 1) / RESERVE_DIVISOR - (holding.amount + 1) / RESERVE_DIVISOR;
    holding.amount = amount;
  }
}
