package dev.surety.core.metadata;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.Placement;
import dev.surety.protocol.StartMove;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decides which nodes hold the replicas of each group, as pure functions. */
public final class PlacementPolicy {
  public static final int REPLICA_COUNT = 3;

  /** Concurrent moves to one node that restore a missing or dead replica. Other moves wait. */
  private static final int MAX_INCOMING_REPAIR_COUNT = 4;

  /** Bounds the time of one call of {@link #planMoves}. */
  private static final int MAX_PLANNED_MOVE_COUNT = 8;

  /** Why a replica moves, most urgent first. */
  private enum Reason {
    MISSING_REPLICA,
    DEAD_MEMBER,
    DRAINING_MEMBER,
    ZONE_SPREAD,
    LOAD_BALANCE
  }

  /**
   * @param loadGap how many more partitions the source holds than the destination
   */
  private record Candidate(
      int group,
      String destinationId,
      List<String> targetIds,
      Reason reason,
      long zoneGain,
      int loadGap) {}

  private final Map<String, Member> members = new HashMap<>();
  private final Map<String, Integer> partitionCounts = new HashMap<>();

  private PlacementPolicy(List<Member> members, List<Placement> partitions) {
    members.forEach(member -> this.members.put(member.getId(), member));
    partitions.forEach(placement -> addLoad(Groups.getFinalIds(placement)));
  }

