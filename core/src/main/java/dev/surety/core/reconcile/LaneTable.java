package dev.surety.core.reconcile;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.store.Key;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderStatistics;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The lanes that a leader tracks, and the queue of those that it has to reconcile. */
final class LaneTable {
  /** For each provider. Further lanes stay in the open-obligation index until a rescan. */
  private static final int MAX_PROVIDER_LANE_COUNT = 250_000;

  /** The providers divide this many. Further lanes need the node's budget of extra lanes. */
  private static final int RESERVED_LANE_COUNT = 125_000;

  /** An estimate of the heap for one shared lane and its queued permit request. */
  private static final long EXTRA_LANE_BYTES = 768;

  /** This many lanes need no accounting by owner, and are evicted only by rotation. */
  private static final int UNSHARED_LANE_COUNT = 75_000;

  /** A provider's part of the limit is at least this, so that its calls can run in parallel. */
  private static final int MIN_PROVIDER_LANE_COUNT = 16;

  /** Lanes in doubt may exceed the limit by an eighth, and at least by this many. */
  private static final int MIN_DOUBT_RESERVE_COUNT = 1_024;

  /** The poll reserve is a provider's fixed part divided by this. */
  private static final int POLL_RESERVE_DIVISOR = 16;

  final CallAdmission admission;
  final StreamBreakers breakers;
  private final LeaderContext context;
  private final Runnable onLaneOmitted;
  private final PartitionMemory memory;
  private final Map<Lane.Id, Lane> lanes = new LinkedHashMap<>();
  private final Map<String, ProviderLanes> groups = new HashMap<>();
  private final Deque<Lane> markedLanes = new ArrayDeque<>();

  /**
   * @param onLaneOmitted runs when a lane is left to a rescan
   */
  LaneTable(LeaderContext context, Runnable onLaneOmitted) {
    this.onLaneOmitted = onLaneOmitted;
    memory = context.settings().memory();
    this.context = context;
    admission = new CallAdmission(context, this::markLane);
    breakers = new StreamBreakers(context, this::markLane);
  }

  @Nullable Lane findLane(String stream, String provider, String target) {
    return lanes.get(new Lane.Id(stream, provider, target));
  }

  /** Like {@link #trackLane}. A doubt does not wait for room, since its key window would pass. */
  @Nullable Lane trackHead(String stream, OpenObligation head, boolean isNew) {
    Lane lane = trackLane(stream, head.getProvider(), head.getAccount(), head.getTarget(), isNew);
    if (lane != null && (lane.share == null || lane.progress != null || !lane.isEvictable())) {
      return lane;
    }
    if (head.getAccepted()
        || head.getWithheld()
        || head.getKeyWindowClosed()
        || !EffectRules.mayHaveEffect(head)) {
      return lane;
    }
    ProviderLanes group = Objects.requireNonNull(groups.get(head.getProvider()));
    int limit = getProviderLimit() + group.extraCost;
    if (lane == null && group.totalCost < limit + Math.max(MIN_DOUBT_RESERVE_COUNT, limit / 8)) {
      lane =
          addLane(new Lane.Id(stream, group.provider, head.getTarget()), group, head.getAccount());
    }
    if (lane != null) {
      // Otherwise the same rescan could evict it before its first reconciliation.
      lane.setConditions(/* inDoubt= */ true, false, false, false);
    }
    return lane;
  }

  /** Ignores the limit, so that no rescan starts a call before the resolution is committed. */
  Lane trackForResolution(String stream, OpenObligation head) {
    ProviderLanes group = groups.computeIfAbsent(head.getProvider(), ProviderLanes::new);
    var id = new Lane.Id(stream, group.provider, head.getTarget());
    Lane lane = lanes.get(id);
    return lane != null ? lane : addLane(id, group, head.getAccount());
  }

