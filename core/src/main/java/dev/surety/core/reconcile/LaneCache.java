package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.share.FairShare;
import dev.surety.core.state.LaneHead;
import dev.surety.core.state.LaneHead.Level;
import dev.surety.protocol.ProviderStatistics;
import dev.surety.protocol.ResourceBudget;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The lanes that a leader has in memory, and the queue of those that it has to reconcile. Any lane
 * without an operation in progress can be evicted, which is like a change of leader for that lane.
 *
 * <p>When the cache is full, a lane replaces one of a larger {@link CacheShare}. Between equal
 * shares, it replaces one that has been cached for a while, so that blocked lanes exclude none.
 */
final class LaneCache {
  /** A leader can cache this many lanes without the node's budget. */
  private static final int FIXED_LANE_COUNT = 8_192;

  private static final int CHUNK_LANE_COUNT = 256;

  /** An estimate of the heap for one lane, its shares and its queued permit request. */
  private static final long LANE_BYTES = 1_024;

  /** Shares that differ by at most this many lanes count as equal. */
  private static final int MAX_TOLERANCE = 8;

  private static final long AGE_UPDATE_INTERVAL_NS = SECONDS.toNanos(5);

  /** Which lanes of an equal share a further lane may replace. */
  enum Replacement {
    NONE,
    EXPIRED,
    /** For a head that a command has just changed, which is any lane unless its stream has many. */
    ANY,
    /** For a doubt that cannot wait: a lane of any share that only waits for its timer. */
    SLEEPING
  }

  final CallAdmission admission;
  final StreamBreakers breakers;
  private final LeaderContext context;
  private final Consumer<LaneHead> onEviction;
  private final ResourceBudget budget;
  private final int tolerance;
  private final Map<Lane.Id, Lane> lanes = new LinkedHashMap<>();
  private final Map<String, ProviderLanes> groups = new HashMap<>();

  /** By stream, so that a burst of one does not delay the others. */
  private final FairShare<String, Lane> markedLanes = new FairShare<>();

  /** Exists from when the cache is full until it is half empty. */
  private @Nullable CacheShare shares;

  /** The total cost when {@link #shares} was created. */
  private int fullCost;

  private int totalCost;
  private int reservedLaneCount;
  private long nextAgeUpdateNs = Long.MIN_VALUE;

  LaneCache(LeaderContext context, Consumer<LaneHead> onEviction) {
    this.context = context;
    this.onEviction = onEviction;
    budget = context.settings().memory().extraLanes;
    tolerance = Math.clamp(context.settings().maxLaneCount() / MAX_TOLERANCE, 1, MAX_TOLERANCE);
    admission = new CallAdmission(context, this::markLane);
    breakers = new StreamBreakers(context, this::markLane);
  }

  @Nullable Lane findLane(String stream, String provider, String target) {
    return lanes.get(new Lane.Id(stream, provider, target));
  }

  @Nullable Lane findLane(LaneHead head) {
    return findLane(head.stream(), head.provider(), head.target());
  }

  /** Returns whether a lane for {@code head} can be added, after any eviction that this needs. */
  boolean tryFreeCapacity(LaneHead head, Replacement replacement) {
    while (totalCost >= getCapacity() && !tryGrow()) {
      Lane victim = findVictim(head, replacement);
      if (victim == null) {
        return false;
      }
      removeLane(victim);
      onEviction.accept(victim.head);
    }
    return true;
  }

  /** Returns the level of the share whose lanes have to leave before {@code head} has room. */
  Level getContendedLevel(LaneHead head) {
    return getShares().findEnclosingShare(head, tolerance).getLevel();
  }

  /** Whether the account of {@code head} has few lanes, but its stream has many in others. */
  boolean isOfScatteredStream(LaneHead head) {
    return getShares().findEnclosingShare(head, tolerance).hasLargeStream(head, tolerance);
  }

