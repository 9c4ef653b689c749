package dev.surety.node.http;

import dev.surety.core.metadata.Groups;
import dev.surety.node.MetadataService;
import dev.surety.node.StatusService;
import dev.surety.node.archive.ArchiveStatus;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.GroupProgress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Holds back the reply to a change of the metadata until no restore can lose the change. */
record ArchivedChanges(MetadataService metadata, StatusService status) {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  private static final Executor AFTER_POLL_INTERVAL =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

  CompletableFuture<ClusterMetadata> awaitArchived(ClusterMetadata changed) {
    return awaitArchived(changed, System.nanoTime() + TIMEOUT_NS);
  }

  private CompletableFuture<ClusterMetadata> awaitArchived(
      ClusterMetadata changed, long deadlineNs) {
    ClusterMetadata local = metadata.getMetadata();
    ClusterMetadata current = local.getVersion() > changed.getVersion() ? local : changed;
    if (!current.getConfiguration().getArchive().getBarrier()) {
      return CompletableFuture.completedFuture(changed);
    }
    return status
        .collectStatuses()
        .thenCompose(
            nodes -> {
              GroupProgress progress =
                  ArchiveStatus.mergeStatuses(current, nodes).getProgress(Groups.METADATA);
              if (progress.getArchivedVersion() >= changed.getVersion()) {
                return CompletableFuture.completedFuture(changed);
              }
              if (System.nanoTime() - deadlineNs >= 0) {
                throw new ApiException(
                    503,
                    "The change is in effect, but not in the archive yet, so a restore could lose"
                        + " it. Run `surety archive status`");
              }
              return CompletableFuture.completedFuture(changed)
                  .thenComposeAsync(_ -> awaitArchived(changed, deadlineNs), AFTER_POLL_INTERVAL);
            });
  }
}
