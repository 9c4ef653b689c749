package dev.surety.core.rerun;

import dev.surety.core.record.EventFilter;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OutputSearch;
import dev.surety.protocol.RerunMark;
import dev.surety.protocol.StreamRecord;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches a stream backwards for the outputs through which an event can have had an effect. An
 * event also acts through the state, so that is every output of its processor for it and for later
 * events, except an obligation that provably had no effect and whose outcome has led to nothing.
 *
 * <p>Only a leader does this, for a rerun's pages. All pages together read a record once, and
 * {@link OutputChecks} notices what has changed since. See journal/later-outputs.md.
 */
public final class LaterOutputs {
  /** A longer chain of outcomes and timers counts from the start of the stream. */
  private static final int MAX_CAUSE_DEPTH = 64;

  /** Each page reads this many records, even if the event's own obligations have filled it. */
  private static final int MIN_STEP_COUNT = 16;

  private final StreamWriter stream;
  private final String processorId;
  private final OutputSearch.Builder search;
  private final LongFunction<StreamRecord> readRecord;
  private final Predicate<StreamRecord> mayBeSelected;
  private final List<Checkpoint> checkpoints;

  /**
   * @param search is continued, or started if it is empty
   * @param readRecord returns the record at an offset, and counts it against the page
   * @param mayBeSelected whether the request includes a later event
   */
  public LaterOutputs(
      PartitionState state,
      StreamKeys keys,
      String processorId,
      OutputSearch.Builder search,
      LongFunction<StreamRecord> readRecord,
      Predicate<StreamRecord> mayBeSelected) {
    this.mayBeSelected = mayBeSelected;
    stream = new StreamWriter(state, keys.getStream(), StateObserver.NONE, 0);
    this.processorId = processorId;
    this.search = search;
    this.readRecord = readRecord;
    checkpoints =
        state.getHead(keys).getCheckpointsList().stream()
            .filter(
                checkpoint ->
                    checkpoint.getProcessorId().equals(processorId)
                        || OutcomeReceivers.mayReceiveOutcomes(state, checkpoint))
            .toList();
    if (!search.hasCheck()) {
      search
          .setStartOffset(stream.getNextOffset())
          .getCheckBuilder()
          .setEndOffset(stream.getNextOffset())
          .setOutcomeCommitCount(OutputChecks.getOutcomeCommitCount(stream, processorId))
          .setRecoveryCount(state.getConfiguration().getRecoveryCount());
      for (Checkpoint checkpoint : checkpoints) {
        raiseSourceEnd(
            checkpoint.getProcessorId(), checkpoint.getOutputs().getIndirectSourceEndOffset());
      }
    }
  }

  /** Returns the offset of the event that has caused the one at {@code offset}, or that offset. */
  public long findCauseOffset(long offset) {
    for (int depth = 0; depth < MAX_CAUSE_DEPTH && offset >= stream.getFirstOffset(); depth++) {
      long causeOffset = findDirectCauseOffset(offset);
      if (causeOffset == offset) {
        return offset;
      }
      offset = causeOffset;
    }
    return stream.getFirstOffset();
  }

  /** Returns false if the page is full before {@link #findRefusal} can be called. */
  public boolean searchFrom(long causeOffset, List<String> overrides, BooleanSupplier isPageFull) {
    if (overrides.contains(RerunRules.LATER_OUTPUT)
        && overrides.contains(RerunRules.PREDATES_UPGRADE)) {
      return true;
    }
    for (int count = 0;
        search.getStartOffset() > causeOffset && findRefusal(causeOffset, overrides) == null;
        count++) {
      if (count >= MIN_STEP_COUNT && isPageFull.getAsBoolean()) {
        return false;
      }
      long offset = search.getStartOffset() - 1;
      addRecord(offset, readRecord.apply(offset));
      search.setStartOffset(offset);
    }
    return true;
  }

  /** Returns null if no output prevents the rerun of an event with {@code causeOffset}. */
  public RerunRules.@Nullable Refusal findRefusal(long causeOffset, List<String> overrides) {
    if (getSourceEnd(processorId) > causeOffset && !overrides.contains(RerunRules.LATER_OUTPUT)) {
      return new RerunRules.Refusal(RerunRules.LATER_OUTPUT, -1);
    }
    return search.getUncountedEmitOffset() > causeOffset
            && !overrides.contains(RerunRules.PREDATES_UPGRADE)
        ? new RerunRules.Refusal(RerunRules.PREDATES_UPGRADE, -1)
        : null;
  }

