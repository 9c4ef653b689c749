package dev.surety.core.dispatch;

import dev.surety.core.dispatch.Host.State;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One processor's hosts that wait for a worker. Each has one turn in round-robin order, and live
 * hosts precede background rebuilds.
 */
final class ProcessorQueue {
  /** More background commands would delay those of live hosts in the log. */
  private static final int MAX_ACTIVE_BACKGROUND_COUNT = 128;

  final String processorId;
  final WorkerPool workers = new WorkerPool();
  final ParkedHosts parkedHosts;

  /** Counts the deliveries that hold credit. */
  final HostBudget.Share deliveredShare;

  /** Only the first holds a part of its state. */
  final Deque<Host> loadingHosts = new ArrayDeque<>();

  /** The processor's hosts, in any state. */
  int hostCount;

  /** The background hosts whose state {@link State#occupiesLeader}. */
  int activeBackgroundCount;

  private final Deque<Host> liveHosts = new ArrayDeque<>();
  private final SequencedSet<Host> backgroundHosts = new LinkedHashSet<>();
  private final SequencedSet<Host> deferredHosts = new LinkedHashSet<>();
  private final Map<WorkerPool.Candidates, SequencedSet<Host>> waitingHosts = new LinkedHashMap<>();

  /** Counts the ready, waiting and deferred hosts. */
  private final HostBudget.Share share;

  ProcessorQueue(
      String processorId,
      HostBudget readyBudget,
      HostBudget parkedBudget,
      HostBudget deliveredBudget) {
    deliveredShare = deliveredBudget.new Share();
    this.processorId = processorId;
    share = readyBudget.new Share();
    parkedHosts = new ParkedHosts(parkedBudget.new Share());
  }

  boolean hasCapacity(boolean background) {
    return background ? share.hasBackgroundCapacity() : share.hasCapacity();
  }

  void addFirstHost(Host host) {
    addHost(host, State.READY);
    getReadyHosts(host).addFirst(host);
  }

  void addLastHost(Host host) {
    addHost(host, State.READY);
    getReadyHosts(host).addLast(host);
  }

  void addDeferredHost(Host host) {
    addHost(host, State.DEFERRED);
    deferredHosts.add(host);
  }

  void addWaitingHost(Host host, WorkerPool.Candidates candidates) {
    addHost(host, State.WAITING);
    waitingHosts.computeIfAbsent(candidates, unused -> new LinkedHashSet<>()).addLast(host);
  }

  /** Takes the next ready host, or any queued background host. Returns it, unassigned. */
  Host removeHost(Host host) {
    State state = host.getState();
    switch (state) {
      case READY -> getReadyHosts(host).remove(host);
      case DEFERRED -> deferredHosts.remove(host);
      case WAITING ->
          waitingHosts.values().removeIf(hosts -> hosts.remove(host) && hosts.isEmpty());
      default -> throw new IllegalArgumentException("host: expected queued, actual " + state);
    }
    return leaveState(host, state);
  }

  /** Makes the deferred and waiting hosts ready, because the workers have changed. */
  void releaseHeldHosts() {
    deferredHosts.forEach(host -> addLastHost(leaveState(host, State.DEFERRED)));
    deferredHosts.clear();
    for (SequencedSet<Host> hosts : waitingHosts.values()) {
      hosts.reversed().forEach(host -> addFirstHost(leaveState(host, State.WAITING)));
    }
    waitingHosts.clear();
  }

  /** Returns the live hosts that wait for a worker, those that have waited longest first. */
  Stream<Host> streamLiveHosts() {
    return Stream.concat(
        waitingHosts.values().stream().map(SequencedSet::getFirst).filter(host -> !host.background),
        liveHosts.stream());
  }

  /** Returns the ready host whose turn it is, or null. A waiting one with credit goes first. */
  @Nullable Host findNextHost() {
    if (!waitingHosts.isEmpty()) {
      releaseWaitingHost();
    }
    if (!liveHosts.isEmpty()) {
      return liveHosts.getFirst();
    }
    return backgroundHosts.isEmpty() || activeBackgroundCount >= MAX_ACTIVE_BACKGROUND_COUNT
        ? null
        : backgroundHosts.getFirst();
  }

  private void releaseWaitingHost() {
    for (var entries = waitingHosts.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      SequencedSet<Host> hosts = entry.getValue();
      if (entry.getKey().chooseSlot(hosts.getFirst()) != null
          && (liveHosts.isEmpty() || !entry.getKey().background())) {
        addFirstHost(leaveState(hosts.removeFirst(), State.WAITING));
        if (hosts.isEmpty()) {
          entries.remove();
        }
        return;
      }
    }
  }

  private SequencedCollection<Host> getReadyHosts(Host host) {
    return host.background ? backgroundHosts : liveHosts;
  }

  private void addHost(Host host, State state) {
    host.enterState(state);
    share.addHost(host);
  }

  private Host leaveState(Host host, State state) {
    share.removeHost(host);
    return host.leaveState(state);
  }
}
