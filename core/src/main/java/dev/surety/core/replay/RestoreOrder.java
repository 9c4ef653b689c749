package dev.surety.core.replay;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.surety.core.record.EventFilter;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Commit;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.ForgottenTime;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the records that a forgotten history may have delivered in another order. Keys derive from
 * the record that causes an output, so a processor that waits for two such records may have had
 * another key for the same work. Whatever is too much to read counts as ambiguous.
 */
public final class RestoreOrder {
  private static final int MAX_ENTRY_COUNT = 16;

  private final StreamWriter stream;
  private final PartitionState state;
  private final RestoreLineage lineage;

  private RestoreOrder(StreamWriter stream) {
    this.stream = stream;
    state = stream.state;
    lineage = new RestoreLineage(stream);
  }

  /**
   * Returns the source of {@code output}, marked if it raced or the output's keys are ambiguous.
   */
  public static StreamRecord readSource(StreamWriter stream, Commit commit, EventOutput output) {
    long offset = output.getSourceOffset();
    StreamRecord source = stream.state.log.getRecord(stream.keys, offset);
    if (!RestoreRecords.mayBeRepeated(stream, source)
        || source.getForgottenTime().getAmbiguityDepth() > 0) {
      return source;
    }
    boolean hasRace =
        RestoreLineage.isUnordered(source)
            && new RestoreOrder(stream).hasRace(commit, offset, source);
    boolean isAmbiguous =
        (hasRace && dependsOnOrder(source, output))
            || mayHaveBeenReplaced(source)
            || RestoreVersions.mayDiffer(stream.state, commit, source);
    // An event that the restore has lost can have preceded the source, and changed that state.
    boolean mayReadLostState = RestoreLineage.isUnordered(source) && !output.getIgnoresState();
    if (!hasRace && !isAmbiguous && !mayReadLostState) {
      return source;
    }
    ForgottenTime time = source.getForgottenTime();
    return source.toBuilder()
        .setForgottenTime(
            time.toBuilder()
                .setEarliestMs(RestoreAttempts.getEarliestTimeMs(source))
                .setFollowsRace(time.getFollowsRace() || hasRace || isAmbiguous)
                .setMayShareKey(time.getMayShareKey() || mayReadLostState)
                .setAmbiguityDepth(isAmbiguous ? 1 : 0))
        .build();
  }

  /** A forgotten rerun withholds such an outcome, and does its follow-up's work under a new key. */
  private static boolean mayHaveBeenReplaced(StreamRecord source) {
    return source.hasObligationSettled()
        && source.getObligationSettled().getOutcome().getKind()
            != OutcomeKind.OUTCOME_KIND_FULFILLED;
  }

  /** Timers and supersede keys are state too, since another record's call can replace them. */
  private static boolean dependsOnOrder(StreamRecord source, EventOutput output) {
    return !output.getIgnoresState()
        || source.hasTimerFired()
        || output.getTimerChangesCount() > 0
        || output.getObligationsList().stream()
            .anyMatch(request -> !request.getSupersedeKey().isEmpty());
  }

  /** Whether the forgotten history may have had another state when it ran {@code source}. */
  private boolean hasRace(Commit commit, long offset, StreamRecord source) {
    ProcessorDefinition processor = state.getProcessor(commit.getCondition().getProcessorId());
    return hasPendingWork(processor, offset, source)
        || hasConcurrentRecord(processor, offset, source);
  }

  /** Whether a record that is not written yet can have preceded {@code source}. */
  private boolean hasPendingWork(ProcessorDefinition processor, long offset, StreamRecord source) {
    if (EventFilter.hasOutcomeProcessor(state.getConfiguration()) && hasRestoredObligation()) {
      return true;
    }
    for (ProcessorDefinition other : state.getConfiguration().getProcessorsList()) {
      String id = other.getId();
      boolean isOrdered =
          id.equals(processor.getId()) || id.equals(RestoreLineage.getWriterId(source));
      if (hasRestoredTimer(id, source) || (!isOrdered && hasRestoredBacklog(id, offset))) {
        return true;
      }
    }
    return false;
  }

