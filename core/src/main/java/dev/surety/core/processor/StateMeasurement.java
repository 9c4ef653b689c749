package dev.surety.core.processor;

import dev.surety.core.state.InlineStates;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.SpilledValues;
import dev.surety.core.state.StateHashes;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EntryWriters;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.StateTotals;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes in steps the totals that {@link StateChanges} computes at once. They are valid only if
 * the checkpoint keeps its epoch, which the commit's condition ensures.
 */
public final class StateMeasurement {
  private final PartitionState state;
  private final StreamKeys keys;
  private final Checkpoint checkpoint;
  private final List<StateEntry> changes;
  private final Map<String, StateEntry> inlineEntries = new HashMap<>();
  private final long[] keyHashes;
  private int index;
  private long stateBytes;
  private long hashDifference;

  public StateMeasurement(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint, List<StateEntry> changes) {
    this.state = state;
    this.keys = keys;
    this.checkpoint = checkpoint;
    this.changes = changes;
    InlineStates.listEntries(state, keys, checkpoint)
        .forEach(entry -> inlineEntries.put(entry.getKey(), entry));
    keyHashes = new long[changes.size()];
    stateBytes = checkpoint.getStateBytes();
  }

  /** Measures the next changes, and returns whether all are measured. */
  public boolean measureChanges() {
    int endIndex = Math.min(changes.size(), index + StateChunks.CHUNK_CHANGE_COUNT);
    for (; index < endIndex; index++) {
      StateEntry change = changes.get(index);
      keyHashes[index] = StateHashes.computeHash(change.toBuilder().clearValueJson().build());
      StateEntry old = findEntry(change.getKey());
      if (old != null) {
        stateBytes -= EntryWriters.measureEntry(old);
        hashDifference += StateHashes.computeHash(old);
      }
      if (!change.getValueJson().isEmpty()) {
        stateBytes += EntryWriters.measureEntry(change);
        hashDifference -= StateHashes.computeHash(change);
      }
    }
    return index == changes.size();
  }

  /** Returns null if a key may have two changes, which the worker protocol does not allow. */
  public @Nullable StateTotals computeTotals() {
    Arrays.sort(keyHashes);
    for (int next = 1; next < keyHashes.length; next++) {
      if (keyHashes[next] == keyHashes[next - 1]) {
        return null;
      }
    }
    return StateTotals.newBuilder()
        .setStateBytes(stateBytes)
        .setHashDifference(hashDifference)
        .build();
  }

  private @Nullable StateEntry findEntry(String name) {
    StateEntry inline = inlineEntries.get(name);
    return inline != null || checkpoint.getSpilledEntryCount() == 0
        ? inline
        : SpilledValues.findEntry(state, keys, checkpoint, name);
  }
}
