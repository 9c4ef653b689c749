package dev.surety.node.archive;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Dates a leader's entries that are not archived yet, and follows their configuration version. */
final class UploadBacklog {
  private static final long RESOLUTION_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_SAMPLE_COUNT = 1000;

  /** The entries after the previous sample, up to {@code index}, committed from {@code timeNs}. */
  private record Sample(long index, long version, long timeNs) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long appliedIndex = -1;
  private long appliedVersion;
  private long archivedVersion;
  private long inheritedLagNs;

  /**
   * @param inheritedLagMs what the previous leader last reported
   */
  UploadBacklog(long inheritedLagMs) {
    inheritedLagNs = TimeUnit.MILLISECONDS.toNanos(inheritedLagMs);
  }

  /** The state at {@code index} must include {@code version}. */
  void recordApplied(long index, long version, long nowNs) {
    if (index <= appliedIndex && version == appliedVersion) {
      return;
    }
    appliedIndex = Math.max(appliedIndex, index);
    appliedVersion = version;
    Sample last = samples.peekLast();
    boolean extendsLast =
        last != null
            && (samples.size() >= MAX_SAMPLE_COUNT
                || (last.version() == version && nowNs - last.timeNs() < RESOLUTION_NS));
    long timeNs = extendsLast ? samples.removeLast().timeNs() : nowNs - inheritedLagNs;
    inheritedLagNs = 0;
    samples.addLast(new Sample(Math.max(1, appliedIndex), version, timeNs));
  }

  void recordArchived(long index) {
    while (!samples.isEmpty() && samples.getFirst().index() <= index) {
      archivedVersion = samples.removeFirst().version();
    }
  }

  long getArchivedVersion() {
    return archivedVersion;
  }

  long getLagMs(long nowNs) {
    return samples.isEmpty()
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(nowNs - samples.getFirst().timeNs());
  }
}
