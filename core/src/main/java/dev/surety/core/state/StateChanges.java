package dev.surety.core.state;

import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.StateEntry;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Works out a commit's state changes first, so that their size can be checked, then stores them.
 */
final class StateChanges {
  /** Bounds what each commit rewrites, whatever the size of the whole state. */
  static final int MAX_INLINE_BYTES = 2048;

  private final StreamWriter stream;
  private final String processorId;
  private final boolean hadSpilledEntries;
  private final Map<String, StateEntry> inlineEntries = new LinkedHashMap<>();
  private final List<StateEntry> changes;

  // By index in changes. A commit can have over a million, so none gets an object of its own.
  private final BitSet spilledDeletions = new BitSet();
  private final BitSet spilledInsertions = new BitSet();

  private int inlineBytes;
  private int spilledEntryCount;
  private long stateBytes;

  StateChanges(StreamWriter stream, Checkpoint checkpoint, List<StateEntry> changes) {
    this.stream = stream;
    this.changes = changes;
    processorId = checkpoint.getProcessorId();
    spilledEntryCount = checkpoint.getSpilledEntryCount();
    hadSpilledEntries = spilledEntryCount > 0;
    stateBytes = checkpoint.getStateBytes();
    for (StateEntry entry : checkpoint.getInlineStateList()) {
      inlineEntries.put(entry.getKey(), entry);
      inlineBytes += entry.getSerializedSize();
    }
    for (int index : findLastChanges(changes)) {
      if (index >= 0) {
        removeEntry(index);
        if (!changes.get(index).getValueJson().isEmpty()) {
          addEntry(index);
        }
      }
    }
  }

  long getStateBytes() {
    return stateBytes;
  }

  void storeInto(Checkpoint.Builder checkpoint) {
    spilledDeletions.stream().forEach(index -> stream.store.delete(createSpilledKey(index)));
    spilledInsertions.stream()
        .forEach(index -> stream.store.insert(createSpilledKey(index), changes.get(index)));
    checkpoint
        .clearInlineState()
        .addAllInlineState(inlineEntries.values())
        .setSpilledEntryCount(spilledEntryCount)
        .setStateBytes(stateBytes);
  }

  /** Returns the index of each key's last change at the index of its first one, else -1. */
  private static int[] findLastChanges(List<StateEntry> changes) {
    long[] hashesAndIndexes = new long[changes.size()];
    Arrays.setAll(
        hashesAndIndexes,
        index -> (long) changes.get(index).getKey().hashCode() << Integer.SIZE | index);
    Arrays.sort(hashesAndIndexes);
    int[] lastIndexes = new int[changes.size()];
    Arrays.fill(lastIndexes, -1);
    Map<String, Integer> firstIndexes = new TreeMap<>();
    long previous = 0;
    for (long hashAndIndex : hashesAndIndexes) {
      if ((hashAndIndex ^ previous) >>> Integer.SIZE != 0) {
        firstIndexes.clear();
      }
      previous = hashAndIndex;
      int index = (int) hashAndIndex;
      lastIndexes[firstIndexes.computeIfAbsent(changes.get(index).getKey(), unused -> index)] =
          index;
    }
    return lastIndexes;
  }

  private void removeEntry(int index) {
    StateEntry old = inlineEntries.remove(changes.get(index).getKey());
    if (old != null) {
      inlineBytes -= old.getSerializedSize();
    } else if (hadSpilledEntries) {
      old = stream.store.get(createSpilledKey(index), StateEntry.parser());
      if (old != null) {
        spilledDeletions.set(index);
        spilledEntryCount--;
      }
    }
    stateBytes -= old == null ? 0 : old.getSerializedSize();
  }

  private void addEntry(int index) {
    StateEntry entry = changes.get(index);
    int size = entry.getSerializedSize();
    stateBytes += size;
    if (inlineBytes + size <= MAX_INLINE_BYTES) {
      inlineEntries.put(entry.getKey(), entry);
      inlineBytes += size;
    } else {
      spilledInsertions.set(index);
      spilledEntryCount++;
    }
  }

  private Key createSpilledKey(int index) {
    return stream.keys.createKey(Table.SPILLED_STATE, processorId, changes.get(index).getKey());
  }
}