  private long findDirectCauseOffset(long offset) {
    StreamRecord record = readRecord.apply(offset);
    return switch (record.getBodyCase()) {
      case OBLIGATION_RECORDED -> record.getObligationRecorded().getSourceOffset();
      case OBLIGATION_SETTLED -> record.getObligationSettled().getObligationOffset();
      case OBLIGATION_NOTE -> record.getObligationNote().getObligationOffset();
      case TIMER_FIRED -> record.getTimerFired().getOrigin().getSourceOffset();
      case EVENT -> isEmittedForOwnEvent(record) ? record.getEmitRootOffset() : offset;
      case PROCESSOR_PARKED, OPERATOR_ACTION, BODY_NOT_SET -> offset;
    };
  }

  private boolean isEmittedForOwnEvent(StreamRecord record) {
    return record.hasEmitRootOffset()
        && record.getEmitRootOffset() >= stream.getFirstOffset()
        && wasDeclared(processorId, readRecord.apply(record.getEmitRootOffset()));
  }

  private void addRecord(long offset, StreamRecord record) {
    if (record.getEvent().getSource().equals(RecordEvents.PROCESSOR_SOURCE)
        && !record.getEmitCounted()) {
      search.setUncountedEmitOffset(Math.max(search.getUncountedEmitOffset(), offset));
    }
    ObligationRecorded recorded = record.getObligationRecorded();
    for (Checkpoint checkpoint : checkpoints) {
      String id = checkpoint.getProcessorId();
      if (recorded.getProcessorId().equals(id)
          && getSourceEnd(id) <= recorded.getSourceOffset()
          && mayHaveEffect(offset, recorded)) {
        raiseSourceEnd(id, recorded.getSourceOffset() + 1);
      }
      // Before feature version 4, only this table recorded them.
      if (getSourceEnd(id) <= offset
          && wasDeclared(id, record)
          && IndirectOutputs.findOutput(stream, id, offset) != null) {
        raiseSourceEnd(id, offset + 1);
      }
    }
  }

  /** Each output for the obligation's outcome follows the obligation, and so is already known. */
  private boolean mayHaveEffect(long offset, ObligationRecorded recorded) {
    return new RerunRules(stream, recorded.getProcessorId()).findPossibleEffect(offset, recorded)
            != null
        || keepsOutcome(offset, recorded)
        || OutcomeReceivers.mayActOnOutcome(
            stream,
            recorded,
            (receiver, outcomeOffset) -> getSourceEnd(receiver.getProcessorId()) > outcomeOffset);
  }

  /** Whether the request leaves the obligation's outcome to a processor, which may retry it. */
  private boolean keepsOutcome(long offset, ObligationRecorded recorded) {
    if (!recorded.getProcessorId().equals(processorId)
        || checkpoints.stream()
            .noneMatch(
                checkpoint -> OutcomeReceivers.mayReceiveOutcomes(stream.state, checkpoint))) {
      return false;
    }
    var rules = new RerunRules(stream, processorId);
    long sourceOffset = recorded.getSourceOffset();
    RerunMark mark = rules.findMark(sourceOffset);
    int version = stream.state.getProcessor(processorId).getVersion();
    return !rules.isReplaced(recorded, offset)
        && ((mark != null && mark.getCompletedVersionsList().contains(version))
            || sourceOffset < stream.getFirstOffset()
            // Such an event is refused because of its cause, even if earlier ones are not.
            || findDirectCauseOffset(sourceOffset) != sourceOffset
            || !mayBeSelected.test(readRecord.apply(sourceOffset)));
  }

  private boolean wasDeclared(String id, StreamRecord record) {
    return EventFilter.wasDeclared(
        stream.state.getProcessor(id), stream.state.getDeployment(id), record);
  }

  private long getSourceEnd(String id) {
    return search.getSourceEndOffsetsOrDefault(id, 0);
  }

  private void raiseSourceEnd(String id, long endOffset) {
    if (endOffset > getSourceEnd(id)) {
      search.putSourceEndOffsets(id, endOffset);
    }
  }
}
