package dev.surety.protocol;

import java.util.concurrent.atomic.AtomicLong;

/** An amount of bytes or descriptors that its users share. Thread-safe, and never blocks. */
public final class ResourceBudget {
  /** How long work that found no capacity waits before it asks again. */
  public static final int RETRY_INTERVAL_MS = 10;

  private final long limit;
  private final AtomicLong used = new AtomicLong();

  public ResourceBudget(long limit) {
    this.limit = limit;
  }

  /** A reservation above the limit succeeds if it is the only one, so that it cannot starve. */
  public boolean tryReserve(long amount) {
    return tryReserve(amount, 0);
  }

  /** Reserves {@code amount} only if that leaves {@code headroom} for other users. */
  public boolean tryReserve(long amount, long headroom) {
    if (!canAdd(used.getAndAdd(amount), amount + headroom)) {
      release(amount);
      return false;
    }
    return true;
  }

  /** Counts an {@code amount} that is already allocated, also above the limit. */
  public void forceReserve(long amount) {
    used.addAndGet(amount);
  }

  public void release(long amount) {
    used.addAndGet(-amount);
  }

  public boolean hasCapacity(long amount) {
    return canAdd(used.get(), amount);
  }

  public boolean isExhausted() {
    return used.get() >= limit;
  }

  public long getLimit() {
    return limit;
  }

  public long getUsed() {
    return used.get();
  }

  private boolean canAdd(long previousAmount, long amount) {
    return previousAmount == 0 || previousAmount + amount <= limit;
  }
}
