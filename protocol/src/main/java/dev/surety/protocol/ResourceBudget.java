package dev.surety.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An amount of bytes or descriptors from which {@link BudgetReservation}s are made. Thread-safe,
 * and never blocks.
 *
 * <p>The budgets of one pool are its stages. Each has an eighth of the pool to itself and may
 * borrow the rest, so a stage never waits for memory that only another stage can release.
 */
public final class ResourceBudget {
  /** How long work that found no capacity waits before it asks again. */
  public static final int RETRY_INTERVAL_MS = 10;

  private static final int GUARANTEE_DIVISOR = 8;

  private final long poolLimit;
  private final long maxLimit;
  private final long guaranteedAmount;
  private final List<ResourceBudget> otherStages = new ArrayList<>();
  private final AtomicLong used = new AtomicLong();
  private final Map<String, AtomicLong> usedByOwner = new ConcurrentHashMap<>();

  /** Creates a budget that shares its {@code limit} with no other. */
  public ResourceBudget(long limit) {
    this(limit, limit);
  }

  private ResourceBudget(long poolLimit, long maxLimit) {
    this.poolLimit = poolLimit;
    this.maxLimit = maxLimit;
    guaranteedAmount = Math.min(maxLimit, poolLimit / GUARANTEE_DIVISOR);
  }

  /** Returns one stage for each of {@code maxLimits}. Together they hold {@code poolLimit}. */
  public static List<ResourceBudget> createPool(long poolLimit, long... maxLimits) {
    List<ResourceBudget> stages = new ArrayList<>();
    for (long maxLimit : maxLimits) {
      var stage = new ResourceBudget(poolLimit, maxLimit);
      stage.otherStages.addAll(stages);
      stages.forEach(other -> other.otherStages.add(stage));
      stages.add(stage);
    }
    return List.copyOf(stages);
  }

  boolean tryReserve(long amount, long headroom) {
    if (!canAdd(used.getAndAdd(amount), amount + headroom)) {
      addAmount(-amount);
      return false;
    }
    return true;
  }

  void addAmount(long amount) {
    used.addAndGet(amount);
  }

  public boolean hasCapacity(long amount) {
    return canAdd(used.get(), amount);
  }

  public boolean isExhausted() {
    return used.get() >= getLimit();
  }

  /** Returns what this stage may hold now, beside what the pool's other stages hold. */
  public long getLimit() {
    long limit = poolLimit;
    for (int index = 0; index < otherStages.size(); index++) {
      ResourceBudget other = otherStages.get(index);
      limit -= Math.max(other.guaranteedAmount, other.used.get());
    }
    return Math.clamp(limit, guaranteedAmount, maxLimit);
  }

  /** Returns what this stage may hold while the pool's other stages are unused. */
  public long getMaxLimit() {
    return Math.min(
        maxLimit,
        poolLimit - otherStages.stream().mapToLong(other -> other.guaranteedAmount).sum());
  }

  public long getUsed() {
    return used.get();
  }

  /** Returns the amounts by the name of their owner. On an idle node, each entry is a leak. */
  public Map<String, Long> getUsedByOwner() {
    Map<String, Long> amounts = new TreeMap<>();
    usedByOwner.forEach((owner, counter) -> amounts.put(owner, counter.get()));
    amounts.values().removeIf(amount -> amount == 0);
    return amounts;
  }

  /** Returns the sum of what the reservations of the kind {@code owner} hold. */
  AtomicLong getOwnerCounter(String owner) {
    AtomicLong counter = usedByOwner.get(owner);
    return counter != null ? counter : usedByOwner.computeIfAbsent(owner, key -> new AtomicLong());
  }

  private boolean canAdd(long previousAmount, long amount) {
    return previousAmount == 0 || previousAmount + amount <= getLimit();
  }
}
