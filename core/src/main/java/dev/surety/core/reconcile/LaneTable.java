package dev.surety.core.reconcile;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderStatistics;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The lanes that a leader tracks, and the queue of those that need another look. */
final class LaneTable {
  /** Further lanes stay in the open-obligation index until a rescan has room for them. */
  private static final int MAX_LANE_COUNT_PER_PROVIDER = 200_000;

  /** Room above that limit for small streams, so that a large one cannot exclude them. */
  private static final int RESERVED_LANE_COUNT = 50_000;

  private static final int MAX_SMALL_STREAM_OPEN_COUNT = 1_000;

  /** A lane counts once more against the limits for each time its names have this length. */
  private static final int NAME_LENGTH_PER_LANE = 256;

  final CallAdmission admission;
  private final PartitionState state;
  private final PartitionMemory memory;
  private final Map<Lane.Id, Lane> lanes = new LinkedHashMap<>();
  private final Map<String, ProviderLanes> groups = new HashMap<>();
  private final Deque<Lane> markedLanes = new ArrayDeque<>();

  LaneTable(LeaderContext context) {
    memory = context.settings().memory();
    state = context.state();
    admission = new CallAdmission(context, this::markLane);
  }

  @Nullable Lane findLane(String stream, String provider, String target) {
    return lanes.get(new Lane.Id(stream, provider, target));
  }

  /** Returns null if the lane is not tracked and there is no room for it. */
  @Nullable Lane trackLane(String stream, String provider, String account, String target) {
    ProviderLanes group =
        groups.computeIfAbsent(
            provider, name -> new ProviderLanes(name, memory.scaleLimit(OverflowQuota.SLOT_COUNT)));
    var id = new Lane.Id(stream, group.provider, target);
    Lane lane = lanes.get(id);
    if (lane != null) {
      return lane;
    }
    OverflowQuota.Owner owner =
        hasRoom(group, stream) ? null : new OverflowQuota.Owner(account, target);
    if (owner != null && !group.overflow.tryAcquireSlot(owner)) {
      return null;
    }
    return addLane(id, group, owner);
  }

  /** Ignores the limits, so that no rescan starts a call before the resolution is committed. */
  Lane trackForResolution(String stream, OpenObligation head) {
    Lane lane = trackLane(stream, head.getProvider(), head.getAccount(), head.getTarget());
    return lane != null ? lane : addBeyondLimits(stream, head);
  }

  private Lane addBeyondLimits(String stream, OpenObligation head) {
    ProviderLanes group = Objects.requireNonNull(groups.get(head.getProvider()));
    return addLane(new Lane.Id(stream, group.provider, head.getTarget()), group, null);
  }

  private Lane addLane(Lane.Id id, ProviderLanes group, OverflowQuota.@Nullable Owner owner) {
    var lane = new Lane(id, group, owner);
    lanes.put(id, lane);
    group.laneCount++;
    group.nameWeight += computeNameWeight(id);
    return lane;
  }

  void removeLane(Lane lane) {
    lane.cancelPermitWait();
    lane.clearConditions();
    if (lanes.remove(lane.id, lane)) {
      lane.group.laneCount--;
      lane.group.nameWeight -= computeNameWeight(lane.id);
      if (lane.overflowOwner != null) {
        lane.group.overflow.releaseSlot(lane.overflowOwner);
      }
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

  boolean hasCallInFlight() {
    return groups.values().stream().anyMatch(group -> group.inFlightCount > 0);
  }

  void clear() {
    lanes.values().forEach(Lane::cancelPermitWait);
    lanes.clear();
    markedLanes.clear();
  }

  private static int computeNameWeight(Lane.Id id) {
    return (id.stream().length() + id.target().length()) / NAME_LENGTH_PER_LANE;
  }

  private boolean hasRoom(ProviderLanes group, String stream) {
    int laneCount = group.laneCount + group.nameWeight - group.overflow.getUsedCount();
    return laneCount < memory.scaleLimit(MAX_LANE_COUNT_PER_PROVIDER)
        || (laneCount < memory.scaleLimit(MAX_LANE_COUNT_PER_PROVIDER + RESERVED_LANE_COUNT)
            && state.getHead(new StreamKeys(stream)).getOpenObligationCount()
                <= MAX_SMALL_STREAM_OPEN_COUNT);
  }
}
