package dev.surety.node.archive;

import dev.surety.archive.ErasureLists;
import dev.surety.archive.proto.Base;
import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.PurgeRounds;
import dev.surety.node.Replica;
import dev.surety.node.partition.PurgedReplica;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.Erasure;
import dev.surety.protocol.ErasurePage;
import dev.surety.protocol.GroupProgress;
import dev.surety.protocol.ReplicaStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;

/**
 * Adds a partition's erasures to the archive's lists, and tells when its base snapshots are free of
 * them. Serves one {@link GroupUploader}, and belongs to the archive's thread.
 */
final class ErasureUploader {
  private static final int MAX_LIST_SIZE = 1024;

  private final int group;
  private final Replica replica;
  private final BackgroundTask<Long> listTask;
  private ReplicaStatus status = ReplicaStatus.getDefaultInstance();

  /** Negative until the lists are read. */
  private long listedCount = -1;

  /** The archived index at the last attempt. An erasure is listed only after its entry. */
  private long listedIndex = -1;

  /** The replica's status when its newest rewrite that awaits the archive was first seen. */
  private ReplicaStatus awaitedRewrite = ReplicaStatus.getDefaultInstance();

  private long rewrittenGeneration;
  private Base base = Base.getDefaultInstance();
  private long archivedPurgeNumber;

  ErasureUploader(int group, Replica replica, ExecutorService executor) {
    this.group = group;
    this.replica = replica;
    listTask = new BackgroundTask<>(executor, "list the erasures of " + Groups.getName(group));
  }

  void runPending(ArchiveSession session, ReplicaStatus current, long archivedIndex) {
    status = current;
    // A log object that follows a round's bases would outlast the round.
    if (archivedIndex >= awaitedRewrite.getAppliedIndex()) {
      rewrittenGeneration = awaitedRewrite.getRewrittenGeneration();
      if (current.getRewrittenGeneration() > rewrittenGeneration) {
        awaitedRewrite = current;
      }
    }
    if (archivedIndex + session.getIndexOffset(group) >= base.getIndex()) {
      archivedPurgeNumber = base.getPurgeNumber();
    }
    if (current.getErasedCount() > Math.max(0, listedCount)
        && (listTask.isRunning() || listTask.getFailure() != null || archivedIndex > listedIndex)
        && replica instanceof PurgedReplica partition) {
      long knownCount = listedCount;
      if (!listTask.isRunning()) {
        listedIndex = archivedIndex;
      }
      Long count =
          listTask.pollResult(() -> addLists(session, partition, knownCount, archivedIndex));
      listedCount = count == null ? listedCount : count;
    }
  }

  void recordBase(Base newest) {
    base = newest;
  }

  /** Whether a base of the replica would have no data that a round of purges has to remove. */
  boolean isRewritten(ArchiveSettings settings) {
    return status.getRewrittenGeneration() >= PurgeRounds.getRequiredGeneration(settings, group);
  }

  /** Returns the purge number for a base that is taken now. */
  long getPurgeNumber(ArchiveSettings settings) {
    return isRewritten(settings) ? PurgeRounds.getLastRound(settings).getNumber() : 0;
  }

  /** The retention deletes no base for another at the same index. */
  boolean isBaseDue(ArchiveSettings settings) {
    return base.getPurgeNumber() < getPurgeNumber(settings)
        && (group == Groups.METADATA || status.getAppliedIndex() > base.getIndex());
  }

  GroupProgress.Builder describeProgress() {
    return GroupProgress.newBuilder()
        .setErasureCount(Math.max(0, listedCount))
        .setRewrittenGeneration(rewrittenGeneration)
        .setPurgeNumber(archivedPurgeNumber);
  }

  String getError() {
    return listTask.getError();
  }

  void stopUploads() {
    listTask.cancelWork();
  }

  /**
   * Returns how many erasures the lists have then. Disk images may continue the history without an
   * entry that is not archived, and would give its number to another erasure.
   */
  private long addLists(
      ArchiveSession session, PurgedReplica partition, long knownCount, long archivedIndex)
      throws IOException, InterruptedException, ExecutionException {
    ErasureLists lists = session.getArchive().getErasureLists();
    long count = knownCount < 0 ? lists.readLastNumber(session.getHistory(), group) : knownCount;
    while (true) {
      List<Erasure> erasures =
          partition.listErasures(count + 1, MAX_LIST_SIZE).get().stream()
              .takeWhile(erasure -> erasure.getEntryIndex() <= archivedIndex)
              .toList();
      if (erasures.isEmpty()) {
        return count;
      }
      count += erasures.size();
      ErasurePage page = ErasurePage.newBuilder().addAllErasures(erasures).build();
      lists.addList(session.getHistory(), group, count, page.toByteString());
    }
  }
}
