package dev.surety.core.query;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.RetentionPolicy;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.PrefixStorage;
import dev.surety.protocol.StorageEstimate;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Estimates what the streams of each prefix store. Keys are ordered by hash, so it takes a paced
 * pass over all heads, with a sample of each stream's records. Only a request starts one.
 */
public final class StorageEstimator {
  private static final String SEPARATORS = "-_:/.";
  private static final int MAX_PREFIX_COUNT = 128;
  private static final int MAX_SAMPLE_COUNT = 256;
  private static final int STEP_READ_COUNT = 256;
  private static final int STEP_READ_BYTES = 1 << 20;
  private static final long STEP_INTERVAL_MS = 10;

  /** A result is reused for this many times the duration of its pass. */
  private static final int REUSE_FACTOR = 20;

  private static final long MIN_REUSE_NS = SECONDS.toNanos(2);

  /** What a key and the value of an event id have besides the stream's name and the id. */
  private static final int KEY_OVERHEAD_BYTES = 16;

  private static final int TYPICAL_ID_BYTES = 32;

  private final LeaderContext context;
  private final PartitionState state;
  private final Map<String, PrefixStorage> prefixes = new TreeMap<>();
  private @Nullable StorageEstimate result;
  private boolean isRunning;
  private long startNs;
  private long expiryNs;
  private int readCount;
  private long readBytes;

  StorageEstimator(LeaderContext context) {
    this.context = context;
    state = context.state();
  }

  public static PrefixStorage addStorage(PrefixStorage sum, PrefixStorage added) {
    return sum.toBuilder()
        .setStreamCount(sum.getStreamCount() + added.getStreamCount())
        .setRecordCount(sum.getRecordCount() + added.getRecordCount())
        .setEstimatedBytes(sum.getEstimatedBytes() + added.getEstimatedBytes())
        .build();
  }

  /** Returns the last complete estimate, or the part that the first pass has read. */
  StorageEstimate getEstimate() {
    if (!isRunning && (result == null || context.getMonotonicNs() - expiryNs >= 0)) {
      isRunning = true;
      startNs = context.getMonotonicNs();
      prefixes.clear();
      runStep(null);
    }
    return result != null ? result : buildEstimate(false);
  }

  private void runStep(@Nullable Key from) {
    readCount = 0;
    readBytes = 0;
    var page =
        state.scan(Table.STREAMS.createKey(), from, STEP_READ_COUNT / 2, StreamHead.parser());
    Key nextKey = page.nextKey();
    for (var entry : page.entries()) {
      if (readCount >= STEP_READ_COUNT || readBytes >= STEP_READ_BYTES) {
        nextKey = entry.key();
        break;
      }
      addStream(new StreamKeys(StreamKeys.parseStream(entry.key())), entry.value());
    }
    if (nextKey != null) {
      Key stepKey = nextKey;
      context.scheduleAfter(STEP_INTERVAL_MS, () -> runStep(stepKey));
      return;
    }
    long nowNs = context.getMonotonicNs();
    expiryNs = nowNs + Math.max(MIN_REUSE_NS, REUSE_FACTOR * (nowNs - startNs));
    result = buildEstimate(true);
    isRunning = false;
  }

  private void addStream(StreamKeys keys, StreamHead head) {
    long recordCount = head.getNextOffset() - head.getFirstOffset();
    int keyBytes = KEY_OVERHEAD_BYTES + keys.getStream().length();
    long byteCount =
        keyBytes
            + head.getSerializedSize()
            + head.getCheckpointsList().stream()
                .filter(checkpoint -> checkpoint.getSpilledEntryCount() > 0)
                .mapToLong(Checkpoint::getStateBytes)
                .sum()
            + head.getTrim().getIdCount() * (keyBytes + 2 * TYPICAL_ID_BYTES)
            + (long) (recordCount * sampleRecordBytes(keys, head, keyBytes));
    String prefix = selectPrefix(keys.getStream());
    prefixes.merge(
        prefix,
        PrefixStorage.newBuilder()
            .setPrefix(prefix)
            .setStreamCount(1)
            .setRecordCount(recordCount)
            .setEstimatedBytes(byteCount)
            .build(),
        StorageEstimator::addStorage);
    // Names such as UUIDs have a prefix each.
    if (prefixes.size() > MAX_PREFIX_COUNT) {
      PrefixStorage smallest =
          Collections.min(
              prefixes.values().stream().filter(each -> !each.getPrefix().isEmpty()).toList(),
              Comparator.comparingLong(PrefixStorage::getEstimatedBytes));
      prefixes.remove(smallest.getPrefix());
      prefixes.merge("", smallest.toBuilder().clearPrefix().build(), StorageEstimator::addStorage);
    }
  }

  /** Returns the mean size of one random record from each of some equal parts of the stream. */
  private double sampleRecordBytes(StreamKeys keys, StreamHead head, int keyBytes) {
    long recordCount = head.getNextOffset() - head.getFirstOffset();
    long sampleCount = Math.min(MAX_SAMPLE_COUNT, (long) Math.sqrt((double) recordCount));
    long byteCount = 0;
    int index = 0;
    for (; index < sampleCount && byteCount < STEP_READ_BYTES; index++) {
      long position = context.ports().random().nextLong(recordCount) + index * recordCount;
      StreamRecord record =
          state.log.getRecord(keys, head.getFirstOffset() + position / sampleCount);
      byteCount += keyBytes + record.getSerializedSize();
      byteCount += record.hasEvent() ? keyBytes + record.getEvent().getId().length() : 0;
    }
    readCount += index;
    readBytes += byteCount;
    return index == 0 ? 0 : (double) byteCount / index;
  }

  /** Returns the name up to its first separator, or the prefix of its rule if that is longer. */
  private String selectPrefix(String stream) {
    String rulePrefix = RetentionPolicy.selectRule(state.getConfiguration(), stream).getPrefix();
    int length = 0;
    while (length < stream.length() && SEPARATORS.indexOf(stream.charAt(length)) < 0) {
      length++;
    }
    return length < stream.length() && length >= rulePrefix.length()
        ? stream.substring(0, length + 1)
        : rulePrefix;
  }

  private StorageEstimate buildEstimate(boolean isComplete) {
    StorageEstimate.Builder estimate = StorageEstimate.newBuilder().setComplete(isComplete);
    prefixes.values().forEach(estimate::addPrefixes);
    return estimate.build();
  }
}
