package dev.surety.node.cluster;

import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.PlacementPolicy;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.NodeStatus;
import dev.surety.raft.KnownVoters;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Gets a starting node the cluster's metadata: from its disk, from a peer, or by creating it. */
record ClusterJoin(
    ClusterOptions options,
    ClusterView view,
    MetadataClient metadata,
    ReplicaSet replicas,
    SoleReplicaCheck soleReplicas) {
  private static final int MIN_DEFAULT_PARTITION_COUNT = 12;
  private static final int DEFAULT_PARTITIONS_PER_NODE = 4;

  /** Takes the next step. Returns what the node waits for, or null if it may open its replicas. */
  @Nullable String advanceJoin(Duration uptime) throws IOException {
    ClusterMetadata current = metadata.getMetadata();
    if (current.getVersion() == 0) {
      return createCluster();
    }
    Integer partitionCount = options.partitionCount();
    if (partitionCount != null && partitionCount != current.getPartitionsCount()) {
      throw new IllegalStateException(
          "--partitions is %d, but the cluster was created with %d and the count cannot change"
              .formatted(partitionCount, current.getPartitionsCount()));
    }
    if (options.peerAddresses().isEmpty() && current.getMembersCount() > 1) {
      throw new IllegalStateException(
          "The data directory is of a cluster of %d nodes, so --peers is required"
              .formatted(current.getMembersCount()));
    }
    String conflict = checkMembership(current);
    return conflict != null ? conflict : soleReplicas.advanceCheck(current, uptime);
  }

  static String describeFetch(String nodeId) {
    return "Fetching the cluster's metadata from node '" + nodeId + "'";
  }

  /** Throws if this node does not belong. Returns a doubt about it that is not decided, or null. */
  @Nullable String checkMembership(ClusterMetadata current) {
    if (current.getRemovedMemberIdsList().contains(options.getNodeId())) {
      throw new IllegalStateException(
          "Node '%s' was removed from the cluster; join with a new id and an empty data directory"
              .formatted(options.getNodeId()));
    }
    String clusterId = current.getConfiguration().getClusterId();
    List<NodeStatus> peers =
        options.listInitialIds().stream()
            .filter(id -> !id.equals(options.getNodeId()))
            .map(view::getStatus)
            .filter(Objects::nonNull)
            .filter(peer -> !peer.getClusterId().isEmpty())
            .toList();
    List<NodeStatus> foreign =
        peers.stream().filter(peer -> !peer.getClusterId().equals(clusterId)).toList();
    if (foreign.isEmpty() || foreign.size() <= peers.size() - foreign.size()) {
      return null;
    }
    String conflict =
        "The data directory belongs to cluster %s, but node '%s' belongs to cluster %s"
            .formatted(
                clusterId, foreign.getFirst().getNodeId(), foreign.getFirst().getClusterId());
    if (foreign.size() * 2 > options.listInitialIds().size()) {
      throw new IllegalStateException(conflict);
    }
    return conflict;
  }

  /** A cluster is created only once every listed node has said that it knows of none. */
  private @Nullable String createCluster() {
    List<String> ids = options.listInitialIds();
    List<String> voterIds = ids.subList(0, Math.min(ids.size(), PlacementPolicy.REPLICA_COUNT));
    CreateCluster.Builder command = CreateCluster.newBuilder();
    for (String id : ids) {
      NodeStatus status = view.getStatus(id);
      if (status == null) {
        return "This node has no data, and waits to hear from node '%s' whether the cluster exists"
            .formatted(id);
      }
      if (status.getMetadataVersion() > 0) {
        return describeFetch(id);
      }
      command.addMembers(status.getMember());
    }
    if (voterIds.contains(options.getNodeId())) {
      replicas.openReplica(Groups.METADATA, KnownVoters.of(voterIds), /* forced= */ false);
    }
    if (metadata.getLeaderTerm() > 0) {
      int defaultCount =
          Math.max(MIN_DEFAULT_PARTITION_COUNT, DEFAULT_PARTITIONS_PER_NODE * ids.size());
      command
          .setClusterId(UUID.randomUUID().toString())
          .setPartitionCount(Objects.requireNonNullElse(options.partitionCount(), defaultCount))
          .addAllMetadataVoterIds(voterIds)
          .addAllProviders(Objects.requireNonNullElse(options.providers(), List.of()));
      metadata.submitCommand(MetadataCommand.newBuilder().setCreateCluster(command).build()).join();
    }
    return "Creating the cluster with the nodes " + ids;
  }
}
