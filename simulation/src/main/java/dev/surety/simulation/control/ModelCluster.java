package dev.surety.simulation.control;

import dev.surety.core.control.ClusterController;
import dev.surety.core.control.ControlAction;
import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.metadata.ReplicaCounts;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.FinishMove;
import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Production controllers and metadata rules over a model of gossip and consensus, in virtual time.
 */
final class ModelCluster {
  static final long STEP_MS = ClusterController.INTERVAL.toMillis();

  private record PendingCommand(MetadataCommand command, long dueMs) {}

  final SplittableRandom random;
  final SortedMap<String, ModelNode> nodes = new TreeMap<>();
  final List<ModelGroup> groups = new ArrayList<>();
  ClusterMetadata metadata = ClusterMetadata.getDefaultInstance();
  int roundTripMs = 1;
  long nowMs;

  /** The changes of leader that controllers have caused. */
  int transferCount;

  /** Is told each node that has just become a voter, before its move can end. */
  Consumer<ModelNode> onVoterAdded = _ -> {};

  private final List<PendingCommand> pendingCommands = new ArrayList<>();
  private final int zoneCount;

  /** The nodes are n0, n1 and so on, and take turns through {@code zoneCount} zones, if any. */
  ModelCluster(long seed, int nodeCount, int zoneCount, int partitionCount) {
    this(seed, nodeCount, zoneCount, partitionCount, ReplicaCounts.DEFAULT);
  }

  ModelCluster(long seed, int nodeCount, int zoneCount, int partitionCount, int replicaCount) {
    this.zoneCount = zoneCount;
    random = new SplittableRandom(seed);
    List<Member> members = IntStream.range(0, nodeCount).mapToObj(this::createMember).toList();
    applyCommand(
        MetadataCommand.newBuilder()
            .setCreateCluster(
                CreateCluster.newBuilder()
                    .setPartitionCount(partitionCount)
                    .setReplicaCount(replicaCount)
                    .addAllMembers(members)
                    .addAllMetadataVoterIds(
                        members.stream().map(Member::getId).limit(replicaCount).toList())));
    members.forEach(member -> nodes.put(member.getId(), new ModelNode(member.getId(), metadata)));
    for (int group : Groups.listGroups(metadata)) {
      groups.add(new ModelGroup(group, Groups.getPlacement(metadata, group).getReplicaIdsList()));
    }
  }

  ModelNode getNode(String id) {
    return Objects.requireNonNull(nodes.get(id));
  }

  ModelGroup getGroup(int group) {
    return groups.get(group - Groups.METADATA);
  }

  long countLedPartitions(String id) {
    return groups.stream().skip(1).filter(group -> id.equals(group.leaderId)).count();
  }

  List<ModelNode> listZoneNodes(String zone) {
    return metadata.getMembersList().stream()
        .filter(member -> member.getZone().equals(zone))
        .map(member -> getNode(member.getId()))
        .toList();
  }

  /** Returns false if the command is refused. */
  boolean setReplicaCount(int replicaCount) {
    return applyCommand(MetadataCommand.newBuilder().setSetReplicaCount(replicaCount));
  }

  void addNode() {
    Member member = createMember(nodes.size());
    applyCommand(MetadataCommand.newBuilder().setAnnounceMember(member));
    nodes.put(member.getId(), new ModelNode(member.getId(), metadata));
  }

  /** Returns false if the command is refused. */
  boolean applyCommand(MetadataCommand.Builder command) {
    command.setFeatureVersion(MetadataRules.selectFeatureVersion(metadata, command.build()));
    MetadataResponse response = MetadataRules.applyCommand(metadata, command.build());
    metadata = response.hasMetadata() ? response.getMetadata() : metadata;
    return response.hasMetadata();
  }

  void runFor(double seconds) {
    runUntil(seconds, () -> false);
  }

