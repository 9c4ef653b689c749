package dev.surety.node.recovery;

import dev.surety.core.metadata.RecoveryHistory;
import dev.surety.core.metadata.RestoreRules;
import dev.surety.node.cluster.ClusterOptions;
import dev.surety.node.cluster.ClusterView;
import dev.surety.node.cluster.MetadataCopy;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.Recovery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Refuses metadata with a restore or a forced recovery that went on without this data directory.
 *
 * @param isStored whether the directory has a replica of a group
 */
public record AdoptionCheck(
    ClusterOptions options,
    Path metadataFile,
    RecoveryMarker marker,
    ClusterView view,
    LongPredicate descendsFromDisk,
    Predicate<Integer> isStored)
    implements MetadataCopy.Check {
  @Override
  public void checkAdoption(ClusterMetadata own, ClusterMetadata next) throws IOException {
    if (own.getVersion() == 0) {
      return;
    }
    int forcedCount =
        RestoreRules.countForcedRecoveries(next) - RestoreRules.countForcedRecoveries(own);
    if (forcedCount > 0 && !isSurvivor(own, next, forcedCount)) {
      throw createRefusal("forced recovery");
    }
    if (RestoreRules.isDiskSuperseded(options.getNodeId(), own, next, descendsFromDisk)
        || RecoveryHistory.hasUnrecordedReplica(options.getNodeId(), own, next, isStored)) {
      throw createRefusal("restore");
    }
    if (forcedCount > 0) {
      // The others can commit the recovery before this node has taken its first step.
      marker.recordStart(next.getConfiguration().getRecoveryCount() - 1);
    }
  }

  private boolean isSurvivor(ClusterMetadata own, ClusterMetadata next, int forcedCount) {
    List<Recovery> listed =
        RecoveryHistory.listMissed(own, next).stream().filter(RecoveryHistory::isForced).toList();
    return options.isForcedRecovery()
        && listed.stream().allMatch(this::namesThisDisk)
        && (listed.size() == forcedCount || (forcedCount == 1 && isInUnlistedRecovery(own)));
  }

  private boolean namesThisDisk(Recovery recovery) {
    Long diskId = recovery.getSurvivorDiskIdsMap().get(options.getNodeId());
    return diskId != null && (diskId == 0 || descendsFromDisk.test(diskId));
  }

  /** A release without recovery ids lists no survivors, so their statuses have to show it. */
  private boolean isInUnlistedRecovery(ClusterMetadata own) {
    return !marker.isFinished()
        && options.survivorIds().stream()
            .allMatch(
                id -> {
                  NodeStatus status = view.getLastStatus(id);
                  return status != null
                      && status.hasRecoveringFromCount()
                      && status.getRecoveringFromCount()
                          <= own.getConfiguration().getRecoveryCount();
                });
  }

  private IllegalStateException createRefusal(String kind) {
    return new IllegalStateException(
        "The cluster went through a %s without the data in %s, which now has another history. %s"
            .formatted(kind, metadataFile.getParent(), MetadataCopy.HISTORY_CHOICE));
  }
}
