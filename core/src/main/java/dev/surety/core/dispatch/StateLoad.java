package dev.surety.core.dispatch;

import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.StateEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the spilled entries of one checkpoint in pages, so that no task of a partition is long. */
final class StateLoad {
  private static final int PAGE_ENTRY_COUNT = 1024;
  private static final int PAGE_BYTES = 1 << 20;

  private final Checkpoint checkpoint;
  private final List<StateEntry> entries = new ArrayList<>();
  private final Key prefix;
  private @Nullable Key nextKey;
  private long byteCount;

  StateLoad(StreamKeys keys, Checkpoint checkpoint) {
    this.checkpoint = checkpoint;
    prefix = keys.createKey(Table.SPILLED_STATE, checkpoint.getProcessorId(), "");
    nextKey = prefix;
  }

  static boolean fitsOnePage(Checkpoint checkpoint) {
    return checkpoint.getSpilledEntryCount() <= PAGE_ENTRY_COUNT
        && checkpoint.getStateBytes() <= PAGE_BYTES;
  }

  /** Every change of a state gives its checkpoint a new epoch. */
  boolean isValidFor(Checkpoint current) {
    return current.getEpoch() == checkpoint.getEpoch();
  }

  boolean isComplete() {
    return nextKey == null;
  }

  List<StateEntry> getEntries() {
    return entries;
  }

  long getByteCount() {
    return byteCount;
  }

  void readPage(PartitionState state) {
    if (nextKey == null) {
      return;
    }
    long entryCount = checkpoint.getSpilledEntryCount();
    int limit =
        Math.clamp(
            PAGE_BYTES * entryCount / Math.max(1, checkpoint.getStateBytes()), 1, PAGE_ENTRY_COUNT);
    BufferedStore.Page<StateEntry> page = state.scan(prefix, nextKey, limit, StateEntry.parser());
    for (BufferedStore.Entry<StateEntry> entry : page.entries()) {
      entries.add(entry.value());
      byteCount += entry.value().getSerializedSize();
    }
    nextKey = entries.size() == entryCount ? null : page.nextKey();
  }
}
