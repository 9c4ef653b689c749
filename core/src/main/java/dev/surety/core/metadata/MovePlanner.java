package dev.surety.core.metadata;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.Placement;
import dev.surety.protocol.StartMove;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Decides which replicas are added, replaced and removed, one for each move. Pure functions. */
public final class MovePlanner {
  /** Concurrent moves to one node that restore a missing or dead replica. Other moves wait. */
  private static final int MAX_INCOMING_REPAIR_COUNT = 4;

  /**
   * From this size, a node's repairs also wait. Copies share the node's bandwidth with appends, and
   * each replica has to apply the entries that were committed during its copy.
   */
  private static final long LARGE_INCOMING_BYTES = 128L << 20;

  /** Bounds the time of one call of {@link #planMoves}. */
  private static final int MAX_PLANNED_MOVE_COUNT = 8;

  /**
   * What is known of the running cluster.
   *
   * @param spareBytes by id, the space of each running member. Negative if its disk is full
   * @param storedBytes by group, the size of a replica. Only these groups can change their voters
   */
  public record Capacity(Map<String, Long> spareBytes, Map<Integer, Long> storedBytes) {}

  /** Why a group's replicas change, most urgent first. */
  private enum Reason {
    MISSING_REPLICA,
    DEAD_MEMBER,
    DRAINING_MEMBER,
    SURPLUS_REPLICA,
    RAISED_REPLICA_COUNT,
    ZONE_SPREAD,
    LOAD_BALANCE
  }

  /**
   * @param destinationId empty if the move only removes a replica
   * @param zoneGain how many fewer pairs of replicas share a zone afterwards
   * @param loadGap how many more partitions the source holds than the destination
   * @param sharedCount how many partitions the destination already shares with the other replicas
   */
  private record Candidate(
      int group,
      String destinationId,
      List<String> targetIds,
      Reason reason,
      int zoneGain,
      int loadGap,
      int sharedCount) {}

  private static final Comparator<Candidate> BY_URGENCY =
      Comparator.comparing(Candidate::reason).thenComparingInt(candidate -> -candidate.zoneGain());

  private final ClusterMetadata metadata;
  private final Capacity capacity;
  private final Zones zones;
  private final Set<String> activeIds = new HashSet<>();
  private final List<String> destinationIds = new ArrayList<>();
  private final Map<String, Integer> partitionCounts = new HashMap<>();
  private final Map<List<String>, Integer> sharedCounts = new HashMap<>();
  private final Map<String, Integer> incomingCounts = new HashMap<>();
  private final Map<String, Long> incomingBytes = new HashMap<>();

  private MovePlanner(ClusterMetadata metadata, Capacity capacity) {
    this.metadata = metadata;
    this.capacity = capacity;
    zones = new Zones(metadata.getMembersList());
    metadata.getMembersList().stream()
        .filter(member -> member.getState() == MemberState.MEMBER_STATE_ACTIVE)
        .forEach(
            member -> {
              activeIds.add(member.getId());
              if (isRunning(member.getId())) {
                destinationIds.add(member.getId());
              }
            });
    for (int group : Groups.listGroups(metadata)) {
      Placement placement = Groups.getPlacement(metadata, group);
      List<String> finalIds = Groups.getFinalIds(placement);
      for (String id : finalIds) {
        if (!placement.getReplicaIdsList().contains(id)) {
          incomingCounts.merge(id, 1, Integer::sum);
          incomingBytes.merge(id, getStoredBytes(group), Long::sum);
        }
        if (group != Groups.METADATA) {
          partitionCounts.merge(id, 1, Integer::sum);
          finalIds.forEach(other -> sharedCounts.merge(List.of(id, other), 1, Integer::sum));
        }
      }
    }
  }

  /** Returns the moves to start beside those under way, at most one for each group. */
  public static List<StartMove> planMoves(ClusterMetadata metadata, Capacity capacity) {
    ClusterMetadata.Builder planned = metadata.toBuilder();
    List<StartMove> moves = new ArrayList<>();
    while (moves.size() < MAX_PLANNED_MOVE_COUNT) {
      Candidate best = new MovePlanner(planned.build(), capacity).findBestMove().orElse(null);
      if (best == null) {
        break;
      }
      moves.add(createMove(metadata, best.group(), best.targetIds()));
      MemberRules.startMove(planned, moves.getLast());
    }
    return moves;
  }

  public static StartMove createMove(ClusterMetadata metadata, int group, List<String> targetIds) {
    return StartMove.newBuilder()
        .setGroup(group)
        .setExpectedMoveCount(Groups.getPlacement(metadata, group).getMoveCount())
        .addAllTargetIds(targetIds)
        .build();
  }

  private Optional<Candidate> findBestMove() {
    return Groups.listGroups(metadata).stream()
        .filter(capacity.storedBytes()::containsKey)
        .filter(group -> !Groups.isMoving(Groups.getPlacement(metadata, group)))
        .flatMap(this::listMostUrgent)
        .filter(
            candidate ->
                incomingCounts.getOrDefault(candidate.destinationId(), 0)
                    < getIncomingLimit(candidate))
        .min(
            BY_URGENCY
                .thenComparingInt(candidate -> -candidate.loadGap())
                .thenComparingInt(Candidate::sharedCount));
  }

