package dev.surety.core.schedule;

import dev.surety.core.share.IndexedHeap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The waiters of one traffic class. Streams are served round robin, and within a stream, the
 * earliest deadline first. A blocked stream has no turn.
 */
final class StreamFlows {
  /** One stream's waiters. */
  static final class Flow extends IndexedHeap.Element {
    final String stream;
    final IndexedHeap<Waiter> waiters = new IndexedHeap<>(URGENCY_ORDER);
    long headRecordedMs;
    boolean isBlocked;

    private Flow(String stream) {
      this.stream = stream;
    }
  }

  private static final Comparator<Waiter> URGENCY_ORDER =
      Comparator.<Waiter>comparingLong(waiter -> waiter.deadlineMs)
          .thenComparingLong(waiter -> waiter.recordedMs);

  private final SequencedMap<String, Flow> readyFlows = new LinkedHashMap<>();
  private final Map<String, Flow> blockedFlows = new LinkedHashMap<>();
  private int readyCount;

  /** Returns the number of waiters in the streams that are not blocked. */
  int getReadyCount() {
    return readyCount;
  }

  int getReadyStreamCount() {
    return readyFlows.size();
  }

  List<String> listBlockedStreams() {
    return List.copyOf(blockedFlows.keySet());
  }

  Flow addWaiter(Waiter waiter) {
    Flow flow = getFlow(waiter.request.stream());
    flow.waiters.add(waiter);
    readyCount += flow.isBlocked ? 0 : 1;
    return flow;
  }

  Flow removeWaiter(Waiter waiter) {
    Flow flow = getFlow(waiter.request.stream());
    flow.waiters.remove(waiter);
    readyCount -= flow.isBlocked ? 0 : 1;
    if (flow.waiters.isEmpty()) {
      (flow.isBlocked ? blockedFlows : readyFlows).remove(flow.stream);
    }
    return flow;
  }

  @Nullable Flow findFirstFlow() {
    return readyFlows.isEmpty() ? null : readyFlows.firstEntry().getValue();
  }

  void endTurn(Flow flow) {
    if (!flow.waiters.isEmpty()) {
      readyFlows.putLast(flow.stream, flow);
    }
  }

  void blockFlow(Flow flow) {
    readyFlows.remove(flow.stream);
    blockedFlows.put(flow.stream, flow);
    flow.isBlocked = true;
    readyCount -= flow.waiters.size();
  }

  /** Returns the flow of {@code stream}, or null if it was not blocked. */
  @Nullable Flow unblockStream(String stream) {
    Flow flow = blockedFlows.remove(stream);
    if (flow != null) {
      readyFlows.put(stream, flow);
      flow.isBlocked = false;
      readyCount += flow.waiters.size();
    }
    return flow;
  }

  private Flow getFlow(String stream) {
    Flow blocked = blockedFlows.get(stream);
    return blocked != null ? blocked : readyFlows.computeIfAbsent(stream, Flow::new);
  }
}
