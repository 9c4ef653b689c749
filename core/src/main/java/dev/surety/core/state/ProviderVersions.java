package dev.surety.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.store.Key;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import java.util.Map;
import java.util.Objects;

/**
 * The stored versions of providers, to which obligations are pinned. A version omits its accounts,
 * which can take megabytes. Instead, each change of an account stores its former definition.
 */
public final class ProviderVersions {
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
    String firstAccount = Accounts.streamNames(provider).findFirst().orElse("");
    ProviderDefinition.Builder stored =
        provider.toBuilder()
            .clearAccountTable()
            .clearAccounts()
            .putAllAccounts(selectAccount(provider, firstAccount));
    state.store.put(
        key,
        stored
            .setAccountsVersion(Accounts.countAccounts(provider) > 1 ? configurationVersion : 0)
            .build());
    ProviderDefinition old = state.findProvider(provider.getName());
    if (old == null) {
      return;
    }
    FormerAccounts.storeChanges(state, old, provider, configurationVersion);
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
    ProviderDefinition source =
        Objects.requireNonNullElseGet(
            FormerAccounts.findFormerAccount(state, name, account, stored.getAccountsVersion()),
            () -> state.getCurrentProvider(name));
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

  static Map<String, AccountDefinition> selectAccount(ProviderDefinition provider, String account) {
    AccountDefinition definition = Accounts.findAccount(provider, account);
    return definition == null ? Map.of() : Map.of(account, definition);
  }

  public static Key createVersionKey(String name, long version) {
    return Table.PROVIDER_VERSIONS.createKey(version, name.getBytes(UTF_8));
  }
}
