package dev.surety.core.rerun;

import dev.surety.core.obligation.OutcomeResolutions;
import dev.surety.core.obligation.WithheldIndex;
import dev.surety.core.state.CheckpointPhases;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.NoteKind;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import java.util.Objects;

/**
 * Keeps a rerun apart from the retry or compensation of any processor. Either a processor follows
 * up an obligation's outcome, or a rerun replaces the obligation, and the first excludes the other.
 */
public final class ReplacedOutcomes {
  private ReplacedOutcomes() {}

  /**
   * Whether {@code record} is the outcome of an obligation that a rerun has replaced. Before
   * feature version 2, a rerun stored that only in the mark of the obligation's source event.
   */
  public static boolean isReplaced(PartitionState state, StreamKeys keys, StreamRecord record) {
    if (hasTrimmedObligation(state, keys, record)) {
      return record.getObligationSettled().getReplaced();
    }
    if (isDenyingNote(record)) {
      return isReplaced(
          state, keys, state.log.getRecord(keys, getSettledOffset(state, keys, record)));
    }
    ObligationSettled settled = record.getObligationSettled();
    if (settled.getReplaced()
        || !record.hasObligationSettled()
        || settled.getOutcome().getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED
        || !state.hasCommitted(Rule.RERUN_TRACKING)) {
      return settled.getReplaced();
    }
    long offset = settled.getObligationOffset();
    ObligationRecorded recorded =
        Objects.requireNonNull(state.log.findStoredRecord(keys, offset)).getObligationRecorded();
    return new RerunRules(state, keys.getStream(), recorded.getProcessorId())
        .isReplaced(recorded, offset);
  }

  /**
   * Whether the processor does not get the replaced outcome {@code record}. Another one than the
   * obligation's gets it only to rebuild a state that included it before the replacement.
   */
  static boolean isOmitted(
      PartitionState state,
      StreamKeys keys,
      Checkpoint checkpoint,
      long offset,
      StreamRecord record) {
    String processorId = checkpoint.getProcessorId();
    if (isOutcomeOf(processorId, record)) {
      return isReplaced(state, keys, record);
    }
    if (!state.hasCommitted(Rule.LATER_OUTPUTS) || !isReplaced(state, keys, record)) {
      return false;
    }
    StreamRecord outcome =
        record.hasObligationSettled()
            ? record
            : state.log.getStoredRecord(keys, getSettledOffset(state, keys, record));
    if (!outcome.getObligationSettled().getListsProcessedEnds()) {
      // Before feature version 4, every other processor that passed it has received it.
      return offset >= CheckpointPhases.getProcessedEndOffset(checkpoint);
    }
    return outcome.getObligationSettled().getProcessedEndsList().stream()
        .noneMatch(end -> end.getProcessorId().equals(processorId) && offset < end.getOffset());
  }

  /** Only a rebuild, or a processor that starts at a trimmed stream, gets such an outcome. */
  static boolean hasTrimmedObligation(PartitionState state, StreamKeys keys, StreamRecord record) {
    return record.hasObligationSettled()
        ? state.log.isTrimmed(keys, record.getObligationSettled().getObligationOffset())
        : record.hasObligationNote()
            && state.log.isTrimmed(keys, record.getObligationNote().getObligationOffset());
  }

  static boolean isOutcomeOf(String processorId, StreamRecord record) {
    return isDenyingNote(record)
        ? record.getObligationNote().getProcessorId().equals(processorId)
        : record.hasObligationSettled()
            && record.getObligationSettled().getProcessorId().equals(processorId);
  }

  /** Marks {@code source} if it is an outcome that a rerun could replace, and has consequences. */
  public static void recordFollowUp(
      StreamWriter stream, String processorId, StreamRecord source, EventOutput output) {
    if (hasTrimmedObligation(stream.state, stream.keys, source)) {
      return; // No rerun can replace it.
    }
    long settledOffset = output.getSourceOffset();
    if (isDenyingNote(source)) {
      settledOffset = getSettledOffset(stream.state, stream.keys, source);
      source = stream.state.log.getRecord(stream.keys, settledOffset);
    }
    if (source.hasObligationSettled()
        && source.getObligationSettled().getOutcome().getKind()
            != OutcomeKind.OUTCOME_KIND_FULFILLED
        && stream.state.isApplying(Rule.RERUN_TRACKING)
        && (output.getObligationsCount() > 0
            || output.getEmittedEventsCount() > 0
            || output.getTimerChangesList().stream().anyMatch(timer -> timer.hasDueAtMs())
            || cancelsWork(stream, processorId, output))) {
      StreamRecord.Builder record = source.toBuilder();
      record.getObligationSettledBuilder().setFollowedUp(true);
      stream.replaceRecord(settledOffset, record);
    }
  }

  /** Marks the outcomes of the obligation at {@code firstOffset} and of its resubmitted copies. */
  static void replaceOutcomes(StreamWriter stream, long firstOffset) {
    for (long offset = firstOffset; ; ) {
      ObligationRecorded recorded =
          stream.state.log.getRecord(stream.keys, offset).getObligationRecorded();
      StreamRecord.Builder outcome =
          stream.state.log.getRecord(stream.keys, recorded.getSettledOffset()).toBuilder();
      if (stream.state.isApplying(Rule.LATER_OUTPUTS)
          && !outcome.getObligationSettled().getReplaced()) {
        OutcomeReceivers.recordReplacement(stream, recorded, outcome.getObligationSettledBuilder());
      }
      outcome.getObligationSettledBuilder().setReplaced(true);
      stream.replaceRecord(recorded.getSettledOffset(), outcome);
      WithheldIndex.removeObligation(stream, offset); // The rerun takes the place of a resubmit.
      if (!recorded.hasResubmittedAsOffset()) {
        return;
      }
      offset = recorded.getResubmittedAsOffset();
    }
  }

  /** Whether {@code output}, which is not applied yet, cancels an open obligation or a timer. */
  private static boolean cancelsWork(StreamWriter stream, String processorId, EventOutput output) {
    return stream.state.isApplying(Rule.LATER_OUTPUTS)
        && (output.getCancelledSupersedeKeysList().stream()
                .map(name -> stream.keys.createKey(Table.SUPERSEDE_KEYS, processorId, name))
                .anyMatch(key -> stream.store.get(key, OffsetValue.parser()) != null)
            || output.getTimerChangesList().stream()
                .map(change -> stream.keys.createKey(Table.TIMERS, processorId, change.getName()))
                .anyMatch(key -> stream.store.get(key, PendingTimer.parser()) != null));
  }

  /** A finding that denies the effect invites the same retry as a failed outcome. */
  static boolean isDenyingNote(StreamRecord record) {
    return record.getObligationNote().getKind() != NoteKind.NOTE_KIND_UNSPECIFIED
        && OutcomeResolutions.deniesEffect(record.getObligationNote().getFinding());
  }

  private static long getSettledOffset(PartitionState state, StreamKeys keys, StreamRecord note) {
    return state
        .log
        .getRecord(keys, note.getObligationNote().getObligationOffset())
        .getObligationRecorded()
        .getSettledOffset();
  }
}
