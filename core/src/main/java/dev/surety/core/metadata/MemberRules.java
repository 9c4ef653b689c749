package dev.surety.core.metadata;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.FinishMove;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.Placement;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SetMemberState;
import dev.surety.protocol.StartMove;

/** Changes of the members and of the placement of replicas on them. */
final class MemberRules {
  private MemberRules() {}

  static void announceMember(ClusterMetadata.Builder state, Member member) {
    if (state.getRemovedMemberIdsList().contains(member.getId())) {
      throw MetadataRules.createConflict(
          "Node '" + member.getId() + "' was removed from the cluster; join under a new id");
    }
    int featureVersion = state.getConfiguration().getFeatureVersion();
    if (member.getFeatureVersion() < featureVersion) {
      throw MetadataRules.createConflict(
          "Node '%s' supports feature versions up to %d, but the cluster has %d"
              .formatted(member.getId(), member.getFeatureVersion(), featureVersion));
    }
    int index = MetadataRules.findIndex(state.getMembersList(), Member::getId, member.getId());
    if (index < 0) {
      state.addMembers(member.toBuilder().clearState());
    } else {
      state.setMembers(index, member.toBuilder().setState(state.getMembers(index).getState()));
    }
  }

  static void raiseFeatureVersion(ClusterMetadata.Builder state, int version) {
    if (version > FeatureVersions.getCommitted(state.getConfiguration())
        && version <= MetadataRules.findCommonFeatureVersion(state)) {
      state.getConfigurationBuilder().setFeatureVersion(version);
    }
  }

  static void setState(ClusterMetadata.Builder state, SetMemberState command) {
    int index = requireMember(state, command.getId());
    if (command.getState() == MemberState.MEMBER_STATE_DRAINING) {
      long remainingCount =
          state.getMembersList().stream()
              .filter(member -> member.getState() == MemberState.MEMBER_STATE_ACTIVE)
              .filter(member -> !member.getId().equals(command.getId()))
              .count();
      int replicaCount = ReplicaCounts.getCount(state);
      if (remainingCount < replicaCount && countReplicas(state.build(), command.getId()) > 0) {
        throw MetadataRules.createConflict(
            "Draining '%s' would leave %d active nodes for %d replicas; add a node first%s"
                .formatted(
                    command.getId(),
                    remainingCount,
                    replicaCount,
                    replicaCount > ReplicaCounts.DEFAULT
                        ? ", or run `surety cluster set-replicas 3`"
                        : ""));
      }
    }
    state.getMembersBuilder(index).setState(command.getState());
  }

  static void setReplicaCount(ClusterMetadata.Builder state, MetadataCommand command) {
    if (!Rule.REPLICA_COUNT.holdsAt(command.getFeatureVersion())) {
      throw MetadataRules.createConflict(ReplicaCounts.UPGRADE_MESSAGE);
    }
    int replicaCount = command.getSetReplicaCount();
    if (!ReplicaCounts.isSupported(replicaCount)) {
      throw new InvalidInputException("replica_count must be 3 or 5, but is " + replicaCount);
    }
    if (replicaCount == ReplicaCounts.getCount(state)) {
      return;
    }
    long activeCount =
        state.getMembersList().stream()
            .filter(member -> member.getState() == MemberState.MEMBER_STATE_ACTIVE)
            .count();
    if (replicaCount > ReplicaCounts.DEFAULT && activeCount < replicaCount) {
      throw MetadataRules.createConflict(
          "%d replicas need as many active nodes, but the cluster has %d; add nodes first"
              .formatted(replicaCount, activeCount));
    }
    state.setReplicaCount(replicaCount);
  }

  static void removeMember(ClusterMetadata.Builder state, String id) {
    if (state.getRemovedMemberIdsList().contains(id)) {
      return;
    }
    int index = requireMember(state, id);
    long replicaCount = countReplicas(state.build(), id);
    if (replicaCount > 0) {
      throw MetadataRules.createConflict(
          "Node '%s' still holds %d replicas; drain it first".formatted(id, replicaCount));
    }
    state.removeMembers(index).addRemovedMemberIds(id).removeConfigurationFileDigests(id);
  }

  static void startMove(ClusterMetadata.Builder state, StartMove move) {
    Placement.Builder placement = getPlacement(state, move.getGroup());
    move.getTargetIdsList().forEach(id -> requireMember(state, id));
    if (placement.getMoveCount() == move.getExpectedMoveCount()) {
      placement
          .setMoveCount(placement.getMoveCount() + 1)
          .clearTargetIds()
          .addAllTargetIds(move.getTargetIdsList());
    }
  }

  static void finishMove(ClusterMetadata.Builder state, FinishMove move) {
    Placement.Builder placement = getPlacement(state, move.getGroup());
    if (placement.getMoveCount() == move.getMoveCount() && placement.getTargetIdsCount() > 0) {
      placement.clearReplicaIds().addAllReplicaIds(placement.getTargetIdsList()).clearTargetIds();
      placement.setVotersTerm(move.getVotersTerm()).setVotersIndex(move.getVotersIndex());
    }
  }

  private static long countReplicas(ClusterMetadata state, String id) {
    return Groups.listGroups(state).stream()
        .filter(group -> Groups.includes(Groups.getPlacement(state, group), id))
        .count();
  }

  private static Placement.Builder getPlacement(ClusterMetadata.Builder state, int group) {
    return group == Groups.METADATA
        ? state.getMetadataGroupBuilder()
        : state.getPartitionsBuilder(group);
  }

  private static int requireMember(ClusterMetadata.Builder state, String id) {
    return MetadataRules.requireIndex(state.getMembersList(), Member::getId, id, "node");
  }
}
