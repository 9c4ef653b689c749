package dev.surety.core.processor;

import com.google.protobuf.BytesValue;
import dev.surety.core.replay.CodeRevision;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.StateUpdate;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Commit;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.MergeState;
import dev.surety.protocol.Rule;
import dev.surety.protocol.UnmergedChanges;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores the state changes of a large commit in a few values, and merges one of them into the
 * state's keys for each later command. The commit stays atomic, because nothing reads, changes or
 * resets the state before the last merge.
 */
public final class StateChunks implements StateUpdate {
  public static final int CHUNK_CHANGE_COUNT = 2048;

  private final StreamWriter stream;
  private final Commit commit;
  private final @Nullable CodeRevision revision;
  private final EncodedStateEntries changes;

  /**
   * @param commit has {@code state_totals}, and at most one encoded change for each key
   */
  public StateChunks(StreamWriter stream, Commit commit, @Nullable CodeRevision revision) {
    this.stream = stream;
    this.commit = commit;
    this.revision = revision;
    changes = new EncodedStateEntries(commit.getEncodedStateChanges());
  }

  public static int countChunks(int changeCount) {
    return Math.ceilDiv(changeCount, CHUNK_CHANGE_COUNT);
  }

  @Override
  public long getStateBytes() {
    return commit.getStateTotals().getStateBytes();
  }

  @Override
  public boolean isEmpty() {
    return changes.isEmpty();
  }

  @Override
  public long getHashDifference() {
    return commit.getStateTotals().getHashDifference();
  }

  @Override
  public void storeInto(Checkpoint.Builder checkpoint) {
    int chunkCount = countChunks(changes.size());
    for (int index = 0; index < chunkCount; index++) {
      int fromIndex = index * CHUNK_CHANGE_COUNT;
      int toIndex = Math.min(changes.size(), fromIndex + CHUNK_CHANGE_COUNT);
      stream.store.insert(
          createChunkKey(stream, checkpoint.getProcessorId(), index),
          BytesValue.of(changes.encodeRange(fromIndex, toIndex)));
    }
    checkpoint
        .setStateBytes(getStateBytes())
        .setUnmergedChanges(
            UnmergedChanges.newBuilder()
                .setChunkCount(chunkCount)
                .setChangeCount(changes.size())
                .setProcessorVersion(commit.getProcessorVersion())
                .setBuildNumber(revision == null ? 0 : revision.buildNumber()));
  }

  /** Has no condition, because it only completes a commit: also that of a stopped processor. */
  public static CommandResult applyMerge(StreamWriter stream, MergeState command) {
    Checkpoint checkpoint = stream.findCheckpoint(command.getProcessorId());
    if (checkpoint == null || !checkpoint.hasUnmergedChanges()) {
      return CommandResult.STALE;
    }
    UnmergedChanges unmerged = checkpoint.getUnmergedChanges();
    Key key = createChunkKey(stream, command.getProcessorId(), unmerged.getNextChunkIndex());
    BytesValue chunk = Objects.requireNonNull(stream.store.get(key, BytesValue.parser()), "chunk");
    CodeRevision revision =
        stream.state.isApplying(Rule.BUILD_IDS)
            ? null
            : new CodeRevision(unmerged.getProcessorVersion(), unmerged.getBuildNumber());
    Checkpoint.Builder result = checkpoint.toBuilder();
    new StateChanges(
            stream, checkpoint, new EncodedStateEntries(chunk.getValue()), List.of(), revision)
        .storeInto(result);
    stream.store.delete(key);
    int nextIndex = unmerged.getNextChunkIndex() + 1;
    if (nextIndex < unmerged.getChunkCount()) {
      result.getUnmergedChangesBuilder().setNextChunkIndex(nextIndex);
    } else {
      result.clearUnmergedChanges();
    }
    stream.setCheckpoint(result.setStateBytes(checkpoint.getStateBytes()));
    return CommandResult.APPLIED;
  }

  private static Key createChunkKey(StreamWriter stream, String processorId, int index) {
    return stream.keys.createKey(Table.STATE_CHUNKS, processorId, Integer.toString(index));
  }
}
