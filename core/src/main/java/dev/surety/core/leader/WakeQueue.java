package dev.surety.core.leader;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Actions that are due at a monotonic time. Ties run in the order of scheduling. */
public final class WakeQueue {
  /** A scheduled action. */
  public record Wake(long dueNs, long sequence, Runnable action) {}

  private final NavigableSet<Wake> wakes =
      new TreeSet<>(Comparator.comparingLong(Wake::dueNs).thenComparingLong(Wake::sequence));
  private long nextSequence;

  public Wake schedule(long dueNs, Runnable action) {
    var wake = new Wake(dueNs, nextSequence++, action);
    wakes.add(wake);
    return wake;
  }

  public void cancel(Wake wake) {
    wakes.remove(wake);
  }

  /** Runs the actions that were scheduled before this call and are due. */
  public void runDue(long nowNs) {
    long endSequence = nextSequence;
    while (!wakes.isEmpty()
        && wakes.first().dueNs() <= nowNs
        && wakes.first().sequence() < endSequence) {
      wakes.removeFirst().action().run();
    }
  }

  public long getNextDueNs() {
    return wakes.isEmpty() ? Long.MAX_VALUE : wakes.first().dueNs();
  }
}
