package dev.surety.core.obligation;

import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;

/**
 * Records from which work a resubmitted copy or a rerun's obligation descends. A denial lets it be
 * sent, but does not cover what a lost history has done in reaction to the original's outcome.
 */
final class CopyOrigins {
  private CopyOrigins() {}

  /** Does nothing unless {@code recorded} repeats work that a lost history may have done. */
  static void recordOrigin(StreamWriter stream, ObligationRecorded.Builder recorded) {
    if (!(recorded.hasResubmittedFromOffset() || recorded.getRerun())
        || !stream.state.isApplying(Rule.RESTORED_COPIES)) {
      return;
    }
    long originOffset =
        recorded.hasResubmittedFromOffset()
            ? recorded.getResubmittedFromOffset()
            : recorded.getSourceOffset();
    int count =
        getOutcomeRecoveryCount(stream.state.log.getStoredRecord(stream.keys, originOffset));
    if (stream.state.getRestorePolicy().predatesLoss(count)) {
      recorded.setOriginRecoveryCount(count);
    }
  }

  /**
   * Returns the recovery count for the outcome and the notes of the obligation in {@code record}.
   */
  static int getOutcomeRecoveryCount(StreamRecord record) {
    ObligationRecorded recorded = record.getObligationRecorded();
    return recorded.hasOriginRecoveryCount()
        ? recorded.getOriginRecoveryCount()
        : record.getRecoveryCount();
  }
}