  private boolean isReceivedByAnyProcessor(StreamRecord record) {
    return state.getConfiguration().getProcessorsList().stream()
        .anyMatch(processor -> EventFilter.matches(processor, record));
  }

  private boolean hasRestoredBacklog(String processorId, long endOffset) {
    Checkpoint checkpoint = stream.findCheckpoint(processorId);
    return checkpoint != null
        && checkpoint.getCursor() < Math.min(checkpoint.getPendingEnd(), endOffset);
  }

  private boolean hasRestoredObligation() {
    if (stream.getOpenObligationCount() > MAX_ENTRY_COUNT) {
      return true;
    }
    return listEntries(stream.keys.createKey(Table.OPEN_OBLIGATIONS), OpenObligation.parser())
        .stream()
        .map(entry -> state.log.getRecord(stream.keys, StreamKeys.parseOffset(entry.key())))
        .anyMatch(record -> RestoredDoubts.mayRepeatWork(state, record.getRecoveryCount()));
  }

  private boolean hasRestoredTimer(String processorId, StreamRecord source) {
    var timers =
        listEntries(stream.keys.createKey(Table.TIMERS, processorId, ""), PendingTimer.parser());
    return timers.size() == MAX_ENTRY_COUNT
        || timers.stream()
            .map(entry -> entry.value())
            .filter(timer -> RestoredDoubts.mayRepeatWork(state, timer.getRecoveryCount()))
            .filter(timer -> timer.hasForgottenTime() || !RestoreLineage.isStoredTimer(source))
            .map(
                timer ->
                    timer.hasForgottenTime()
                        ? timer.getForgottenTime().getEarliestMs()
                        : timer.getDueAtMs())
            .anyMatch(
                timeMs ->
                    RestoreAttempts.mayHaveReached(timeMs, state.getHeader().getRecoveredAtMs()));
  }

  /** What precedes an ancestor that the processor has run was checked at that ancestor. */
  private boolean hasConcurrentRecord(
      ProcessorDefinition processor, long offset, StreamRecord source) {
    long startOffset = lineage.findProcessedAncestor(offset, processor.getId());
    if (startOffset >= 0 && source.getForgottenTime().getFollowsRace()) {
      return true;
    }
    for (long other = stream.getNextOffset() - 1; other > startOffset; other--) {
      if (lineage.exceedsReadLimit()) {
        return true;
      }
      StreamRecord record = lineage.getRecord(other);
      if (other < offset && record.getRecoveryCount() > source.getRecoveryCount()) {
        // The history that first ran the source did not have this record.
        if (EventFilter.matches(processor, record)) {
          return true;
        }
      } else if (other < offset
          && !RestoreLineage.isUnordered(record)
          && record.getTimeMs() < state.getHeader().getRecoveredAtMs()) {
        return false; // Every backup has this record, and so the order of all before it.
      }
      // Another processor can still answer a later record with an emitted event.
      boolean competes =
          other < offset
              ? EventFilter.matches(processor, record)
              : isReceivedByAnyProcessor(record);
      if (competes
          && RestoreLineage.isUnordered(record)
          && !lineage.hasFixedOrder(Math.min(other, offset), Math.max(other, offset))) {
        return true;
      }
    }
    return false;
  }

  /** A page's size depends on the replica's buffers, so the result must not. */
  private <T extends MessageLite> List<BufferedStore.Entry<T>> listEntries(
      Key prefix, Parser<T> parser) {
    List<BufferedStore.Entry<T>> entries = new ArrayList<>();
    for (Key from = prefix; from != null && entries.size() < MAX_ENTRY_COUNT; ) {
      BufferedStore.Page<T> page =
          state.scan(prefix, from, MAX_ENTRY_COUNT - entries.size(), parser);
      entries.addAll(page.entries());
      from = page.nextKey();
    }
    return entries;
  }
}
