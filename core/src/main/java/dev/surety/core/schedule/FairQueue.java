package dev.surety.core.schedule;

import dev.surety.core.port.PermitRequest.Purpose;
import dev.surety.core.share.IndexedHeap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The waiters of one scope on one node. Traffic classes are served in priority order, each up to
 * its quantum per round, so none starves. Within a class, streams are served round robin, and
 * within a stream, the earliest deadline first.
 */
final class FairQueue {
  enum Mode {
    NORMAL,
    /** Other classes are served only if no doubt waits. */
    DOUBTS_FIRST,
    /** Doubts are served only if no other class waits. */
    DOUBTS_LAST,
    /** Each quantum is 1. */
    ALTERNATING
  }

  private enum TrafficClass {
    DOUBT(6),
    /** Waiters that already hold the tokens of their inner scopes. */
    ADMITTED(8),
    /** The recent sends of streams without a backlog, newest first. They are in SEND as well. */
    RECENT(4),
    POLL(4),
    /** The same without the age limit: a retry, or what was recorded just before a restart. */
    SPARSE(1),
    SEND(5),
    /** Like ADMITTED, for the probes of inner scopes, whose number has no other bound. */
    PROBE(1);

    final int quantum;

    TrafficClass(int quantum) {
      this.quantum = quantum;
    }
  }

  /** One stream's waiters of one purpose. */
  private static final class Flow extends IndexedHeap.Element {
    final IndexedHeap<Waiter> waiters = new IndexedHeap<>(URGENCY_ORDER);
    long headRecordedMs;
  }

  private static final TrafficClass[] CLASSES = TrafficClass.values();
  private static final Comparator<Waiter> URGENCY_ORDER =
      Comparator.<Waiter>comparingLong(waiter -> waiter.deadlineMs)
          .thenComparingLong(waiter -> waiter.recordedMs);
  private static final Comparator<Flow> NEWEST_FIRST =
      Comparator.comparingLong(flow -> -flow.headRecordedMs);

  /**
   * A stream has a backlog with more waiting lanes, or with more open obligations and an old one.
   */
  private static final int SPARSE_MAX_COUNT = 8;

  private static final long RECENT_MAX_AGE_MS = 2_000;

  private final SequencedMap<String, Flow> doubts = new LinkedHashMap<>();
  private final SequencedMap<String, Flow> polls = new LinkedHashMap<>();
  private final SequencedMap<String, Flow> sends = new LinkedHashMap<>();
  private final IndexedHeap<Flow> sparseFlows = new IndexedHeap<>(NEWEST_FIRST);
  private final SequencedSet<Waiter> admitted = new LinkedHashSet<>();
  private final SequencedSet<Waiter> probes = new LinkedHashSet<>();
  private final int[] servedCounts = new int[CLASSES.length];
  private int size;
  private int sendCount;

  int size() {
    return size;
  }

  int getStreamCount() {
    return doubts.size() + polls.size() + sends.size() + admitted.size() + probes.size();
  }

  /** Returns the waiters that should not wait for a whole round over the cluster's streams. */
  int getPriorityCount() {
    return size - sendCount + sparseFlows.size();
  }

  void add(Waiter waiter, long nowNs) {
    size++;
    if (waiter.innermostScope != null) {
      (waiter.isProbe ? probes : admitted).add(waiter);
      return;
    }
    Flow flow = getFlows(waiter).computeIfAbsent(waiter.request.stream(), stream -> new Flow());
    flow.waiters.add(waiter);
    if (waiter.request.purpose() == Purpose.SEND) {
      sendCount++;
      classifyFlow(flow, nowNs);
    }
  }

  void remove(Waiter waiter, long nowNs) {
    size--;
    if (waiter.innermostScope != null) {
      (waiter.isProbe ? probes : admitted).remove(waiter);
      return;
    }
    SequencedMap<String, Flow> flows = getFlows(waiter);
    Flow flow = Objects.requireNonNull(flows.get(waiter.request.stream()));
    flow.waiters.remove(waiter);
    if (flow.waiters.isEmpty()) {
      flows.remove(waiter.request.stream());
    }
    if (waiter.request.purpose() == Purpose.SEND) {
      sendCount--;
      classifyFlow(flow, nowNs);
    }
  }

  /** Removes the next waiter. */
  @Nullable Waiter poll(long nowNs, Mode mode) {
    if (mode == Mode.DOUBTS_FIRST) {
      servedCounts[0] = 0; // DOUBT is the first class.
    }
    boolean skipsDoubts = mode == Mode.DOUBTS_LAST && getStreamCount() > doubts.size();
    boolean usesQuanta = mode == Mode.NORMAL || mode == Mode.DOUBTS_LAST;
    while (size > 0) {
      for (int index = skipsDoubts ? 1 : 0; index < CLASSES.length; index++) {
        Waiter waiter =
            servedCounts[index] < (usesQuanta ? CLASSES[index].quantum : 1)
                ? findFirst(CLASSES[index], nowNs)
                : null;
        if (waiter != null) {
          servedCounts[index]++;
          remove(waiter, nowNs);
          rotateFlow(waiter);
          return waiter;
        }
      }
      Arrays.fill(servedCounts, 0);
    }
    return null;
  }

  @Nullable Waiter pollAdmitted(long nowNs) {
    Waiter waiter = findFirst(TrafficClass.ADMITTED, nowNs);
    if (waiter != null) {
      remove(waiter, nowNs);
    }
    return waiter;
  }

  private @Nullable Waiter findFirst(TrafficClass trafficClass, long nowNs) {
    return switch (trafficClass) {
      case DOUBT -> findFirst(doubts);
      case ADMITTED -> admitted.isEmpty() ? null : admitted.getFirst();
      case PROBE -> probes.isEmpty() ? null : probes.getFirst();
      case RECENT -> {
        Waiter newest = findFirst(TrafficClass.SPARSE, nowNs);
        yield newest != null && isRecent(newest, nowNs) ? newest : null;
      }
      case SPARSE -> sparseFlows.isEmpty() ? null : sparseFlows.getFirst().waiters.getFirst();
      case POLL -> findFirst(polls);
      case SEND -> findFirst(sends);
    };
  }

  private static @Nullable Waiter findFirst(SequencedMap<String, Flow> flows) {
    return flows.isEmpty() ? null : flows.firstEntry().getValue().waiters.getFirst();
  }

  private void rotateFlow(Waiter served) {
    SequencedMap<String, Flow> flows = getFlows(served);
    Flow flow = flows.get(served.request.stream());
    if (flow != null) {
      flows.putLast(served.request.stream(), flow);
    }
  }

  private void classifyFlow(Flow flow, long nowNs) {
    sparseFlows.remove(flow);
    if (flow.waiters.isEmpty() || flow.waiters.size() > SPARSE_MAX_COUNT) {
      return;
    }
    Waiter head = flow.waiters.getFirst();
    if (head.request.streamOpenCount() <= SPARSE_MAX_COUNT || isRecent(head, nowNs)) {
      flow.headRecordedMs = head.recordedMs;
      sparseFlows.add(flow);
    }
  }

  private static boolean isRecent(Waiter waiter, long nowNs) {
    return nowNs / Timing.MILLISECOND_NS - waiter.recordedMs <= RECENT_MAX_AGE_MS;
  }

  private SequencedMap<String, Flow> getFlows(Waiter waiter) {
    return switch (waiter.request.purpose()) {
      case DOUBT -> doubts;
      case POLL -> polls;
      case SEND -> sends;
    };
  }
}