  /** A group waits for a busy destination instead of taking a worse one. */
  private Stream<Candidate> listMostUrgent(int group) {
    List<String> replicaIds = Groups.getPlacement(metadata, group).getReplicaIdsList();
    List<Candidate> candidates = new ArrayList<>();
    if (replicaIds.size() > ReplicaCounts.getCount(metadata)) {
      addRemovals(group, replicaIds, candidates);
    } else {
      for (String destinationId : destinationIds) {
        if (!replicaIds.contains(destinationId) && hasSpace(destinationId, group)) {
          addAddition(group, replicaIds, destinationId, candidates);
          addReplacements(group, replicaIds, destinationId, candidates);
        }
      }
    }
    return candidates.stream().min(BY_URGENCY).stream()
        .flatMap(best -> candidates.stream().filter(each -> BY_URGENCY.compare(each, best) == 0));
  }

  private int getIncomingLimit(Candidate candidate) {
    if (candidate.reason() != Reason.MISSING_REPLICA && candidate.reason() != Reason.DEAD_MEMBER) {
      return 1;
    }
    return incomingBytes.getOrDefault(candidate.destinationId(), 0L) < LARGE_INCOMING_BYTES
        ? MAX_INCOMING_REPAIR_COUNT
        : 1;
  }

  /**
   * A full disk would stop the appends of every partition that needs the node for its quorum. So
   * the node must keep as much space as the new replica takes, for its compactions and its growth.
   */
  private boolean hasSpace(String id, int group) {
    return capacity.spareBytes().getOrDefault(id, -1L)
        >= incomingBytes.getOrDefault(id, 0L) + 2 * getStoredBytes(group);
  }

  private void addAddition(
      int group, List<String> replicaIds, String destinationId, List<Candidate> candidates) {
    boolean isMissing = replicaIds.size() < ReplicaCounts.DEFAULT;
    // A fourth voter raises the quorum to three, which beside a stopped one is all that run.
    boolean mayRaiseQuorum = replicaIds.size() % 2 == 0 || areRunning(replicaIds);
    if (isMissing || (replicaIds.size() < ReplicaCounts.getCount(metadata) && mayRaiseQuorum)) {
      List<String> targetIds =
          Stream.concat(replicaIds.stream(), Stream.of(destinationId)).toList();
      Reason reason = isMissing ? Reason.MISSING_REPLICA : Reason.RAISED_REPLICA_COUNT;
      candidates.add(createCandidate(group, "", destinationId, targetIds, reason));
    }
  }

  private void addReplacements(
      int group, List<String> replicaIds, String destinationId, List<Candidate> candidates) {
    for (String sourceId : replicaIds) {
      if (!mayRemove(sourceId, replicaIds)) {
        continue;
      }
      List<String> targetIds =
          replicaIds.stream().map(id -> id.equals(sourceId) ? destinationId : id).toList();
      int zoneGain = computeZoneGain(group, targetIds);
      Reason reason;
      if (!activeIds.contains(sourceId)) {
        reason = isRunning(sourceId) ? Reason.DRAINING_MEMBER : Reason.DEAD_MEMBER;
      } else if (zoneGain > 0) {
        reason = Reason.ZONE_SPREAD;
      } else if (zoneGain == 0
          && getLoad(sourceId) - getLoad(destinationId) >= 2
          && group != Groups.METADATA) {
        reason = Reason.LOAD_BALANCE;
      } else {
        continue;
      }
      candidates.add(createCandidate(group, sourceId, destinationId, targetIds, reason));
    }
  }

  private void addRemovals(int group, List<String> replicaIds, List<Candidate> candidates) {
    for (String sourceId : replicaIds) {
      if (mayRemove(sourceId, replicaIds)) {
        List<String> targetIds = replicaIds.stream().filter(id -> !id.equals(sourceId)).toList();
        Reason reason =
            activeIds.contains(sourceId) ? Reason.SURPLUS_REPLICA : Reason.DRAINING_MEMBER;
        candidates.add(createCandidate(group, sourceId, "", targetIds, reason));
      }
    }
  }

  /** A group with a stopped replica gives up only one that is not expected back. */
  private boolean mayRemove(String sourceId, List<String> replicaIds) {
    return areRunning(replicaIds) || (!isRunning(sourceId) && !activeIds.contains(sourceId));
  }

  /** An empty {@code sourceId} or {@code destinationId} stands for none. */
  private Candidate createCandidate(
      int group, String sourceId, String destinationId, List<String> targetIds, Reason reason) {
    // A node that shares few partitions with each other node has many successors when it fails.
    int sharedCount =
        targetIds.stream()
            .filter(id -> !id.equals(destinationId))
            .mapToInt(id -> sharedCounts.getOrDefault(List.of(destinationId, id), 0))
            .sum();
    return new Candidate(
        group,
        destinationId,
        targetIds,
        reason,
        computeZoneGain(group, targetIds),
        getLoad(sourceId) - getLoad(destinationId),
        sharedCount);
  }

  private int computeZoneGain(int group, List<String> targetIds) {
    return zones.countSharedPairs(Groups.getPlacement(metadata, group).getReplicaIdsList())
        - zones.countSharedPairs(targetIds);
  }

  private boolean isRunning(String id) {
    return capacity.spareBytes().containsKey(id);
  }

  private boolean areRunning(List<String> ids) {
    return capacity.spareBytes().keySet().containsAll(ids);
  }

  private long getStoredBytes(int group) {
    return capacity.storedBytes().getOrDefault(group, 0L);
  }

  private int getLoad(String id) {
    return partitionCounts.getOrDefault(id, 0);
  }
}
