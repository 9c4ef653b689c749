package dev.surety.archive;

import dev.surety.archive.GroupCursor.Segment;
import dev.surety.archive.StoredHistory.RetentionState;
import dev.surety.archive.proto.ArchiveObject.ContentCase;
import dev.surety.archive.proto.Base;
import dev.surety.archive.proto.Entry;
import dev.surety.archive.proto.History;
import dev.surety.archive.proto.LogObject;
import dev.surety.archive.proto.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Reads what a history starts from: for each group a base, and the entries from there to the
 * group's cut, through as many ancestors as that takes. Methods block and are thread-safe.
 */
public final class RestoreReader {
  /** Receives each group's entries in the order of their indexes, on the caller's thread. */
  public interface EntryConsumer {
    void acceptEntry(int group, Entry entry) throws IOException;
  }

  private record GroupPlan(Base base, List<Segment> segments) {}

  private record Ancestor(StoredHistory stored, RetentionState state, List<RunLog> logs) {}

  private final ArchiveContext context;
  private final Map<Integer, GroupPlan> plans = new TreeMap<>();

  /** Finds the bases and spans, and fails if they do not reach a cut. */
  RestoreReader(ArchiveContext context, History history) throws IOException {
    this.context = context;
    if (history.getParentNumber() == 0) {
      throw ArchiveException.createRefused(
          "history " + history.getNumber() + " was not created by a restore");
    }
    List<Integer> groups = history.getGroupsList();
    Map<Integer, List<Segment>> laterSegments = new TreeMap<>();
    for (History child = history; !groups.isEmpty(); ) {
      if (child.getParentNumber() == 0) {
        throw ArchiveException.createDamaged(
            "the base snapshot of group " + groups.getFirst() + " is missing");
      }
      StoredHistory parent = StoredHistory.readHistory(context, child.getParentNumber());
      RetentionState state = parent.readRetention();
      var ancestor =
          new Ancestor(parent, state, parent.openRunLogs(parent.listRunNumbers(), state));
      History currentChild = child;
      for (GroupPlan plan :
          context.mapConcurrently(
              groups,
              group ->
                  planGroup(
                      ancestor,
                      group,
                      currentChild.getCutsOrThrow(group).getIndex(),
                      history.getMaxBaseIndexesOrDefault(group, Long.MAX_VALUE)))) {
        int group = plan.base().getGroup();
        List<Segment> segments = laterSegments.computeIfAbsent(group, _ -> new ArrayList<>());
        segments.addAll(0, plan.segments());
        if (plan.base().getIndex() > 0) {
          plans.put(group, new GroupPlan(plan.base(), segments));
        }
      }
      groups = groups.stream().filter(group -> !plans.containsKey(group)).toList();
      child = parent.history();
    }
  }

  /** Returns what {@code ancestor} contributes. The base has index 0 if it has none. */
  private GroupPlan planGroup(Ancestor ancestor, int group, long cutIndex, long maxBaseIndex)
      throws IOException {
    History history = ancestor.stored().history();
    long oldestIndex = ancestor.state().getOldestBaseIndex(group);
    if (cutIndex < oldestIndex) {
      throw ArchiveException.createRefused(
          "the retention has deleted index %d of group %d. Restore to a later time"
              .formatted(cutIndex, group));
    }
    List<String> baseKeys =
        ancestor.stored().listBaseKeys(group, oldestIndex, Math.min(cutIndex, maxBaseIndex));
    Base base = Base.newBuilder().setGroup(group).build();
    long startIndex = cutIndex;
    if (!baseKeys.isEmpty()) {
      base = context.readObject(baseKeys.getLast(), ContentCase.BASE).getBase();
      startIndex = base.getIndex();
    } else if (oldestIndex > 0) {
      throw ArchiveException.createDamaged(
          "the base at index %d is missing from %s"
              .formatted(oldestIndex, Keys.getBasesPrefix(history.getNumber(), group)));
    } else if (history.containsCuts(group)) {
      startIndex = history.getCutsOrThrow(group).getIndex();
    }
    return new GroupPlan(base, findSegments(ancestor, group, startIndex, cutIndex));
  }

