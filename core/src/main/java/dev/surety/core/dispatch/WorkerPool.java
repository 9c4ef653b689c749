package dev.surety.core.dispatch;

import dev.surety.core.port.WorkerLink;
import dev.surety.core.processor.Build;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.Rollout;
import dev.surety.protocol.Rollouts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The workers of one processor, and the choice among those that get its events. */
final class WorkerPool {
  /**
   * The workers that may take a host.
   *
   * @param maxSuspectCount see {@link SuspectRange.Level#maxSuspectCount}
   */
  record Candidates(List<WorkerSlot> slots, int maxSuspectCount, boolean background) {
    /** Returns null if none of them has credit. */
    @Nullable WorkerSlot chooseSlot(Host host) {
      return WorkerPool.chooseSlot(host, slots, maxSuspectCount);
    }
  }

  final List<WorkerSlot> slots = new ArrayList<>();
  final CrashLoop crashLoop = new CrashLoop();

  private List<WorkerSlot> activeSlots = List.of();
  private SlotGroup mainGroup = SlotGroup.EMPTY;
  private SlotGroup canaryGroup = SlotGroup.EMPTY;
  private @Nullable Rollout rollout;
  private @Nullable ProcessorDefinition lastRegistered;
  private boolean supportsRerun;
  private boolean reportsDanger;
  private @Nullable ProcessorDefinition successor;

  void addWorker(
      WorkerLink worker, ProcessorDefinition processor, long connectionIndex, long nowNs) {
    long delayNs =
        crashLoop.getStartDelayNs(worker.getHello(), Build.of(worker.getHello(), processor), nowNs);
    var slot = new WorkerSlot(worker, processor, connectionIndex, nowNs + delayNs);
    slot.advanceTime(nowNs);
    slots.add(slot);
  }

  void removeWorker(WorkerLink worker, long connectionCount, long nowNs) {
    for (WorkerSlot slot : slots) {
      if (slot.worker.equals(worker)) {
        crashLoop.recordLoss(slot, connectionCount, nowNs);
      }
    }
    slots.removeIf(slot -> slot.worker.equals(worker));
  }

  /**
   * Selects the workers that get events: those of the highest connected version, if they declare
   * the event types and state version of {@code registered}. Those that support reruns take
   * precedence. During a rollout, no version above the registered one is among them, and that of
   * the rollout has a group of its own. Returns whether the change can release a parked host.
   */
  boolean selectActiveSlots(PartitionState state, ProcessorDefinition registered) {
    ClusterConfiguration configuration = state.getConfiguration();
    Rollout nextRollout = Rollouts.findRollout(configuration, registered.getId());
    List<WorkerSlot> connected =
        slots.stream()
            .filter(slot -> !slot.draining)
            .filter(slot -> slot.worker.getHello().getFeatureVersion() <= state.getFeatureVersion())
            .filter(
                slot ->
                    !Rollouts.isBarred(configuration, registered.getId(), slot.build.getVersion()))
            .toList();
    int maxVersion = nextRollout == null ? Integer.MAX_VALUE : registered.getVersion();
    int version =
        connected.stream()
            .mapToInt(slot -> slot.build.getVersion())
            .filter(each -> each <= maxVersion)
            .max()
            .orElse(0);
    List<WorkerSlot> compatible = selectCompatible(connected, version, registered);
    List<WorkerSlot> canarySlots =
        nextRollout == null
            ? List.of()
            : selectCompatible(connected, nextRollout.getVersion(), registered);
    if (compatible.isEmpty() && canarySlots.isEmpty()) {
      deactivateSlots();
      successor =
          nextRollout != null
              ? null
              : connected.stream()
                  .map(slot -> slot.build.definition())
                  .filter(each -> each.getVersion() == version)
                  .findFirst()
                  .orElse(null);
      return false;
    }
    boolean supportedRerun = supportsRerun;
    Set<Build> previousBuilds = getActiveBuilds();
    boolean isChanged =
        !Objects.equals(registered, lastRegistered) || !Objects.equals(nextRollout, rollout);
    supportsRerun = compatible.stream().anyMatch(slot -> slot.supportsRerun);
    mainGroup =
        SlotGroup.of(
            compatible.stream().filter(slot -> slot.supportsRerun == supportsRerun).toList());
    canaryGroup = SlotGroup.of(canarySlots);
    activeSlots = Stream.concat(mainGroup.slots().stream(), canarySlots.stream()).toList();
    reportsDanger = activeSlots.stream().noneMatch(slot -> slot.legacy);
    successor = null;
    lastRegistered = registered;
    rollout = nextRollout;
    return isChanged
        || !getActiveBuilds().equals(previousBuilds)
        || supportsRerun != supportedRerun;
  }

