package dev.surety.core.partition;

import java.time.Duration;

/**
 * Decides when a write buffer that has not filled is flushed. A flush in the middle of a burst
 * takes CPU time from it on every replica, and stores heads and index entries that the burst is
 * about to replace. So a flush that is due while the load rises is postponed, once.
 */
public final class FlushSchedule {
  /** A burst has this many times the entry bytes of the previous interval. */
  private static final int BURST_FACTOR = 2;

  private static final int MIN_BURST_BYTES = 128 << 10;

  private final long intervalNs;
  private long dueNs;
  private long entryBytes;
  private long previousEntryBytes;
  private boolean isPostponed;

  public FlushSchedule(Duration interval, long nowNs) {
    intervalNs = interval.toNanos();
    dueNs = nowNs + intervalNs;
  }

  /** Returns the longest time for which an entry waits for its flush. */
  public Duration getMaxDelay() {
    return Duration.ofNanos(intervalNs + getPostponementNs());
  }

  public long getDueNs() {
    return dueNs;
  }

  /** Returns the size of the entries that a leader has applied since its last flush. */
  public long getEntryBytes() {
    return entryBytes;
  }

  public void addEntry(int byteCount) {
    entryBytes += byteCount;
  }

  /** Takes each flush of a leader and the end of its term, and starts a new interval. */
  public void recordFlush(long nowNs) {
    previousEntryBytes = entryBytes;
    entryBytes = 0;
    isPostponed = false;
    dueNs = nowNs + intervalNs;
  }

  /** If this returns true, the caller flushes and the next interval starts. */
  public boolean takeDueFlush(long nowNs) {
    if (nowNs < dueNs) {
      return false;
    }
    isPostponed =
        !isPostponed && entryBytes >= Math.max(MIN_BURST_BYTES, BURST_FACTOR * previousEntryBytes);
    if (isPostponed) {
      dueNs += getPostponementNs();
      return takeDueFlush(nowNs);
    }
    if (entryBytes == 0) {
      previousEntryBytes = 0;
    }
    dueNs = nowNs + intervalNs;
    return true;
  }

  private long getPostponementNs() {
    return intervalNs / 5 * 3;
  }
}