  /**
   * Returns null if the lane is not tracked, the table is full and no lane gives way.
   *
   * @param isNew whether a commit has brought the lane's head, and not a rescan
   */
  @Nullable Lane trackLane(
      String stream, String provider, String account, String target, boolean isNew) {
    ProviderLanes group = groups.computeIfAbsent(provider, ProviderLanes::new);
    var id = new Lane.Id(stream, group.provider, target);
    Lane lane = lanes.get(id);
    if (lane != null) {
      return lane;
    }
    shareExcessLanes(group);
    while (group.totalCost >= getProviderLimit() + group.extraCost && !tryRaiseLimit(group, id)) {
      onLaneOmitted.run();
      Lane victim = group.shares.findVictim(id, account, isNew);
      if (victim == null) {
        return null;
      }
      removeLane(victim);
    }
    return addLane(id, group, account);
  }

  /** Tracks a head that a rescan found no room for, if it is that lane's turn. */
  @Nullable Lane trackByRotation(Key key, String stream, OpenObligation head) {
    ProviderLanes group = Objects.requireNonNull(groups.get(head.getProvider()));
    Lane lane = null;
    while (lane == null) {
      // Idle lanes keep half of the table, so that a backlog of sends cannot displace every poll.
      int minIdleCount = (group.laneCount - group.pollReserveCount) / 2;
      Lane victim = group.rotation.findVictim(key, minIdleCount, context.getMonotonicNs());
      if (victim == null) {
        return head.getAccepted() ? trackInPollReserve(key, stream, head, group) : null;
      }
      removeLane(victim);
      lane = trackHead(stream, head, /* isNew= */ false);
    }
    group.rotation.recordAdmission(key);
    return lane;
  }

  /** Gives accepted heads their polls in turn, however long a backlog of sends fills the table. */
  private @Nullable Lane trackInPollReserve(
      Key key, String stream, OpenObligation head, ProviderLanes group) {
    if (!group.pollRotation.isEligible(key)) {
      return null;
    }
    while (group.pollReserveCost > getProviderLimit() / POLL_RESERVE_DIVISOR) {
      Lane victim = group.pollRotation.findVictim(key, 0, context.getMonotonicNs());
      if (victim == null) {
        return null;
      }
      removeLane(victim);
    }
    group.pollRotation.recordAdmission(key);
    var id = new Lane.Id(stream, group.provider, head.getTarget());
    var lane = new Lane(id, group, head.getAccount(), context.getMonotonicNs());
    lane.isInPollReserve = true;
    lanes.put(id, lane);
    group.laneCount++;
    group.pollReserveCount++;
    group.pollReserveCost += id.getCost();
    return lane;
  }

  void finishRescan() {
    for (ProviderLanes group : groups.values()) {
      group.rotation.finishRescan();
      group.pollRotation.finishRescan();
    }
  }

  /** Marks {@code lane} at {@code dueNs}. */
  void scheduleWake(Lane lane, long dueNs) {
    lane.wake =
        context
            .wakes()
            .schedule(
                dueNs,
                () -> {
                  cancelWake(lane);
                  markLane(lane);
                });
    lane.getRotation().addIdleLane(lane);
  }

  /** Also ends the lane's idle state, whatever it has waited for. */
  void cancelWake(Lane lane) {
    if (lane.wake != null) {
      context.wakes().cancel(lane.wake);
      lane.wake = null;
    }
    lane.getRotation().removeIdleLane(lane);
  }

  /** A further provider or replica lowers the limit, which unshared lanes alone could then fill. */
  private void shareExcessLanes(ProviderLanes group) {
    int limit = getProviderLimit();
    if (limit < group.lastLimit) {
      for (Lane lane : lanes.values()) {
        if (lane.share == null
            && !lane.isInPollReserve
            && lane.group.equals(group)
            && getUnsharedCost(group) > getUnsharedLimit()) {
          group.shares.addLane(lane, lane.account);
        }
      }
    }
    group.lastLimit = limit;
  }

  private static long getUnsharedCost(ProviderLanes group) {
    return group.totalCost - group.shares.getTotalCost();
  }

  private long getUnsharedLimit() {
    return (long) getProviderLimit() * UNSHARED_LANE_COUNT / RESERVED_LANE_COUNT;
  }

