package dev.surety.core.replay;

import dev.surety.core.effect.Attempts;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.ForgottenTime;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;

/** How entries before feature version 3 see the obligations and timers from before a recovery. */
public final class RestoredDoubts {
  private RestoredDoubts() {}

  public static OpenObligation accountForRecovery(PartitionState state, OpenObligation stored) {
    return RecoveredProviders.closeWindowOfUnknownEndpoint(
        state,
        CredentialHistory.pinIfAmbiguous(state, addDoubt(state, stored)),
        stored.getRecoveryCount());
  }

  public static boolean canCancel(PartitionState state, OpenObligation obligation) {
    return state.isApplying(Rule.RECOVERY_BOUNDS)
        && RestoreAttempts.isUnsentSinceRecovery(obligation);
  }

  /** Whether a forgotten history may also have done the work that has {@code recoveryCount}. */
  public static boolean mayRepeatWork(PartitionState state, int recoveryCount) {
    return recoveryCount < state.getConfiguration().getRecoveryCount()
        && !state.isApplyingUnversionedEntry()
        && !state.isApplying(Rule.WITHHELD_WORK);
  }

  /** Whether a forgotten history may have applied another request under this obligation's key. */
  static boolean mayShareKey(
      PartitionState state, StreamKeys keys, long offset, OpenObligation obligation) {
    return RestoreAttempts.hasOpenAttempt(obligation)
        && state.log.getStoredRecord(keys, offset).getForgottenTime().getMayShareKey();
  }

  /** A timer that no forgotten history can have fired passes no doubt on to its descendants. */
  public static StreamRecord.Builder createFiredRecord(StreamWriter stream, PendingTimer timer) {
    if (!RestoredDoubts.mayRepeatWork(stream.state, timer.getRecoveryCount())) {
      return stream.createRecord(timer.getRecoveryCount());
    }
    ForgottenTime time =
        timer.hasForgottenTime()
            ? timer.getForgottenTime()
            : ForgottenTime.newBuilder()
                .setEarliestMs(timer.getDueAtMs())
                .setIsStoredTimer(true)
                .build();
    return RestoreAttempts.mayHaveReached(
            time.getEarliestMs(), stream.state.getHeader().getRecoveredAtMs())
        ? stream.createRecord(timer.getRecoveryCount()).setForgottenTime(time)
        : stream.createRecord();
  }

  /**
   * Work that predates a restore or a forced recovery may have had attempts that the log has
   * forgotten.
   */
  private static OpenObligation addDoubt(PartitionState state, OpenObligation stored) {
    int recoveryCount = state.getConfiguration().getRecoveryCount();
    if (stored.getRecoveryCount() >= recoveryCount) {
      return stored;
    }
    ProviderDefinition provider = state.getProvider(stored);
    OpenObligation accounted =
        state.isApplyingUnversionedEntry()
            ? Attempts.assumeUnrecordedAttempt(
                stored, provider, state.getHeader().getRecoveredAtMs())
            : RestoreAttempts.addDoubt(stored, provider, state.getHeader().getRecoveredAtMs());
    OpenObligation.Builder result = accounted.toBuilder().setRecoveryCount(recoveryCount);
    long fingerprint = CredentialHistory.getRestoredFingerprint(state, stored);
    return (fingerprint == 0 ? result : result.setCredentialFingerprint(fingerprint)).build();
  }
}
