package dev.surety.core.schedule;

import dev.surety.core.schedule.StreamFlows.Flow;
import dev.surety.core.share.IndexedHeap;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The waiters of one scope on one node. Traffic classes are served in priority order, each up to
 * its quantum per round, so none starves. The classes of retries share one turn for every {@link
 * #GRANTS_PER_RETRY} grants to the others, and the turns that no other class takes.
 */
@SuppressWarnings("EnumOrdinal") // The order of the classes is their priority.
final class FairQueue {
  enum Mode {
    NORMAL,
    /** Other classes are served only if no doubt waits. */
    DOUBTS_FIRST,
    /** Doubts and retries are served only if no other class waits. */
    DOUBTS_LAST,
    /** Each quantum is 1, and retries are not limited. */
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
    /** Doubts and polls whose obligation or target keeps failing. */
    RETRIED_DOUBT(1),
    /** Waiters that hold the token of an inner scope with a fault. */
    PROBE(1),
    RETRIED_SEND(1);

    final int quantum;

    TrafficClass(int quantum) {
      this.quantum = quantum;
    }
  }

  /** One in 14 on a node, and one in 35 from {@link HolderSelector}, add up to a tenth. */
  private static final int GRANTS_PER_RETRY = 13;

  private static final List<TrafficClass> ALL_CLASSES = List.of(TrafficClass.values());
  private static final List<TrafficClass> HEALTHY_CLASSES =
      ALL_CLASSES.subList(0, TrafficClass.RETRIED_DOUBT.ordinal());
  private static final List<TrafficClass> RETRY_CLASSES =
      ALL_CLASSES.subList(HEALTHY_CLASSES.size(), ALL_CLASSES.size());
  private static final List<TrafficClass> CLASSES_WITHOUT_DOUBTS =
      HEALTHY_CLASSES.subList(1, HEALTHY_CLASSES.size());
  private static final List<TrafficClass> DOUBT_CLASSES =
      List.of(TrafficClass.DOUBT, TrafficClass.RETRIED_DOUBT);

  private static final Comparator<Flow> NEWEST_FIRST =
      Comparator.comparingLong(flow -> -flow.headRecordedMs);

  /**
   * A stream has a backlog with more waiting lanes, or with more open obligations and an old one.
   */
  private static final int SPARSE_MAX_COUNT = 8;

  private static final long RECENT_MAX_AGE_MS = 2_000;

  private final Predicate<String> hasShare;
  private final StreamFlows doubts = new StreamFlows();
  private final StreamFlows polls = new StreamFlows();
  private final StreamFlows sends = new StreamFlows();
  private final StreamFlows retriedDoubts = new StreamFlows();
  private final StreamFlows retriedSends = new StreamFlows();
  private final List<StreamFlows> allFlows =
      List.of(doubts, polls, sends, retriedDoubts, retriedSends);
  private final IndexedHeap<Flow> sparseFlows = new IndexedHeap<>(NEWEST_FIRST);
  private final SequencedSet<Waiter> admitted = new LinkedHashSet<>();
  private final SequencedSet<Waiter> probes = new LinkedHashSet<>();
  private final int[] servedCounts = new int[ALL_CLASSES.size()];
  private int size;
  private int retryCredit;

  /** A stream that fails {@code hasShare} at its turn is blocked until it is unblocked. */
  FairQueue(Predicate<String> hasShare) {
    this.hasShare = hasShare;
  }

  int size() {
    return size;
  }

  /** Returns the number of waiters that are not blocked. */
  int getReadyCount() {
    return doubts.getReadyCount()
        + polls.getReadyCount()
        + sends.getReadyCount()
        + admitted.size()
        + getRetryCount();
  }

  /** Returns the part of {@link #getReadyCount} in the classes of retries. */
  int getRetryCount() {
    return retriedDoubts.getReadyCount() + retriedSends.getReadyCount() + probes.size();
  }

  int getAdmittedCount() {
    return admitted.size();
  }

  boolean hasBlockedStream() {
    return size > getReadyCount();
  }

  int getStreamCount() {
    return doubts.getReadyStreamCount()
        + polls.getReadyStreamCount()
        + sends.getReadyStreamCount()
        + admitted.size();
  }

  /** Returns the waiters that should not wait for a whole round over the cluster's streams. */
  int getPriorityCount() {
    return doubts.getReadyCount() + polls.getReadyCount() + admitted.size() + sparseFlows.size();
  }

  void add(Waiter waiter, long nowNs) {
    size++;
    if (waiter.innermostScope != null) {
      (waiter.isProbe ? probes : admitted).add(waiter);
    } else {
      StreamFlows flows = getFlows(waiter);
      classifyFlow(flows, flows.addWaiter(waiter), nowNs);
    }
  }

  void remove(Waiter waiter, long nowNs) {
    size--;
    if (waiter.innermostScope != null) {
      (waiter.isProbe ? probes : admitted).remove(waiter);
    } else {
      StreamFlows flows = getFlows(waiter);
      classifyFlow(flows, flows.removeWaiter(waiter), nowNs);
    }
  }

  /** Removes the next waiter. */
  @Nullable Waiter poll(long nowNs, Mode mode) {
    Waiter waiter =
        switch (mode) {
          case NORMAL -> retryCredit == GRANTS_PER_RETRY ? pollRetry(nowNs) : null;
          case DOUBTS_FIRST -> pollClasses(DOUBT_CLASSES, /* usesQuanta= */ false, nowNs);
          case DOUBTS_LAST -> pollClasses(CLASSES_WITHOUT_DOUBTS, /* usesQuanta= */ true, nowNs);
          case ALTERNATING -> null;
        };
    if (waiter != null) {
      return waiter;
    }
    if (mode == Mode.DOUBTS_FIRST || mode == Mode.ALTERNATING) {
      return pollClasses(ALL_CLASSES, /* usesQuanta= */ false, nowNs);
    }
    waiter = pollClasses(HEALTHY_CLASSES, /* usesQuanta= */ true, nowNs);
    return waiter != null ? waiter : pollRetry(nowNs);
  }

  @Nullable Waiter pollAdmitted(long nowNs) {
    return pollClass(TrafficClass.ADMITTED, nowNs);
  }

  /** Counts a token of this scope that {@code waiter} has taken after its turn. */
  void recordGrant(Waiter waiter) {
    if (!waiter.isRetry && retryCredit < GRANTS_PER_RETRY) {
      retryCredit++;
    }
  }

  /** Gives {@code stream} its turns again, if it is within its share. */
  void unblockStream(String stream, long nowNs) {
    if (hasBlockedStream() && hasShare.test(stream)) {
      for (StreamFlows flows : allFlows) {
        Flow flow = flows.unblockStream(stream);
        if (flow != null) {
          classifyFlow(flows, flow, nowNs);
        }
      }
    }
  }

  void unblockStreams(long nowNs) {
    for (StreamFlows flows : allFlows) {
      flows.listBlockedStreams().forEach(stream -> unblockStream(stream, nowNs));
    }
  }

  private @Nullable Waiter pollRetry(long nowNs) {
    Waiter waiter = getRetryCount() == 0 ? null : pollClasses(RETRY_CLASSES, false, nowNs);
    if (waiter != null) {
      retryCredit = 0;
    }
    return waiter;
  }

  /** Finishes the current round of {@code classes}, and then tries a new one. */
  private @Nullable Waiter pollClasses(List<TrafficClass> classes, boolean usesQuanta, long nowNs) {
    for (int round = 0; round < 2; round++) {
      for (TrafficClass trafficClass : classes) {
        Waiter waiter =
            servedCounts[trafficClass.ordinal()] < (usesQuanta ? trafficClass.quantum : 1)
                ? pollClass(trafficClass, nowNs)
                : null;
        if (waiter != null) {
          servedCounts[trafficClass.ordinal()]++;
          return waiter;
        }
      }
      classes.forEach(trafficClass -> servedCounts[trafficClass.ordinal()] = 0);
    }
    return null;
  }

  private @Nullable Waiter pollClass(TrafficClass trafficClass, long nowNs) {
    if (trafficClass == TrafficClass.ADMITTED || trafficClass == TrafficClass.PROBE) {
      SequencedSet<Waiter> waiters = trafficClass == TrafficClass.PROBE ? probes : admitted;
      Waiter waiter = waiters.isEmpty() ? null : waiters.getFirst();
      if (waiter != null) {
        remove(waiter, nowNs);
      }
      return waiter;
    }
    for (Flow flow; (flow = findFirstFlow(trafficClass, nowNs)) != null; ) {
      Waiter waiter = flow.waiters.getFirst();
      StreamFlows flows = getFlows(waiter);
      if (hasShare.test(flow.stream)) {
        remove(waiter, nowNs);
        flows.endTurn(flow);
        return waiter;
      }
      flows.blockFlow(flow);
      classifyFlow(flows, flow, nowNs);
    }
    return null;
  }

  private @Nullable Flow findFirstFlow(TrafficClass trafficClass, long nowNs) {
    return switch (trafficClass) {
      case DOUBT -> doubts.findFirstFlow();
      case RECENT -> {
        Flow newest = findFirstFlow(TrafficClass.SPARSE, nowNs);
        yield newest != null && isRecent(newest.waiters.getFirst(), nowNs) ? newest : null;
      }
      case SPARSE -> sparseFlows.isEmpty() ? null : sparseFlows.getFirst();
      case POLL -> polls.findFirstFlow();
      case SEND -> sends.findFirstFlow();
      case RETRIED_DOUBT -> retriedDoubts.findFirstFlow();
      case RETRIED_SEND -> retriedSends.findFirstFlow();
      case ADMITTED, PROBE -> null;
    };
  }

  private void classifyFlow(StreamFlows flows, Flow flow, long nowNs) {
    if (!flows.equals(sends)) {
      return;
    }
    sparseFlows.remove(flow);
    if (flow.isBlocked || flow.waiters.isEmpty() || flow.waiters.size() > SPARSE_MAX_COUNT) {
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

  private StreamFlows getFlows(Waiter waiter) {
    return switch (waiter.request.purpose()) {
      case DOUBT -> waiter.isRetry ? retriedDoubts : doubts;
      case POLL -> waiter.isRetry ? retriedDoubts : polls;
      case SEND -> waiter.isRetry ? retriedSends : sends;
    };
  }
}
