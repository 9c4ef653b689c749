package dev.surety.node.cluster;

import dev.surety.protocol.Member;
import dev.surety.protocol.ProviderDefinition;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How a node creates or joins its cluster.
 *
 * @param member this node
 * @param peerAddresses HOST:PORT by node id, this node included; empty for a node that runs alone
 * @param partitionCount of a new cluster; null for the default
 * @param providers the configuration file's, or null without a file
 * @param survivorIds the nodes of a forced recovery; empty in a normal start
 * @param replaceAfter how long a member is unreachable before its replicas are rebuilt elsewhere
 */
public record ClusterOptions(
    Member member,
    SortedMap<String, String> peerAddresses,
    @Nullable Integer partitionCount,
    @Nullable List<ProviderDefinition> providers,
    List<String> survivorIds,
    Duration replaceAfter) {
  public String getNodeId() {
    return member.getId();
  }

  /** Returns the ids of this node and its listed peers, in the same order on every node. */
  List<String> listInitialIds() {
    return peerAddresses.isEmpty() ? List.of(getNodeId()) : List.copyOf(peerAddresses.keySet());
  }

  boolean isForcedRecovery() {
    return !survivorIds.isEmpty();
  }
}