  void deactivateSlots() {
    activeSlots = List.of();
    mainGroup = SlotGroup.EMPTY;
    canaryGroup = SlotGroup.EMPTY;
    reportsDanger = false;
    successor = null;
  }

  boolean hasRollout() {
    return rollout != null;
  }

  /** Whether some streams go to the workers of a rollout. */
  boolean hasCanarySlot() {
    return !canaryGroup.slots().isEmpty();
  }

  boolean isCanary(Build build) {
    return canaryGroup.slotsByBuild().containsKey(build);
  }

  /** Returns the workers that may run {@code host}. A rerun is for the registered version. */
  SlotGroup selectGroup(Host host, Checkpoint checkpoint) {
    return rollout != null
            && hasCanarySlot()
            && !checkpoint.hasRerunVersion()
            && checkpoint.getCursor() != host.registeredVersionCursor
            && Rollouts.selectsStream(rollout, host.id.stream())
        ? canaryGroup
        : mainGroup;
  }

  /** Returns whether any worker has fallen silent or has returned since the last call. */
  boolean advanceTime(long nowNs) {
    boolean changed = false;
    for (WorkerSlot slot : slots) {
      slot.advanceTime(nowNs);
      if (slot.silent != slot.worker.isSilent()) {
        slot.silent = !slot.silent;
        changed = true;
      }
    }
    return changed;
  }

  boolean supportsRerun() {
    return supportsRerun;
  }

  /** A worker of release 0.3.0 does not report that an event endangers it. */
  boolean canRetryParkedEvents() {
    return reportsDanger;
  }

  boolean hasActiveSlot() {
    return !activeSlots.isEmpty();
  }

  boolean hasResponsiveSlot() {
    return activeSlots.stream().anyMatch(WorkerSlot::isResponsive);
  }

  /** Returns the connected definition that gets events once it is registered, or null. */
  @Nullable ProcessorDefinition getSuccessor() {
    return successor;
  }

  /** Returns the active worker for {@code host}, or null if none has credit. */
  @Nullable WorkerSlot chooseSlot(Host host) {
    return chooseSlot(host, activeSlots, Integer.MAX_VALUE);
  }

  /**
   * After a failure, the only candidate is the stream's next worker. One that fails every event at
   * once always has credit, and would otherwise get the retries too.
   */
  Candidates findCandidates(Host host, Build build, int maxSuspectCount) {
    List<WorkerSlot> candidates =
        (isCanary(build) ? canaryGroup : mainGroup).slotsByBuild().getOrDefault(build, List.of());
    if (host.failedWorkerWeight.isPresent()) {
      // In descending order of weight, wrapping around, so that the tries visit every worker.
      long failedWeight = host.failedWorkerWeight.getAsLong();
      candidates =
          candidates.stream()
              .filter(WorkerSlot::isResponsive)
              .min(
                  Comparator.comparing(
                      slot -> failedWeight - slot.getWeight(host.id.stream()) - 1,
                      Long::compareUnsigned))
              .map(List::of)
              .orElse(candidates);
    }
    return new Candidates(candidates, maxSuspectCount, host.background);
  }

  /**
   * Returns the weight of a random active worker. After a random number instead, a worker whose
   * weight is just below another's would almost never be next.
   */
  OptionalLong drawWeight(Host host, RandomGenerator random) {
    return OptionalLong.of(
        activeSlots.get(random.nextInt(activeSlots.size())).getWeight(host.id.stream()));
  }

  private Set<Build> getActiveBuilds() {
    return activeSlots.stream().map(slot -> slot.build).collect(Collectors.toSet());
  }

  private static List<WorkerSlot> selectCompatible(
      List<WorkerSlot> slots, int version, ProcessorDefinition registered) {
    return slots.stream()
        .filter(slot -> slot.build.getVersion() == version)
        .filter(slot -> Declarations.areCompatible(slot.build.definition(), registered))
        .toList();
  }

  private static @Nullable WorkerSlot chooseSlot(
      Host host, List<WorkerSlot> candidates, int maxSuspectCount) {
    WorkerSlot best = null;
    for (WorkerSlot slot : candidates) {
      if (slot.canTake(host)
          && slot.suspectCount < maxSuspectCount
          && (best == null || slot.isPreferredTo(best, host.id.stream()))) {
        best = slot;
      }
    }
    return best;
  }
}
