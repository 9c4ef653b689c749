package dev.surety.core.dispatch;

import dev.surety.core.processor.Build;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.ProcessorDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One processor's hosts that wait for a worker, in round-robin order, and its workers. */
final class ProcessorQueue {
  final String processorId;

  /** Only this class changes it, as it does {@link #parkedHosts}. */
  final Deque<Host> readyHosts = new ArrayDeque<>();

  /** Hosts whose state takes several tasks to read. Only the first holds a part of it. */
  final Deque<Host> loadingHosts = new ArrayDeque<>();

  final Set<Host> parkedHosts = new LinkedHashSet<>();

  /** Hosts that a standby version must not take, until the workers or the registration change. */
  private final List<Host> deferredHosts = new ArrayList<>();

  /** Hosts that wait for credit of one build, while the others take other hosts. */
  private final Map<Build, Deque<Host>> waitingHosts = new LinkedHashMap<>();

  final List<WorkerSlot> slots = new ArrayList<>();

  final HostBudget.Share readyShare;

  /** Whether a parked host was left to a rescan. Then {@link #parkedHosts} is not empty. */
  boolean hasOmittedParkedHost;

  private final HostBudget.Share parkedShare;
  private List<WorkerSlot> activeSlots = List.of();
  private Map<Build, List<WorkerSlot>> activeSlotsByBuild = Map.of();
  private @Nullable ProcessorDefinition lastRegistered;
  private boolean supportsRerun;
  private @Nullable ProcessorDefinition successor;

  ProcessorQueue(String processorId, HostBudget readyBudget, HostBudget parkedBudget) {
    this.processorId = processorId;
    readyShare = readyBudget.new Share();
    parkedShare = parkedBudget.new Share();
  }

  void addFirstReadyHost(Host host) {
    readyHosts.addFirst(host);
    readyShare.addHost(host);
  }

  void addLastReadyHost(Host host) {
    readyHosts.addLast(host);
    readyShare.addHost(host);
  }

  Host removeFirstReadyHost() {
    Host host = readyHosts.removeFirst();
    readyShare.removeHost(host);
    return host;
  }

  /** A deferred host counts like a ready one. */
  void addDeferredHost(Host host) {
    deferredHosts.add(host);
    readyShare.addHost(host);
  }

  void resumeDeferredHosts() {
    readyHosts.addAll(deferredHosts);
    deferredHosts.clear();
    waitingHosts.values().forEach(readyHosts::addAll);
    waitingHosts.clear();
  }

  /** Such a host counts like a ready one. */
  void addWaitingHost(Host host, Build build) {
    waitingHosts.computeIfAbsent(build, unused -> new ArrayDeque<>()).addLast(host);
    readyShare.addHost(host);
  }

  /** Returns the hosts that wait for a worker, those that have waited longest first. */
  Stream<Host> streamQueuedHosts() {
    return Stream.concat(waitingHosts.values().stream().map(Deque::getFirst), readyHosts.stream());
  }

  /** Returns whether {@link #readyHosts} has a host, after it got one whose build has credit. */
  boolean findReadyHost() {
    for (var entries = waitingHosts.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      Deque<Host> hosts = entry.getValue();
      if (chooseSlot(hosts.getFirst().id.stream(), entry.getKey()) != null) {
        readyHosts.addFirst(hosts.removeFirst());
        if (hosts.isEmpty()) {
          entries.remove();
        }
        return true;
      }
    }
    return !readyHosts.isEmpty();
  }

  /** Returns false if the budget of parked hosts has no capacity. */
  boolean tryAddParkedHost(Host host) {
    if (!parkedShare.hasCapacity()) {
      hasOmittedParkedHost = true;
      return false;
    }
    parkedHosts.add(host);
    parkedShare.addHost(host);
    return true;
  }

  /** Returns whether {@code host} was parked. */
  boolean removeParkedHost(Host host) {
    boolean wasParked = parkedHosts.remove(host);
    if (wasParked) {
      parkedShare.removeHost(host);
    }
    return wasParked;
  }

  /**
   * Selects the workers that get events: those of the highest connected version, if they declare
   * the event types and state version of {@code registered}. Those that support reruns take
   * precedence. Returns whether the change can release a parked host.
   */
  boolean selectActiveSlots(PartitionState state, ProcessorDefinition registered) {
    List<WorkerSlot> connected =
        slots.stream()
            .filter(slot -> !slot.draining)
            .filter(slot -> slot.worker.getHello().getFeatureVersion() <= state.getFeatureVersion())
            .toList();
    int version = connected.stream().mapToInt(slot -> slot.build.getVersion()).max().orElse(0);
    List<WorkerSlot> highest =
        connected.stream().filter(slot -> slot.build.getVersion() == version).toList();
    List<WorkerSlot> compatible =
        highest.stream()
            .filter(slot -> Declarations.areCompatible(slot.build.definition(), registered))
            .toList();
    if (compatible.isEmpty()) {
      deactivateSlots();
      successor = highest.isEmpty() ? null : highest.getFirst().build.definition();
      return false;
    }
    boolean supportedRerun = supportsRerun;
    Set<Build> previousBuilds = getActiveBuilds();
    ProcessorDefinition previous = lastRegistered;
    supportsRerun = compatible.stream().anyMatch(slot -> slot.supportsRerun);
    activeSlots = compatible.stream().filter(slot -> slot.supportsRerun == supportsRerun).toList();
    activeSlotsByBuild =
        activeSlots.stream()
            .collect(
                Collectors.groupingBy(slot -> slot.build, LinkedHashMap::new, Collectors.toList()));
    successor = null;
    lastRegistered = registered;
    return !getActiveBuilds().equals(previousBuilds)
        || !Objects.equals(registered, previous)
        || supportsRerun != supportedRerun;
  }

  Set<Build> getActiveBuilds() {
    return activeSlotsByBuild.keySet();
  }

  boolean supportsRerun() {
    return supportsRerun;
  }

  boolean hasResponsiveSlot() {
    return activeSlots.stream().anyMatch(slot -> !slot.silent);
  }

  /** Returns whether any worker has fallen silent or has returned since the last call. */
  boolean updateSilence() {
    boolean changed = false;
    for (WorkerSlot slot : slots) {
      if (slot.silent != slot.worker.isSilent()) {
        slot.silent = !slot.silent;
        changed = true;
      }
    }
    return changed;
  }

  void deactivateSlots() {
    activeSlots = List.of();
    activeSlotsByBuild = Map.of();
    successor = null;
  }

  boolean hasActiveSlot() {
    return !activeSlots.isEmpty();
  }

  /** Returns the connected definition that gets events once it is registered, or null. */
  @Nullable ProcessorDefinition getSuccessor() {
    return successor;
  }

  /** Returns the active worker for {@code stream}, or null if none has credit. */
  @Nullable WorkerSlot chooseSlot(String stream) {
    return chooseSlot(stream, activeSlots);
  }

  /** Like {@link #chooseSlot(String)}, but only among the workers of {@code build}. */
  @Nullable WorkerSlot chooseSlot(String stream, Build build) {
    return chooseSlot(stream, activeSlotsByBuild.getOrDefault(build, List.of()));
  }

  private static @Nullable WorkerSlot chooseSlot(String stream, List<WorkerSlot> candidates) {
    WorkerSlot best = null;
    for (WorkerSlot slot : candidates) {
      if (!slot.silent && slot.hasCredit() && (best == null || slot.isPreferredTo(best, stream))) {
        best = slot;
      }
    }
    return best;
  }
}
