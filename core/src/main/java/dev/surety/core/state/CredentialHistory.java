package dev.surety.core.state;

import com.google.protobuf.Int64Value;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.ForgottenAttempts;
import dev.surety.core.store.Key;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.ConfirmCredentials;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordCredentials;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The fingerprint of each account's secrets, by recovery count. Those of earlier counts identify
 * the secrets that a forgotten history used, for as long as the leaders read no others.
 */
public final class CredentialHistory {
  /** The forgotten history may have used either of two secrets. No secret has this fingerprint. */
  private static final long AMBIGUOUS_CREDENTIALS = -2;

  private CredentialHistory() {}

  /** Returns the fingerprint that is stored for the current recovery count, or 0. */
  public static long getFingerprint(PartitionState state, String provider, String account) {
    return getFingerprint(state, provider, account, state.getConfiguration().getRecoveryCount());
  }

  static CommandResult applyCredentials(PartitionState state, RecordCredentials command) {
    String provider = command.getProvider();
    String account = command.getAccount();
    state.store.put(
        createKey(provider, account, state.getConfiguration().getRecoveryCount()),
        Int64Value.of(command.getFingerprint()));
    int unhashedCount = state.getHeader().getUnhashedRecoveryCount();
    if (state.getHeader().hasUnhashedRecoveryCount()
        && getFingerprint(state, provider, account, unhashedCount) == 0) {
      // A backup of feature version 1 does not show whether this secret is the one that it had.
      state.store.put(
          createKey(provider, account, unhashedCount), Int64Value.of(AMBIGUOUS_CREDENTIALS));
    }
    replaceEarlierFingerprints(
        state, provider, account, command.getFingerprint(), AMBIGUOUS_CREDENTIALS);
    return CommandResult.APPLIED;
  }

  static CommandResult applyConfirmation(PartitionState state, ConfirmCredentials command) {
    ProviderDefinition provider = state.getCurrentProvider(command.getProvider());
    Set<String> accounts = new TreeSet<>();
    if (command.hasAccount()) {
      accounts.add(selectSecretOwner(provider, command.getAccount()));
    } else {
      accounts.add("");
      accounts.addAll(provider.getAccountsMap().keySet());
    }
    for (String account : accounts) {
      long fingerprint = getFingerprint(state, provider.getName(), account);
      if (fingerprint != 0) {
        replaceEarlierFingerprints(state, provider.getName(), account, fingerprint, fingerprint);
      }
    }
    return CommandResult.APPLIED;
  }

  /**
   * Returns the fingerprint to which a forgotten attempt pins {@code stored}, or 0 if it is
   * unknown. {@code stored} must not account for the recovery yet.
   */
  static long getForgottenFingerprint(PartitionState state, OpenObligation stored) {
    long pinned = EffectRules.getPinnedFingerprint(stored);
    List<Long> recorded = listEarlierFingerprints(state, stored, stored.getRecoveryCount());
    if (recorded.contains(AMBIGUOUS_CREDENTIALS)) {
      return AMBIGUOUS_CREDENTIALS;
    }
    return pinned != 0 || recorded.isEmpty() ? pinned : recorded.getFirst();
  }

  /**
   * A leader can read another secret after {@code obligation} was pinned to that of the backup. An
   * obligation that was repinned, or sent since the recovery, keeps its secret.
   */
  static OpenObligation pinIfAmbiguous(PartitionState state, OpenObligation obligation) {
    if (state.getConfiguration().getRecoveryCount() == 0
        || obligation.getSettingsVersion() != 0
        || !ForgottenAttempts.isUnsentSinceRecovery(obligation)) {
      return obligation;
    }
    List<Long> recorded = listEarlierFingerprints(state, obligation, 0);
    return !recorded.isEmpty() && recorded.getLast() == AMBIGUOUS_CREDENTIALS
        ? obligation.toBuilder().setCredentialFingerprint(AMBIGUOUS_CREDENTIALS).build()
        : obligation;
  }

  /** Stores {@code replacement} for each earlier count whose fingerprint is not {@code current}. */
  private static void replaceEarlierFingerprints(
      PartitionState state, String provider, String account, long current, long replacement) {
    for (int count = 0; count < state.getConfiguration().getRecoveryCount(); count++) {
      long earlier = getFingerprint(state, provider, account, count);
      if (earlier != 0 && earlier != current) {
        state.store.put(createKey(provider, account, count), Int64Value.of(replacement));
      }
    }
  }

  /** Returns the nonzero fingerprints from {@code firstCount} until the last recovery, in order. */
  private static List<Long> listEarlierFingerprints(
      PartitionState state, OpenObligation obligation, int firstCount) {
    String account = selectSecretOwner(state.getProvider(obligation), obligation.getAccount());
    return IntStream.range(firstCount, state.getConfiguration().getRecoveryCount())
        .mapToObj(count -> getFingerprint(state, obligation.getProvider(), account, count))
        .filter(fingerprint -> fingerprint != 0)
        .toList();
  }

  /** An account without settings uses the provider's secrets, which have the empty name. */
  private static String selectSecretOwner(ProviderDefinition provider, String account) {
    AccountDefinition definition = provider.getAccountsMap().get(account);
    return definition != null && definition.getSettingsCount() > 0 ? account : "";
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
