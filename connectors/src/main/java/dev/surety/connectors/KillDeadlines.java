package dev.surety.connectors;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.port.Clock;
import java.util.TreeMap;

/** Keeps an event loop's {@link KillTimer} at the earliest deadline of its sends. */
final class KillDeadlines {
  static final long NONE = Long.MAX_VALUE;

  /**
   * Under load each reply moves the earliest deadline a little. So a timer that is at least {@link
   * #MIN_DISTANT_NS} away may stay this much early, which saves most system calls.
   */
  private static final long MAX_EARLY_NS = MILLISECONDS.toNanos(100);

  private static final long MIN_DISTANT_NS = SECONDS.toNanos(10);

  final KillTimer timer;
  private final Clock clock;

  private final TreeMap<Long, Integer> sendCounts = new TreeMap<>();
  private long timerDeadlineNs = NONE;

  KillDeadlines(KillTimer timer, Clock clock) {
    this.timer = timer;
    this.clock = clock;
  }

  /** Changes the deadline of one send. Either value may be {@link #NONE}. */
  void replaceDeadline(long oldDeadlineNs, long newDeadlineNs) {
    sendCounts.computeIfPresent(oldDeadlineNs, (key, count) -> count == 1 ? null : count - 1);
    if (newDeadlineNs != NONE) {
      sendCounts.merge(newDeadlineNs, 1, Integer::sum);
    }
    long earliestNs = sendCounts.isEmpty() ? NONE : sendCounts.firstKey();
    if (earliestNs != timerDeadlineNs && !mayStayEarly(earliestNs)) {
      timer.setDeadline(earliestNs);
      timerDeadlineNs = earliestNs;
    }
  }

  private boolean mayStayEarly(long earliestNs) {
    return earliestNs != NONE
        && earliestNs > timerDeadlineNs
        && earliestNs - timerDeadlineNs <= MAX_EARLY_NS
        && timerDeadlineNs - clock.getMonotonicNs() >= MIN_DISTANT_NS;
  }
}