  /** Each provider has a fixed part, so that no backlog excludes another provider. */
  private int getProviderLimit() {
    int total = memory.scaleLimit(RESERVED_LANE_COUNT);
    int providerCount = Math.max(1, context.state().getConfiguration().getProvidersCount());
    return Math.max(Math.min(total, MIN_PROVIDER_LANE_COUNT), total / providerCount);
  }

  private boolean tryRaiseLimit(ProviderLanes group, Lane.Id id) {
    boolean isRaised =
        getProviderLimit() + group.extraCost < memory.scaleLimit(MAX_PROVIDER_LANE_COUNT)
            && memory.extraLanes.tryReserve(id.getCost() * EXTRA_LANE_BYTES);
    if (isRaised) {
      group.extraCost += id.getCost();
    }
    return isRaised;
  }

  private void releaseExtraCost(ProviderLanes group, int maxKeptCost) {
    if (group.extraCost > maxKeptCost) {
      memory.extraLanes.release((group.extraCost - maxKeptCost) * EXTRA_LANE_BYTES);
      group.extraCost = maxKeptCost;
    }
  }

  private Lane addLane(Lane.Id id, ProviderLanes group, String account) {
    var lane = new Lane(id, group, account, context.getMonotonicNs());
    if (getUnsharedCost(group) >= getUnsharedLimit()) {
      group.shares.addLane(lane, account);
    }
    lanes.put(id, lane);
    group.laneCount++;
    group.totalCost += id.getCost();
    return lane;
  }

  void removeLane(Lane lane) {
    lane.cancelPermitWait();
    lane.clearConditions();
    breakers.removeLane(lane);
    cancelWake(lane);
    if (!lanes.remove(lane.id, lane)) {
      return;
    }
    lane.group.laneCount--;
    if (lane.isInPollReserve) {
      lane.group.pollReserveCount--;
      lane.group.pollReserveCost -= lane.id.getCost();
    } else {
      lane.group.totalCost -= lane.id.getCost();
      releaseExtraCost(lane.group, Math.max(0, lane.group.totalCost - getProviderLimit()));
      if (lane.share != null) {
        lane.group.shares.removeLane(lane.share);
      }
    }
  }

  /** Charges the lane to {@code account}, which is that of its head. */
  void updateAccount(Lane lane, String account) {
    lane.account = account;
    if (lane.share != null && !lane.share.account().equals(account)) {
      lane.group.shares.removeLane(lane.share);
      lane.group.shares.addLane(lane, account);
    }
  }

  void markLane(Lane lane) {
    if (!lane.marked && lane.pendingCount == 0) {
      lane.marked = true;
      markedLanes.addLast(lane);
    }
  }

  /** Ends one of the lane's commands or calls. */
  void finishOperation(Lane lane) {
    lane.pendingCount--;
    markLane(lane);
  }

  @Nullable Lane pollMarkedLane() {
    while (!markedLanes.isEmpty()) {
      Lane lane = markedLanes.removeFirst();
      lane.marked = false;
      if (lane.pendingCount == 0 && lane.equals(lanes.get(lane.id))) {
        return lane;
      }
    }
    return null;
  }

  void addStatistics(String provider, ProviderStatistics.Builder statistics) {
    ProviderLanes group = groups.get(provider);
    if (group != null) {
      statistics
          .setInDoubtCount(group.inDoubtCount)
          .setRefusedCount(group.refusedCount)
          .setUnansweredCount(group.unansweredCount)
          .setOutdatedSettingsCount(group.outdatedSettingsCount)
          .setInFlightCount(group.inFlightCount)
          .setWaitingLaneCount(group.laneCount - group.inFlightCount);
    }
  }

  boolean hasPermitWait(String provider) {
    ProviderLanes group = groups.get(provider);
    return group != null && group.permitWaitCount > 0;
  }

  boolean hasCallInFlight() {
    return groups.values().stream().anyMatch(group -> group.inFlightCount > 0);
  }

  void clear() {
    lanes.values().forEach(Lane::cancelPermitWait);
    lanes.clear();
    groups.values().forEach(group -> releaseExtraCost(group, 0));
    markedLanes.clear();
  }
}
