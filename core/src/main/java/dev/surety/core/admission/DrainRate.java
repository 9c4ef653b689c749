package dev.surety.core.admission;

import java.util.concurrent.TimeUnit;

/** How fast a queue of appends drains while it is busy, and so when refused ones should return. */
final class DrainRate {
  /** The rate is known once appends have waited for this long. */
  private static final long MIN_BUSY_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_BUSY_NS = TimeUnit.SECONDS.toNanos(4);
  private static final long MIN_RETRY_AFTER_NS = TimeUnit.SECONDS.toNanos(1);

  /** Leaves a client several attempts within its retry timeout. */
  private static final long MAX_RETRY_AFTER_NS = TimeUnit.SECONDS.toNanos(5);

  /** The rate is forgotten once the queue has been empty for this long. */
  private static final long MAX_IDLE_NS = TimeUnit.SECONDS.toNanos(2);

  /** Clients round up and add jitter, so they would otherwise return to an idle partition. */
  private static final int RETRY_SPEEDUP = 2;

  // These two are halved together, so that their ratio is a recent rate.
  private long busyNs;
  private double servedCost;

  private long lastUpdateNs;

  /** When the queue could have served the appends that were refused so far. */
  private long refusedUntilNs = Long.MIN_VALUE;

  /** Notes that an append waits in a queue that was empty. */
  void startBusyPeriod(long nowNs) {
    if (nowNs - lastUpdateNs > MAX_IDLE_NS) {
      busyNs = 0;
      servedCost = 0;
    }
    lastUpdateNs = nowNs;
  }

  /** Notes an append that leaves the queue for the log. */
  void recordDeparture(long cost, long nowNs) {
    busyNs += nowNs - lastUpdateNs;
    lastUpdateNs = nowNs;
    servedCost += cost;
    if (busyNs >= MAX_BUSY_NS) {
      busyNs /= 2;
      servedCost /= 2;
    }
  }

  /** Returns the cost that drains in {@code durationNs}, or infinity while that is unknown. */
  double estimateCost(long durationNs) {
    return busyNs < MIN_BUSY_NS ? Double.POSITIVE_INFINITY : servedCost / busyNs * durationNs;
  }

  /** Returns the delay for a refused append, which puts it behind those refused before it. */
  int assignRetryAfterMs(long cost, long nowNs) {
    long serviceNs = (long) (cost / estimateCost(1) / RETRY_SPEEDUP);
    long delayNs =
        Math.min(Math.max(refusedUntilNs, nowNs) - nowNs + serviceNs, MAX_RETRY_AFTER_NS);
    refusedUntilNs = nowNs + delayNs;
    return (int) TimeUnit.NANOSECONDS.toMillis(Math.max(delayNs, MIN_RETRY_AFTER_NS));
  }
}
