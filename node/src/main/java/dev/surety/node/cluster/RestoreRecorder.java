package dev.surety.node.cluster;

import dev.surety.core.metadata.Groups;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.RecordRestore;
import dev.surety.raft.RaftNode;
import dev.surety.raft.RestoreRecord;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the restores that the disk checks call for, and tells them which are committed. */
final class RestoreRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreRecorder.class);

  private final RaftNode raft;
  private final MetadataClient metadata;
  private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);

  RestoreRecorder(RaftNode raft, MetadataClient metadata) {
    this.raft = raft;
    this.metadata = metadata;
    applyMetadata(ClusterMetadata.getDefaultInstance());
  }

  /** Requires that {@code stored} is durable, and was offered to this node's partitions. */
  void applyMetadata(ClusterMetadata stored) {
    raft.setRestoreRecord(
        new RestoreRecord(
            Groups.getName(Groups.METADATA),
            stored.getConfiguration().getRecoveryCount(),
            stored.getRestoredDiskIdsMap()));
    int voterCount = stored.getMetadataGroup().getReplicaIdsCount();
    if (voterCount > 1) {
      raft.getDiskIdentity().recordVoterCount(voterCount);
    }
  }

  /** Called on the supervisor thread. Does not block. */
  void submitRestores() {
    Map<String, Long> diskIds = raft.getUnrecordedRestores();
    if (diskIds.isEmpty() || !submission.isDone()) {
      return;
    }
    RecordRestore.Builder command =
        RecordRestore.newBuilder().putAllDiskIds(diskIds).setNewestMetadata(metadata.getMetadata());
    submission =
        metadata
            .submitCommand(MetadataCommand.newBuilder().setRecordRestore(command).build())
            .thenAccept(
                response -> {
                  if (response.hasMetadata()) {
                    LOG.atWarn()
                        .addKeyValue("nodes", String.join(",", diskIds.keySet()))
                        .log(
                            "The cluster was restored from copies; every provider is paused until an operator resumes it");
                  }
                });
  }
}
