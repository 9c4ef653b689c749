package dev.surety.core.replay;

import static dev.surety.core.state.ProviderVersions.createVersionKey;
import static dev.surety.core.state.ProviderVersions.loadVersion;

import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rule;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The provider versions from which recoveries continued, before feature version 3. */
public final class RecoveredProviders {
  /**
   * Its entry names the version that the latest restore or forced recovery started from. Minus the
   * count of an earlier recovery, it does so for that one.
   */
  private static final long RECOVERED_VERSION = -1;

  private RecoveredProviders() {}

  /** Must be called while {@code state} has the configuration from before the recovery. */
  public static void storeRecoveredVersions(PartitionState state, ClusterConfiguration next) {
    if (state.isApplyingUnversionedEntry()) {
      return;
    }
    int previousCount = state.getConfiguration().getRecoveryCount();
    for (ProviderDefinition provider : state.getConfiguration().getProvidersList()) {
      String name = provider.getName();
      var entry = ProviderDefinition.newBuilder().setVersion(provider.getVersion()).build();
      if (Rule.RECOVERED_VERSIONS.holdsAt(next.getFeatureVersion())) {
        ProviderDefinition previous = findRecovered(state, name, 0);
        if (previous != null) {
          state.store.put(createVersionKey(name, RECOVERED_VERSION - previousCount), previous);
        }
        for (int count = previousCount + 1; count < next.getRecoveryCount(); count++) {
          state.store.put(createVersionKey(name, RECOVERED_VERSION - count), entry);
        }
      }
      state.store.put(createVersionKey(name, RECOVERED_VERSION), entry);
    }
  }

  /**
   * A forgotten attempt may have used the pinned, recovered or current settings. If they differ,
   * neither endpoint can deduplicate a resend or prove absence, so this closes the key window.
   *
   * @param accountedCount the recoveries up to this count were considered when it was stored
   */
  static OpenObligation closeWindowOfUnknownEndpoint(
      PartitionState state, OpenObligation obligation, int accountedCount) {
    if (state.getConfiguration().getRecoveryCount() == 0
        || obligation.getKeyWindowClosed()
        || !RestoreAttempts.hasOpenAttempt(obligation)) {
      return obligation;
    }
    String name = obligation.getProvider();
    String account = obligation.getAccount();
    ProviderDefinition current = state.getCurrentProvider(name);
    Predicate<@Nullable ProviderDefinition> isCurrent =
        entry ->
            entry != null
                && ProviderSettings.haveSameSettings(
                    loadVersion(state, name, entry.getVersion(), account), current, account);
    ProviderDefinition latest = findRecovered(state, name, 0);
    boolean isProvable = latest == null || isCurrent.test(latest);
    if (isProvable && state.isApplying(Rule.RECOVERED_VERSIONS)) {
      ProviderDefinition pinned = state.getProvider(obligation);
      // Without an entry, the settings are unknown: the backup lacked the provider, or feature
      // version 1 kept only the latest entry.
      isProvable =
          ProviderSettings.haveSameSettings(pinned, current, account)
              && !RestoreAttempts.isRetentionUnknown(pinned)
              && latest != null
              && IntStream.range(accountedCount + 1, state.getConfiguration().getRecoveryCount())
                  .allMatch(count -> isCurrent.test(findRecovered(state, name, count)));
    }
    return isProvable ? obligation : obligation.toBuilder().setKeyWindowClosed(true).build();
  }

  /** A {@code recoveryCount} of 0 selects the latest recovery. */
  private static @Nullable ProviderDefinition findRecovered(
      PartitionState state, String name, int recoveryCount) {
    return state.store.get(
        createVersionKey(name, RECOVERED_VERSION - recoveryCount), ProviderDefinition.parser());
  }
}
