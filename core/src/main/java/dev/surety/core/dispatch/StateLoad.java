package dev.surety.core.dispatch;

import com.google.protobuf.ByteString;
import dev.surety.core.state.CheckpointPhases;
import dev.surety.core.state.InlineStates;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.SpilledValues;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.EntryWriters;
import dev.surety.protocol.SpilledValue;
import dev.surety.protocol.StateEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the spilled entries of one checkpoint in pages, so that no task of a partition is long. */
public final class StateLoad {
  private static final int PAGE_ENTRY_COUNT = 1024;
  private static final int PAGE_BYTES = 1 << 20;

  private final StreamKeys keys;

  /** The checkpoint at the start of the load, whose splices apply to the entries. */
  private final Checkpoint firstCheckpoint;

  private final int pageEntryCount;

  /** The entries read so far start with these, and continue with {@link #entries}. */
  private ByteString encodedEntries = ByteString.EMPTY;

  private final List<StateEntry> entries = new ArrayList<>();

  /** The values to which the splices of the listed entries apply, if point reads found them. */
  private final List<StateEntry> storedEntries = new ArrayList<>(0);

  private final Key prefix;
  private @Nullable Key nextKey;
  private long byteCount;
  private long epoch;
  private int unreadCount;

  public StateLoad(StreamKeys keys, Checkpoint checkpoint) {
    CheckpointPhases.requireMerged(checkpoint);
    this.keys = keys;
    firstCheckpoint = checkpoint;
    epoch = checkpoint.getEpoch();
    unreadCount = checkpoint.getSpilledEntryCount();
    long countPerPage = (long) PAGE_BYTES * unreadCount / Math.max(1, checkpoint.getStateBytes());
    pageEntryCount = Math.clamp(countPerPage, 1, PAGE_ENTRY_COUNT);
    prefix = keys.createKey(Table.SPILLED_STATE, checkpoint.getProcessorId(), "");
    nextKey = unreadCount == 0 ? null : prefix;
  }

  /** Returns the inline entries of {@code checkpoint}, and then the spilled ones read so far. */
  public ByteString encodeState(PartitionState state, Checkpoint checkpoint) {
    return InlineStates.getEncodedEntries(state, keys, checkpoint)
        .concat(EncodedStateEntries.encodeEntries(checkpoint.getInlineStateList()))
        .concat(encodedEntries)
        .concat(EncodedStateEntries.encodeEntries(entries));
  }

  public static boolean fitsOnePage(Checkpoint checkpoint) {
    return !checkpoint.hasUnmergedChanges()
        && checkpoint.getSpilledEntryCount() <= PAGE_ENTRY_COUNT
        && checkpoint.getStateBytes() <= PAGE_BYTES;
  }

  /** Every change of a state gives its checkpoint a new epoch. */
  public boolean isValidFor(Checkpoint current) {
    return current.getEpoch() == epoch;
  }

  /** Continues with the checkpoint that results from deleting the entries read so far. */
  void discardEntries(long newEpoch) {
    epoch = newEpoch;
    encodedEntries = ByteString.EMPTY;
    entries.clear();
    storedEntries.clear();
    byteCount = 0;
  }

  public boolean isComplete() {
    return nextKey == null;
  }

  List<StateEntry> getEntries() {
    return EncodedStateEntries.selectEntries(entries, getEncodedEntries());
  }

  /** Returns all entries read so far, or nothing while they are few. */
  ByteString getEncodedEntries() {
    return encodedEntries.isEmpty()
        ? encodedEntries
        : encodedEntries.concat(EncodedStateEntries.encodeEntries(entries));
  }

  List<StateEntry> getStoredEntries() {
    return storedEntries;
  }

  long getByteCount() {
    return byteCount;
  }

  public void readPage(PartitionState state) {
    if (nextKey == null) {
      return;
    }
    if (firstCheckpoint.getSpilledValuesCount() == firstCheckpoint.getSpilledEntryCount()
        && fitsOnePage(firstCheckpoint)) {
      // Point reads are several times cheaper than a scan.
      for (SpilledValue listed : firstCheckpoint.getSpilledValuesList()) {
        storedEntries.add(SpilledValues.getStoredEntry(state, keys, firstCheckpoint, listed));
        addStoredEntry(storedEntries.getLast());
      }
      nextKey = null;
      return;
    }
    BufferedStore.Page<StateEntry> page =
        state.scan(prefix, nextKey, pageEntryCount, StateEntry.parser());
    for (BufferedStore.Entry<StateEntry> entry : page.entries()) {
      addStoredEntry(entry.value());
    }
    if (entries.size() > PAGE_ENTRY_COUNT) {
      encodedEntries = encodedEntries.concat(EncodedStateEntries.encodeEntries(entries));
      entries.clear();
    }
    unreadCount -= page.entries().size();
    nextKey = unreadCount == 0 ? null : page.nextKey();
  }

  private void addStoredEntry(StateEntry stored) {
    StateEntry entry = SpilledValues.applySplices(firstCheckpoint, stored);
    entries.add(entry);
    byteCount += EntryWriters.measureEntry(entry);
  }
}
