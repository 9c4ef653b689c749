package dev.surety.core.leader;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Actions that are due at a monotonic time. Ties run in the order of scheduling. */
public final class WakeQueue {
  /** A scheduled action. */
  public record Wake(long dueNs, long sequence, Runnable action) {}

  /** Most actions only mark a lane, which costs far less than reading a record. */
  private static final int MAX_ACTION_COUNT = 16 * WorkBudget.MAX_COST;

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
    for (long endSequence = nextSequence; isDue(nowNs, endSequence); ) {
      wakes.removeFirst().action().run();
    }
  }

  /** Like {@link #runDue(long)}, but the actions beyond {@code budget} stay due. */
  public void runDue(long nowNs, WorkBudget budget) {
    long endSequence = nextSequence;
    for (int count = 0;
        count < MAX_ACTION_COUNT && !budget.isExhausted() && isDue(nowNs, endSequence);
        count++) {
      wakes.removeFirst().action().run();
    }
  }

  private boolean isDue(long nowNs, long endSequence) {
    return !wakes.isEmpty()
        && wakes.first().dueNs() <= nowNs
        && wakes.first().sequence() < endSequence;
  }

  public long getNextDueNs() {
    return wakes.isEmpty() ? Long.MAX_VALUE : wakes.first().dueNs();
  }
}
