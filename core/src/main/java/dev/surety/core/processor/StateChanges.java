package dev.surety.core.processor;

import dev.surety.core.replay.CodeRevision;
import dev.surety.core.replay.EntryMarks;
import dev.surety.core.replay.StateWriters;
import dev.surety.core.state.InlineChanges;
import dev.surety.core.state.SpilledValues;
import dev.surety.core.state.StateHashes;
import dev.surety.core.state.StateUpdate;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EntryWriters;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SpilledValue;
import dev.surety.protocol.StateEntry;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out a commit's state changes first, so that their size can be checked, then stores them.
 */
public final class StateChanges implements StateUpdate {
  /** Bounds what each commit rewrites, whatever the size of the whole state. */
  static final int MAX_INLINE_BYTES = 2048;

  private final StreamWriter stream;
  private final Checkpoint checkpoint;
  private final String processorId;
  private final boolean hadSpilledEntries;
  private final boolean computesHashes;
  private final InlineChanges inlineChanges;
  private final Map<String, SpilledValue> listedValues = new LinkedHashMap<>();
  private final List<StateEntry> changes;
  private final boolean hasSplices;
  private final @Nullable CodeRevision revision;
  private final @Nullable CodeRevision newestWriter;

  // By index in changes. A commit can have over a million, so none gets an object of its own.
  private final BitSet spilledDeletions = new BitSet();
  private final BitSet spilledInsertions = new BitSet();
  private final BitSet updatesOfNewerEntries = new BitSet();

  private int spilledEntryCount;
  private long stateBytes;
  private long hashDifference;

  /**
   * @param splicedValues have keys that {@code checkpoint} lists and {@code changes} lack
   * @param revision the code that made {@code changes}, or null from {@link Rule#BUILD_IDS} on
   */
  public StateChanges(
      StreamWriter stream,
      Checkpoint checkpoint,
      List<StateEntry> changes,
      List<SpilledValue> splicedValues,
      @Nullable CodeRevision revision) {
    this.revision = revision;
    newestWriter =
        revision != null && stream.state.isApplying(Rule.STATE_WRITERS)
            ? StateWriters.getNewestWriter(stream.state, checkpoint)
            : null;
    this.stream = stream;
    this.checkpoint = checkpoint;
    this.changes = changes;
    hasSplices = !splicedValues.isEmpty();
    processorId = checkpoint.getProcessorId();
    spilledEntryCount = checkpoint.getSpilledEntryCount();
    hadSpilledEntries = spilledEntryCount > 0;
    stateBytes = checkpoint.getStateBytes();
    computesHashes = checkpoint.hasRerunStateDifference();
    inlineChanges = new InlineChanges(stream, checkpoint);
    for (SpilledValue listed : checkpoint.getSpilledValuesList()) {
      listedValues.put(listed.getKey(), listed);
    }
    splicedValues.forEach(this::replaceSplices);
    for (int index : findLastChanges(changes)) {
      if (index >= 0) {
        removeEntry(index);
        if (!changes.get(index).getValueJson().isEmpty()) {
          addEntry(index);
        }
      }
    }
  }

  @Override
  public long getStateBytes() {
    return stateBytes;
  }

  @Override
  public boolean isEmpty() {
    return changes.isEmpty() && !hasSplices;
  }

  @Override
  public long getHashDifference() {
    return hashDifference;
  }

  @Override
  public void storeInto(Checkpoint.Builder result) {
    if (!spilledDeletions.isEmpty() || !spilledInsertions.isEmpty()) {
      spilledDeletions.stream().forEach(index -> stream.store.delete(createSpilledKey(index)));
      spilledInsertions.stream()
          .forEach(index -> stream.store.insert(createSpilledKey(index), createEntry(index)));
    }
    inlineChanges.storeInto(result);
    result
        .clearSpilledValues()
        .addAllSpilledValues(listedValues.values())
        .setSpilledEntryCount(spilledEntryCount)
        .setStateBytes(stateBytes);
  }

  /** Returns the index of each key's last change at the index of its first one, else -1. */
  private static int[] findLastChanges(List<StateEntry> changes) {
    if (changes.size() <= 1) {
      return new int[changes.size()];
    }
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

  private void replaceSplices(SpilledValue spliced) {
    SpilledValue old = Objects.requireNonNull(listedValues.put(spliced.getKey(), spliced));
    stateBytes += spliced.getEntryBytes() - old.getEntryBytes();
    if (computesHashes) {
      StateEntry stored = SpilledValues.getStoredEntry(stream.state, stream.keys, checkpoint, old);
      hashDifference +=
          StateHashes.computeHash(SpilledValues.applySplices(old, stored))
              - StateHashes.computeHash(SpilledValues.applySplices(spliced, stored));
    }
  }

  private void removeEntry(int index) {
    String name = changes.get(index).getKey();
    SpilledValue listed = listedValues.remove(name);
    if (listed != null && !computesHashes) {
      spilledDeletions.set(index);
      spilledEntryCount--;
      stateBytes -= listed.getEntryBytes();
      return;
    }
    StateEntry old = inlineChanges.removeEntry(name);
    if (old == null && hadSpilledEntries) {
      old = SpilledValues.findEntry(stream.state, stream.keys, checkpoint, name);
      if (old != null) {
        spilledDeletions.set(index);
        spilledEntryCount--;
      }
    }
    if (old != null) {
      stateBytes -= EntryWriters.measureEntry(old);
      hashDifference += computesHashes ? StateHashes.computeHash(old) : 0;
      updatesOfNewerEntries.set(
          index,
          revision != null
              && newestWriter != null
              && revision.isOlderThan(newestWriter)
              && EntryMarks.mayHaveNewerWriter(old, revision));
    }
  }

  private void addEntry(int index) {
    StateEntry entry = changes.get(index);
    int size = EntryWriters.measureEntry(entry);
    stateBytes += size;
    hashDifference -= computesHashes ? StateHashes.computeHash(entry) : 0;
    if (inlineChanges.getByteCount() + size <= MAX_INLINE_BYTES) {
      inlineChanges.addEntry(createEntry(index), size);
    } else {
      spilledInsertions.set(index);
      spilledEntryCount++;
      if (listedValues.size() < SpilledValues.MAX_LISTED_COUNT
          && stream.state.isApplying(Rule.STATE_SPLICES)) {
        listedValues.put(
            entry.getKey(),
            SpilledValue.newBuilder().setKey(entry.getKey()).setEntryBytes(size).build());
      }
    }
  }

  /** Only feature version 2 marks an entry with the newest code whose fields it can have. */
  private StateEntry createEntry(int index) {
    return revision != null && newestWriter != null
        ? EntryMarks.markEntry(
            changes.get(index), updatesOfNewerEntries.get(index) ? newestWriter : revision)
        : changes.get(index);
  }

  private Key createSpilledKey(int index) {
    return stream.keys.createKey(Table.SPILLED_STATE, processorId, changes.get(index).getKey());
  }
}
