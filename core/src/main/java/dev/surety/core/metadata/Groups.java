package dev.surety.core.metadata;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Placement;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Numbers a cluster's Raft groups: the partitions by their index, and the metadata group. */
public final class Groups {
  public static final int METADATA = -1;

  private Groups() {}

  public static List<Integer> listGroups(ClusterMetadata metadata) {
    return IntStream.range(METADATA, metadata.getPartitionsCount()).boxed().toList();
  }

  public static String getName(int group) {
    return group == METADATA ? "metadata" : "partition-" + group;
  }

  /** The inverse of {@link #getName}. */
  public static int parseName(String name) {
    return name.equals(getName(METADATA))
        ? METADATA
        : Integer.parseInt(name.substring(name.indexOf('-') + 1));
  }

  public static Placement getPlacement(ClusterMetadata metadata, int group) {
    return group == METADATA ? metadata.getMetadataGroup() : metadata.getPartitions(group);
  }

  /** Whether {@code nodeId} holds a replica, or is about to. */
  public static boolean includes(Placement placement, String nodeId) {
    return placement.getReplicaIdsList().contains(nodeId)
        || placement.getTargetIdsList().contains(nodeId);
  }

  /** Returns the nodes for which {@link #includes} holds. */
  public static List<String> listHolderIds(Placement placement) {
    return Stream.concat(
            placement.getReplicaIdsList().stream(), placement.getTargetIdsList().stream())
        .distinct()
        .toList();
  }

  /** Returns the voters that the group has once its move, if any, is finished. */
  public static List<String> getFinalIds(Placement placement) {
    return isMoving(placement) ? placement.getTargetIdsList() : placement.getReplicaIdsList();
  }

  public static boolean isMoving(Placement placement) {
    return placement.getTargetIdsCount() > 0;
  }
}
