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

  private final int pageEntryCount;
  private final List<StateEntry> entries = new ArrayList<>();
  private final Key prefix;
  private @Nullable Key nextKey;
  private long byteCount;
  private long epoch;
  private int unreadCount;

  StateLoad(StreamKeys keys, Checkpoint checkpoint) {
    epoch = checkpoint.getEpoch();
    unreadCount = checkpoint.getSpilledEntryCount();
    long countPerPage = (long) PAGE_BYTES * unreadCount / Math.max(1, checkpoint.getStateBytes());
    pageEntryCount = Math.clamp(countPerPage, 1, PAGE_ENTRY_COUNT);
    prefix = keys.createKey(Table.SPILLED_STATE, checkpoint.getProcessorId(), "");
    nextKey = unreadCount == 0 ? null : prefix;
  }

  static boolean fitsOnePage(Checkpoint checkpoint) {
    return checkpoint.getSpilledEntryCount() <= PAGE_ENTRY_COUNT
        && checkpoint.getStateBytes() <= PAGE_BYTES;
  }

  /** Every change of a state gives its checkpoint a new epoch. */
  boolean isValidFor(Checkpoint current) {
    return current.getEpoch() == epoch;
  }

  /** Continues with the checkpoint that results from deleting the entries read so far. */
  void discardEntries(long newEpoch) {
    epoch = newEpoch;
    entries.clear();
    byteCount = 0;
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
    BufferedStore.Page<StateEntry> page =
        state.scan(prefix, nextKey, pageEntryCount, StateEntry.parser());
    for (BufferedStore.Entry<StateEntry> entry : page.entries()) {
      entries.add(entry.value());
      byteCount += entry.value().getSerializedSize();
    }
    unreadCount -= page.entries().size();
    nextKey = unreadCount == 0 ? null : page.nextKey();
  }
}
