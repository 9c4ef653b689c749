package dev.surety.node.archive;

import dev.surety.archive.Archive;
import dev.surety.archive.proto.History;
import dev.surety.core.metadata.ArchiveRules;
import dev.surety.core.metadata.Groups;
import dev.surety.node.MetadataService;
import dev.surety.protocol.AdvanceArchive;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metadata leader's steps: it creates the history, starts the barrier once every group can be
 * restored, and deletes what has expired. Belongs to the archive's thread.
 */
final class ArchiveController {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveController.class);
  private static final Duration MAX_DELETION_INTERVAL = Duration.ofMinutes(10);

  private final Archive archive;
  private final MetadataService metadata;
  private final BackgroundTask<History> historyTask;
  private final BackgroundTask<Long> deletionTask;
  private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);
  private long nextDeletionMs;

  ArchiveController(Archive archive, MetadataService metadata, ExecutorService executor) {
    this.archive = archive;
    this.metadata = metadata;
    historyTask = new BackgroundTask<>(executor, "start the archive");
    deletionTask = new BackgroundTask<>(executor, "delete expired objects");
  }

  /**
   * @param history null until this node has joined it
   */
  void runPending(ArchiveStatus status, @Nullable History history, long nowMs) {
    ArchiveSettings settings = status.metadata().getArchive();
    ClusterConfiguration configuration = status.metadata().getConfiguration();
    AdvanceArchive.Builder step = AdvanceArchive.newBuilder().setRequestId(settings.getRequestId());
    if (!submission.isDone()) {
      return;
    }
    if (settings.getHistoryNumber() == 0) {
      History started = historyTask.pollResult(() -> startHistory(status.metadata()));
      if (started != null) {
        submitStep(step.setHistoryNumber(started.getNumber()));
      }
    } else if (!configuration.getArchive().getBarrier()) {
      if (status.holdsForAllGroups(group -> group.getArchivedIndex() > 0)) {
        submitStep(step.setStartBarrier(true));
      }
    } else if (ArchiveRules.hasUncheckedStart(status.metadata())
        || settings.getExactFromMs() == 0) {
      if (status.holdsForAllGroups(
          group -> group.getArchivedVersion() >= configuration.getVersion())) {
        submitStep(
            ArchiveRules.hasUncheckedStart(status.metadata())
                ? step.setCheckedStartCount(configuration.getUnprovedStartCount())
                : step.setExactFromMs(nowMs));
      }
    } else if (history != null && nowMs >= nextDeletionMs) {
      deleteExpired(history, settings.getRetentionMs(), nowMs);
    }
  }

  String getError() {
    return historyTask.getError() + deletionTask.getError();
  }

  void stopTasks() {
    historyTask.cancelWork();
    deletionTask.cancelWork();
  }

  /** A start fences the newest history, so it must not be for settings that were replaced. */
  private History startHistory(ClusterMetadata known)
      throws IOException, InterruptedException, ExecutionException {
    String requestId = known.getArchive().getRequestId();
    ClusterMetadata current = metadata.readCurrentMetadata().get().getMetadata();
    if (!current.getArchive().getRequestId().equals(requestId)) {
      throw new IOException("the metadata group has not confirmed the archive's settings");
    }
    return archive.startHistory(
        known.getConfiguration().getClusterId(), Groups.listGroups(known), requestId);
  }

  private void deleteExpired(History history, long retentionMs, long nowMs) {
    Long count =
        deletionTask.pollResult(
            () -> archive.deleteExpired(history, Instant.ofEpochMilli(nowMs - retentionMs)));
    if (!deletionTask.isRunning()) {
      nextDeletionMs = nowMs + Math.min(retentionMs, MAX_DELETION_INTERVAL.toMillis());
    }
    if (count != null && count > 0) {
      LOG.atInfo().addKeyValue("count", count).log("Deleted expired objects of the archive");
    }
  }

  private void submitStep(AdvanceArchive.Builder step) {
    submission =
        metadata.submitCommand(MetadataCommand.newBuilder().setAdvanceArchive(step).build());
  }
}
