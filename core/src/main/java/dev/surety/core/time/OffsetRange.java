package dev.surety.core.time;

import java.util.List;

/** The bounds of some clock's time minus this node's monotonic time. */
record OffsetRange(long minMs, long maxMs) {
  /**
   * Returns the greatest lower bound and the least upper bound that a majority of {@code ranges}
   * each confirms. They enclose the true offset unless more than half of {@code ranges} are wrong.
   */
  static OffsetRange computeMajorityRange(List<OffsetRange> ranges) {
    long[] minima = ranges.stream().mapToLong(OffsetRange::minMs).sorted().toArray();
    long[] maxima = ranges.stream().mapToLong(OffsetRange::maxMs).sorted().toArray();
    int majorityCount = ranges.size() / 2 + 1;
    return new OffsetRange(minima[ranges.size() - majorityCount], maxima[majorityCount - 1]);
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
