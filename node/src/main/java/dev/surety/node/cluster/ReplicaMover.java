package dev.surety.node.cluster;

import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.PlacementPolicy;
import dev.surety.node.MetadataService;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FinishMove;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.SetMemberState;
import dev.surety.protocol.StartMove;
import dev.surety.raft.ReplicatedLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves replicas between nodes. The metadata leader commits each move as a placement's target, and
 * the group's own leader changes its voters until they match, so either may fail at any point.
 */
final class ReplicaMover {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaMover.class);
  private static final CompletableFuture<?> IDLE = CompletableFuture.completedFuture(null);

  private final ClusterOptions options;
  private final ClusterView view;
  private final MetadataService metadata;
  private final ReplicaSet replicas;
  private final LeaderBalancer balancer;
  private final Map<String, Long> lastReachableNs = new HashMap<>();
  private final Map<Integer, CompletableFuture<?>> voterChanges = new HashMap<>();

  /** By group, the last move for which this node tried to hand its leadership over. */
  private final Map<Integer, Long> handOverMoveCounts = new HashMap<>();

  private CompletableFuture<?> planning = IDLE;

  ReplicaMover(
      ClusterOptions options,
      ClusterView view,
      MetadataService metadata,
      ReplicaSet replicas,
      LeaderBalancer balancer) {
    this.options = options;
    this.view = view;
    this.metadata = metadata;
    this.replicas = replicas;
    this.balancer = balancer;
  }

  void advanceMoves(ClusterMetadata current, long nowNs) {
    for (Member member : current.getMembersList()) {
      if (view.getStatus(member.getId()) != null || !lastReachableNs.containsKey(member.getId())) {
        lastReachableNs.put(member.getId(), nowNs);
      }
    }
    List<NodeStatus> nodes = view.listReachable();
    boolean outdated =
        nodes.stream()
            .anyMatch(
                node ->
                    (node.hasRecoveringFromCount() && !node.getJoined())
                        || node.getMetadataVersion() > current.getVersion());
    if (outdated) {
      return;
    }
    for (ReplicaStatus replica : replicas.listStatuses()) {
      int group = replica.getPartition();
      if (replica.getLeading() && voterChanges.getOrDefault(group, IDLE).isDone()) {
        voterChanges.put(group, changeVoters(replica, Groups.getPlacement(current, group)));
      }
    }
    if (metadata.getLeaderTerm() > 0 && planning.isDone()) {
      MetadataCommand command = planStateChange(current, nowNs);
      if (command == null) {
        command = planStartRecord(current);
      }
      if (command == null) {
        command = planMove(current, nodes);
      }
      planning = command == null ? IDLE : metadata.submitCommand(command);
    }
  }

  private CompletableFuture<?> changeVoters(ReplicaStatus replica, Placement placement) {
    int group = replica.getPartition();
    Set<String> voterIds = Set.copyOf(Groups.getFinalIds(placement));
    ReplicatedLog log = replicas.getLog(group);
    boolean reached = voterIds.equals(Set.copyOf(replica.getVoterIdsList()));
    boolean newVotersOpen =
        voterIds.stream()
            .allMatch(
                id ->
                    replica.getVoterIdsList().contains(id) || view.findReplica(id, group) != null);
    if (log == null || !newVotersOpen || (reached && !Groups.isMoving(placement))) {
      return IDLE;
    }
    if (!reached) {
      return startHandOver(replica, placement) ? IDLE : log.changeVoters(voterIds);
    }
    // The old replica is kept, and the next move waits, until the new one can stand in for it.
    if (!voterIds.stream()
        .allMatch(id -> placement.getReplicaIdsList().contains(id) || canVote(id, group))) {
      return IDLE;
    }
    FinishMove.Builder finish =
        FinishMove.newBuilder().setGroup(group).setMoveCount(placement.getMoveCount());
    // The status may show voters that are not committed yet, which this call refuses or confirms.
    return log.changeVoters(voterIds)
        .thenApply(entry -> finish.setVotersTerm(entry.getTerm()).setVotersIndex(entry.getIndex()))
        .thenCompose(
            move ->
                metadata.submitCommand(MetadataCommand.newBuilder().setFinishMove(move).build()));
  }

  /**
   * A leader that removes itself may name the new replica as its successor, which cannot campaign
   * before its disk check. The group would then wait for an election timeout, so the leader hands
   * over first. It tries once for each move, and otherwise removes itself.
   */
  private boolean startHandOver(ReplicaStatus replica, Placement placement) {
    List<String> finalIds = Groups.getFinalIds(placement);
    if (finalIds.contains(options.getNodeId())) {
      return false;
    }
    Long previousCount = handOverMoveCounts.put(replica.getPartition(), placement.getMoveCount());
    return !Objects.equals(previousCount, placement.getMoveCount())
        && balancer.handOverGroup(
            replica.getPartition(),
            finalIds.stream().filter(replica.getVoterIdsList()::contains).toList());
  }

  private boolean canVote(String id, int group) {
    ReplicaStatus replica = view.findReplica(id, group);
    return replica != null && replica.getQuarantineReason().isEmpty();
  }

  private @Nullable MetadataCommand planStateChange(ClusterMetadata current, long nowNs) {
    for (Member member : current.getMembersList()) {
      long silentNs = nowNs - lastReachableNs.getOrDefault(member.getId(), nowNs);
      MemberState state;
      if (member.getState() == MemberState.MEMBER_STATE_ACTIVE
          && silentNs >= options.replaceAfter().toNanos()) {
        state = MemberState.MEMBER_STATE_DEAD;
      } else if (member.getState() == MemberState.MEMBER_STATE_DEAD
          && view.getStatus(member.getId()) != null) {
        state = MemberState.MEMBER_STATE_ACTIVE;
      } else {
        continue;
      }
      LOG.atWarn()
          .addKeyValue("node", member.getId())
          .addKeyValue("state", state)
          .log("Changing the state of a member");
      return MetadataCommand.newBuilder()
          .setSetMemberState(SetMemberState.newBuilder().setId(member.getId()).setState(state))
          .build();
    }
    return null;
  }

  /** Ends the initial placement, the only one under which empty replicas may start a group. */
  private @Nullable MetadataCommand planStartRecord(ClusterMetadata current) {
    boolean due =
        !current.getPartitionsStarted()
            && IntStream.range(0, current.getPartitionsCount())
                .allMatch(partition -> view.getConfigurationVersion(partition) > 0);
    return due ? MetadataCommand.newBuilder().setRecordPartitionsStarted(true).build() : null;
  }

  private @Nullable MetadataCommand planMove(ClusterMetadata current, List<NodeStatus> nodes) {
    Set<String> reachableIds =
        nodes.stream()
            .filter(node -> node.getJoined() && !node.getStopping())
            .map(NodeStatus::getNodeId)
            .collect(Collectors.toSet());
    Set<Integer> ledGroups =
        Groups.listGroups(current).stream()
            .filter(group -> view.getLeader(group) != null)
            .collect(Collectors.toSet());
    StartMove move = PlacementPolicy.planMove(current, reachableIds, ledGroups).orElse(null);
    if (move == null) {
      return null;
    }
    LOG.atInfo()
        .addKeyValue("group", Groups.getName(move.getGroup()))
        .addKeyValue("from", Groups.getPlacement(current, move.getGroup()).getReplicaIdsList())
        .addKeyValue("to", move.getTargetIdsList())
        .log("Moving a replica");
    return MetadataCommand.newBuilder().setStartMove(move).build();
  }
}
