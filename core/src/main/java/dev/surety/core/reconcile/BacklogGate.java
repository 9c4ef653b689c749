package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Lets the first sends of a backlog yield to appends. Their permits are held while the log is busy,
 * so that its rounds stay short and few calls start at once. Each new obligation earns credit for
 * more than one send, so a backlog shrinks however slow the log is.
 */
final class BacklogGate {
  /** An obligation of this age belongs to a backlog. */
  private static final long MIN_BACKLOG_AGE_MS = 5_000;

  /** Without credit, the log's commands and a backlog's calls in flight stay below this sum. */
  private static final int MAX_PENDING_COUNT = 512;

  private static final double CREDIT_PER_OBLIGATION = 1.25;
  private static final double MAX_CREDIT = 512;
  private static final long MAX_HOLD_MS = 5_000;

  /** An obligation whose deadline is nearer never yields. */
  private static final long MIN_REMAINING_MS = 2 * MAX_HOLD_MS;

  /** Without an append for this long, there is nothing to yield to. */
  private static final long APPEND_RETENTION_NS = SECONDS.toNanos(1);

  private static final long POLL_INTERVAL_MS = 100;

  private record HeldPermit(Permit permit, Consumer<Permit> onRelease, long deadlineNs) {}

  private final LeaderContext context;

  /** By provider. They take turns. */
  private final SequencedMap<ProviderLanes, Deque<HeldPermit>> queues = new LinkedHashMap<>();

  private double credit;
  private boolean isPollScheduled;
  private boolean isClosed;

  BacklogGate(LeaderContext context) {
    this.context = context;
  }

  void recordObligations(int count) {
    // Credit from before a backlog would start a burst of calls.
    credit = queues.isEmpty() ? 0 : Math.min(MAX_CREDIT, credit + CREDIT_PER_OBLIGATION * count);
  }

  /**
   * Passes {@code permit} to {@code onRelease}, at once or later.
   *
   * @param requestNs the monotonic time at which {@code request} was queued
   */
  void submitPermit(
      ProviderLanes provider,
      PermitRequest request,
      long requestNs,
      Permit permit,
      Consumer<Permit> onRelease) {
    long nowNs = context.getMonotonicNs();
    if (isClosed
        || !isBacklog(request, nowNs - requestNs)
        || (queues.isEmpty() && hasCapacity(provider))) {
      spendCredit();
      onRelease.accept(permit);
      return;
    }
    queues
        .computeIfAbsent(provider, unused -> new ArrayDeque<>())
        .addLast(new HeldPermit(permit, onRelease, nowNs + MILLISECONDS.toNanos(MAX_HOLD_MS)));
    schedulePoll();
  }

  /** Releases what the log has capacity for. Returns whether {@code maxCount} was the limit. */
  boolean releasePermits(int maxCount) {
    int count = 0;
    for (int blockedCount = 0; blockedCount < queues.size() && count < maxCount; ) {
      var next = queues.pollFirstEntry();
      HeldPermit held = hasCapacity(next.getKey()) ? next.getValue().removeFirst() : null;
      if (!next.getValue().isEmpty()) {
        queues.putLast(next.getKey(), next.getValue());
      }
      if (held == null) {
        blockedCount++;
      } else {
        blockedCount = 0;
        count++;
        spendCredit();
        held.onRelease().accept(held.permit());
      }
    }
    return count == maxCount;
  }

  void close() {
    isClosed = true;
    queues.values().forEach(queue -> queue.forEach(held -> held.permit().cancel()));
    queues.clear();
  }

  /** A declared concurrency bounds the calls already, and a held permit would waste a slot. */
  private boolean isBacklog(PermitRequest request, long queuedNs) {
    return request.purpose() == PermitRequest.Purpose.SEND
        && MILLISECONDS.toNanos(
                MIN_BACKLOG_AGE_MS - Math.min(request.waitingMs(), MIN_BACKLOG_AGE_MS))
            <= queuedNs
        && request.expiresAtMs() > context.getWallMs() + MIN_REMAINING_MS
        && context.state().getCurrentProvider(request.provider()).getLimit().getConcurrency() == 0;
  }

  private boolean hasCapacity(ProviderLanes provider) {
    return credit >= 1
        || context.batcher().getPendingCount() + provider.inFlightCount < MAX_PENDING_COUNT
        || context.batcher().getLastAppendNs() < context.getMonotonicNs() - APPEND_RETENTION_NS;
  }

  private void spendCredit() {
    credit = Math.max(0, credit - 1);
  }

  private void schedulePoll() {
    if (!isPollScheduled && !queues.isEmpty()) {
      isPollScheduled = true;
      context.scheduleAfter(POLL_INTERVAL_MS, this::releaseOverduePermits);
    }
  }

  private void releaseOverduePermits() {
    isPollScheduled = false;
    long nowNs = context.getMonotonicNs();
    for (Deque<HeldPermit> queue : queues.values()) {
      while (!queue.isEmpty() && queue.getFirst().deadlineNs() <= nowNs) {
        HeldPermit held = queue.removeFirst();
        held.onRelease().accept(held.permit());
      }
    }
    queues.values().removeIf(Deque::isEmpty);
    schedulePoll();
  }
}
