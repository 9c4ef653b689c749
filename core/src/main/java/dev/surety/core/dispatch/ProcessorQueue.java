package dev.surety.core.dispatch;

import dev.surety.core.state.PartitionState;
import dev.surety.protocol.CodeRevision;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.ProcessorDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

  /** Hosts that wait for credit of the newest build, while older builds take other hosts. */
  final Deque<Host> newestBuildHosts = new ArrayDeque<>();

  final List<WorkerSlot> slots = new ArrayList<>();

  final HostBudget.Share readyShare;

  /** Whether a parked host was left to a rescan. Then {@link #parkedHosts} is not empty. */
  boolean hasOmittedParkedHost;

  private final HostBudget.Share parkedShare;
  private List<WorkerSlot> activeSlots = List.of();
  private @Nullable ProcessorDefinition lastActiveDefinition;
  private int lastRegisteredVersion;
  private int newestBuildNumber;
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
    readyHosts.addAll(newestBuildHosts);
    newestBuildHosts.clear();
  }

  /** Such a host counts like a ready one. */
  void addNewestBuildHost(Host host) {
    newestBuildHosts.addLast(host);
    readyShare.addHost(host);
  }

  /** Whether {@link #readyHosts} has a host after {@link #resumeNewestBuildHost}. */
  boolean hasReadyHost(PartitionState state) {
    return !readyHosts.isEmpty() || canResumeNewestBuildHost(state);
  }

  /** Makes one of {@link #newestBuildHosts} the first ready host, if that build has credit. */
  void resumeNewestBuildHost(PartitionState state) {
    if (canResumeNewestBuildHost(state)) {
      readyHosts.addFirst(newestBuildHosts.removeFirst());
    }
  }

  private boolean canResumeNewestBuildHost(PartitionState state) {
    return !newestBuildHosts.isEmpty()
        && chooseNewestSlot(state, newestBuildHosts.getFirst().id.stream()) != null;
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
    List<WorkerSlot> connected = slots.stream().filter(slot -> !slot.draining).toList();
    int version = connected.stream().mapToInt(slot -> slot.processor.getVersion()).max().orElse(0);
    List<WorkerSlot> newest =
        connected.stream().filter(slot -> slot.processor.getVersion() == version).toList();
    activeSlots =
        newest.stream()
            .filter(slot -> Declarations.areCompatible(slot.processor, registered))
            .toList();
    if (activeSlots.isEmpty()) {
      successor = newest.isEmpty() ? null : newest.getFirst().processor;
      lastActiveDefinition = null;
      return false;
    }
    boolean supportedRerun = supportsRerun;
    supportsRerun = activeSlots.stream().anyMatch(slot -> slot.supportsRerun);
    activeSlots = activeSlots.stream().filter(slot -> slot.supportsRerun == supportsRerun).toList();
    successor = null;
    ProcessorDefinition previous = lastActiveDefinition;
    int previousVersion = lastRegisteredVersion;
    lastActiveDefinition = activeSlots.getFirst().processor;
    lastRegisteredVersion = registered.getVersion();
    return updateNewestBuild(state)
        || previous == null
        || !previous.equals(lastActiveDefinition)
        || lastRegisteredVersion != previousVersion
        || supportsRerun != supportedRerun;
  }

  /** Returns whether the newest build of the active, responsive workers has changed. */
  boolean updateNewestBuild(PartitionState state) {
    int previousNumber = newestBuildNumber;
    newestBuildNumber =
        activeSlots.stream()
            .filter(slot -> !slot.silent)
            .mapToInt(slot -> slot.getRevision(state).buildNumber())
            .max()
            .orElse(previousNumber);
    return newestBuildNumber != previousNumber;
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
    lastActiveDefinition = null;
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

  /** Like {@link #chooseSlot(String)}, but omits the builds that a responsive one has followed. */
  @Nullable WorkerSlot chooseNewestSlot(PartitionState state, String stream) {
    CodeRevision newest =
        activeSlots.stream()
            .filter(slot -> !slot.silent)
            .map(slot -> slot.getRevision(state))
            .max(Comparator.comparingInt(CodeRevision::buildNumber))
            .orElse(null);
    return newest == null
        ? null
        : chooseSlot(
            stream,
            activeSlots.stream()
                .filter(slot -> !slot.getRevision(state).isOlderThan(newest))
                .toList());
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
