package dev.surety.node.http.stream;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.core.metadata.PurgeRounds;
import dev.surety.node.archive.ArchiveStatus;
import dev.surety.node.http.Json;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Erasure;
import dev.surety.protocol.ErasureIds;
import dev.surety.protocol.NodeStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/**
 * How far an erased stream's bytes have left the nodes and the archive.
 *
 * @param archiveExpiryMs 0 unless the archive has such bytes
 */
record ErasureStatus(
    Erasure erasure,
    int partition,
    List<String> pendingNodeIds,
    ArchiveState archiveState,
    long archiveExpiryMs) {
  enum ArchiveState {
    /** No archive is enabled. */
    NONE,
    /** The archive is not known to list the erasure. */
    UNRECORDED,
    RETAINED,
    REMOVED
  }

  /** A node that is unreachable has reported nothing, so it is pending. */
  static ErasureStatus describeErasure(
      Erasure erasure, ClusterMetadata metadata, List<NodeStatus> nodes, long nowMs) {
    int partition = ErasureIds.getPartition(erasure.getId(), metadata.getPartitionsCount());
    long generation = erasure.getPurgeGeneration();
    List<String> pendingNodeIds =
        nodes.stream()
            .filter(
                node ->
                    generation == 0
                        || node.getPurged().getGenerationsOrDefault(partition, 0) < generation)
            .map(NodeStatus::getNodeId)
            .toList();
    if (!metadata.hasArchive()) {
      return new ErasureStatus(erasure, partition, pendingNodeIds, ArchiveState.NONE, 0);
    }
    ArchiveSettings settings = metadata.getArchive();
    if (PurgeRounds.isRemoved(settings, partition, generation)) {
      return new ErasureStatus(erasure, partition, pendingNodeIds, ArchiveState.REMOVED, 0);
    }
    boolean isListed =
        ArchiveStatus.mergeStatuses(metadata, nodes).getProgress(partition).getErasureCount()
            >= erasure.getNumber();
    return new ErasureStatus(
        erasure,
        partition,
        pendingNodeIds,
        isListed ? ArchiveState.RETAINED : ArchiveState.UNRECORDED,
        PurgeRounds.getExpiryMs(settings, partition, generation, nowMs));
  }

  void writeFields(JsonGenerator json) throws IOException {
    String state = pendingNodeIds.isEmpty() ? "complete" : "purging";
    json.writeStringField("erasure_id", ErasureIds.formatId(erasure.getId()));
    Json.writeTime(json, "erased_at", erasure.getErasedAtMs());
    json.writeStringField("operator", erasure.getOperator());
    json.writeNumberField("partition", partition);
    json.writeStringField("state", erasure.getPurgeGeneration() == 0 ? "deleting" : state);
    json.writeNumberField("record_count", erasure.getRecordCount());
    json.writeNumberField("deleted_key_count", erasure.getDeletedKeyCount());
    Json.writeStrings(json, "pending_nodes", pendingNodeIds);
    json.writeStringField("archive_state", archiveState.name().toLowerCase(Locale.ROOT));
    Json.writeTime(json, "archive_expires_at", archiveExpiryMs);
  }
}
