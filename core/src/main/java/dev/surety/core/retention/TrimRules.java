package dev.surety.core.retention;

import dev.surety.core.obligation.OutcomeResolutions;
import dev.surety.core.obligation.WithheldIndex;
import dev.surety.core.processor.StateRebuilds;
import dev.surety.core.state.HeadUpdater;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.RetentionPolicy;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TrimBlocker;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides where the history that a stream still needs begins: at the first record for which {@link
 * #findHold} has a reason. It changes nothing.
 *
 * <p>Attempts, doubts, deadlines and archive reservations belong to open obligations. A pending
 * timer has all that it needs to fire, and a loop of emitted events keeps its count apart.
 */
final class TrimRules {
  /**
   * Why a record stays.
   *
   * @param blocker TRIM_BLOCKER_NONE if only its age is too low
   * @param dueAtMs when to check again
   */
  record Hold(TrimBlocker blocker, long dueAtMs) {}

  private final PartitionState state;
  private final StreamKeys keys;
  private final long retentionMs;
  private final long nowMs;
  private final long processorOffset;

  /**
   * @param nowMs a time that has certainly been reached
   */
  TrimRules(PartitionState state, StreamKeys keys, long retentionMs, long nowMs) {
    this.state = state;
    this.keys = keys;
    this.retentionMs = retentionMs;
    this.nowMs = nowMs;
    processorOffset = findProcessorOffset(state, state.getHead(keys));
  }

  /** Returns null if {@code record} may be deleted once all earlier records are. */
  @Nullable Hold findHold(long offset, StreamRecord record) {
    Hold hold = findAgeHold(record);
    if (hold != null) {
      return hold;
    }
    if (offset >= processorOffset) {
      return createHold(TrimBlocker.TRIM_BLOCKER_PROCESSOR);
    }
    hold =
        record.hasObligationRecorded()
            ? findChainHold(offset, record.getObligationRecorded())
            : null;
    if (hold == null
        || hold.blocker() != TrimBlocker.TRIM_BLOCKER_NONE
        || !state.isApplying(Rule.RECENT_OUTCOME_BLOCKERS)) {
      return hold;
    }
    // Most outcomes expire just after their obligation, which is then still deleted on time.
    long dueAtMs = RetentionPolicy.getDueMs(record.getTimeMs(), retentionMs);
    return hold.dueAtMs() - RetentionPolicy.getIntervalMs(retentionMs) <= dueAtMs
        ? new Hold(TrimBlocker.TRIM_BLOCKER_NONE, dueAtMs)
        : new Hold(TrimBlocker.TRIM_BLOCKER_RECENT_OUTCOME, hold.dueAtMs());
  }

  /** A decision about a resubmitted copy reads its originals, so they stay as long as it does. */
  private @Nullable Hold findChainHold(long offset, ObligationRecorded recorded) {
    Hold hold = findObligationHold(offset, recorded);
    while (hold == null && recorded.hasResubmittedAsOffset()) {
      offset = recorded.getResubmittedAsOffset();
      recorded = state.log.getStoredRecord(keys, offset).getObligationRecorded();
      hold = findObligationHold(offset, recorded);
    }
    return hold;
  }

  /** An obligation is as old as the latest record about it, whose delivery reads it. */
  private @Nullable Hold findObligationHold(long offset, ObligationRecorded recorded) {
    if (!recorded.hasSettledOffset()) {
      return createHold(TrimBlocker.TRIM_BLOCKER_OPEN_OBLIGATION);
    }
    if (OutcomeResolutions.requiresManualResolution(state, keys, offset)
        || WithheldIndex.isListed(state, keys, offset)) {
      return createHold(TrimBlocker.TRIM_BLOCKER_OPERATOR_DECISION);
    }
    if (state.findCleanup(keys, offset) != null) {
      return createHold(TrimBlocker.TRIM_BLOCKER_CLEANUP);
    }
    List<Long> laterOffsets = new ArrayList<>(recorded.getNoteOffsetsList());
    laterOffsets.add(recorded.getSettledOffset());
    laterOffsets.addAll(recorded.getDecisionOffsetsList());
    for (long laterOffset : laterOffsets) {
      StreamRecord later = state.log.getStoredRecord(keys, laterOffset);
      Hold hold = findAgeHold(later);
      if (hold != null) {
        return hold;
      }
      // A dismissal can be followed by a note that the obligation does not list.
      if (laterOffset + (later.hasOperatorAction() ? 1 : 0) >= processorOffset) {
        return createHold(TrimBlocker.TRIM_BLOCKER_PROCESSOR);
      }
    }
    return null;
  }

  private @Nullable Hold findAgeHold(StreamRecord record) {
    return RetentionPolicy.getExpiryMs(record.getTimeMs(), retentionMs) > nowMs
        ? new Hold(
            TrimBlocker.TRIM_BLOCKER_NONE,
            RetentionPolicy.getDueMs(record.getTimeMs(), retentionMs))
        : null;
  }

  private Hold createHold(TrimBlocker blocker) {
    return new Hold(blocker, nowMs + RetentionPolicy.getIntervalMs(retentionMs));
  }

  /** Returns the lowest offset that a processor may still get, or the maximum if there is none. */
  private static long findProcessorOffset(PartitionState state, StreamHead head) {
    // A processor whose registration a recovery has lost gets the records since then.
    long offset =
        state.getDeployments().getRecoveryGeneration() > 0
                && head.getRecoveryOffset() < head.getNextOffset()
            ? head.getRecoveryOffset()
            : Long.MAX_VALUE;
    for (Checkpoint checkpoint : head.getCheckpointsList()) {
      if (state.isBehind(checkpoint)) {
        // A rebuild or a rerun needs all history until its end, because a deploy can restart it.
        boolean rebuilds = state.needsRebuild(checkpoint) || StateRebuilds.isUnfinished(checkpoint);
        offset = Math.min(offset, rebuilds ? 0 : checkpoint.getCursor());
      }
    }
    for (int index = 0; index < state.getConfiguration().getProcessorsCount(); index++) {
      String processorId = state.getConfiguration().getProcessors(index).getId();
      long absenceOffset = HeadUpdater.getOffsets(head, index).getAbsenceOffset();
      // The next deploy gets the records of an absence, whatever types it declares.
      if (state.isAbsent(processorId)
          && !state.isRemoved(processorId)
          && absenceOffset < head.getNextOffset()) {
        offset = Math.min(offset, absenceOffset);
      }
      long pauseOffset = HeadUpdater.getOffsets(head, index).getPauseOffset();
      // A rerun by the next deploy can select the records of a pause, whatever their types.
      if (state.getDeployment(processorId).getPauseGeneration() > 0
          && !state.isRemoved(processorId)
          && pauseOffset < head.getNextOffset()) {
        offset = Math.min(offset, pauseOffset);
      }
    }
    return offset;
  }
}
