package dev.surety.core.metadata;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.EntryOrigin;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.Origin;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderOrigins;
import dev.surety.protocol.SortedTable;
import dev.surety.protocol.SortedTables;
import java.util.List;

/** Records the accounts and providers that an operator has set, which no node's file removes. */
public final class OriginRules {
  /** The key of the entry that stands for the provider itself. */
  public static final String PROVIDER_KEY = "";

  private static final String ACCOUNT_PREFIX = "accounts.";

  private OriginRules() {}

  public static String getAccountKey(String account) {
    return ACCOUNT_PREFIX + account;
  }

  static boolean isAccountKey(String key) {
    return key.startsWith(ACCOUNT_PREFIX);
  }

  /** {@code state} has the result of {@code command}, which was applied to {@code before}. */
  static void recordOperatorChanges(
      ClusterConfiguration before, ClusterMetadata.Builder state, MetadataCommand command) {
    if (command.hasSetProviderAccount()) {
      String name = command.getSetProviderAccount().getProvider();
      ProviderOrigins.Builder origins = editOrigins(state, name);
      String key = getAccountKey(command.getSetProviderAccount().getAccount());
      moveEntryToMap(origins, key);
      setOrigin(origins, key, command.getSetProviderAccount().hasDefinition());
      storeOrigins(state, name, origins);
    } else if (command.hasApplyConfigurationFile()
        && !command.getApplyConfigurationFile().hasMerge()) {
      for (ProviderDefinition provider : state.getConfiguration().getProvidersList()) {
        recordProvider(state, findActive(before.getProvidersList(), provider.getName()), provider);
      }
    }
  }

  private static void recordProvider(
      ClusterMetadata.Builder state, ProviderDefinition before, ProviderDefinition after) {
    ProviderOrigins.Builder origins = editOrigins(state, after.getName());
    ProviderDefinition active =
        after.getRemoved() ? ProviderDefinition.getDefaultInstance() : after;
    if (!before.getName().equals(active.getName())
        || origins
            .getEntriesOrDefault(PROVIDER_KEY, EntryOrigin.getDefaultInstance())
            .getRetained()) {
      setOrigin(origins, PROVIDER_KEY, !after.getRemoved());
    }
    active
        .getAccountsMap()
        .forEach(
            (name, account) -> {
              if (!before.containsAccounts(name)
                  || !LimitRules.declareSameValues(account, before.getAccountsOrThrow(name))) {
                setOrigin(origins, getAccountKey(name), true);
              }
            });
    before.getAccountsMap().keySet().stream()
        .filter(name -> !active.containsAccounts(name))
        .forEach(name -> setOrigin(origins, getAccountKey(name), false));
    storeOrigins(state, after.getName(), origins);
  }

  /** The entry of a removed value stays while a file states it, so that no file adds it again. */
  private static void setOrigin(ProviderOrigins.Builder origins, String key, boolean exists) {
    EntryOrigin entry = origins.getEntriesOrDefault(key, EntryOrigin.getDefaultInstance());
    if (exists || entry.getStatementsCount() > 0) {
      origins.putEntries(
          key, entry.toBuilder().setOrigin(Origin.ORIGIN_OPERATOR).clearRetained().build());
    } else {
      origins.removeEntries(key);
    }
  }

  /** {@link MetadataTables#convertToTables} moves the changed entry back. */
  private static void moveEntryToMap(ProviderOrigins.Builder origins, String key) {
    SortedTable table = origins.getAccountEntries();
    EntryOrigin entry = SortedTables.findValue(table, key, EntryOrigin.parser());
    if (entry != null) {
      MetadataTables.setAccountEntries(origins, SortedTables.removeKey(table, key))
          .putEntries(key, entry);
    }
  }

  private static ProviderOrigins.Builder editOrigins(ClusterMetadata.Builder state, String name) {
    return state
        .getOrigins()
        .getProvidersOrDefault(name, ProviderOrigins.getDefaultInstance())
        .toBuilder();
  }

  private static void storeOrigins(
      ClusterMetadata.Builder state, String name, ProviderOrigins.Builder origins) {
    if (origins.getEntriesCount() > 0 || origins.hasAccountEntries()) {
      state.getOriginsBuilder().putProviders(name, origins.build());
    } else if (state.getOrigins().containsProviders(name)) {
      state.getOriginsBuilder().removeProviders(name);
    }
  }

  /** Returns the default instance if there is no such provider, or if it is removed. */
  private static ProviderDefinition findActive(List<ProviderDefinition> providers, String name) {
    return providers.stream()
        .filter(provider -> provider.getName().equals(name) && !provider.getRemoved())
        .findAny()
        .orElse(ProviderDefinition.getDefaultInstance());
  }
}
