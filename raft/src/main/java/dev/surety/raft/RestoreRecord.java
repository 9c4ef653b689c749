package dev.surety.raft;

import dev.surety.raft.proto.LogPosition;
import java.util.List;
import java.util.Map;

/**
 * The restores that a cluster has committed, as far as this node has stored them.
 *
 * @param recordingGroupId the group that commits restores, and therefore cannot wait for one
 * @param recoveryCount grows with each restore and forced recovery
 * @param diskIds by node id, the disk with which the node last took part in a restore
 * @param placedIds by group id, the nodes that hold a replica or are about to
 * @param voterChanges by group id, the present {@link KnownVoters#committed}, which a restore
 *     resets
 * @param startIds by node id, the last start that was recorded because most voters of a group could
 *     not prove that their disks are current.
 */
public record RestoreRecord(
    String recordingGroupId,
    int recoveryCount,
    Map<String, Long> diskIds,
    Map<String, List<String>> placedIds,
    Map<String, LogPosition> voterChanges,
    Map<String, Long> startIds) {
  public static final RestoreRecord NONE =
      new RestoreRecord("", 0, Map.of(), Map.of(), Map.of(), Map.of());
}
