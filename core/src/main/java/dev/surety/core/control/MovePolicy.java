package dev.surety.core.control;

import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.MovePlanner;
import dev.surety.core.metadata.ReplicaCounts;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StartMove;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides each step of a move from the voters that the group really has. No step waits for a member
 * that is dead or draining: such a move ends with the present voters, and the group is then
 * repaired like any other.
 */
record MovePolicy(ClusterMetadata metadata, ObservedStatus observed) {
  /** Returns the next step of the group's leader. */
  Optional<ControlAction> planVoterChange(int group) {
    Placement placement = Groups.getPlacement(metadata, group);
    Set<String> finalIds = new TreeSet<>(Groups.getFinalIds(placement));
    List<String> voterIds = listVoters(group);
    if (!finalIds.equals(Set.copyOf(voterIds))) {
      boolean isPossible =
          finalIds.stream()
                  .allMatch(id -> voterIds.contains(id) || observed.findReplica(id, group) != null)
              && !(removesRunningVoter(voterIds, finalIds)
                  && !finalIds.stream().allMatch(observed::isRunning))
              && !dropsVoterBesideQuarantine(group, voterIds, finalIds);
      return isPossible
          ? Optional.of(new ControlAction.ChangeVoters(group, finalIds))
          : Optional.empty();
    }
    // The old replica is kept until the new one can stand in for it, or never will.
    boolean isFinished =
        Groups.isMoving(placement)
            && finalIds.stream()
                .allMatch(
                    id ->
                        placement.getReplicaIdsList().contains(id)
                            || (observed.canVote(id, group) && !awaitsReplay(placement, group, id))
                            || isLost(id));
    return isFinished
        ? Optional.of(new ControlAction.ConfirmMove(group, finalIds, placement.getMoveCount()))
        : Optional.empty();
  }

  /** Returns the moves that the metadata leader starts or redirects. */
  List<StartMove> planMoves() {
    List<StartMove> moves = new ArrayList<>();
    Map<Integer, Long> storedBytes = new HashMap<>();
    // Release 0.3.0 would never shrink a group that a move has left with both sides of a change.
    boolean removesSurplus =
        Rule.REPLICA_COUNT.holdsAt(metadata.getConfiguration().getFeatureVersion());
    for (int group : Groups.listGroups(metadata)) {
      List<String> voterIds = listVoters(group);
      if (voterIds.isEmpty() || (!removesSurplus && voterIds.size() > ReplicaCounts.DEFAULT)) {
        continue;
      }
      Placement placement = Groups.getPlacement(metadata, group);
      if (isBlocked(voterIds, Groups.getFinalIds(placement))) {
        List<String> targetIds =
            Stream.concat(placement.getReplicaIdsList().stream(), voterIds.stream().sorted())
                .distinct()
                .filter(id -> voterIds.contains(id) && findState(id) != null)
                .toList();
        moves.add(MovePlanner.createMove(metadata, group, targetIds));
      } else {
        storedBytes.put(
            group, Objects.requireNonNull(observed.findLeaderReplica(group)).getStoredBytes());
      }
    }
    moves.addAll(
        MovePlanner.planMoves(metadata, new MovePlanner.Capacity(listSpareBytes(), storedBytes)));
    return moves;
  }

  private Map<String, Long> listSpareBytes() {
    Map<String, Long> spareBytes = new HashMap<>();
    observed
        .nodes()
        .forEach(
            (id, node) -> {
              if (observed.isRunning(id)) {
                long byteCount =
                    node.hasDiskSpareBytes() ? node.getDiskSpareBytes() : node.getDiskFreeBytes();
                spareBytes.put(id, node.getDiskFull() ? -1 : byteCount);
              }
            });
    return spareBytes;
  }

  /**
   * Whether a move waits for its new replica to apply the log. The group's next move could
   * otherwise make it the leader, which serves nothing until then. A repair does not wait.
   */
  private boolean awaitsReplay(Placement placement, int group, String newId) {
    ReplicaStatus replica = Objects.requireNonNull(observed.findReplica(newId, group));
    ReplicaStatus leader = Objects.requireNonNull(observed.findLeaderReplica(group));
    return (replica.getReplayBytes() > LeaderPlanner.MAX_REPLAY_BYTES
            || leader.getAppliedIndex() - replica.getAppliedIndex()
                > LeaderPlanner.MAX_LAG_ENTRY_COUNT)
        && placement.getReplicaIdsCount() >= ReplicaCounts.DEFAULT
        && placement.getReplicaIdsList().stream().allMatch(observed::isRunning);
  }

  /** A group shrinks only to replicas that can vote, since each of them then counts for more. */
  private boolean dropsVoterBesideQuarantine(
      int group, List<String> voterIds, Set<String> finalIds) {
    return finalIds.size() < voterIds.size()
        && removesRunningVoter(voterIds, finalIds)
        && !finalIds.stream().allMatch(id -> observed.canVote(id, group));
  }

  private boolean isBlocked(List<String> voterIds, List<String> finalIds) {
    return finalIds.stream()
        .anyMatch(
            id ->
                voterIds.contains(id)
                    ? isLost(id) && removesRunningVoter(voterIds, finalIds)
                    : findState(id) != MemberState.MEMBER_STATE_ACTIVE || !hasSpace(id));
  }

  /** A group that is short of a voter does not give up another. */
  private boolean removesRunningVoter(List<String> voterIds, Collection<String> finalIds) {
    return voterIds.stream().anyMatch(id -> !finalIds.contains(id) && observed.isRunning(id));
  }

  private boolean isLost(String id) {
    return !observed.nodes().containsKey(id) && findState(id) != MemberState.MEMBER_STATE_ACTIVE;
  }

  private boolean hasSpace(String id) {
    return !observed.getNode(id).getDiskFull();
  }

  private @Nullable MemberState findState(String id) {
    return metadata.getMembersList().stream()
        .filter(member -> member.getId().equals(id))
        .map(Member::getState)
        .findAny()
        .orElse(null);
  }

  private List<String> listVoters(int group) {
    ReplicaStatus leader = observed.findLeaderReplica(group);
    return leader == null ? List.of() : leader.getVoterIdsList();
  }
}
