package dev.surety.core.state;

import dev.surety.core.record.EventFilter;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.DeclaredTypes;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProcessorDeployment;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Records the event types under which a backlog was appended, so that a type which a deploy adds
 * causes no first run of an earlier event, however far the processor is behind. Events that wait
 * for a worker also count as appended under each declaration up to the first one that runs.
 */
public final class AddedTypes {
  /** Beyond this, the two oldest entries are merged, so no event that was pending is omitted. */
  private static final int MAX_ENTRY_COUNT = 32;

  private AddedTypes() {}

  /** What the first delivery of a record does. */
  public enum Treatment {
    RUN,
    /** Its type was added after its append. */
    OMIT,
    /** The same, but a rebuild has begun since, whose state includes every declared event. */
    REPLAY
  }

  public static Treatment getTreatment(Checkpoint checkpoint, long offset, StreamRecord record) {
    if (checkpoint.getBacklogTypesCount() == 0
        || offset < checkpoint.getRebuildUntilOffset()
        || record.hasTimerFired()) {
      return Treatment.RUN;
    }
    for (DeclaredTypes types : checkpoint.getBacklogTypesList()) {
      if (offset < types.getEnd()) {
        if (types.getOpen() || EventFilter.matchesAnyPattern(types.getPatternsList(), record)) {
          return Treatment.RUN;
        }
        return types.getRebuilt() ? Treatment.REPLAY : Treatment.OMIT;
      }
    }
    return Treatment.RUN;
  }

  public static void recordRebuild(Checkpoint.Builder checkpoint) {
    checkpoint.getBacklogTypesBuilderList().forEach(types -> types.setRebuilt(true));
  }

  public static void removePassedRanges(Checkpoint.Builder checkpoint) {
    while (checkpoint.getBacklogTypesCount() > 0
        && checkpoint.getBacklogTypes(0).getEnd()
            <= CheckpointPhases.getProcessedEndOffset(checkpoint)) {
      checkpoint.removeBacklogTypes(0);
    }
  }

  /** Records the types that {@code before} and {@code previous} kept pending until a deploy. */
  static void recordReplacedTypes(
      ProcessorDeployment.Builder deployment,
      ProcessorDeployment before,
      ProcessorDefinition previous,
      long generation) {
    List<DeclaredTypes> entries = new ArrayList<>(before.getReplacedTypesList());
    DeclaredTypes replaced =
        DeclaredTypes.newBuilder()
            .setEnd(generation)
            .addAllPatterns(Declarations.getPatterns(previous))
            .setOpen(before.getAwaitsFirstWorker())
            .build();
    addEntry(entries, addPatterns(replaced, before.getRolledBackEventTypesList()).build());
    deployment.clearReplacedTypes().addAllReplacedTypes(entries);
  }

  /**
   * Records every type that the processor has declared before {@code generation}. A generation has
   * at most one entry, since {@link #recordBacklog} takes a further closed one for code that ran.
   *
   * @param isOpen whether any record of a backlog may have waited for a worker
   */
  static void recordFormerTypes(
      ProcessorDeployment.Builder deployment,
      ProcessorDefinition processor,
      long generation,
      boolean isOpen) {
    List<DeclaredTypes> entries = new ArrayList<>(deployment.getReplacedTypesList());
    if (entries.isEmpty() || entries.getLast().getEnd() < generation) {
      addEntry(
          entries,
          DeclaredTypes.newBuilder()
              .setEnd(generation)
              .addAllPatterns(Declarations.getPatterns(processor))
              .build());
    }
    List<String> patterns = new ArrayList<>(deployment.getFormerEventTypesList());
    patterns.addAll(deployment.getRolledBackEventTypesList());
    entries.replaceAll(
        entry -> addPatterns(entry, patterns).setOpen(entry.getOpen() || isOpen).build());
    deployment.clearReplacedTypes().addAllReplacedTypes(entries);
  }

  /**
   * Records the types that were replaced since {@code stored} was written.
   *
   * @param absenceOffset from here on, the records have waited for a worker
   */
  static void recordBacklog(
      Checkpoint.Builder checkpoint,
      ProcessorDeployment deployment,
      StreamHead stored,
      long absenceOffset) {
    List<DeclaredTypes> replacedTypes =
        deployment.getReplacedTypesList().stream()
            .filter(replaced -> stored.getGeneration() < replaced.getEnd())
            .toList();
    List<DeclaredTypes> ranges = new ArrayList<>(checkpoint.getBacklogTypesList());
    for (long endOffset : List.of(absenceOffset, stored.getNextOffset())) {
      if (endOffset > CheckpointPhases.getProcessedEndOffset(checkpoint)
          && (ranges.isEmpty() || endOffset > ranges.getLast().getEnd())) {
        addEntry(ranges, DeclaredTypes.newBuilder().setEnd(endOffset).setOpen(true).build());
      }
    }
    for (int index = 0; index < replacedTypes.size(); index++) {
      DeclaredTypes replaced = replacedTypes.get(index);
      long runEndOffset = index == 0 ? absenceOffset : Long.MAX_VALUE;
      ranges.replaceAll(
          range ->
              range.getOpen()
                  ? addPatterns(range, replaced.getPatternsList())
                      .setOpen(replaced.getOpen() || range.getEnd() > runEndOffset)
                      .build()
                  : range);
    }
    checkpoint.clearBacklogTypes().addAllBacklogTypes(ranges);
  }

  private static void addEntry(List<DeclaredTypes> entries, DeclaredTypes entry) {
    entries.add(entry);
    if (entries.size() > MAX_ENTRY_COUNT) {
      DeclaredTypes oldest = entries.removeFirst();
      entries.set(0, addPatterns(entries.getFirst(), oldest.getPatternsList()).build());
    }
  }

  private static DeclaredTypes.Builder addPatterns(DeclaredTypes types, List<String> patterns) {
    Set<String> union = new LinkedHashSet<>(types.getPatternsList());
    union.addAll(patterns);
    return types.toBuilder().clearPatterns().addAllPatterns(union);
  }
}
