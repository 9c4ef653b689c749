package dev.surety.core.state;

import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.StateEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Works out a commit's state changes first, so that their size can be checked, then stores them.
 */
final class StateChanges {
  /** Bounds what each commit rewrites, whatever the size of the whole state. */
  static final int MAX_INLINE_BYTES = 2048;

  private record SpilledChange(Key key, @Nullable StateEntry entry) {}

  private final StreamWriter stream;
  private final String processorId;
  private final boolean hadSpilledEntries;
  private final Map<String, StateEntry> inlineEntries = new LinkedHashMap<>();
  private final List<SpilledChange> spilledChanges = new ArrayList<>();
  private int inlineBytes;
  private int spilledEntryCount;
  private long stateBytes;

  StateChanges(StreamWriter stream, Checkpoint checkpoint, List<StateEntry> changes) {
    this.stream = stream;
    processorId = checkpoint.getProcessorId();
    spilledEntryCount = checkpoint.getSpilledEntryCount();
    hadSpilledEntries = spilledEntryCount > 0;
    stateBytes = checkpoint.getStateBytes();
    for (StateEntry entry : checkpoint.getInlineStateList()) {
      inlineEntries.put(entry.getKey(), entry);
      inlineBytes += entry.getSerializedSize();
    }
    Map<String, StateEntry> lastChanges = new LinkedHashMap<>();
    changes.forEach(change -> lastChanges.put(change.getKey(), change));
    for (StateEntry change : lastChanges.values()) {
      removeEntry(change.getKey());
      if (!change.getValueJson().isEmpty()) {
        addEntry(change);
      }
    }
  }

  long getStateBytes() {
    return stateBytes;
  }

  void storeInto(Checkpoint.Builder checkpoint) {
    for (SpilledChange change : spilledChanges) {
      if (change.entry() == null) {
        stream.store.delete(change.key());
      } else {
        stream.store.insert(change.key(), change.entry());
      }
    }
    checkpoint
        .clearInlineState()
        .addAllInlineState(inlineEntries.values())
        .setSpilledEntryCount(spilledEntryCount)
        .setStateBytes(stateBytes);
  }

  private void removeEntry(String name) {
    StateEntry old = inlineEntries.remove(name);
    if (old != null) {
      inlineBytes -= old.getSerializedSize();
    } else if (hadSpilledEntries) {
      Key key = createSpilledKey(name);
      old = stream.store.get(key, StateEntry.parser());
      if (old != null) {
        spilledChanges.add(new SpilledChange(key, null));
        spilledEntryCount--;
      }
    }
    stateBytes -= old == null ? 0 : old.getSerializedSize();
  }

  private void addEntry(StateEntry entry) {
    int size = entry.getSerializedSize();
    stateBytes += size;
    if (inlineBytes + size <= MAX_INLINE_BYTES) {
      inlineEntries.put(entry.getKey(), entry);
      inlineBytes += size;
    } else {
      spilledChanges.add(new SpilledChange(createSpilledKey(entry.getKey()), entry));
      spilledEntryCount++;
    }
  }

  private Key createSpilledKey(String name) {
    return stream.keys.createKey(Table.SPILLED_STATE, processorId, name);
  }
}
