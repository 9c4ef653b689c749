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

  /** A backlog fills the log up to this many commands, queued or in flight, without credit. */
  private static final int MAX_PENDING_COMMAND_COUNT = 512;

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
  private final SequencedMap<String, Deque<HeldPermit>> queues = new LinkedHashMap<>();

  private double credit;
  private boolean isPollScheduled;
  private boolean isClosed;

  BacklogGate(LeaderContext context) {
    this.context = context;
  }

  void recordObligations(int count) {
    credit = Math.min(MAX_CREDIT, credit + CREDIT_PER_OBLIGATION * count);
  }

  /**
   * Passes {@code permit} to {@code onRelease}, at once or later.
   *
   * @param requestNs the monotonic time at which {@code request} was queued
   */
  void submitPermit(
      PermitRequest request, long requestNs, Permit permit, Consumer<Permit> onRelease) {
    long nowNs = context.getMonotonicNs();
    if (isClosed
        || !isBacklog(request, nowNs - requestNs)
        || (queues.isEmpty() && hasCapacity(nowNs))) {
      spendCredit();
      onRelease.accept(permit);
      return;
    }
    queues
        .computeIfAbsent(request.provider(), unused -> new ArrayDeque<>())
        .addLast(new HeldPermit(permit, onRelease, nowNs + MILLISECONDS.toNanos(MAX_HOLD_MS)));
    schedulePoll();
  }

  /** Releases what the log has capacity for. Returns whether {@code maxCount} was the limit. */
  boolean releasePermits(int maxCount) {
    for (int count = 0; count < maxCount; count++) {
      if (queues.isEmpty() || !hasCapacity(context.getMonotonicNs())) {
        return false;
      }
      var next = queues.pollFirstEntry();
      HeldPermit held = next.getValue().removeFirst();
      if (!next.getValue().isEmpty()) {
        queues.putLast(next.getKey(), next.getValue());
      }
      spendCredit();
      held.onRelease().accept(held.permit());
    }
    return true;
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

  private boolean hasCapacity(long nowNs) {
    return credit >= 1
        || context.batcher().getPendingCount() < MAX_PENDING_COMMAND_COUNT
        || context.batcher().getLastAppendNs() < nowNs - APPEND_RETENTION_NS;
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
