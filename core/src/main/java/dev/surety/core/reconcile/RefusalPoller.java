package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.RefusalLog;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Retries refused obligations as soon as other work succeeds in their scope, on any partition of
 * the node, so that both calls meet the same configuration.
 */
final class RefusalPoller {
  private static final long POLL_INTERVAL_MS = 200;

  /** Longer than any backoff, after which a refusal adds its watch again. */
  private static final long RETENTION_NS = MINUTES.toNanos(1);

  private static final long MAX_CALL_AGE_NS = DAYS.toNanos(1);

  private record Entry(Lane lane, long refusalNs) {}

  private final LeaderContext context;
  private final LaneCache lanes;

  /** Each scope's watches are in the order of their last refusal. */
  private final Map<RefusalLog.Scope, LinkedHashMap<RefusalWatch, Entry>> scopes =
      new LinkedHashMap<>();

  RefusalPoller(LeaderContext context, LaneCache lanes) {
    this.context = context;
    this.lanes = lanes;
  }

  void addWatch(Lane lane, RefusalWatch watch) {
    if (scopes.isEmpty()) {
      context.scheduleAfter(POLL_INTERVAL_MS, this::pollScopes);
    }
    scopes
        .computeIfAbsent(watch.scope, scope -> new LinkedHashMap<>())
        .putLast(watch, new Entry(lane, context.getMonotonicNs()));
  }

  private void pollScopes() {
    long nowNs = context.getMonotonicNs();
    RefusalLog log = context.ports().permits().getRefusalLog();
    scopes.forEach(
        (scope, watches) -> {
          if (log.acceptsOtherWork(scope, MAX_CALL_AGE_NS, RefusalWatch.MAX_GAP_NS)) {
            watches
                .entrySet()
                .removeIf(each -> requestRetry(each.getValue().lane(), each.getKey(), nowNs));
          }
          while (!watches.isEmpty()
              && nowNs - watches.firstEntry().getValue().refusalNs() > RETENTION_NS) {
            watches.pollFirstEntry();
          }
        });
    scopes.values().removeIf(Map::isEmpty);
    if (!scopes.isEmpty()) {
      context.scheduleAfter(POLL_INTERVAL_MS, this::pollScopes);
    }
  }

  /** Returns whether {@code watch} needs no further poll. */
  private boolean requestRetry(Lane refused, RefusalWatch watch, long nowNs) {
    Lane lane = lanes.findLane(refused.id.stream(), refused.id.provider(), refused.id.target());
    if (lane == null || lane.progress == null || !watch.equals(lane.progress.refusal)) {
      return true;
    }
    if (!watch.shouldRetryNow(nowNs)) {
      return false;
    }
    lane.progress.retryRequested = true;
    lanes.markLane(lane);
    return true;
  }
}
