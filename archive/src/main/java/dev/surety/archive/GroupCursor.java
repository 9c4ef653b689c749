package dev.surety.archive;

import dev.surety.archive.proto.Batch;
import dev.surety.archive.proto.Entry;
import dev.surety.archive.proto.LogObject;
import dev.surety.archive.proto.Span;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** One group's position in the log objects. It delivers each entry once, and compares overlaps. */
final class GroupCursor {
  /** A span that a restore needs, and the run that has it. */
  record Segment(long historyNumber, RunLog log, Span span) {}

  private final int group;
  private final Deque<Segment> segments;

  /** The size and checksum of each delivered entry that a remaining segment has too. */
  private final NavigableMap<Long, Long> digests = new TreeMap<>();

  private long deliveredIndex;
  private long overlapIndex;
  private long sequence;
  private long nextSegmentIndex;
  private long timeMs;

  /**
   * @param segments sorted by first index, and without a gap from {@code baseIndex} on
   */
  GroupCursor(int group, long baseIndex, List<Segment> segments) {
    this.group = group;
    this.deliveredIndex = baseIndex;
    this.segments = new ArrayDeque<>(segments);
    startSegment();
  }

  private void startSegment() {
    if (!isFinished()) {
      sequence = getSegment().span().getFirstSequence();
      nextSegmentIndex = getSegment().span().getFirstIndex();
      overlapIndex =
          segments.stream()
              .skip(1)
              .findFirst()
              .map(next -> next.span().getFirstIndex())
              .orElse(Long.MAX_VALUE);
      digests.headMap(nextSegmentIndex).clear();
    }
  }

  boolean isFinished() {
    return segments.isEmpty();
  }

  Segment getSegment() {
    return segments.getFirst();
  }

  long getSequence() {
    return sequence;
  }

  /** Returns the time of the last consumed object. */
  long getTimeMs() {
    return timeMs;
  }

  /** Takes the object at {@link #getSequence}. */
  void consumeObject(LogObject object, RestoreReader.EntryConsumer consumer) throws IOException {
    Span span = getSegment().span();
    timeMs = object.getStartTimeMs();
    Batch batch = object.getBatchesMap().get(group);
    if (batch != null && batch.getFirstIndex() <= nextSegmentIndex) {
      consumeBatch(batch, Math.min(batch.getLastIndex(), span.getLastIndex()), consumer);
    }
    if (nextSegmentIndex > span.getLastIndex()) {
      segments.removeFirst();
      startSegment();
    } else if (sequence < span.getLastSequence()) {
      sequence++;
    } else {
      throw ArchiveException.createDamaged(
          "the objects up to %s lack index %d of group %d"
              .formatted(getSegment().log().getKey(sequence), nextSegmentIndex, group));
    }
  }

  private void consumeBatch(Batch batch, long lastIndex, RestoreReader.EntryConsumer consumer)
      throws IOException {
    if (lastIndex < nextSegmentIndex) {
      return;
    }
    List<Entry> entries =
        batch.getEntriesList().stream()
            .filter(entry -> entry.getIndex() >= nextSegmentIndex && entry.getIndex() <= lastIndex)
            .toList();
    if (nextSegmentIndex <= deliveredIndex) {
      compareOverlap(entries, Math.min(lastIndex, deliveredIndex));
    }
    for (Entry entry : entries) {
      if (entry.getIndex() > deliveredIndex) {
        if (entry.getIndex() >= overlapIndex) {
          digests.put(entry.getIndex(), computeDigest(entry));
        }
        consumer.acceptEntry(group, entry);
      }
    }
    deliveredIndex = Math.max(deliveredIndex, lastIndex);
    nextSegmentIndex = lastIndex + 1;
  }

  private void compareOverlap(List<Entry> entries, long lastIndex) throws ArchiveException {
    NavigableMap<Long, Long> actual = new TreeMap<>();
    for (Entry entry : entries) {
      if (entry.getIndex() <= lastIndex) {
        actual.put(entry.getIndex(), computeDigest(entry));
      }
    }
    if (!actual.equals(digests.subMap(nextSegmentIndex, true, lastIndex, true))) {
      throw ArchiveException.createDamaged(
          "object %s and another have different entries of group %d at an index from %d to %d"
              .formatted(getSegment().log().getKey(sequence), group, nextSegmentIndex, lastIndex));
    }
  }

  private static long computeDigest(Entry entry) {
    var checksum = new CRC32C();
    checksum.update(entry.getData().asReadOnlyByteBuffer());
    return (long) entry.getData().size() << Integer.SIZE | checksum.getValue();
  }
}
