package dev.surety.core.processor;

import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.StateFields;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Records whether a rebuild under an unchanged state version has dropped a key or a field. The code
 * that stored it can return under any version, so every other build then parks. A changed value is
 * no loss, because a fix changes values on purpose. Only in a state that is too large to list does
 * every change count, and likewise in an array that is too long to list.
 */
public final class DroppedFields {
  private static final int MAX_PATH_COUNT = 8192;
  private static final long MAX_STATE_BYTES = 1 << 20;

  private DroppedFields() {}

  /** Forgets what earlier rebuilds have dropped, because an operator has decided about it. */
  public static void clearFields(StreamWriter stream, Checkpoint.Builder checkpoint) {
    if (checkpoint.getHasStateFields()) {
      stream.store.delete(createKey(stream, checkpoint.getProcessorId()));
      checkpoint.clearHasStateFields();
    }
  }

  /** Lists the paths of {@code removedEntries}, if they belong to the state before the rebuild. */
  static void recordReset(
      StreamWriter stream,
      Checkpoint previous,
      Checkpoint.Builder result,
      boolean isPartial,
      Supplier<List<StateEntry>> removedEntries) {
    String processorId = previous.getProcessorId();
    if (previous.getStateVersion() != stream.state.getProcessor(processorId).getStateVersion()) {
      clearFields(stream, result);
      return;
    }
    StateFields stored =
        previous.getHasStateFields()
            ? loadFields(stream, processorId)
            : StateFields.getDefaultInstance();
    if (!stored.getCollecting()
        && !(StateRebuilds.hasWholeState(previous) && previous.getStateBytes() > 0)) {
      return;
    }
    SortedSet<Long> hashes = new TreeSet<>(stored.getPathHashesList());
    boolean isComplete =
        !stored.getIncomplete()
            && previous.getStateBytes() <= MAX_STATE_BYTES
            && StatePaths.addHashes(removedEntries.get(), hashes, MAX_PATH_COUNT);
    storeFields(
        stream,
        result,
        stored.toBuilder()
            .clearPathHashes()
            .addAllPathHashes(isComplete ? hashes : List.of())
            .setIncomplete(!isComplete)
            .setCollecting(isPartial));
  }

  /** Returns whether the state of {@code rebuilt} may lack a path that an earlier state had. */
  static boolean finishRebuild(StreamWriter stream, Checkpoint rebuilt, Checkpoint.Builder result) {
    if (!rebuilt.getHasStateFields()) {
      return false;
    }
    StateFields stored = loadFields(stream, rebuilt.getProcessorId());
    SortedSet<Long> missingHashes = new TreeSet<>(stored.getPathHashesList());
    boolean isComparable =
        !stored.getIncomplete()
            && !rebuilt.hasUnmergedChanges()
            && rebuilt.getStateBytes() <= MAX_STATE_BYTES
            && rebuilt.getSpilledEntryCount() <= MAX_PATH_COUNT
            && StatePaths.removeHashes(
                stream.state.getProcessorState(stream.keys, rebuilt), missingHashes);
    boolean hasDropped =
        isComparable
            ? !missingHashes.isEmpty()
            : stored.getDropped()
                || !rebuilt.hasRerunStateDifference()
                || rebuilt.getRerunStateDifference() != 0;
    if (hasDropped) {
      storeFields(
          stream,
          result,
          stored.toBuilder().clearPathHashes().addAllPathHashes(missingHashes).setDropped(true));
    } else {
      clearFields(stream, result);
    }
    return hasDropped;
  }

  private static StateFields loadFields(StreamWriter stream, String processorId) {
    return Objects.requireNonNull(
        stream.store.get(createKey(stream, processorId), StateFields.parser()), "state fields");
  }

  private static void storeFields(
      StreamWriter stream, Checkpoint.Builder checkpoint, StateFields.Builder fields) {
    stream.store.put(createKey(stream, checkpoint.getProcessorId()), fields.build());
    checkpoint.setHasStateFields(true);
  }

  private static Key createKey(StreamWriter stream, String processorId) {
    return stream.keys.createKey(Table.STATE_FIELDS, processorId, "");
  }
}
