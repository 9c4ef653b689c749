package dev.surety.core.control;

import dev.surety.core.control.ControlAction.DelayJoin;
import dev.surety.core.control.ControlAction.StopNode;
import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.ReplicaCounts;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.List;

/** Decides whether a starting node creates a cluster, joins one, waits or stops. */
record JoinPolicy(ControllerOptions options) {
  private static final int MIN_DEFAULT_PARTITION_COUNT = 12;
  private static final int DEFAULT_PARTITIONS_PER_NODE = 4;

  /** Returns no action once the node may open its replicas. */
  List<ControlAction> planJoin(ClusterMetadata metadata, ObservedStatus observed) {
    if (metadata.getVersion() == 0) {
      return planCreation(observed);
    }
    int partitionCount = options.creation().getPartitionCount();
    if (partitionCount != 0 && partitionCount != metadata.getPartitionsCount()) {
      return List.of(
          new StopNode(
              "--partitions is %d, but the cluster was created with %d and the count cannot change"
                  .formatted(partitionCount, metadata.getPartitionsCount())));
    }
    if (options.peerIds().isEmpty() && metadata.getMembersCount() > 1) {
      return List.of(
          new StopNode(
              "The data directory is of a cluster of %d nodes, so --peers is required"
                  .formatted(metadata.getMembersCount())));
    }
    return checkMembership(metadata, observed);
  }

  List<ControlAction> checkMembership(ClusterMetadata metadata, ObservedStatus observed) {
    if (metadata.getRemovedMemberIdsList().contains(options.nodeId())) {
      return List.of(
          new StopNode(
              "Node '%s' was removed from the cluster; join with a new id and an empty data directory"
                  .formatted(options.nodeId())));
    }
    String clusterId = metadata.getConfiguration().getClusterId();
    List<NodeStatus> peers =
        observed.listOtherNodes(options.nodeId()).stream()
            .filter(
                peer ->
                    options.peerIds().contains(peer.getNodeId()) && !peer.getClusterId().isEmpty())
            .toList();
    List<NodeStatus> foreign =
        peers.stream().filter(peer -> !peer.getClusterId().equals(clusterId)).toList();
    if (foreign.size() <= peers.size() - foreign.size()) {
      return List.of();
    }
    String conflict =
        "The data directory belongs to cluster %s, but node '%s' belongs to cluster %s"
            .formatted(
                clusterId, foreign.getFirst().getNodeId(), foreign.getFirst().getClusterId());
    return List.of(
        foreign.size() * 2 > options.peerIds().size()
            ? new StopNode(conflict)
            : new DelayJoin(conflict));
  }

  /** A cluster is created only once every listed node and former member has reported none. */
  private List<ControlAction> planCreation(ObservedStatus observed) {
    for (NodeStatus peer : observed.listOtherNodes(options.nodeId())) {
      if (peer.getMetadataVersion() > 0) {
        NodeStatus own = observed.nodes().get(options.nodeId());
        return List.of(
            own != null && own.hasRestoreSource() && !options.peerIds().contains(peer.getNodeId())
                ? new DelayJoin(
                    "Node '%s', which --peers omits, still runs with the data of a cluster. To restore, stop it. To join that cluster, omit --restore-from"
                        .formatted(peer.getNodeId()))
                : DelayJoin.forFetch(peer.getNodeId()));
      }
    }
    List<String> ids = options.peerIds().isEmpty() ? List.of(options.nodeId()) : options.peerIds();
    int replicaCount = options.creation().getReplicaCount();
    List<String> voterIds =
        ids.subList(0, Math.min(ids.size(), ReplicaCounts.resolveCount(replicaCount)));
    CreateCluster.Builder command = options.creation().toBuilder().addAllMetadataVoterIds(voterIds);
    for (String id : ids) {
      NodeStatus status = observed.nodes().get(id);
      if (status == null) {
        return List.of(
            new DelayJoin(
                "This node has no data, and waits to hear from node '%s' whether the cluster exists"
                    .formatted(id)));
      }
      NodeStatus own = observed.nodes().getOrDefault(options.nodeId(), status);
      if (!status.getRestoreSource().equals(own.getRestoreSource())) {
        return List.of(
            new DelayJoin(
                "Node '%s' has another --restore-from, --restore-until or --test-copy; give every node the same"
                    .formatted(id)));
      }
      // A node of release 0.4.0 reports none.
      if (status.getRestorePeerIdsCount() > 0
          && !status.getRestorePeerIdsList().equals(own.getRestorePeerIdsList())) {
        return List.of(
            new DelayJoin(
                "Node '%s' has other nodes in --peers; for a restore, give every node the same complete list"
                    .formatted(id)));
      }
      if (ReplicaCounts.resolveCount(status.getInitialReplicaCount())
          != ReplicaCounts.resolveCount(replicaCount)) {
        return List.of(
            new DelayJoin(
                "Node '%s' has another --replicas; give every node the same".formatted(id)));
      }
      if (!own.hasRestoreSource()
          && !observed.nodes().keySet().containsAll(status.getUnlistedMemberIdsList())) {
        return List.of(
            new DelayJoin(
                ("This node has no data, and waits for the nodes %s, which were in a cluster with node '%s'."
                        + " If that cluster is lost for good, start with --restore-from, or delete the"
                        + " files surety-members-* in each --witness-directory and --member-directory, and restart")
                    .formatted(status.getUnlistedMemberIdsList(), id)));
      }
      command.addMembers(status.getMember());
    }
    if (replicaCount > ReplicaCounts.DEFAULT && ids.size() < replicaCount) {
      return List.of(
          new StopNode(
              "--replicas is %d, but the new cluster has %d nodes; list more in --peers"
                  .formatted(replicaCount, ids.size())));
    }
    if (command.getPartitionCount() == 0) {
      command.setPartitionCount(
          Math.max(MIN_DEFAULT_PARTITION_COUNT, DEFAULT_PARTITIONS_PER_NODE * ids.size()));
    }
    List<ControlAction> actions = new ArrayList<>();
    if (voterIds.contains(options.nodeId())) {
      actions.add(new ControlAction.OpenMetadataReplica(voterIds));
    }
    if (observed.isLeader(options.nodeId(), Groups.METADATA)) {
      actions.add(
          new ControlAction.ProposeCommand(
              MetadataCommand.newBuilder().setCreateCluster(command).build()));
    }
    actions.add(new DelayJoin("Creating the cluster with the nodes " + ids));
    return actions;
  }
}
