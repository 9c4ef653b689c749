package dev.surety.core.control;

import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.SetMemberState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Keeps the members' states, the feature version and the replicas in line with what is observed.
 * The metadata leader commits each move as a placement's target, and the group's own leader changes
 * its voters until they match, so either may fail at any point.
 */
final class MembershipPlanner {
  /** Moves are planned after each change of the metadata, and otherwise this often. */
  private static final long PLAN_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final String nodeId;
  private final long replaceAfterNs;
  private final Map<String, Long> lastReachableNs = new HashMap<>();
  private long plannedVersion;
  private long nextPlanNs;

  MembershipPlanner(String nodeId, Duration replaceAfter) {
    this.nodeId = nodeId;
    replaceAfterNs = replaceAfter.toNanos();
  }

  List<ControlAction> planMembership(
      ClusterMetadata metadata, ObservedStatus observed, long nowNs) {
    // Without a metadata leader in view, this node may be the one that is cut off.
    boolean isCutOff = !observed.leaderIds().containsKey(Groups.METADATA);
    for (Member member : metadata.getMembersList()) {
      String id = member.getId();
      lastReachableNs.putIfAbsent(id, nowNs);
      if (observed.nodes().containsKey(id)) {
        lastReachableNs.put(id, nowNs);
      } else if (isCutOff) {
        lastReachableNs.merge(id, nowNs - replaceAfterNs / 2, Math::max);
      }
    }
    if (observed.getNode(nodeId).getStopping()
        || observed.nodes().values().stream().anyMatch(node -> isAhead(node, metadata))) {
      return List.of();
    }
    var moves = new MovePolicy(metadata, observed);
    List<ControlAction> actions = new ArrayList<>();
    for (int group : Groups.listGroups(metadata)) {
      if (observed.isLeader(nodeId, group)) {
        moves.planVoterChange(group).ifPresent(actions::add);
      }
    }
    if (observed.isLeader(nodeId, Groups.METADATA)) {
      planCommands(moves, nowNs)
          .forEach(command -> actions.add(new ControlAction.ProposeCommand(command.build())));
    }
    return actions;
  }

  private static boolean isAhead(NodeStatus node, ClusterMetadata metadata) {
    return (node.hasRecoveringFromCount() && !node.getJoined())
        || node.getRecoveryUnfinished()
        || node.getMetadataVersion() > metadata.getVersion();
  }

  private List<MetadataCommand.Builder> planCommands(MovePolicy moves, long nowNs) {
    ClusterMetadata metadata = moves.metadata();
    List<MetadataCommand.Builder> commands = new ArrayList<>();
    for (Member member : metadata.getMembersList()) {
      long silentNs = nowNs - lastReachableNs.getOrDefault(member.getId(), nowNs);
      boolean isReachable = moves.observed().nodes().containsKey(member.getId());
      if (member.getState() == MemberState.MEMBER_STATE_ACTIVE
          && !isReachable
          && silentNs >= replaceAfterNs) {
        commands.add(createStateChange(member, MemberState.MEMBER_STATE_DEAD));
      } else if (member.getState() == MemberState.MEMBER_STATE_DEAD && isReachable) {
        commands.add(createStateChange(member, MemberState.MEMBER_STATE_ACTIVE));
      }
    }
    int featureVersion = MetadataRules.findCommonFeatureVersion(metadata);
    if (featureVersion > FeatureVersions.getCommitted(metadata.getConfiguration())) {
      commands.add(MetadataCommand.newBuilder().setRaiseFeatureVersion(featureVersion));
    }
    if (!metadata.getPartitionsStarted() && havePartitionsStarted(metadata, moves.observed())) {
      commands.add(MetadataCommand.newBuilder().setRecordPartitionsStarted(true));
    }
    if (commands.isEmpty() && (metadata.getVersion() != plannedVersion || nowNs >= nextPlanNs)) {
      plannedVersion = metadata.getVersion();
      nextPlanNs = nowNs + PLAN_INTERVAL_NS;
      moves
          .planMoves()
          .forEach(move -> commands.add(MetadataCommand.newBuilder().setStartMove(move)));
    }
    return commands;
  }

  private static MetadataCommand.Builder createStateChange(Member member, MemberState state) {
    return MetadataCommand.newBuilder()
        .setSetMemberState(SetMemberState.newBuilder().setId(member.getId()).setState(state));
  }

  /** That ends the initial placement, the only one under which empty replicas may start a group. */
  private static boolean havePartitionsStarted(ClusterMetadata metadata, ObservedStatus observed) {
    return IntStream.range(0, metadata.getPartitionsCount())
        .mapToObj(observed::findLeaderReplica)
        .allMatch(leader -> leader != null && leader.getConfigurationVersion() > 0);
  }
}