  /** Adds a lane that is not cached, also beyond the capacity. */
  Lane addLane(LaneHead head) {
    ProviderLanes group = groups.computeIfAbsent(head.provider(), ProviderLanes::new);
    var lane = new Lane(head, group, context.getMonotonicNs());
    lanes.put(lane.id, lane);
    group.laneCount++;
    totalCost += lane.id.getCost();
    lane.share = shares == null ? null : shares.addLane(lane);
    return lane;
  }

  /** Records that the index now has {@code head} for {@code lane}. */
  void updateHead(Lane lane, LaneHead head) {
    boolean changesShare =
        head.phase() != lane.head.phase() || !head.account().equals(lane.head.account());
    lane.head = head;
    if (changesShare && shares != null) {
      Objects.requireNonNull(lane.share).removeLeaf();
      lane.share = shares.addLane(lane);
    }
  }

  void removeLane(Lane lane) {
    lane.cancelPermitWait();
    lane.clearConditions();
    lane.setCredentialWait(null);
    breakers.removeLane(lane);
    admission.removeLane(lane);
    cancelWake(lane);
    if (lane.archiveWaiter != null) {
      context.barrier().cancelWaiter(lane.archiveWaiter);
    }
    if (!lanes.remove(lane.id, lane)) {
      return;
    }
    lane.isRemoved = true;
    unmarkLane(lane);
    if (lane.share != null) {
      lane.share.removeLeaf();
    }
    lane.group.laneCount--;
    totalCost -= lane.id.getCost();
    shrinkToFit();
  }

  /** Marks {@code lane} at {@code dueNs}. */
  void scheduleWake(Lane lane, long dueNs) {
    lane.wake =
        context
            .wakes()
            .schedule(
                dueNs,
                () -> {
                  lane.wake = null;
                  markLane(lane);
                });
  }

  /** Marks {@code lane} after the next upload that leaves {@code index} archived. */
  void markAfterUpload(Lane lane, long index) {
    if (!lane.awaitsArchive && !lane.isRemoved) {
      lane.awaitsArchive = true;
      lane.archiveWaiter =
          context
              .barrier()
              .awaitUpload(
                  index,
                  result -> {
                    lane.awaitsArchive = false;
                    lane.archiveWaiter = null;
                    markLane(lane);
                  });
    }
  }

  void cancelWake(Lane lane) {
    if (lane.wake != null) {
      context.wakes().cancel(lane.wake);
      lane.wake = null;
    }
  }

  void markLane(Lane lane) {
    if (lane.mark == null && lane.pendingCount == 0 && !lane.isRemoved) {
      lane.mark = markedLanes.add(lane.id.stream(), lane, 1);
    }
  }

  void unmarkLane(Lane lane) {
    if (lane.mark != null) {
      markedLanes.remove(lane.mark);
      lane.mark = null;
    }
  }

  /** Ends one of the lane's commands or calls. */
  void finishOperation(Lane lane) {
    if (--lane.pendingCount == 0 && lane.headOffset == Lane.NO_HEAD_OFFSET) {
      removeLane(lane);
    } else {
      markLane(lane);
    }
  }

  @Nullable Lane pollMarkedLane() {
    for (Lane lane; (lane = markedLanes.poll(1)) != null; ) {
      lane.mark = null;
      if (lane.pendingCount == 0) {
        return lane;
      }
    }
    return null;
  }

  void addStatistics(String provider, ProviderStatistics.Builder statistics) {
    ProviderLanes group = groups.get(provider);
    if (group == null) {
      return;
    }
    updateOldestHeads();
    if (group.credentialWaitCount == 0) {
      group.credentialsError = "";
    }
    statistics
        .setAwaitingCredentialsCount(group.credentialWaitCount)
        .setCredentialsError(group.credentialsError)
        .setInDoubtCount(group.inDoubtCount)
        .setRefusedCount(group.refusedCount)
        .setUnansweredCount(group.unansweredCount)
        .setOutdatedSettingsCount(group.outdatedSettingsCount)
        .setInFlightCount(group.inFlightCount)
        .setWaitingLaneCount(group.laneCount - group.inFlightCount);
    if (group.laneCount > 0) {
      statistics.setOldestOpenAgeMs(Math.max(0, context.getWallMs() - group.oldestDueAtMs));
    }
  }

