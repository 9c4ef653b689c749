package dev.surety.core.control;

import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.PlacementPolicy;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.StartMove;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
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
                  && !finalIds.stream().allMatch(observed::isRunning));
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
                            || observed.canVote(id, group)
                            || isLost(id));
    return isFinished
        ? Optional.of(new ControlAction.ConfirmMove(group, finalIds, placement.getMoveCount()))
        : Optional.empty();
  }

  /** Returns the moves that the metadata leader starts or redirects. */
  List<StartMove> planMoves() {
    List<StartMove> moves = new ArrayList<>();
    Set<Integer> movableGroups = new HashSet<>();
    for (int group : Groups.listGroups(metadata)) {
      List<String> voterIds = listVoters(group);
      // More voters are those of both sides of a change, which the group's leader completes.
      if (voterIds.isEmpty() || voterIds.size() > PlacementPolicy.REPLICA_COUNT) {
        continue;
      }
      Placement placement = Groups.getPlacement(metadata, group);
      if (isBlocked(voterIds, Groups.getFinalIds(placement))) {
        List<String> targetIds =
            Stream.concat(placement.getReplicaIdsList().stream(), voterIds.stream().sorted())
                .distinct()
                .filter(id -> voterIds.contains(id) && findState(id) != null)
                .toList();
        moves.add(PlacementPolicy.createMove(metadata, group, targetIds));
      } else {
        movableGroups.add(group);
      }
    }
    moves.addAll(
        PlacementPolicy.planMoves(metadata, observed::isRunning, this::hasSpace, movableGroups));
    return moves;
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
