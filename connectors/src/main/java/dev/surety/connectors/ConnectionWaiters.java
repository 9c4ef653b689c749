package dev.surety.connectors;

import dev.surety.connectors.ConnectionPool.Waiter;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls that wait for a connection. Streams are served round robin. */
final class ConnectionWaiters {
  private final SequencedMap<String, SequencedSet<Waiter>> waitersByStream = new LinkedHashMap<>();
  private int size;

  int size() {
    return size;
  }

  void add(Waiter waiter) {
    waitersByStream
        .computeIfAbsent(waiter.getStream(), unused -> new LinkedHashSet<>())
        .add(waiter);
    size++;
  }

  /** Returns whether {@code waiter} was waiting. Its stream goes to the end of the round. */
  boolean remove(Waiter waiter) {
    SequencedSet<Waiter> waiters = waitersByStream.get(waiter.getStream());
    if (waiters == null || !waiters.remove(waiter)) {
      return false;
    }
    size--;
    waitersByStream.remove(waiter.getStream());
    if (!waiters.isEmpty()) {
      waitersByStream.put(waiter.getStream(), waiters);
    }
    return true;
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
