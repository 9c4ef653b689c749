package dev.surety.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.effect.ForgottenAttempts;
import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.store.Key;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rule;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored versions of providers, to which obligations are pinned. A version omits its accounts,
 * which can take megabytes. Instead, each change of an account stores its former definition.
 */
public final class ProviderVersions {
  /**
   * Its entry names the version that the latest restore or forced recovery started from. Minus the
   * count of an earlier recovery, it does so for that one.
   */
  private static final long RECOVERED_VERSION = -1;

  private ProviderVersions() {}

  /**
   * Must be called while {@code state} has the configuration before {@code configurationVersion}.
   */
  public static void storeVersion(
      PartitionState state, ProviderDefinition provider, long configurationVersion) {
    Key key = createVersionKey(provider.getName(), provider.getVersion());
    if (state.isApplyingUnversionedEntry()) {
      state.store.put(key, provider);
      return;
    }
    // One account remains, because a provider without any accepts every account name.
    String firstAccount =
        provider.getAccountsMap().keySet().stream().min(String::compareTo).orElse("");
    ProviderDefinition.Builder stored =
        provider.toBuilder().clearAccounts().putAllAccounts(selectAccount(provider, firstAccount));
    state.store.put(
        key,
        stored
            .setAccountsVersion(provider.getAccountsCount() > 1 ? configurationVersion : 0)
            .build());
    ProviderDefinition old = state.findProvider(provider.getName());
    if (old == null) {
      return;
    }
    Stream.concat(
            old.getAccountsMap().keySet().stream(), provider.getAccountsMap().keySet().stream())
        .filter(
            account ->
                !Objects.equals(
                    old.getAccountsMap().get(account), provider.getAccountsMap().get(account)))
        .forEach(
            account ->
                state.store.put(
                    createAccountKey(provider.getName(), account, configurationVersion),
                    ProviderDefinition.newBuilder()
                        .putAllAccounts(selectAccount(old, account))
                        .build()));
  }

  /** Returns a version that may lack every account except {@code account}. */
  public static ProviderDefinition loadVersion(
      PartitionState state, String name, long version, String account) {
    ProviderDefinition stored =
        PartitionState.requireStored(
            state.store.get(createVersionKey(name, version), ProviderDefinition.parser()),
            name + " version",
            version);
    if (stored.getAccountsVersion() == 0) {
      return stored;
    }
    var laterChanges =
        state
            .store
            .scan(
                createAccountKey(name, account, stored.getAccountsVersion() + 1),
                createAccountKey(name, account, Long.MAX_VALUE),
                1,
                ProviderDefinition.parser())
            .entries();
    ProviderDefinition source =
        laterChanges.isEmpty() ? state.getCurrentProvider(name) : laterChanges.getFirst().value();
    return stored.toBuilder()
        .clearAccountsVersion()
        .putAllAccounts(selectAccount(source, account))
        .build();
  }

  /**
   * Whether the account of {@code obligation} has other settings than in {@code version}, from
   * which a command was derived. False for 0, which stands for an unknown version.
   */
  public static boolean haveSettingsChanged(
      PartitionState state, OpenObligation obligation, long version) {
    ProviderDefinition current = state.getCurrentProvider(obligation.getProvider());
    String account = obligation.getAccount();
    return version != 0
        && version != current.getVersion()
        && !ProviderSettings.haveSameSettings(
            loadVersion(state, obligation.getProvider(), version, account), current, account);
  }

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
        || !ForgottenAttempts.hasOpenAttempt(obligation)) {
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
              && !ForgottenAttempts.isRetentionUnknown(pinned)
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

  private static Map<String, AccountDefinition> selectAccount(
      ProviderDefinition provider, String account) {
    return provider.containsAccounts(account)
        ? Map.of(account, provider.getAccountsOrThrow(account))
        : Map.of();
  }

  private static Key createVersionKey(String name, long version) {
    return Table.PROVIDER_VERSIONS.createKey(version, name.getBytes(UTF_8));
  }

  private static Key createAccountKey(String provider, String account, long configurationVersion) {
    return new StreamKeys(provider)
        .createKey(
            Table.FORMER_ACCOUNTS, account, HexFormat.of().toHexDigits(configurationVersion));
  }
}