  /** Whether the lanes that wait for a permit outnumber the calls of the last half second. */
  boolean hasLongQueue(String provider) {
    ProviderLanes group = groups.get(provider);
    return group != null
        && group.permitWaitCount > 0
        && 2 * group.permitWaitCount > group.callMeter.getEventsPerSecond(context.getMonotonicNs());
  }

  boolean hasCallInFlight() {
    return groups.values().stream().anyMatch(group -> group.inFlightCount > 0);
  }

  void clear() {
    for (Lane lane : lanes.values()) {
      lane.cancelPermitWait();
      lane.isRemoved = true;
    }
    lanes.clear();
    shares = null;
  }

  private @Nullable Lane findVictim(LaneHead head, Replacement replacement) {
    CacheShare share = getShares().findEnclosingShare(head, tolerance);
    Lane victim = getShares().findLaneOfLargerShare(head, tolerance);
    victim = victim != null ? victim : share.findLaneOfLargerStream(head, tolerance);
    if (victim != null) {
      return victim;
    }
    long nowNs = context.getMonotonicNs();
    return switch (replacement) {
      case NONE -> null;
      case EXPIRED -> share.findLane(lane -> lane.isExpired(nowNs));
      case ANY ->
          share.getLevel() == Level.STREAM || share.hasLargeStream(head, tolerance)
              ? null
              : share.findLane(Lane::isEvictable);
      case SLEEPING -> {
        Lane own = share.findLane(Lane::isSleeping);
        yield own != null ? own : getShares().findLane(Lane::isSleeping);
      }
    };
  }

  private CacheShare getShares() {
    if (shares == null) {
      shares = CacheShare.createRoot();
      fullCost = totalCost;
      for (Lane lane : lanes.values()) {
        lane.share = shares.addLane(lane);
      }
    }
    return shares;
  }

  private int getCapacity() {
    int fixedCount = context.settings().memory().scaleLimit(FIXED_LANE_COUNT);
    return Math.min(context.settings().maxLaneCount(), fixedCount + reservedLaneCount);
  }

  private boolean tryGrow() {
    boolean isGrown =
        getCapacity() < context.settings().maxLaneCount()
            && context.reservation().tryReserve(budget, CHUNK_LANE_COUNT * LANE_BYTES);
    reservedLaneCount += isGrown ? CHUNK_LANE_COUNT : 0;
    return isGrown;
  }

  private void shrinkToFit() {
    if (shares != null && totalCost < fullCost / 2) {
      shares = null;
      lanes.values().forEach(lane -> lane.share = null);
    }
    if (reservedLaneCount > 0 && totalCost < Math.max(1, getCapacity() - 2 * CHUNK_LANE_COUNT)) {
      int excessCount = totalCost == 0 ? reservedLaneCount : CHUNK_LANE_COUNT;
      reservedLaneCount -= excessCount;
      context.reservation().release(budget, excessCount * LANE_BYTES);
    }
  }

  private void updateOldestHeads() {
    long nowNs = context.getMonotonicNs();
    if (nowNs >= nextAgeUpdateNs) {
      nextAgeUpdateNs = nowNs + AGE_UPDATE_INTERVAL_NS;
      groups.values().forEach(group -> group.oldestDueAtMs = Long.MAX_VALUE);
      for (Lane lane : lanes.values()) {
        lane.group.oldestDueAtMs = Math.min(lane.group.oldestDueAtMs, lane.dueAtMs);
      }
    }
  }
}
