package dev.surety.core.replay.command;

import dev.surety.core.obligation.OutcomeResolutions;
import dev.surety.core.replay.RestoreAttempts;
import dev.surety.core.replay.RestoreRecords;
import dev.surety.core.replay.RestoredDoubts;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;

/** Resubmits an obligation that predates a recovery, before {@link Rule#WITHHELD_WORK}. */
public final class RestoreCopies {
  private RestoreCopies() {}

  /**
   * Returns the source of the resubmitted copy of {@code original}. A forgotten history may have
   * resubmitted it too, under the same key, so the copy is in doubt.
   */
  public static StreamRecord selectCopySource(StreamWriter stream, StreamRecord original) {
    if (requiresWithheldCopy(stream, original)) {
      return markAmbiguous(original);
    }
    return OutcomeResolutions.isUnknownAfterRestore(stream, original.getObligationRecorded())
        ? stream.createRecord().build()
        : original;
  }

  /** Once such a doubt has ended as outcome_unknown, the operator's decision gets an unused key. */
  public static String selectCopyKeyScope(StreamWriter stream, StreamRecord original) {
    return !requiresWithheldCopy(stream, original)
            && OutcomeResolutions.isUnknownAfterRestore(stream, original.getObligationRecorded())
        ? "\0" + stream.state.getConfiguration().getRecoveryCount()
        : "";
  }

  /**
   * Whether a forgotten rerun or resubmit may have done the work of the settled {@code original}
   * under another key, and no withheld obligation has reported that since the last recovery.
   */
  private static boolean requiresWithheldCopy(StreamWriter stream, StreamRecord original) {
    if (!RestoreRecords.mayBeRepeated(stream, original)) {
      return false;
    }
    ObligationRecorded recorded = original.getObligationRecorded();
    if (OutcomeResolutions.isUnknownAfterRestore(stream, recorded)) {
      StreamRecord settled = stream.state.log.getRecord(stream.keys, recorded.getSettledOffset());
      // The doubt follows a recovery after the original, also if its outcome stores no count.
      int settledRecoveryCount =
          Math.max(
              original.getRecoveryCount() + 1,
              Math.max(
                  settled.getRecoveryCount(),
                  settled.getForgottenTime().getSettledRecoveryCount()));
      if (RestoredDoubts.mayRepeatWork(stream.state, settledRecoveryCount)) {
        return true; // The key of a forgotten copy has an earlier recovery count.
      }
      if (original.getForgottenTime().getAmbiguityDepth() > 0) {
        return false;
      }
    }
    // A denial covers only the original's key.
    return OutcomeResolutions.hasDenial(stream, recorded);
  }

  /** Returns {@code original} as a source whose obligations are withheld. */
  private static StreamRecord markAmbiguous(StreamRecord original) {
    return original.toBuilder()
        .setForgottenTime(
            original.getForgottenTime().toBuilder()
                .setEarliestMs(RestoreAttempts.getEarliestTimeMs(original))
                .setAmbiguityDepth(1))
        .build();
  }
}
