package dev.surety.node.archive;

import dev.surety.archive.Archive;
import dev.surety.archive.proto.History;
import dev.surety.core.metadata.ArchiveRules;
import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.PurgeRounds;
import dev.surety.node.MetadataService;
import dev.surety.protocol.AdvanceArchive;
import dev.surety.protocol.ArchivePurge;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import java.io.IOException;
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

  private final Archive archive;
  private final MetadataService metadata;
  private final BackgroundTask<History> historyTask;
  private final BackgroundTask<Long> deletionTask;
  private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);
  private long lastDeletionMs;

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
    } else if (history != null) {
      ArchivePurge purge = PurgeRounds.planStep(settings, status.getAllProgress(), nowMs);
      if (purge != null) {
        submitStep(step.setPurge(purge));
      } else if (nowMs - lastDeletionMs >= PurgeRounds.getDeletionIntervalMs(settings)
          || deletionTask.isRunning()) {
        deleteExpired(history, settings, nowMs);
      }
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

  private void deleteExpired(History history, ArchiveSettings settings, long nowMs) {
    Long purgeNumber = deletionTask.pollResult(() -> deleteObjects(history, settings, nowMs));
    if (!deletionTask.isRunning()) {
      lastDeletionMs = nowMs;
    }
    if (purgeNumber != null && purgeNumber > settings.getPurges().getFinished().getNumber()) {
      submitStep(
          AdvanceArchive.newBuilder()
              .setRequestId(settings.getRequestId())
              .setFinishedPurgeNumber(purgeNumber));
    }
  }

  /** Returns the last round of purges that has finished, or 0 if none is pending. */
  private long deleteObjects(History history, ArchiveSettings settings, long nowMs)
      throws IOException {
    long count =
        archive.deleteExpired(history, Instant.ofEpochMilli(nowMs - settings.getRetentionMs()));
    if (count > 0) {
      LOG.atInfo().addKeyValue("count", count).log("Deleted expired objects of the archive");
    }
    long purgeNumber =
        settings.getPurges().getPendingCount() == 0 ? 0 : archive.findPurgeNumber(history);
    if (purgeNumber > settings.getPurges().getFinished().getNumber()) {
      archive.deletePartialWrites();
    }
    return purgeNumber;
  }

  private void submitStep(AdvanceArchive.Builder step) {
    submission =
        metadata.submitCommand(MetadataCommand.newBuilder().setAdvanceArchive(step).build());
  }
}
