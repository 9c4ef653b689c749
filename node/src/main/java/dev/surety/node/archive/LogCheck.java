package dev.surety.node.archive;

import dev.surety.archive.Archive;
import dev.surety.archive.proto.Base;
import dev.surety.archive.proto.Batch;
import dev.surety.archive.proto.Cut;
import dev.surety.archive.proto.History;
import dev.surety.core.metadata.ArchiveRules;
import dev.surety.node.MetadataService;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.raft.DeliveredEntries;
import dev.surety.raft.ReplicatedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a new leader continues the archive, and whether its log has every archived entry.
 * Only a group whose disks are old copies lacks one. Its log may since have grown past the cut, so
 * the last archived entries are compared too.
 */
record LogCheck(ArchiveSession session, int group, ReplicatedLog log, MetadataService metadata) {
  /**
   * Indexes are those of the Raft log.
   *
   * @param cutIndex negative if the archive cannot restore the group yet
   */
  record Result(
      long cutIndex, long cutTimeMs, long deliveredIndex, @Nullable Base base, Verdict verdict) {}

  enum Verdict {
    CURRENT,
    /** The archive has a committed entry that the group has lost. */
    LACKS_ENTRIES,
    /** The archive was disabled after these disks were copied. */
    LACKS_DISABLE
  }

  /** Blocks. Fails unless the replica still leads. */
  Result runCheck() throws IOException, InterruptedException, ExecutionException {
    if (lacksDisable()) {
      return new Result(-1, 0, 0, null, Verdict.LACKS_DISABLE);
    }
    long offset = session.getIndexOffset(group);
    Archive.GroupEnd end = session.getArchive().readGroupEnd(session.getHistory(), group);
    Cut cut = end.cut();
    Base base = end.newestBase();
    // Afterwards, what a later leader has uploaded cannot be among the results above.
    log.awaitReadBarrier().get();
    long deliveredIndex = log.readDelivered(1, 0).get().deliveredIndex();
    long cutIndex = cut == null ? -1 : cut.getIndex() - offset;
    boolean lacksEntries =
        cutIndex > deliveredIndex
            || (base != null && base.getIndex() - offset > deliveredIndex)
            || (cut != null && !hasLastEntries(cut.getIndex(), end.lastBatch(), offset));
    return new Result(
        cutIndex,
        cut == null ? 0 : cut.getTimeMs(),
        deliveredIndex,
        base,
        lacksEntries ? Verdict.LACKS_ENTRIES : Verdict.CURRENT);
  }

  /** The mark follows the commit of a disable or of its request, so current metadata has that. */
  private boolean lacksDisable() throws IOException, InterruptedException, ExecutionException {
    History history = session.getHistory();
    if (!session.getArchive().isDisabled(history.getNumber())) {
      return false;
    }
    ArchiveSettings settings = readMetadata().getArchive();
    return settings.getRequestId().equals(history.getRequestId()) && !settings.getDisabling();
  }

  private ClusterMetadata readMetadata() throws InterruptedException, ExecutionException {
    return metadata.readCurrentMetadata().get().getMetadata();
  }

  /** Compares the archived indexes back to the last proposal, as far as both logs have them. */
  private boolean hasLastEntries(long archivedIndex, @Nullable Batch lastBatch, long offset)
      throws IOException, InterruptedException, ExecutionException {
    Batch batch = lastBatch;
    // A restored group was created from the entries up to its history's cut.
    long restoredIndex =
        session.getHistory().getCutsOrDefault(group, Cut.getDefaultInstance()).getIndex();
    for (long index = archivedIndex; index > restoredIndex; index--) {
      DeliveredEntries own = log.readDelivered(index - offset, 1).get();
      if (own.firstIndex() != index - offset) {
        return skipComparison();
      }
      if (batch == null || index < batch.getFirstIndex()) {
        batch = session.getArchive().findBatch(session.getHistory(), group, index);
      }
      if (batch == null) {
        return skipComparison();
      }
      ByteBuffer ownData = own.proposals().get(index - offset);
      ByteBuffer archivedData = findData(batch, index);
      if (ownData != null || archivedData != null) {
        return Objects.equals(ownData, archivedData);
      }
    }
    return true;
  }

  /** Returns true if the disks are known to be current, and otherwise fails. */
  private boolean skipComparison() throws IOException, InterruptedException, ExecutionException {
    if (ArchiveRules.hasUncheckedStart(readMetadata())) {
      throw new IOException(
          "the disks may be old images, and the log has no entry in common with the archive. If"
              + " the disks are current, run `surety archive disable`, resume the providers"
              + " and enable the archive again. If they are images, start every node on an empty data directory with"
              + " --restore-from");
    }
    return true;
  }

  private static @Nullable ByteBuffer findData(Batch batch, long index) {
    return batch.getEntriesList().stream()
        .filter(entry -> entry.getIndex() == index)
        .map(entry -> entry.getData().asReadOnlyByteBuffer())
        .findAny()
        .orElse(null);
  }
}
