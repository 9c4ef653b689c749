package dev.surety.core.schedule;

import dev.surety.core.share.IndexedHeap;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** At most one wake time for each element. */
final class TimerQueue<T extends TimerQueue.Element> {
  /** A member of at most one queue. */
  static class Element extends IndexedHeap.Element {
    long wakeNs = Timing.NEVER;
  }

  private final IndexedHeap<T> heap =
      new IndexedHeap<>(Comparator.comparingLong(element -> element.wakeNs));

  /** Replaces the wake time of {@code element}. {@link Timing#NEVER} removes it. */
  void setWakeNs(T element, long wakeNs) {
    if (element.wakeNs != wakeNs) {
      heap.remove(element);
      element.wakeNs = wakeNs;
      if (wakeNs != Timing.NEVER) {
        heap.add(element);
      }
    }
  }

  long getNextWakeNs() {
    return heap.isEmpty() ? Timing.NEVER : heap.getFirst().wakeNs;
  }

  @Nullable T pollDueElement(long nowNs) {
    if (getNextWakeNs() > nowNs) {
      return null;
    }
    T element = heap.getFirst();
    setWakeNs(element, Timing.NEVER);
    return element;
  }
}
