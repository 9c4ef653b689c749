package dev.surety.connectors;

import java.util.TreeMap;

/** Keeps an event loop's {@link KillTimer} at the earliest deadline of its sends. */
final class KillDeadlines {
  static final long NONE = Long.MAX_VALUE;

  final KillTimer timer;

  private final TreeMap<Long, Integer> sendCounts = new TreeMap<>();
  private long timerDeadlineNs = NONE;

  KillDeadlines(KillTimer timer) {
    this.timer = timer;
  }

  /** Changes the deadline of one send. Either value may be {@link #NONE}. */
  void replaceDeadline(long oldDeadlineNs, long newDeadlineNs) {
    sendCounts.computeIfPresent(oldDeadlineNs, (key, count) -> count == 1 ? null : count - 1);
    if (newDeadlineNs != NONE) {
      sendCounts.merge(newDeadlineNs, 1, Integer::sum);
    }
    long earliestNs = sendCounts.isEmpty() ? NONE : sendCounts.firstKey();
    if (earliestNs != timerDeadlineNs) {
      timer.setDeadline(earliestNs);
      timerDeadlineNs = earliestNs;
    }
  }
}
