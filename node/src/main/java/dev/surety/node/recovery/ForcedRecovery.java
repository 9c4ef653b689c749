package dev.surety.node.recovery;

import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.node.cluster.ClusterOptions;
import dev.surety.node.cluster.ClusterView;
import dev.surety.node.cluster.MetadataClient;
import dev.surety.node.cluster.MetadataCopy;
import dev.surety.node.cluster.NodeHealth;
import dev.surety.node.cluster.ReplicaSet;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.RecordRecovery;
import dev.surety.protocol.Recovery;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.SurvivorDisk;
import dev.surety.raft.node.RaftNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts every group from the survivors that an operator named. The metadata group goes first and
 * commits the new recovery count with every provider paused; only then are the partitions opened.
 */
public record ForcedRecovery(
    ClusterOptions options,
    RecoveryMarker marker,
    RaftNode raft,
    NodeHealth health,
    ClusterView view,
    MetadataCopy copy,
    MetadataClient metadata,
    ReplicaSet replicas) {
  private static final Logger LOG = LoggerFactory.getLogger(ForcedRecovery.class);

  /** Describes the closed replicas, from which every survivor plans the recovery. */
  private SurvivorDisk readDisk() throws IOException {
    SurvivorDisk.Builder disk =
        SurvivorDisk.newBuilder().setDiskId(raft.getDiskIdentity().getMarker().getDiskId());
    for (int partition = 0;
        partition < copy.getAfterListeners().getPartitionsCount();
        partition++) {
      if (replicas.isStored(partition)) {
        disk.addStoredPartitions(partition);
      }
      long logIndex = raft.getStoredLogs().readLastIndex(Groups.getName(partition));
      disk.putLogIndexes(partition, logIndex);
      long stateIndex = replicas.readStateIndexBeyond(partition, logIndex);
      if (stateIndex > 0) {
        disk.putStateIndexes(partition, stateIndex);
      }
    }
    return disk.build();
  }

  /** Takes the next step. Returns what the node waits for, or null once its replicas are open. */
  public @Nullable String advanceRecovery() throws IOException {
    health.setRecoveryUnfinished(true);
    if (!health.hasSurvivorDisk() && copy.get().getVersion() > 0) {
      health.setSurvivorDisk(readDisk());
    }
    int recoveryCount = 0;
    Map<String, SurvivorDisk> disks = new HashMap<>();
    Map<String, Integer> featureVersions = new HashMap<>();
    for (String id : options.survivorIds()) {
      NodeStatus survivor = view.getStatus(id);
      if (survivor == null || !survivor.hasRecoveringFromCount()) {
        return "The forced recovery waits for node '" + id + "' to start with --force-recovery";
      }
      if (survivor.getMetadataVersion() > copy.get().getVersion()) {
        return "The forced recovery fetches the metadata from node '" + id + "'";
      }
      if (!view.matchRecoveries(copy.get()).test(id)) {
        return "The forced recovery waits for node '%s', whose data has another history of recoveries"
            .formatted(id);
      }
      if (copy.get().getVersion() > 0 && survivor.hasRecoveryId() && !survivor.hasSurvivorDisk()) {
        return "The forced recovery waits for node '" + id + "' to read its replicas";
      }
      disks.put(id, survivor.getSurvivorDisk());
      featureVersions.put(id, survivor.getMember().getFeatureVersion());
      recoveryCount = Math.max(recoveryCount, survivor.getRecoveringFromCount() + 1);
    }
    for (NodeStatus node : view.listReachable()) {
      if (node.getMetadataVersion() > 0
          && MetadataRules.getRecoveryCount(node.getMetadataVersion()) < recoveryCount
          && !options.survivorIds().contains(node.getNodeId())) {
        return "The forced recovery waits for node '%s' to stop, because it is not a survivor"
            .formatted(node.getNodeId());
      }
    }
    ClusterMetadata current = copy.getAfterListeners();
    if (current.getVersion() == 0) {
      throw new IOException("No survivor has any data of a cluster, so there is none to recover");
    }
    MetadataCommand command = createCommand(current, recoveryCount, disks, featureVersions);
    marker.recordStart(recoveryCount - 1);
    ClusterMetadata planned = MetadataRules.applyCommand(current, command).getMetadata();
    replicas.forceReplicas(planned, List.of(Groups.METADATA));
    if (current.getConfiguration().getRecoveryCount() < recoveryCount) {
      metadata.submitCommand(command).join();
      return "The forced recovery waits for the metadata group";
    }
    for (int partition = 0; partition < current.getPartitionsCount(); partition++) {
      // Such a log names voters that are gone, so it could never pass its check as a move's target.
      if (!Groups.includes(current.getPartitions(partition), options.getNodeId())
          && replicas.isStored(partition)) {
        replicas.discardClosedReplica(partition);
      }
    }
    replicas.forceReplicas(current, Groups.listGroups(current));
    logEmptyPartitions(current, disks);
    return null;
  }

  /**
   * Returns what the node waits for, or null once the recovery is finished. Until every survivor
   * has compared its logs with the others', each of them must be able to resume it.
   */
  public @Nullable String finishRecovery() throws IOException {
    if (!isInProgress()) {
      return null;
    }
    ClusterMetadata current = copy.get();
    for (int group : Groups.listGroups(current)) {
      for (String id : Groups.getPlacement(current, group).getReplicaIdsList()) {
        ReplicaStatus replica = view.findReplica(id, group);
        if (options.survivorIds().contains(id)
            && (replica == null || !replica.getQuarantineReason().isEmpty())) {
          return "The forced recovery waits for the replica of %s on node '%s'"
              .formatted(Groups.getName(group), id);
        }
      }
    }
    recordFinish(current);
    return null;
  }

  /**
   * Finishes an interrupted recovery if another survivor runs without --force-recovery. A disk that
   * has taken part can start so only after it has seen every survivor's replicas pass their check.
   */
  public void adoptFinish() throws IOException {
    ClusterMetadata current = copy.get();
    if (!isInProgress() || current.getRecoveriesCount() == 0) {
      return;
    }
    Recovery last = current.getRecoveriesList().getLast();
    Map<String, Long> diskIds = last.getSurvivorDiskIdsMap();
    boolean hasFinishedSurvivor =
        view.listReachable().stream()
            .filter(node -> node.getDiskId() != 0)
            .filter(node -> node.getDiskId() == diskIds.getOrDefault(node.getNodeId(), 0L))
            .filter(node -> view.matchRecoveries(current).test(node.getNodeId()))
            .anyMatch(node -> !node.hasRecoveringFromCount());
    if (hasFinishedSurvivor && last.getRecoveryCount() > marker.getStartCount()) {
      recordFinish(current);
    }
  }

  public boolean isInProgress() {
    return options.isForcedRecovery() && !marker.isFinished();
  }

  private void recordFinish(ClusterMetadata current) throws IOException {
    marker.recordFinish();
    health.setRecoveryUnfinished(false);
    LOG.atWarn()
        .addKeyValue("recovery_count", current.getConfiguration().getRecoveryCount())
        .log("Forced recovery finished; every provider is paused until an operator resumes it");
  }

  private static void logEmptyPartitions(ClusterMetadata current, Map<String, SurvivorDisk> disks) {
    Set<Integer> partitions = new TreeSet<>(Groups.listGroups(current));
    partitions.remove(Groups.METADATA);
    for (SurvivorDisk disk : disks.values()) {
      disk.getStoredPartitionsList().forEach(partitions::remove);
      partitions.removeAll(disk.getStateIndexesMap().keySet());
    }
    if (!partitions.isEmpty()) {
      LOG.atError()
          .addKeyValue("partitions", partitions)
          .log("No survivor reports any data of these partitions");
    }
  }

  private MetadataCommand createCommand(
      ClusterMetadata current,
      int recoveryCount,
      Map<String, SurvivorDisk> disks,
      Map<String, Integer> featureVersions) {
    return MetadataCommand.newBuilder()
        .setRecordRecovery(
            RecordRecovery.newBuilder()
                .setRecoveryCount(recoveryCount)
                .addAllSurvivorIds(options.survivorIds())
                .putAllSurvivorDisks(disks)
                .putAllFeatureVersions(featureVersions)
                .setNewestMetadata(current))
        .build();
  }
}
