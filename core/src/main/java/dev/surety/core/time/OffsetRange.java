package dev.surety.core.time;

import java.util.List;

/** The bounds of some clock's time minus this node's monotonic time. */
record OffsetRange(long minMs, long maxMs) {
  /**
   * Returns the greatest lower bound and the least upper bound that {@code voteCount} of {@code
   * ranges} each confirm. They enclose the true offset unless that many are wrong.
   */
  static OffsetRange computeConfirmedRange(List<OffsetRange> ranges, int voteCount) {
    long[] minima = ranges.stream().mapToLong(OffsetRange::minMs).sorted().toArray();
    long[] maxima = ranges.stream().mapToLong(OffsetRange::maxMs).sorted().toArray();
    return new OffsetRange(minima[ranges.size() - voteCount], maxima[voteCount - 1]);
  }

  long getWidthMs() {
    return maxMs - minMs;
  }

  OffsetRange addMargin(long marginMs) {
    return new OffsetRange(minMs - marginMs, maxMs + marginMs);
  }

  OffsetRange addOffset(long offsetMs) {
    return new OffsetRange(minMs + offsetMs, maxMs + offsetMs);
  }

  boolean overlaps(OffsetRange other) {
    return minMs <= other.maxMs && other.minMs <= maxMs;
  }

  boolean contains(OffsetRange other) {
    return minMs <= other.minMs && other.maxMs <= maxMs;
  }

  long clampOffset(long offsetMs) {
    return Math.clamp(offsetMs, minMs, maxMs);
  }

  /** Returns the intersection, or if it is empty the bound that is nearest to {@code other}. */
  OffsetRange clampRange(OffsetRange other) {
    return new OffsetRange(clampOffset(other.minMs), clampOffset(other.maxMs));
  }
}
