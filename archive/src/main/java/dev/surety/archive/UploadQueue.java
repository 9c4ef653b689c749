package dev.surety.archive;

import dev.surety.archive.proto.Batch;
import dev.surety.archive.proto.Cut;
import dev.surety.archive.proto.Entry;
import dev.surety.archive.proto.GroupSummary;
import dev.surety.archive.proto.LogObject;
import dev.surety.archive.proto.Span;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/** Decides what a run's log objects contain, and when the next is due. No I/O, not thread-safe. */
final class UploadQueue {
  static final long REQUESTED_INTERVAL_NANOS = 100_000_000;
  static final long IDLE_INTERVAL_NANOS = 1_000_000_000;

  /** Makes the limits in bytes also bound the number of small entries. */
  private static final int OVERHEAD_BYTES = 64;

  /** One entry or none, and the indexes without an entry before it. */
  private record Item(int group, long firstIndex, long lastIndex, List<Entry> entries) {
    long getSize() {
      return OVERHEAD_BYTES + (entries.isEmpty() ? 0L : entries.getFirst().getData().size());
    }
  }

  private final long maxObjectBytes;
  private final long maxQueuedBytes;
  private final Queue<Item> items = new ArrayDeque<>();
  private final Map<Integer, GroupSummary.Builder> summaries = new TreeMap<>();
  private final Map<Integer, Long> markedIndexes = new HashMap<>();
  private long queuedBytes;
  private boolean isRequested;
  private long sequence;
  private long startTimeMs;

  /**
   * @param cuts the cuts of the run's history
   */
  UploadQueue(Map<Integer, Cut> cuts, long maxObjectBytes, long maxQueuedBytes) {
    this.maxObjectBytes = maxObjectBytes;
    this.maxQueuedBytes = maxQueuedBytes;
    cuts.forEach((group, cut) -> getSummary(group).setArchived(cut));
  }

  boolean offerBatch(int group, Batch batch) {
    checkBatch(batch);
    if (queuedBytes >= maxQueuedBytes) {
      return false;
    }
    long nextIndex = batch.getFirstIndex();
    for (Entry entry : batch.getEntriesList()) {
      addItem(new Item(group, nextIndex, entry.getIndex(), List.of(entry)));
      nextIndex = entry.getIndex() + 1;
    }
    if (nextIndex <= batch.getLastIndex()) {
      addItem(new Item(group, nextIndex, batch.getLastIndex(), List.of()));
    }
    return true;
  }

  private static void checkBatch(Batch batch) {
    boolean isValid = batch.getFirstIndex() >= 1 && batch.getFirstIndex() <= batch.getLastIndex();
    long previousIndex = batch.getFirstIndex() - 1;
    for (Entry entry : batch.getEntriesList()) {
      isValid &= entry.getIndex() > previousIndex && entry.getIndex() <= batch.getLastIndex();
      previousIndex = entry.getIndex();
    }
    if (!isValid) {
      throw new IllegalArgumentException(
          "batch: expected ascending entries within a range from 1, actual range %d to %d"
              .formatted(batch.getFirstIndex(), batch.getLastIndex()));
    }
  }

  private void addItem(Item item) {
    items.add(item);
    queuedBytes += item.getSize();
  }

  void markArchived(int group, long index) {
    if (index > getSummary(group).getArchived().getIndex()) {
      markedIndexes.merge(group, index, Math::max);
    }
  }

  void requestUpload() {
    isRequested = true;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns the time from the start of the last upload to the next, or the maximum for none. */
  long getIntervalNanos() {
    if (queuedBytes >= maxObjectBytes) {
      return 0;
    }
    if (isRequested) {
      return REQUESTED_INTERVAL_NANOS;
    }
    return items.isEmpty() && markedIndexes.isEmpty() ? Long.MAX_VALUE : IDLE_INTERVAL_NANOS;
  }

  /** Returns the sequence of the object that {@link #takeObject} returned last. */
  long getSequence() {
    return sequence;
  }

  /** Returns the next object. The previous one must have been stored. */
  LogObject takeObject(long nowMs) {
    sequence++;
    startTimeMs = Math.max(startTimeMs, nowMs);
    markedIndexes.forEach(this::raiseArchivedIndex);
    markedIndexes.clear();
    LogObject.Builder object = LogObject.newBuilder().setStartTimeMs(startTimeMs);
    takeBatches()
        .forEach(
            (group, batch) -> {
              extendSpan(getSummary(group), batch);
              object.putBatches(group, batch.build());
            });
    summaries.forEach(
        (group, summary) -> {
          Span span = summary.getNewestSpan();
          if (summary.hasArchived()
              && span.getFirstIndex() <= summary.getArchived().getIndex() + 1) {
            raiseArchivedIndex(group, span.getLastIndex());
          }
          object.putSummaries(group, summary.build());
        });
    // A request also covers the entries that did not fit.
    isRequested &= !items.isEmpty();
    return object.build();
  }

  /** Takes items up to the size limit, or up to one that does not continue its group's batch. */
  private Map<Integer, Batch.Builder> takeBatches() {
    Map<Integer, Batch.Builder> batches = new TreeMap<>();
    long objectBytes = 0;
    for (Item item = items.peek(); item != null; item = items.peek()) {
      Batch.Builder batch = batches.get(item.group());
      if ((objectBytes > 0 && objectBytes + item.getSize() > maxObjectBytes)
          || (batch != null && item.firstIndex() != batch.getLastIndex() + 1)) {
        break;
      }
      if (batch == null) {
        batch = Batch.newBuilder().setFirstIndex(item.firstIndex());
        batches.put(item.group(), batch);
      }
      batch.setLastIndex(item.lastIndex()).addAllEntries(item.entries());
      objectBytes += item.getSize();
      items.remove();
    }
    queuedBytes -= objectBytes;
    return batches;
  }

  private void extendSpan(GroupSummary.Builder summary, Batch.Builder batch) {
    Span previous = summary.getNewestSpan();
    Span.Builder span =
        summary.hasNewestSpan() && batch.getFirstIndex() == previous.getLastIndex() + 1
            ? previous.toBuilder()
            : Span.newBuilder()
                .setFirstIndex(batch.getFirstIndex())
                .setFirstSequence(sequence)
                .setPreviousSequence(previous.getLastSequence());
    summary
        .setNewestSpan(span.setLastIndex(batch.getLastIndex()).setLastSequence(sequence))
        .setMaxIndex(Math.max(summary.getMaxIndex(), batch.getLastIndex()));
  }

  private void raiseArchivedIndex(int group, long index) {
    GroupSummary.Builder summary = getSummary(group);
    if (index > summary.getArchived().getIndex()) {
      summary.setArchived(Cut.newBuilder().setIndex(index).setTimeMs(startTimeMs));
    }
  }

  private GroupSummary.Builder getSummary(int group) {
    return summaries.computeIfAbsent(group, _ -> GroupSummary.newBuilder());
  }
}
