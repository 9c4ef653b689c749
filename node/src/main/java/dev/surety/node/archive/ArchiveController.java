package dev.surety.node.archive;

import dev.surety.archive.Archive;
import dev.surety.archive.proto.History;
import dev.surety.core.metadata.ArchiveRules;
import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.PurgeRounds;
import dev.surety.core.metadata.RecoveryHistory;
import dev.surety.node.MetadataService;
import dev.surety.protocol.AdvanceArchive;
import dev.surety.protocol.ArchivePurge;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.GroupProgress;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.Rule;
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

  /**
   * After a reboot, {@link LogCheck} needs an archived entry that is still in the log. The busy
   * partitions of the same node would expire the last one of an idle metadata group.
   */
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(10);

  /** An idle group is uploaded each second. */
  private static final long STALL_LAG_MS = 2_000;

  /** The same while no request has failed yet, as with a store that hangs. */
  private static final long SILENT_STALL_LAG_MS = 10_000;

  private final Archive archive;
  private final MetadataService metadata;
  private final ArchiveClock dates;
  private final BackgroundTask<History> historyTask;
  private final BackgroundTask<Long> deletionTask;
  private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);
  private long lastDeletionMs;
  private long lastHeartbeatNs = System.nanoTime();

  ArchiveController(
      Archive archive, MetadataService metadata, ExecutorService executor, ArchiveClock dates) {
    this.dates = dates;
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
    if (System.nanoTime() - lastHeartbeatNs >= HEARTBEAT_INTERVAL.toNanos()) {
      lastHeartbeatNs = System.nanoTime();
      var _ = metadata.readCurrentMetadata(); // It commits an entry that changes nothing.
    }
    boolean isStalled = isStalled(status, settings.getStalled());
    if (isStalled != settings.getStalled()
        && Rule.RECORDED_STALLS.holdsAt(configuration.getFeatureVersion())) {
      submitStep(step.setStalled(isStalled));
    } else if (settings.getHistoryNumber() == 0) {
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
      } else if (Math.abs(nowMs - lastDeletionMs) >= PurgeRounds.getDeletionIntervalMs(settings)
          || deletionTask.isRunning()) {
        deleteExpired(history, settings, nowMs);
      }
    }
  }

  /** A stall ends only when every group has caught up, so that it outlasts a change of leader. */
  private static boolean isStalled(ArchiveStatus status, boolean wasStalled) {
    long lagMs =
        status.groups().values().stream().mapToLong(GroupProgress::getLagMs).max().orElse(0);
    if (wasStalled) {
      return lagMs >= STALL_LAG_MS
          || !status.holdsForAllGroups(group -> group.getArchivedIndex() > 0);
    }
    return status.metadata().getConfiguration().getArchive().getBarrier()
        && lagMs >= (status.errors().isEmpty() ? SILENT_STALL_LAG_MS : STALL_LAG_MS);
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
    // As between diverged recoveries, the later one is the operator's last decision.
    return archive.startHistory(
        known.getConfiguration().getClusterId(),
        Groups.listGroups(known),
        requestId,
        restore -> restore.getCreationTimeMs() <= RecoveryHistory.getLastTimeMs(known));
  }

  private void deleteExpired(History history, ArchiveSettings settings, long nowMs) {
    Long purgeNumber = deletionTask.pollResult(() -> deleteObjects(history, settings));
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
  private long deleteObjects(History history, ArchiveSettings settings) throws IOException {
    long count =
        archive.deleteExpired(
            history, Instant.ofEpochMilli(dates.getEarliestMs() - settings.getRetentionMs()));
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
