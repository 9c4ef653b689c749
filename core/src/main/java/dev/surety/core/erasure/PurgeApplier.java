package dev.surety.core.erasure;

import com.google.protobuf.ByteString;
import dev.surety.core.obligation.ObligationIndexes;
import dev.surety.core.obligation.OutcomeResolutions;
import dev.surety.core.obligation.WithheldIndex;
import dev.surety.core.processor.TimerApplier;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.Erasures;
import dev.surety.core.state.OutcomeLog;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.state.TrimSchedule;
import dev.surety.core.store.Key;
import dev.surety.protocol.Erasure;
import dev.surety.protocol.ErasureProgress;
import dev.surety.protocol.PartitionHeader;
import dev.surety.protocol.PendingErasure;
import java.util.List;
import java.util.Objects;

/**
 * Deletes what erased streams have left, one bounded step for each command: first each stream's
 * keys, then their names in the outcome log. It then raises the purge generation, which tells every
 * node to rewrite its files.
 */
public final class PurgeApplier {
  private static final int KEY_COUNT = 2048;

  /** For the tables whose values can have a megabyte, or whose deletion reads a record. */
  private static final int LARGE_VALUE_COUNT = 32;

  private static final int CHUNK_COUNT = 64;

  /** The generations of a lost history are never used again. */
  private static final int RECOVERY_GENERATION_SHIFT = 32;

  /** The table's tag and the stream's hash. */
  private static final int NAMELESS_KEY_LENGTH = 1 + Integer.BYTES;

  private final PartitionState state;
  private final Erasures erasures;
  private final long nowMs;
  private int deletedKeyCount;

  public PurgeApplier(PartitionState state, long nowMs) {
    this.state = state;
    this.nowMs = nowMs;
    erasures = state.getErasures();
  }

  static Key createPendingKey(long number) {
    return Table.PENDING_ERASURES.createKey(number, new byte[0]);
  }

  public CommandResult applyStep() {
    ErasureProgress progress = erasures.getProgress();
    if (!erasures.hasPendingWork()) {
      return CommandResult.STALE;
    }
    if (progress.hasNextChunkNumber() || progress.getDeletedCount() == progress.getErasedCount()) {
      clearOutcomes(progress.getNextChunkNumber());
    } else {
      deleteStream(progress.getDeletedCount() + 1);
    }
    return CommandResult.APPLIED;
  }

  private void deleteStream(long number) {
    Key pendingKey = createPendingKey(number);
    PendingErasure.Builder pending =
        Objects.requireNonNull(state.store.get(pendingKey, PendingErasure.parser())).toBuilder();
    // The entries of the other tables refer to records, so those go last.
    boolean isDeleted =
        pending.getStream().isEmpty() || (deleteEntries(pending) && deleteRecords(pending));
    Erasure.Builder erasure = erasures.getErasure(number).toBuilder();
    erasures.replaceErasure(
        erasure.setDeletedKeyCount(erasure.getDeletedKeyCount() + deletedKeyCount));
    if (isDeleted) {
      state.store.delete(pendingKey);
      erasures.setProgress(erasures.getProgress().toBuilder().setDeletedCount(number));
    } else {
      state.store.put(pendingKey, pending.build());
    }
  }

  /** Returns whether only the records are left. Visits the tables in the order of their tags. */
  private boolean deleteEntries(PendingErasure.Builder pending) {
    var stream = new StreamWriter(state, pending.getStream(), StateObserver.NONE, nowMs);
    for (Table table : Table.BY_TAG) {
      Key prefix = stream.keys.createKey(table);
      Key end = prefix.getPrefixEnd();
      Key resumed =
          pending.getNextKey().isEmpty() ? prefix : new Key(pending.getNextKey().toByteArray());
      if (!table.getScope().isKeyedByStream()
          || table == Table.RECORDS
          || resumed.compareTo(end) >= 0) {
        continue;
      }
      int limit = getPageSize(table);
      List<Key> keys =
          state.store.listKeys(resumed.compareTo(prefix) > 0 ? resumed : prefix, end, limit);
      keys.forEach(key -> deleteEntry(stream, table, key));
      deletedKeyCount += keys.size();
      Key next = keys.size() == limit ? keys.getLast().getSuccessor() : end;
      pending.setNextKey(ByteString.copyFrom(next.getBytes()));
      if (keys.size() == limit) {
        return false;
      }
    }
    return true;
  }

