package dev.surety.core.state;

import com.google.protobuf.Int64Value;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.store.Key;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.RecordCredentials;

/**
 * The fingerprint of each account's secrets, by recovery count. A recovery leaves those of earlier
 * counts unchanged, so they identify the secrets with which the forgotten history began.
 */
public final class CredentialHistory {
  private CredentialHistory() {}

  /** Returns the fingerprint that is stored for the current recovery count, or 0. */
  public static long getFingerprint(PartitionState state, String provider, String account) {
    return getFingerprint(state, provider, account, state.getConfiguration().getRecoveryCount());
  }

  static CommandResult applyCredentials(PartitionState state, RecordCredentials command) {
    state.store.put(
        createKey(
            command.getProvider(),
            command.getAccount(),
            state.getConfiguration().getRecoveryCount()),
        Int64Value.of(command.getFingerprint()));
    return CommandResult.APPLIED;
  }

  /**
   * Returns the fingerprint to which a forgotten attempt pins {@code stored}, or 0 if it is
   * unknown. {@code stored} must not account for the recovery yet.
   */
  static long getForgottenFingerprint(PartitionState state, OpenObligation stored) {
    long fingerprint = EffectRules.getPinnedFingerprint(stored);
    for (int count = stored.getRecoveryCount();
        fingerprint == 0 && count < state.getConfiguration().getRecoveryCount();
        count++) {
      fingerprint = getFingerprint(state, stored.getProvider(), stored.getAccount(), count);
      if (fingerprint == 0 && !hasAccountSettings(state, stored)) {
        fingerprint = getFingerprint(state, stored.getProvider(), "", count);
      }
    }
    return fingerprint;
  }

  private static boolean hasAccountSettings(PartitionState state, OpenObligation obligation) {
    AccountDefinition account =
        state.getProvider(obligation).getAccountsMap().get(obligation.getAccount());
    return account != null && account.getSettingsCount() > 0;
  }

  private static long getFingerprint(
      PartitionState state, String provider, String account, int recoveryCount) {
    Int64Value stored =
        state.store.get(createKey(provider, account, recoveryCount), Int64Value.parser());
    return stored == null ? 0 : stored.getValue();
  }

  private static Key createKey(String provider, String account, int recoveryCount) {
    return new StreamKeys(provider)
        .createKey(Table.CREDENTIALS, account, Integer.toString(recoveryCount));
  }
}
