package dev.surety.archive;

import dev.surety.archive.ObjectSequence.End;
import dev.surety.archive.proto.ArchiveObject;
import dev.surety.archive.proto.ArchiveObject.ContentCase;
import dev.surety.archive.proto.Batch;
import dev.surety.archive.proto.Cut;
import dev.surety.archive.proto.GroupSummary;
import dev.surety.archive.proto.LogObject;
import dev.surety.archive.proto.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** The log objects that one run had when this was opened. Thread-safe. */
final class RunLog {
  private final ObjectSequence objects;
  private final long runNumber;
  private final long firstSequence;
  private final End end;
  private final Map<Long, LogObject> headers = new ConcurrentHashMap<>();

  private RunLog(ObjectSequence objects, long runNumber, long firstSequence, End end) {
    this.objects = objects;
    this.runNumber = runNumber;
    this.firstSequence = firstSequence;
    this.end = end;
  }

  static RunLog openLog(ObjectSequence objects, long runNumber, long firstSequence)
      throws IOException {
    List<ArchiveObject> lastObjects = new ArrayList<>(1);
    End end = objects.findEnd(firstSequence, lastObjects::add);
    var log = new RunLog(objects, runNumber, firstSequence, end);
    for (ArchiveObject last : lastObjects) {
      if (last.hasLog()) {
        log.headers.put(end.lastSequence(), last.getLog().toBuilder().clearBatches().build());
      }
    }
    return log;
  }

  long getRunNumber() {
    return runNumber;
  }

  boolean isTerminated() {
    return end.isTerminated();
  }

  String getKey(long sequence) {
    return objects.getKey(sequence);
  }

  LogObject readObject(long sequence) throws IOException {
    return objects.context().readObject(getKey(sequence), ContentCase.LOG).getLog();
  }

  /** Returns the object without its batches. */
  private LogObject readHeader(long sequence) throws IOException {
    LogObject header = headers.get(sequence);
    if (header == null) {
      header = readObject(sequence).toBuilder().clearBatches().build();
      headers.put(sequence, header);
    }
    return header;
  }

  /** Returns the archived indexes in the last object whose upload started by {@code timeMs}. */
  Map<Integer, Cut> readCuts(long timeMs) throws IOException {
    long sequence =
        timeMs == Long.MAX_VALUE
            ? end.lastSequence()
            : findFirstSequence(header -> header.getStartTimeMs() > timeMs) - 1;
    Map<Integer, Cut> cuts = new TreeMap<>();
    if (sequence >= firstSequence) {
      for (var summary : readHeader(sequence).getSummariesMap().entrySet()) {
        if (summary.getValue().hasArchived()) {
          cuts.put(summary.getKey(), summary.getValue().getArchived());
        }
      }
    }
    return cuts;
  }

  /** Returns the highest index of each group that any batch has covered. */
  Map<Integer, Long> readMaxIndexes() throws IOException {
    Map<Integer, Long> indexes = new TreeMap<>();
    if (end.lastSequence() >= firstSequence) {
      readHeader(end.lastSequence())
          .getSummariesMap()
          .forEach((group, summary) -> indexes.put(group, summary.getMaxIndex()));
    }
    return indexes;
  }

  /** Returns the first retained object with the monotonic {@code condition}, or the last plus 1. */
  long findFirstSequence(Predicate<LogObject> condition) throws IOException {
    return searchSequence(firstSequence, end.lastSequence() + 1, condition);
  }

  private long searchSequence(long low, long high, Predicate<LogObject> condition)
      throws IOException {
    while (low < high) {
      long middle = (low + high) >>> 1;
      long before = findIntactSequence(middle, low - 1, -1);
      if (before >= low && condition.test(readHeader(before))) {
        high = before;
        continue;
      }
      long after = findIntactSequence(middle, high, 1);
      if (after < high && !condition.test(readHeader(after))) {
        low = after + 1;
      } else {
        // The result depends on the object in the middle, and reading it reports its damage.
        low = condition.test(readHeader(middle)) ? low : middle + 1;
      }
    }
    return low;
  }

  /**
   * Steps over damaged objects, which a restore to an earlier time does not need. Returns {@code
   * limit} if no object from {@code sequence} to there is intact.
   */
  private long findIntactSequence(long sequence, long limit, int step) throws IOException {
    for (long candidate = sequence; candidate != limit; candidate += step) {
      try {
        readHeader(candidate);
        return candidate;
      } catch (ArchiveException e) {
        e.rethrowUnlessDamaged();
      }
    }
    return limit;
  }

  /**
   * Returns the spans of {@code group}, reduced to the indexes from {@code firstIndex} to {@code
   * lastIndex}. A span's {@code last_sequence} remains an upper bound. What only damaged objects
   * describe is left out.
   */
  List<Span> findSpans(int group, long firstIndex, long lastIndex) throws IOException {
    List<Span> spans = new ArrayList<>();
    long sequence = end.lastSequence();
    while (sequence >= firstSequence) {
      sequence = findIntactSequence(sequence, firstSequence - 1, -1);
      if (sequence < firstSequence) {
        break;
      }
      GroupSummary summary = getSummary(readHeader(sequence), group);
      if (summary.getMaxIndex() < firstIndex) {
        break;
      }
      Span span = summary.getNewestSpan();
      long from = Math.max(firstIndex, span.getFirstIndex());
      long to = Math.min(lastIndex, span.getLastIndex());
      if (from <= to) {
        long startSequence = Math.max(firstSequence, span.getFirstSequence());
        if (from > span.getFirstIndex()) {
          startSequence =
              searchSequence(
                  startSequence,
                  span.getLastSequence(),
                  header -> getSummary(header, group).getNewestSpan().getLastIndex() >= from);
        }
        spans.add(
            span.toBuilder()
                .setFirstIndex(from)
                .setLastIndex(to)
                .setFirstSequence(startSequence)
                .build());
      }
      sequence = span.getPreviousSequence();
    }
    return spans;
  }

  Optional<Batch> findBatch(int group, long index) throws IOException {
    // The search for spans would step over a damaged last object.
    readCuts(Long.MAX_VALUE);
    for (Span span : findSpans(group, index, index)) {
      Optional<Batch> batch = readBatch(span.getFirstSequence(), group, index);
      if (batch.isPresent()) {
        return batch;
      }
    }
    return Optional.empty();
  }

  /** Returns the group's last batch if it is intact and ends at {@code index}, without a search. */
  Optional<Batch> findLastBatch(int group, long index) throws IOException {
    if (end.lastSequence() < firstSequence) {
      return Optional.empty();
    }
    try {
      Span span = getSummary(readHeader(end.lastSequence()), group).getNewestSpan();
      return span.getLastIndex() == index && span.getLastSequence() >= firstSequence
          ? readBatch(span.getLastSequence(), group, index)
          : Optional.empty();
    } catch (ArchiveException e) {
      e.rethrowUnlessDamaged(); // If the batch is needed, findBatch reports that.
      return Optional.empty();
    }
  }

  private Optional<Batch> readBatch(long sequence, int group, long index) throws IOException {
    return Optional.ofNullable(readObject(sequence).getBatchesMap().get(group))
        .filter(batch -> batch.getFirstIndex() <= index && index <= batch.getLastIndex());
  }

  private static GroupSummary getSummary(LogObject header, int group) {
    return header.getSummariesOrDefault(group, GroupSummary.getDefaultInstance());
  }
}
