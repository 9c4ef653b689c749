package dev.surety.core.dispatch;

import org.jspecify.annotations.Nullable;

/** The leader's view of one (stream, processor), which exists only while that is behind. */
final class Host {
  record Id(String stream, String processorId) {}

  private static final int DEFAULT_EVENT_LIMIT = 256;
  private static final int MAX_EVENT_LIMIT = 4096;

  final Id id;

  /** The most events in the next delivery. */
  int eventLimit = DEFAULT_EVENT_LIMIT;

  final SuspectRange suspects = new SuspectRange();

  /** The part of a large state that has been read for the next delivery. */
  @Nullable StateLoad stateLoad;

  /** Events in this range were in a rejected commit, and are delivered singly to find which. */
  long singleFromOffset;

  long singleUntilOffset;

  /** The worker has no cached state, so the next delivery carries all of it. */
  boolean stateNeeded;

  /** The lowest offset that an unfinished search for the start of a rebuild has reached. */
  long startSearchOffset = Long.MAX_VALUE;

  Host(Id id) {
    this.id = id;
  }

  boolean isInRejectedCommit(long cursor) {
    return singleFromOffset <= cursor && cursor < singleUntilOffset;
  }

  /**
   * Lets a fast processor that is far behind take more events for each commit. Outputs prevent
   * that, because applying them blocks the partition.
   */
  void adaptEventLimit(int processedCount, int outputCount) {
    eventLimit =
        outputCount >= DEFAULT_EVENT_LIMIT / 2
            ? DEFAULT_EVENT_LIMIT
            : Math.clamp(2L * processedCount, DEFAULT_EVENT_LIMIT, MAX_EVENT_LIMIT);
  }
}
