package dev.surety.core.schedule;

import java.util.PriorityQueue;

/**
 * Decides when the next token of a rate-limited scope is due. Two rules apply.
 *
 * <p>Pacing spaces tokens evenly. The sliding window counts the calls that really started in the
 * last second, plus every token that could still become a call, and keeps that sum within the
 * limit. So calls that a slow commit has bunched together cannot overfill any window.
 */
final class RateWindow {
  /** The part of a window that pacing may catch up on at once. */
  private static final int BURST_DIVISOR = 20;

  /** Caps the wait for a predecessor's last call, so that failovers cannot starve a slow scope. */
  private static final long MAX_FIRST_WAIT_NS = 60 * Timing.SECOND_NS;

  private final PriorityQueue<Long> startsNs = new PriorityQueue<>(1);
  private final long issuerStartNs;
  private long lastPacedNs;
  private boolean issuedToken;
  private long lastStartNs = Timing.DISTANT_PAST;

  /** The newest start that was removed from {@code startsNs} to make room for a token. */
  private long evictedStartNs = Timing.DISTANT_PAST;

  private int capacity = Integer.MAX_VALUE;
  private long intervalNs;
  private long windowNs;

  /** A previous issuer may have started a whole window's calls as late as {@code issuerStartNs}. */
  RateWindow(long issuerStartNs) {
    this.issuerStartNs = issuerStartNs;
    lastPacedNs = issuerStartNs;
  }

  /** The window is the longest whole number of intervals within a second, and at least one. */
  void setRate(double ratePerSecond, long nowNs) {
    capacity = Math.max(1, (int) ratePerSecond);
    intervalNs = (long) Math.ceil(Timing.SECOND_NS / ratePerSecond);
    windowNs = (long) Math.ceil(capacity * (Timing.SECOND_NS / ratePerSecond));
    while (!startsNs.isEmpty() && startsNs.element() + windowNs <= nowNs) {
      startsNs.remove();
    }
  }

  /** Returns the calls per window, or Integer.MAX_VALUE without a rate limit. */
  int getCapacity() {
    return capacity;
  }

  boolean isFull(int reservedCount) {
    return reservedCount + startsNs.size() >= capacity;
  }

  /** Returns NEVER while the {@code reservedCount} tokens that may still start fill the window. */
  long getNextTokenNs(int reservedCount) {
    if (reservedCount >= capacity) {
      return Timing.NEVER;
    }
    while (reservedCount + startsNs.size() > capacity) {
      evictOldestStart();
    }
    long blockingStartNs =
        isFull(reservedCount) ? Math.max(evictedStartNs, startsNs.element()) : evictedStartNs;
    long firstTokenNs = issuerStartNs + Math.min(windowNs, MAX_FIRST_WAIT_NS);
    return Math.max(getNextPacedNs(), Math.max(firstTokenNs, blockingStartNs + windowNs));
  }

  /** {@code dueNs} is not before {@link #getNextTokenNs}. */
  void issueToken(int reservedCount, long dueNs) {
    if (isFull(reservedCount)) {
      evictOldestStart();
    }
    lastPacedNs = Math.max(getNextPacedNs(), dueNs - capacity / BURST_DIVISOR * intervalNs);
    issuedToken = true;
  }

  void refundTokens(int tokenCount) {
    if (issuedToken) {
      lastPacedNs -= Math.min(tokenCount, capacity / BURST_DIVISOR + 1) * intervalNs;
    }
  }

  void recordStart(long startNs) {
    startsNs.add(startNs);
    lastStartNs = Math.max(lastStartNs, startNs);
  }

  /** Returns the time from which a new instance would allow no more than this one. */
  long getIdleNs() {
    return Math.max(lastPacedNs + intervalNs, lastStartNs + windowNs);
  }

  private long getNextPacedNs() {
    return lastPacedNs + (issuedToken ? intervalNs : Math.min(intervalNs, MAX_FIRST_WAIT_NS));
  }

  private void evictOldestStart() {
    evictedStartNs = Math.max(evictedStartNs, startsNs.remove());
  }
}
