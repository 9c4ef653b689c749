package dev.surety.raft.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A replica's reads, which wait first for the leader's read index and then for its delivery. */
final class ReadBarriers {
  private static final long TIMEOUT_NS = 2_000 * Timeouts.MILLISECOND_NS;

  private record Barrier(
      long readId, long deadlineNs, long readIndex, CompletableFuture<Void> result) {}

  private final Deque<Barrier> unconfirmed = new ArrayDeque<>();
  private final Deque<Barrier> confirmed = new ArrayDeque<>();
  private final List<Deque<Barrier>> queues = List.of(confirmed, unconfirmed);
  private long lastReadId;

  /** {@code firstReadId} is random, so that a response to an earlier process confirms nothing. */
  ReadBarriers(long firstReadId) {
    lastReadId = firstReadId;
  }

  /** Returns the id to ask the leader with. */
  long addBarrier(CompletableFuture<Void> result, long nowNs) {
    unconfirmed.addLast(new Barrier(++lastReadId, nowNs + TIMEOUT_NS, 0, result));
    return lastReadId;
  }

  /** The read index of one barrier is also valid for all that started before it. */
  void confirmBarriers(long readId, long readIndex) {
    while (readId <= lastReadId
        && !unconfirmed.isEmpty()
        && unconfirmed.getFirst().readId() <= readId) {
      Barrier barrier = unconfirmed.removeFirst();
      confirmed.addLast(new Barrier(readId, barrier.deadlineNs(), readIndex, barrier.result()));
    }
  }

  /** Completes the barriers that are due, and returns the time of the next timeout. */
  long completeBarriers(long deliveredIndex, long nowNs) {
    while (!confirmed.isEmpty() && confirmed.getFirst().readIndex() <= deliveredIndex) {
      confirmed.removeFirst().result().complete(null);
    }
    failBarriers(confirmed, nowNs, "the committed entries were not applied in time");
    failBarriers(unconfirmed, nowNs, "no quorum of the voters confirmed the leader in time");
    for (Deque<Barrier> queue : queues) {
      if (!queue.isEmpty()) {
        return queue.getFirst().deadlineNs();
      }
    }
    return Timeouts.NEVER;
  }

  void failUnconfirmedBarriers(String reason) {
    failBarriers(unconfirmed, Timeouts.NEVER, reason);
  }

  void failAllBarriers(String reason) {
    queues.forEach(queue -> failBarriers(queue, Timeouts.NEVER, reason));
  }

  private static void failBarriers(Deque<Barrier> queue, long maxDeadlineNs, String reason) {
    while (!queue.isEmpty() && queue.getFirst().deadlineNs() <= maxDeadlineNs) {
      queue.removeFirst().result().completeExceptionally(new ConsensusException(reason));
    }
  }
}
