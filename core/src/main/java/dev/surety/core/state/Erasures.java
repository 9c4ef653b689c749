package dev.surety.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Erasure;
import dev.surety.protocol.ErasureIds;
import dev.surety.protocol.ErasureProgress;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A partition's tombstones of erased streams, and the progress of their deletion. */
public final class Erasures {
  private static final int FILTER_MASK = (1 << 16) - 1;

  private final BufferedStore store;
  private final HeadCache heads;
  private ErasureProgress progress = ErasureProgress.getDefaultInstance();

  /** Has the low bits of each erased stream's hash, so that the other streams cost no read. */
  private BitSet filter = new BitSet();

  Erasures(BufferedStore store, HeadCache heads) {
    this.store = store;
    this.heads = heads;
  }

  public ErasureProgress getProgress() {
    return progress;
  }

  /** Whether an AdvancePurge command would change the state. */
  public boolean hasPendingWork() {
    return progress.getClearedCount() < progress.getErasedCount();
  }

  public boolean isErased(String stream) {
    if (progress.getErasedCount() == 0 || stream.isEmpty()) {
      return false;
    }
    StreamKeys keys = heads.getKeys(stream);
    return filter.get(keys.getHash() & FILTER_MASK)
        && heads.getHead(keys).getNextOffset() == 0
        && findErasure(ErasureIds.computeId(stream)) != null;
  }

  public @Nullable Erasure findErasure(ByteString id) {
    return store.get(Table.ERASURES.createKey(id.toByteArray()), Erasure.parser());
  }

  /** Requires a {@code number} from 1 to the erased count. */
  public Erasure getErasure(long number) {
    BytesValue id = store.get(createIdKey(number), BytesValue.parser());
    return PartitionState.requireStored(
        id == null ? null : findErasure(id.getValue()), "erasure", number);
  }

  public List<Erasure> listErasures(long firstNumber, int limit) {
    return LongStream.rangeClosed(firstNumber, progress.getErasedCount())
        .limit(limit)
        .mapToObj(this::getErasure)
        .toList();
  }

  /** Stores the tombstone under the next number, and returns that. */
  public long addErasure(Erasure.Builder erasure) {
    long number = progress.getErasedCount() + 1;
    replaceErasure(erasure.setNumber(number));
    store.insert(createIdKey(number), BytesValue.of(erasure.getId()));
    filter.set(ErasureIds.getStreamHash(erasure.getId()) & FILTER_MASK);
    store.put(
        Table.ERASURE_IDS.createKey(), BytesValue.of(ByteString.copyFrom(filter.toByteArray())));
    setProgress(progress.toBuilder().setErasedCount(number));
    return number;
  }

  public void replaceErasure(Erasure.Builder erasure) {
    store.put(Table.ERASURES.createKey(erasure.getId().toByteArray()), erasure.build());
  }

  public void setProgress(ErasureProgress.Builder changed) {
    progress = changed.build();
    store.put(Table.ERASURES.createKey(), progress);
  }

  public void deleteHead(StreamKeys keys) {
    heads.deleteHead(keys);
  }

  /** Hides the entries of erased streams that are not deleted yet from every scan. */
  <T> BufferedStore.Page<T> omitErased(BufferedStore.Page<T> page) {
    if (progress.getDeletedCount() == progress.getErasedCount() || page.entries().isEmpty()) {
      return page;
    }
    Table table = Table.findTable(page.entries().getFirst().key());
    return new BufferedStore.Page<>(
        page.entries().stream()
            .filter(entry -> !isErased(parseStream(table, entry.key())))
            .toList(),
        page.nextKey());
  }

  void loadProgress() {
    long oldCount = progress.getErasedCount();
    ErasureProgress stored = store.get(Table.ERASURES.createKey(), ErasureProgress.parser());
    progress = stored == null ? ErasureProgress.getDefaultInstance() : stored;
    if (progress.getErasedCount() != oldCount) {
      BytesValue bits = store.get(Table.ERASURE_IDS.createKey(), BytesValue.parser());
      filter =
          BitSet.valueOf(
              PartitionState.requireStored(bits, "filter of erasure", progress.getErasedCount())
                  .getValue()
                  .toByteArray());
    }
  }

  /** Returns an empty string if the table's keys name no stream. */
  private static String parseStream(Table table, Key key) {
    byte[] bytes = key.getBytes();
    return switch (table.getScope()) {
      case PARTITION, STREAM_VALUES -> "";
      case STREAM, STREAM_OFFSET, STREAM_NAME -> StreamKeys.parseStream(key);
      case STREAM_INDEX ->
          table == Table.LANE_HEADS
              ? LaneHead.parseKey(key).stream()
              : StreamKeys.parseStream(
                  new Key(Arrays.copyOfRange(bytes, 1 + Long.BYTES, bytes.length)));
    };
  }

  private static Key createIdKey(long number) {
    return Table.ERASURE_IDS.createKey(number, new byte[0]);
  }
}