  /** Returns whether {@code condition} held within {@code seconds}. */
  boolean runUntil(double seconds, BooleanSupplier condition) {
    for (double endMs = nowMs + 1000 * seconds; nowMs < endMs; ) {
      runStep();
      if (condition.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  private void runStep() {
    nowMs += STEP_MS;
    for (ModelGroup group : groups) {
      group
          .runStep(id -> getNode(id).canVote(group.index, nowMs), random, nowMs)
          .forEach(id -> onVoterAdded.accept(getNode(id)));
    }
    for (PendingCommand pending : pendingCommands) {
      if (pending.dueMs() <= nowMs && getGroup(Groups.METADATA).leaderId != null) {
        applyCommand(pending.command().toBuilder());
      }
    }
    pendingCommands.removeIf(pending -> pending.dueMs() <= nowMs);
    List<ModelNode> running =
        nodes.values().stream().filter(node -> node.isRunning(nowMs)).toList();
    for (ModelNode node : running) {
      if (!node.fault.isSilent() && random.nextBoolean()) {
        node.metadata = metadata;
      }
      node.serveLoad(groups, random, nowMs);
      node.updateReplicas(groups, random, nowMs);
      sendStatus(node);
    }
    running.forEach(node -> node.runController(nowMs).forEach(action -> runAction(node, action)));
  }

  /** A peer gets at least every second status. */
  private void sendStatus(ModelNode sender) {
    NodeStatus.Builder status = sender.createStatus(groups, nowMs);
    List<ModelNode> peers =
        nodes.values().stream()
            .filter(
                peer -> !peer.equals(sender) && !peer.fault.isSilent() && !sender.fault.isSilent())
            .toList();
    for (ModelNode peer : peers) {
      // A node that stutters also blames its peers for its own pauses.
      boolean isDelayed =
          peer.fault == NodeFault.STUTTERING || sender.fault == NodeFault.STUTTERING;
      status
          .getSignalsBuilder()
          .putRoundTripMs(
              peer.id,
              roundTripMs
                  + random.nextInt(roundTripMs / 4 + 5)
                  + (isDelayed ? random.nextInt(300, 500) : 0));
    }
    NodeStatus built = status.build();
    sender.receiveStatus(built, nowMs);
    peers.stream()
        .filter(_ -> nowMs % (2 * STEP_MS) == 0 || random.nextBoolean())
        .forEach(peer -> peer.receiveStatus(built, nowMs));
  }

  private void runAction(ModelNode node, ControlAction action) {
    if (node.fault.isSilent()) {
      return;
    }
    switch (action) {
      case ControlAction.TransferLeadership(int group, String successorId) -> {
        if (isLeader(node, group)
            && !getGroup(group).isChanging()
            && node.fault != NodeFault.STUTTERING) {
          startElection(group, successorId);
        }
      }
      case ControlAction.TakeLeadership(int group) -> startElection(group, node.id);
      case ControlAction.ChangeVoters(int group, Set<String> voterIds) -> {
        if (isLeader(node, group)) {
          getGroup(group).startChange(voterIds, nowMs + random.nextInt(200, 4000));
        }
      }
      case ControlAction.ConfirmMove(int group, Set<String> voterIds, long moveCount) -> {
        if (isLeader(node, group)
            && !getGroup(group).isChanging()
            && getGroup(group).voterIds.equals(voterIds)) {
          submitCommand(
              MetadataCommand.newBuilder()
                  .setFinishMove(FinishMove.newBuilder().setGroup(group).setMoveCount(moveCount))
                  .build(),
              random.nextInt(2000));
        }
      }
      case ControlAction.ProposeCommand(MetadataCommand command) -> {
        if (isLeader(node, Groups.METADATA)) {
          submitCommand(command, 0);
        }
      }
      default -> throw new IllegalStateException(node.id + ": unexpected action " + action);
    }
  }

  private boolean isLeader(ModelNode node, int group) {
    return node.id.equals(getGroup(group).leaderId);
  }

  private void startElection(int group, String candidateId) {
    transferCount++;
    getGroup(group).startElection(candidateId, nowMs);
  }

  private void submitCommand(MetadataCommand command, int delayMs) {
    pendingCommands.add(new PendingCommand(command, nowMs + delayMs));
  }

  private Member createMember(int index) {
    return Member.newBuilder()
        .setId("n" + index)
        .setFeatureVersion(FeatureVersions.LATEST)
        .setZone(zoneCount == 0 ? "" : "z" + index % zoneCount)
        .build();
  }
}