  private static List<Segment> findSegments(
      Ancestor ancestor, int group, long startIndex, long cutIndex) throws IOException {
    long historyNumber = ancestor.stored().getNumber();
    List<Segment> segments = new ArrayList<>();
    for (RunLog log : ancestor.logs()) {
      for (Span span : log.findSpans(group, startIndex + 1, cutIndex)) {
        segments.add(new Segment(historyNumber, log, span));
      }
    }
    segments.sort(Comparator.comparingLong(segment -> segment.span().getFirstIndex()));
    long coveredIndex = startIndex;
    for (Segment segment : segments) {
      if (segment.span().getFirstIndex() <= coveredIndex + 1) {
        coveredIndex = Math.max(coveredIndex, segment.span().getLastIndex());
      }
    }
    if (coveredIndex < cutIndex) {
      throw ArchiveException.createDamaged(
          "history %d has group %d up to index %d, but the object with index %d is missing"
              .formatted(historyNumber, group, cutIndex, coveredIndex + 1));
    }
    return segments;
  }

  /** Returns the manifest of the newest base that does not exceed the group's cut. */
  public Base getBase(int group) {
    return getPlan(group).base();
  }

  /** Writes the files of {@link #getBase} into {@code directory}, checked and synced. */
  public void downloadBase(int group, Path directory) throws IOException {
    downloadBases(Map.of(group, directory));
  }

  /** The same for several groups, whose requests overlap. */
  public void downloadBases(Map<Integer, Path> directoriesByGroup) throws IOException {
    Map<Path, Base> bases = new TreeMap<>();
    directoriesByGroup.forEach((group, directory) -> bases.put(directory, getBase(group)));
    new BaseSnapshots(context).downloadBases(bases);
  }

  /**
   * Delivers the entries of {@code groups} after their bases, up to their cuts. Groups share
   * objects, so one call for all of them reads less than one for each. After an exception, discard
   * what was delivered.
   */
  public void readEntries(Collection<Integer> groups, EntryConsumer consumer) throws IOException {
    List<GroupCursor> cursors = new ArrayList<>();
    for (int group : groups) {
      cursors.add(new GroupCursor(group, getBase(group).getIndex(), getPlan(group).segments()));
    }
    cursors.removeIf(GroupCursor::isFinished);
    // The cursor that is furthest behind goes first, so that those in one run meet.
    Comparator<GroupCursor> order =
        Comparator.<GroupCursor>comparingLong(cursor -> cursor.getSegment().historyNumber())
            .thenComparingLong(GroupCursor::getTimeMs)
            .thenComparingLong(GroupCursor::getSequence);
    try (var prefetcher = new LogPrefetcher(3 * context.parallelism())) {
      while (!cursors.isEmpty()) {
        GroupCursor first = cursors.stream().min(order).orElseThrow();
        Segment segment = first.getSegment();
        long sequence = first.getSequence();
        long runCount =
            cursors.stream().map(cursor -> cursor.getSegment().log()).distinct().count();
        LogObject object =
            prefetcher.readObject(
                segment.log(), sequence, segment.span().getLastSequence(), (int) runCount);
        for (GroupCursor cursor : cursors) {
          if (cursor.getSegment().log() == segment.log() && cursor.getSequence() == sequence) {
            cursor.consumeObject(object, consumer);
          }
        }
        cursors.removeIf(GroupCursor::isFinished);
      }
    }
  }

  private GroupPlan getPlan(int group) {
    GroupPlan plan = plans.get(group);
    if (plan == null) {
      throw new IllegalArgumentException("group " + group + " is not one of " + plans.keySet());
    }
    return plan;
  }
}
