package dev.surety.core.replay;

import com.google.protobuf.Int64Value;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ConfirmCredentials;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordCredentials;
import dev.surety.protocol.Rule;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The fingerprint of each account's secrets, by recovery count. Those of earlier counts identify
 * the secrets that a forgotten history used, for as long as the leaders read no others.
 */
public final class CredentialHistory {
  /** The forgotten history may have used either of two secrets. No secret has this fingerprint. */
  private static final long AMBIGUOUS_CREDENTIALS = -2;

  private CredentialHistory() {}

  /**
   * Whether {@code obligation} has a forgotten attempt that is pinned to no secret. Storing a
   * fingerprint for its {@link #selectSecretOwner owner} pins it.
   */
  private static boolean lacksFingerprint(PartitionState state, OpenObligation obligation) {
    return state.getConfiguration().getRecoveryCount() > 0
        && state.hasCommitted(Rule.CREDENTIAL_HISTORY)
        && obligation.getSettingsVersion() == 0
        && EffectRules.getPinnedFingerprint(obligation) == 0
        && RestoreAttempts.hasOpenAttempt(obligation);
  }

  public static CommandResult applyCredentials(PartitionState state, RecordCredentials command) {
    storeFingerprint(
        state,
        command.getProvider(),
        command.getAccount(),
        command.getFingerprint(),
        AMBIGUOUS_CREDENTIALS);
    return CommandResult.APPLIED;
  }

  public static CommandResult applyConfirmation(PartitionState state, ConfirmCredentials command) {
    String provider = command.getProvider();
    new TreeMap<>(command.getFingerprintsMap())
        .forEach(
            (account, fingerprint) ->
                storeFingerprint(state, provider, account, fingerprint, fingerprint));
    return CommandResult.APPLIED;
  }

  /**
   * Returns the fingerprint to which a forgotten attempt pins {@code stored}, or 0 if it is
   * unknown. {@code stored} must not account for the recovery yet.
   */
  public static long getRestoredFingerprint(PartitionState state, OpenObligation stored) {
    long pinned = EffectRules.getPinnedFingerprint(stored);
    int firstCount = lacksFingerprint(state, stored) ? 0 : stored.getRecoveryCount();
    List<Long> recorded = listEarlierFingerprints(state, stored, firstCount);
    if (recorded.contains(AMBIGUOUS_CREDENTIALS)) {
      return AMBIGUOUS_CREDENTIALS;
    }
    return pinned != 0 || recorded.isEmpty() ? pinned : recorded.getFirst();
  }

  /**
   * A leader can read a first or another secret after {@code obligation} has accounted for the
   * recovery. An obligation that was repinned, or sent since the recovery, keeps its secret.
   */
  public static OpenObligation pinIfAmbiguous(PartitionState state, OpenObligation obligation) {
    if (lacksFingerprint(state, obligation)) {
      List<Long> recorded = listEarlierFingerprints(state, obligation, 0);
      return recorded.isEmpty()
          ? obligation
          : obligation.toBuilder().setCredentialFingerprint(recorded.getLast()).build();
    }
    if (state.getConfiguration().getRecoveryCount() == 0
        || obligation.getSettingsVersion() != 0
        || !RestoreAttempts.isUnsentSinceRecovery(obligation)) {
      return obligation;
    }
    List<Long> recorded = listEarlierFingerprints(state, obligation, 0);
    return !recorded.isEmpty() && recorded.getLast() == AMBIGUOUS_CREDENTIALS
        ? obligation.toBuilder().setCredentialFingerprint(AMBIGUOUS_CREDENTIALS).build()
        : obligation;
  }

  /**
   * Stores {@code current}, and {@code replacement} for each earlier count that had another secret.
   * If no earlier count has a fingerprint, the backup's unknown secret counts as another.
   */
  private static void storeFingerprint(
      PartitionState state, String provider, String account, long current, long replacement) {
    int recoveryCount = state.getConfiguration().getRecoveryCount();
    state.store.put(createKey(provider, account, recoveryCount), Int64Value.of(current));
    boolean hasEarlier = false;
    for (int count = 0; count < recoveryCount; count++) {
      long earlier = getFingerprint(state, provider, account, count);
      hasEarlier |= earlier != 0;
      boolean isUnknown = !hasEarlier && count == recoveryCount - 1;
      if (isUnknown || (earlier != 0 && earlier != current)) {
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
    AccountDefinition definition = Accounts.findAccount(provider, account);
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
