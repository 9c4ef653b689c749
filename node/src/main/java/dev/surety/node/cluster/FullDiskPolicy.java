package dev.surety.node.cluster;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.NodeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Decides which partitions take no appends. A minority of full disks stops nothing. */
public final class FullDiskPolicy {
  private FullDiskPolicy() {}

  /** Returns the refusal of each partition that could commit only with the help of a full disk. */
  public static Map<Integer, String> findAppendRefusals(
      ClusterMetadata metadata, ClusterView view) {
    Map<Integer, String> refusals = new HashMap<>();
    for (int partition = 0; partition < metadata.getPartitionsCount(); partition++) {
      List<String> replicaIds = metadata.getPartitions(partition).getReplicaIdsList();
      List<NodeStatus> reachable =
          replicaIds.stream().map(view::getStatus).filter(Objects::nonNull).toList();
      List<String> fullIds =
          reachable.stream().filter(NodeStatus::getDiskFull).map(NodeStatus::getNodeId).toList();
      if (!fullIds.isEmpty() && reachable.size() - fullIds.size() <= replicaIds.size() / 2) {
        refusals.put(
            partition,
            "The disk is full on %s, so partition %d takes no appends until there is space"
                .formatted(String.join(", ", fullIds), partition));
      }
    }
    return refusals;
  }
}
