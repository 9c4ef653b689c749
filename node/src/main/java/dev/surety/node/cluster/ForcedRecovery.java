package dev.surety.node.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.RecordRecovery;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts every group from the survivors that an operator named. The metadata group goes first and
 * commits the new recovery count with every provider paused; only then are the partitions opened.
 */
record ForcedRecovery(
    ClusterOptions options,
    Path markerFile,
    ClusterView view,
    MetadataCopy copy,
    MetadataClient metadata,
    ReplicaSet replicas) {
  private static final Logger LOG = LoggerFactory.getLogger(ForcedRecovery.class);
  private static final String STARTED = "started\n";
  private static final String FINISHED = "finished\n";

  /** Refuses to repeat a finished recovery, and to start normally from half of one. */
  static void checkMarker(Path markerFile, boolean forced) throws IOException {
    if (!Files.exists(markerFile)) {
      return;
    }
    boolean finished = isFinished(markerFile);
    if (forced && finished) {
      throw new IOException("The forced recovery is finished; start without --force-recovery");
    }
    if (!forced && !finished) {
      throw new IOException(
          "A forced recovery was interrupted; start every survivor with --force-recovery again");
    }
    if (finished) {
      Files.delete(markerFile);
    }
  }

  /**
   * Returns whether a node with a given recovery count may adopt a higher one. A survivor may,
   * until its recovery is finished, unless another started with a higher count, from a recovery
   * that this node never began.
   */
  static IntPredicate createJoinCheck(ClusterOptions options, Path markerFile, ClusterView view) {
    boolean interrupted = Files.exists(markerFile);
    return ownCount ->
        options.isForcedRecovery()
            && !isFinished(markerFile)
            && (interrupted
                || view.listReachable().stream()
                    .allMatch(node -> node.getRecoveringFromCount() <= ownCount));
  }

  private static boolean isFinished(Path markerFile) {
    try {
      return Files.exists(markerFile) && Files.readString(markerFile).equals(FINISHED);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes the next step. Returns what the node waits for, or null once the recovery is done. */
  @Nullable String advanceRecovery() throws IOException {
    int recoveryCount = 0;
    for (String id : options.survivorIds()) {
      NodeStatus survivor = view.getStatus(id);
      if (survivor == null || !survivor.hasRecoveringFromCount()) {
        return "The forced recovery waits for node '" + id + "' to start with --force-recovery";
      }
      if (survivor.getMetadataVersion() > copy.get().getVersion()) {
        return "The forced recovery fetches the metadata from node '" + id + "'";
      }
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
    MetadataCommand command = createCommand(current, recoveryCount);
    if (!Files.exists(markerFile)) {
      DurableFiles.writeFile(markerFile, STARTED.getBytes(UTF_8));
    }
    ClusterMetadata planned = MetadataRules.applyCommand(current, command).getMetadata();
    replicas.forceReplicas(planned, List.of(Groups.METADATA));
    if (current.getConfiguration().getRecoveryCount() < recoveryCount) {
      metadata.submitCommand(command).join();
      return "The forced recovery waits for the metadata group";
    }
    replicas.forceReplicas(current, Groups.listGroups(current));
    DurableFiles.writeFile(markerFile, FINISHED.getBytes(UTF_8));
    LOG.atWarn()
        .addKeyValue("recovery_count", recoveryCount)
        .log("Forced recovery finished; every provider is paused until an operator resumes it");
    return null;
  }

  private MetadataCommand createCommand(ClusterMetadata current, int recoveryCount) {
    return MetadataCommand.newBuilder()
        .setRecordRecovery(
            RecordRecovery.newBuilder()
                .setRecoveryCount(recoveryCount)
                .addAllSurvivorIds(options.survivorIds())
                .setNewestMetadata(current))
        .build();
  }
}
