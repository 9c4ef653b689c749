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
  private int pacedCapacity = Integer.MAX_VALUE;
  private long intervalNs;
  private long windowNs;

  /** The slots that nodes have claimed from the previous issuer. */
  private long inheritedCount;

  /** Whether only the inherited slots are known to be unused by the previous issuer. */
  private boolean isInheriting;

  /** A previous issuer may have started a whole window's calls as late as {@code issuerStartNs}. */
  RateWindow(long issuerStartNs) {
    this.issuerStartNs = issuerStartNs;
    lastPacedNs = issuerStartNs;
  }

  /** The window is the longest whole number of intervals within a second, and at least one. */
  static long computeWindowNs(double ratePerSecond) {
    return (long) Math.ceil(Math.max(1, (int) ratePerSecond) * (Timing.SECOND_NS / ratePerSecond));
  }

  /**
   * @param pacePerSecond at most {@code limitPerSecond}. It does not shrink the window, which would
   *     stop all calls until the faster ones had left it
   */
  void setRate(double limitPerSecond, double pacePerSecond, long nowNs) {
    capacity = Math.max(1, (int) limitPerSecond);
    pacedCapacity = Math.max(1, (int) pacePerSecond);
    intervalNs = (long) Math.ceil(Timing.SECOND_NS / pacePerSecond);
    windowNs = computeWindowNs(limitPerSecond);
    isInheriting = inheritedCount > 0 && nowNs < getFullCapacityNs();
    while (!startsNs.isEmpty() && startsNs.element() + windowNs <= nowNs) {
      startsNs.remove();
    }
  }

  /** Returns the calls per window at the current pace, or Integer.MAX_VALUE without a rate. */
  int getCapacity() {
    return pacedCapacity;
  }

  long getWindowNs() {
    return windowNs;
  }

  /** Returns the time from which no call of the previous issuer is in the window. */
  long getFullCapacityNs() {
    return issuerStartNs + Math.min(windowNs, MAX_FIRST_WAIT_NS);
  }

  /** The caller records the last start of each of these slots that is not free yet. */
  void inheritSlots(int slotCount) {
    inheritedCount += slotCount;
    if (slotCount > 0 && !issuedToken) {
      lastPacedNs = Timing.DISTANT_PAST;
    }
  }

  boolean isFull(int reservedCount) {
    return reservedCount + startsNs.size() >= getUsableCount();
  }

  /** Returns NEVER while the {@code reservedCount} tokens that may still start fill the window. */
  long getNextTokenNs(int reservedCount) {
    if (reservedCount >= getUsableCount()) {
      return Timing.NEVER;
    }
    while (reservedCount + startsNs.size() > getUsableCount()) {
      evictOldestStart();
    }
    long blockingStartNs =
        isFull(reservedCount) ? Math.max(evictedStartNs, startsNs.element()) : evictedStartNs;
    long firstTokenNs = isInheriting ? Timing.DISTANT_PAST : getFullCapacityNs();
    return Math.max(getNextPacedNs(), Math.max(firstTokenNs, blockingStartNs + windowNs));
  }

  /** {@code dueNs} is not before {@link #getNextTokenNs}. */
  void issueToken(int reservedCount, long dueNs) {
    if (isFull(reservedCount)) {
      evictOldestStart();
    }
    lastPacedNs = Math.max(getNextPacedNs(), dueNs - pacedCapacity / BURST_DIVISOR * intervalNs);
    issuedToken = true;
  }

  void refundTokens(int tokenCount) {
    if (issuedToken) {
      lastPacedNs -= Math.min(tokenCount, pacedCapacity / BURST_DIVISOR + 1) * intervalNs;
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

  private int getUsableCount() {
    return isInheriting ? (int) Math.min(inheritedCount, capacity) : capacity;
  }

  private long getNextPacedNs() {
    return lastPacedNs + (issuedToken ? intervalNs : Math.min(intervalNs, MAX_FIRST_WAIT_NS));
  }

  private void evictOldestStart() {
    evictedStartNs = Math.max(evictedStartNs, startsNs.remove());
  }
}