  /** Places a new cluster's partitions. The members take turns as the first, preferred leader. */
  public static List<Placement> placePartitions(List<Member> members, int partitionCount) {
    var policy = new PlacementPolicy(members, List.of());
    List<String> ids = members.stream().map(Member::getId).toList();
    IntStream.range(0, partitionCount)
        .forEach(index -> policy.addLoad(List.of(ids.get(index % ids.size()))));
    List<Placement> placements = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      // Each round starts further away, so that a node's followers are on many nodes.
      int start = index + 1 + index / ids.size();
      List<String> rotated =
          IntStream.range(start, start + ids.size())
              .mapToObj(position -> ids.get(position % ids.size()))
              .toList();
      List<String> replicaIds = policy.completeReplicas(ids.get(index % ids.size()), rotated);
      policy.addLoad(replicaIds.subList(1, replicaIds.size()));
      placements.add(Placement.newBuilder().addAllReplicaIds(replicaIds).build());
    }
    return placements;
  }

  /**
   * Returns the moves to start beside those under way, at most one for each group.
   *
   * @param isReachable whether a member is running
   * @param hasSpace whether a member can store another replica
   * @param movableGroups the groups that can change their voters
   */
  public static List<StartMove> planMoves(
      ClusterMetadata metadata,
      Predicate<String> isReachable,
      Predicate<String> hasSpace,
      Set<Integer> movableGroups) {
    Set<String> reachableIds =
        metadata.getMembersList().stream()
            .map(Member::getId)
            .filter(isReachable)
            .collect(Collectors.toSet());
    ClusterMetadata.Builder planned = metadata.toBuilder();
    List<StartMove> moves = new ArrayList<>();
    while (moves.size() < MAX_PLANNED_MOVE_COUNT) {
      Candidate best =
          findBestMove(planned.build(), reachableIds, hasSpace, movableGroups).orElse(null);
      if (best == null) {
        break;
      }
      moves.add(createMove(metadata, best.group(), best.targetIds()));
      MemberRules.startMove(planned, moves.getLast());
    }
    return moves;
  }

  private static Optional<Candidate> findBestMove(
      ClusterMetadata metadata,
      Set<String> reachableIds,
      Predicate<String> hasSpace,
      Set<Integer> movableGroups) {
    var policy = new PlacementPolicy(metadata.getMembersList(), metadata.getPartitionsList());
    List<String> destinationIds =
        metadata.getMembersList().stream()
            .map(Member::getId)
            .filter(id -> policy.isActive(id) && reachableIds.contains(id) && hasSpace.test(id))
            .toList();
    Map<String, Integer> incomingCounts = new HashMap<>();
    List<Candidate> candidates = new ArrayList<>();
    for (int group : Groups.listGroups(metadata)) {
      Placement placement = Groups.getPlacement(metadata, group);
      List<String> replicaIds = placement.getReplicaIdsList();
      for (String destinationId : destinationIds) {
        if (replicaIds.contains(destinationId)) {
          continue;
        }
        if (placement.getTargetIdsList().contains(destinationId)) {
          incomingCounts.merge(destinationId, 1, Integer::sum);
        } else if (!Groups.isMoving(placement) && movableGroups.contains(group)) {
          policy.listCandidates(group, replicaIds, destinationId, reachableIds, candidates);
        }
      }
    }
    Comparator<Candidate> byUrgency =
        Comparator.comparing(Candidate::reason)
            .thenComparingLong(candidate -> -candidate.zoneGain());
    // A group waits for a busy destination instead of taking a worse one.
    Map<Integer, Candidate> mostUrgent = new HashMap<>();
    candidates.forEach(
        candidate ->
            mostUrgent.merge(candidate.group(), candidate, BinaryOperator.minBy(byUrgency)));
    return candidates.stream()
        .filter(candidate -> byUrgency.compare(candidate, mostUrgent.get(candidate.group())) == 0)
        .filter(
            candidate ->
                incomingCounts.getOrDefault(candidate.destinationId(), 0)
                    < getIncomingLimit(candidate.reason()))
        .min(byUrgency.thenComparingInt(candidate -> -candidate.loadGap()));
  }

  private static int getIncomingLimit(Reason reason) {
    return reason == Reason.MISSING_REPLICA || reason == Reason.DEAD_MEMBER
        ? MAX_INCOMING_REPAIR_COUNT
        : 1;
  }

  public static StartMove createMove(ClusterMetadata metadata, int group, List<String> targetIds) {
    return StartMove.newBuilder()
        .setGroup(group)
        .setExpectedMoveCount(Groups.getPlacement(metadata, group).getMoveCount())
        .addAllTargetIds(targetIds)
        .build();
  }

  private void listCandidates(
      int group,
      List<String> replicaIds,
      String destinationId,
      Set<String> reachableIds,
      List<Candidate> candidates) {
    if (replicaIds.size() < REPLICA_COUNT) {
      List<String> targetIds = append(replicaIds, destinationId);
      long zoneGain = countZones(targetIds) - countZones(replicaIds);
      candidates.add(
          new Candidate(
              group,
              destinationId,
              targetIds,
              Reason.MISSING_REPLICA,
              zoneGain,
              -getLoad(destinationId)));
      return;
    }
    // A group that is short of a replica gives up no working one.
    boolean healthy = reachableIds.containsAll(replicaIds);
    for (String sourceId : replicaIds) {
      List<String> targetIds =
          replicaIds.stream().map(id -> id.equals(sourceId) ? destinationId : id).toList();
      long zoneGain = countZones(targetIds) - countZones(replicaIds);
      int loadGap = getLoad(sourceId) - getLoad(destinationId);
      Reason reason;
      if (!isActive(sourceId)) {
        if (!healthy && reachableIds.contains(sourceId)) {
          continue;
        }
        reason = reachableIds.contains(sourceId) ? Reason.DRAINING_MEMBER : Reason.DEAD_MEMBER;
      } else if (healthy && zoneGain > 0) {
        reason = Reason.ZONE_SPREAD;
      } else if (healthy && zoneGain == 0 && loadGap >= 2 && group != Groups.METADATA) {
        reason = Reason.LOAD_BALANCE;
      } else {
        continue;
      }
      candidates.add(new Candidate(group, destinationId, targetIds, reason, zoneGain, loadGap));
    }
  }

  /** Prefers a new zone, then the lower load, then the earlier of {@code candidateIds}. */
  private List<String> completeReplicas(String leaderId, List<String> candidateIds) {
    List<String> replicaIds = new ArrayList<>(List.of(leaderId));
    while (replicaIds.size() < Math.min(REPLICA_COUNT, candidateIds.size())) {
      replicaIds.add(
          candidateIds.stream()
              .filter(id -> !replicaIds.contains(id))
              .min(
                  Comparator.<String>comparingLong(id -> -countZones(append(replicaIds, id)))
                      .thenComparingInt(this::getLoad))
              .orElseThrow());
    }
    return replicaIds;
  }

  /** A member without a zone is a zone of its own. */
  private long countZones(List<String> ids) {
    return ids.stream()
        .map(id -> getMember(id).getZone().isEmpty() ? List.of(id) : getMember(id).getZone())
        .distinct()
        .count();
  }

  private boolean isActive(String id) {
    return getMember(id).getState() == MemberState.MEMBER_STATE_ACTIVE;
  }

  private Member getMember(String id) {
    return members.getOrDefault(id, Member.getDefaultInstance());
  }

  private int getLoad(String id) {
    return partitionCounts.getOrDefault(id, 0);
  }

  private void addLoad(List<String> ids) {
    ids.forEach(id -> partitionCounts.merge(id, 1, Integer::sum));
  }

  private static List<String> append(List<String> ids, String id) {
    List<String> result = new ArrayList<>(ids);
    result.add(id);
    return result;
  }
}
