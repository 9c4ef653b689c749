package dev.surety.core.obligation;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.replay.RestoredDoubts;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.RecoveryRules;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SentEvents;

/** What a restore or a forced recovery means for an open obligation. It changes no state. */
public final class ObligationRecovery {
  private ObligationRecovery() {}

  /** The {@link RecoveryRules} of a partition. */
  public static OpenObligation accountForRecovery(
      PartitionState state, StreamKeys keys, long offset, OpenObligation stored) {
    if (!state.isApplying(Rule.WITHHELD_WORK)) {
      return RestoredDoubts.accountForRecovery(state, stored);
    }
    RestorePolicy restorePolicy = state.getRestorePolicy();
    OpenObligation checked =
        restorePolicy.isChecked(stored)
            ? stored
            : restorePolicy.checkObligation(
                stored,
                state.log.getStoredRecord(keys, offset),
                state.getCurrentProvider(stored.getProvider()));
    return checked.getWithheld() ? checked : BarrierApplier.addLostAttempt(state, checked);
  }

  /** An operator may also stop an obligation that only a recovery has put in doubt. */
  public static boolean canCancel(PartitionState state, OpenObligation obligation) {
    if (SentEvents.isProvider(obligation.getProvider()) && !obligation.getWithheld()) {
      return false; // It is delivered without an attempt.
    }
    return obligation.getWithheld()
        || EffectRules.canCancel(obligation, state.getProvider(obligation).getContract())
        || RestoredDoubts.canCancel(state, obligation);
  }
}
