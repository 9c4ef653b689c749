package dev.surety.connectors;

import dev.surety.connectors.ConnectionPool.Waiter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls that wait for a connection. Streams are served round robin. */
final class ConnectionWaiters {
  private final SequencedMap<String, Deque<Waiter>> waitersByStream = new LinkedHashMap<>();
  private int size;

  int size() {
    return size;
  }

  void add(Waiter waiter) {
    waitersByStream.computeIfAbsent(waiter.getStream(), unused -> new ArrayDeque<>(1)).add(waiter);
    size++;
  }

  /**
   * Returns whether {@code waiter} was waiting. Its stream keeps its position in the round. Waiters
   * are served and time out in their order, so the search is short.
   */
  boolean remove(Waiter waiter) {
    Deque<Waiter> waiters = waitersByStream.get(waiter.getStream());
    if (waiters == null || !waiters.remove(waiter)) {
      return false;
    }
    size--;
    if (waiters.isEmpty()) {
      waitersByStream.remove(waiter.getStream());
    }
    return true;
  }

  /** Moves {@code stream}, which has had its turn, to the end of the round. */
  void endTurn(String stream) {
    Deque<Waiter> waiters = waitersByStream.get(stream);
    if (waiters != null) {
      waitersByStream.putLast(stream, waiters);
    }
  }

  /** Returns the oldest waiter of the next stream that {@code isEligible}. */
  @Nullable Waiter findNext(Predicate<String> isEligible) {
    for (var entry : waitersByStream.entrySet()) {
      if (isEligible.test(entry.getKey())) {
        return entry.getValue().getFirst();
      }
    }
    return null;
  }
}
