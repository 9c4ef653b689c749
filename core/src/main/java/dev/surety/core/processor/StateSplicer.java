package dev.surety.core.processor;

import dev.surety.core.state.PartitionState;
import dev.surety.core.state.SpilledValues;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Commit;
import dev.surety.protocol.EntryWriters;
import dev.surety.protocol.SpilledValue;
import dev.surety.protocol.Splice;
import dev.surety.protocol.StateEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces, on the leader, a commit's whole values by their differences from the stored ones.
 * Workers always send whole values, which the leader has validated before.
 */
public final class StateSplicer {
  /** For all splices of a checkpoint, which every change of the stream's head rewrites. */
  private static final int MAX_SPLICE_BYTES = 1024;

  /** A value is written whole if its splices would take more than this fraction of its size. */
  private static final int VALUE_BYTES_PER_SPLICE_BYTE = 4;

  /** A smaller value does not repay reading the stored one. */
  private static final int MIN_VALUE_BYTES = 512;

  /** After this many comparisons in a row without splices, only one in this many is made. */
  private static final int MAX_MISS_COUNT = 16;

  /** By processor id, the consecutive large values that were committed whole. */
  private final Map<String, Integer> missCounts = new HashMap<>();

  /**
   * The commit's condition ensures that the stored values are the same when it is applied. Only
   * entries of feature version 3 list values, so no earlier commit gets splices.
   *
   * @param storedEntries some of the stored entries at the condition's epoch, which saves reads
   */
  public void spliceChanges(
      PartitionState state, String stream, Commit.Builder commit, List<StateEntry> storedEntries) {
    if (!hasLargeValue(commit)) {
      return;
    }
    StreamKeys keys = state.getKeys(stream);
    Checkpoint checkpoint = state.findCheckpoint(keys, commit.getCondition().getProcessorId());
    if (checkpoint == null
        || checkpoint.getEpoch() != commit.getCondition().getEpoch()
        || checkpoint.hasUnmergedChanges()) {
      return;
    }
    int freeBytes = MAX_SPLICE_BYTES;
    for (SpilledValue listed : checkpoint.getSpilledValuesList()) {
      freeBytes -= ValueDiff.measureSplices(listed.getSplicesList());
    }
    for (SpilledValue listed : checkpoint.getSpilledValuesList()) {
      int index = findOnlyChange(commit, listed.getKey());
      if (index < 0 || !isLarge(commit.getStateChanges(index))) {
        continue;
      }
      StateEntry change = commit.getStateChanges(index);
      freeBytes += ValueDiff.measureSplices(listed.getSplicesList());
      int missCount = missCounts.merge(checkpoint.getProcessorId(), 1, Integer::sum);
      if (missCount > MAX_MISS_COUNT && missCount % MAX_MISS_COUNT != 0) {
        continue;
      }
      StateEntry stored = findEntry(storedEntries, listed.getKey());
      if (stored == null) {
        stored = SpilledValues.getStoredEntry(state, keys, checkpoint, listed);
      }
      List<Splice> splices =
          ValueDiff.findSplices(
              stored.getValueJson(),
              change.getValueJson(),
              Math.min(freeBytes, change.getValueJson().size() / VALUE_BYTES_PER_SPLICE_BYTE));
      if (splices != null) {
        missCounts.remove(checkpoint.getProcessorId());
        freeBytes -= ValueDiff.measureSplices(splices);
        commit
            .removeStateChanges(index)
            .addSplicedValues(
                SpilledValue.newBuilder()
                    .setKey(listed.getKey())
                    .setEntryBytes(EntryWriters.measureEntry(change))
                    .addAllSplices(splices));
      }
    }
  }

  private static @Nullable StateEntry findEntry(List<StateEntry> entries, String name) {
    for (StateEntry entry : entries) {
      if (entry.getKey().equals(name)) {
        return entry;
      }
    }
    return null;
  }

  private static boolean hasLargeValue(Commit.Builder commit) {
    for (int index = 0; index < commit.getStateChangesCount(); index++) {
      if (isLarge(commit.getStateChanges(index))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isLarge(StateEntry change) {
    return change.getValueJson().size() >= MIN_VALUE_BYTES;
  }

  /** Returns -1 unless the commit has exactly one change of {@code name}. */
  private static int findOnlyChange(Commit.Builder commit, String name) {
    int foundIndex = -1;
    for (int index = 0; index < commit.getStateChangesCount(); index++) {
      if (commit.getStateChanges(index).getKey().equals(name)) {
        if (foundIndex >= 0) {
          return -1;
        }
        foundIndex = index;
      }
    }
    return foundIndex;
  }
}