  private static int getPageSize(Table table) {
    return switch (table) {
      case EVENT_IDS, LANES, SUPERSEDE_KEYS, WITHHELD_KEYS, SCANNED_KEYS, EMIT_COUNTS -> KEY_COUNT;
      case OPEN_OBLIGATIONS, CLEANUPS, RERUNS, INDIRECT_OUTPUTS -> KEY_COUNT / 8;
      default -> LARGE_VALUE_COUNT;
    };
  }

  /** Also deletes what follows from the entry: counts, and keys in the indexes by time and lane. */
  private void deleteEntry(StreamWriter stream, Table table, Key key) {
    switch (table) {
      case TIMERS -> TimerApplier.discardTimer(stream, key);
      case OPEN_OBLIGATIONS ->
          ObligationIndexes.discardObligation(stream, StreamKeys.parseOffset(key));
      case WITHHELD -> WithheldIndex.removeObligation(stream, StreamKeys.parseOffset(key));
      case UNKNOWN_OUTCOMES -> {
        long offset = StreamKeys.parseOffset(key);
        var recorded = state.log.getStoredRecord(stream.keys, offset).getObligationRecorded();
        OutcomeResolutions.finishManualResolution(
            stream, offset, recorded.getRequest().getProvider());
      }
      default -> state.store.delete(key);
    }
  }

  /** Returns whether none is left. */
  private boolean deleteRecords(PendingErasure.Builder pending) {
    var keys = new StreamKeys(pending.getStream());
    long endOffset = Math.min(pending.getEndOffset(), pending.getNextOffset() + KEY_COUNT);
    for (long offset = pending.getNextOffset(); offset < endOffset; offset++) {
      state.store.delete(keys.createKey(Table.RECORDS, offset));
      deletedKeyCount++;
    }
    pending.setNextOffset(endOffset);
    return endOffset == pending.getEndOffset();
  }

  /** One pass serves all streams that were deleted before it. */
  private void clearOutcomes(long chunkNumber) {
    OutcomeLog log = state.getOutcomeLog();
    long number = Math.max(chunkNumber, log.getFirstChunkNumber());
    long lastNumber = log.getOutcomeCount() / OutcomeLog.CHUNK_SIZE;
    for (int count = 0; count < CHUNK_COUNT && number <= lastNumber; count++) {
      log.clearStreams(number++, erasures::isErased);
    }
    if (number <= lastNumber) {
      erasures.setProgress(erasures.getProgress().toBuilder().setNextChunkNumber(number));
    } else {
      clearCursors();
      raiseGeneration();
    }
  }

  /** Moves each pass that has stopped at an erased stream back to the start of that hash. */
  private void clearCursors() {
    if (state.getRetention().hasPass()) {
      TrimSchedule.changeState(
          state,
          next -> next.getPassBuilder().setNextKey(removeErasedName(next.getPass().getNextKey())));
    }
    PartitionHeader.Builder header = state.getHeader().toBuilder();
    if (header.hasBackfill()) {
      header.getBackfillBuilder().setNextKey(removeErasedName(header.getBackfill().getNextKey()));
    }
    if (header.hasReindexFromKey()) {
      header.setReindexFromKey(removeErasedName(header.getReindexFromKey()));
    }
    if (!header.build().equals(state.getHeader())) {
      state.setHeader(header.build());
    }
  }

  private ByteString removeErasedName(ByteString key) {
    return key.size() > NAMELESS_KEY_LENGTH
            && erasures.isErased(StreamKeys.parseStream(new Key(key.toByteArray())))
        ? key.substring(0, NAMELESS_KEY_LENGTH)
        : key;
  }

  private void raiseGeneration() {
    ErasureProgress progress = erasures.getProgress();
    long recoveryCount = state.getConfiguration().getRecoveryCount();
    long generation =
        Math.max(progress.getGeneration(), recoveryCount << RECOVERY_GENERATION_SHIFT) + 1;
    for (long number = progress.getClearedCount() + 1;
        number <= progress.getDeletedCount();
        number++) {
      erasures.replaceErasure(
          erasures.getErasure(number).toBuilder().setPurgeGeneration(generation));
    }
    erasures.setProgress(
        progress.toBuilder()
            .clearNextChunkNumber()
            .setClearedCount(progress.getDeletedCount())
            .setGeneration(generation));
  }
}
