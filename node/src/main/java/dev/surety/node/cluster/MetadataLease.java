package dev.surety.node.cluster;

import dev.surety.protocol.ClusterMetadata;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Bounds the age of a node's copy of the metadata, without the group's leader. Thread-safe. */
final class MetadataLease {
  static final long DURATION_NS = TimeUnit.SECONDS.toNanos(3);

  private final String nodeId;
  private final Map<String, Long> confirmedNsByPeer = new ConcurrentHashMap<>();

  MetadataLease(String nodeId) {
    this.nodeId = nodeId;
  }

  /** The copy has whatever {@code peerId} knew when it answered a request from {@code sentNs}. */
  void recordConfirmation(String peerId, long sentNs) {
    confirmedNsByPeer.merge(peerId, sentNs, Math::max);
  }

  /**
   * A majority of the group's voters includes one that stored each change. A majority of all
   * members need not.
   */
  boolean isValid(ClusterMetadata copy, long nowNs) {
    List<String> ids = copy.getMetadataGroup().getReplicaIdsList();
    int count = 0;
    for (String id : ids) {
      Long confirmedNs = confirmedNsByPeer.get(id);
      if (id.equals(nodeId) || (confirmedNs != null && nowNs - confirmedNs < DURATION_NS)) {
        count++;
      }
    }
    return count > ids.size() / 2;
  }
}
