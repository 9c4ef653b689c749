package dev.surety.node.cluster;

import dev.surety.connectors.ConfigurationFile;
import dev.surety.core.control.ControllerOptions;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.Member;
import dev.surety.protocol.RestoreSource;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How a node creates or joins its cluster.
 *
 * @param member this node
 * @param peerAddresses HOST:PORT by node id, this node included; empty for a node that runs alone
 * @param partitionCount of a new cluster; null for the default
 * @param replicaCount of a new cluster; 0 for the default
 * @param configurationFile null without a file
 * @param survivorIds the nodes of a forced recovery; empty in a normal start
 * @param replaceAfter how long a member is unreachable before its replicas are rebuilt elsewhere
 * @param restoreSource the archive from which a new cluster is created; null for an empty one
 * @param memberFiles see {@link MemberFile}
 */
public record ClusterOptions(
    Member member,
    SortedMap<String, String> peerAddresses,
    @Nullable Integer partitionCount,
    int replicaCount,
    @Nullable ConfigurationFile configurationFile,
    List<String> survivorIds,
    Duration replaceAfter,
    @Nullable RestoreSource restoreSource,
    List<Path> memberFiles) {
  public ClusterOptions {
    member = member.toBuilder().setFeatureVersion(FeatureVersions.LATEST).build();
  }

  public String getNodeId() {
    return member.getId();
  }

  /** Returns the ids of this node and its listed peers, in the same order on every node. */
  public List<String> listInitialIds() {
    return peerAddresses.isEmpty() ? List.of(getNodeId()) : List.copyOf(peerAddresses.keySet());
  }

  public ControllerOptions createControllerOptions() {
    CreateCluster creation =
        CreateCluster.newBuilder()
            .setClusterId(UUID.randomUUID().toString())
            .setPartitionCount(Objects.requireNonNullElse(partitionCount, 0))
            .setReplicaCount(replicaCount)
            .addAllProviders(configurationFile == null ? List.of() : configurationFile.providers())
            .build();
    return new ControllerOptions(
        getNodeId(), List.copyOf(peerAddresses.keySet()), creation, replaceAfter);
  }

  public boolean isForcedRecovery() {
    return !survivorIds.isEmpty();
  }
}
