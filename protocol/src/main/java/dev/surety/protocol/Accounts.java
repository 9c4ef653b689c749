package dev.surety.protocol;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a provider's accounts in either form. A cluster holds them in {@code account_table} from
 * feature version 3. A parsed file, a pinned version and an older cluster have the map {@code
 * accounts}, which takes precedence.
 */
public final class Accounts {
  private Accounts() {}

  public static @Nullable AccountDefinition findAccount(
      ProviderDefinitionOrBuilder provider, String name) {
    return provider.containsAccounts(name)
        ? provider.getAccountsOrThrow(name)
        : SortedTables.findValue(provider.getAccountTable(), name, AccountDefinition.parser());
  }

  /** Returns the default instance for an account that is not listed. */
  public static AccountDefinition getAccount(ProviderDefinitionOrBuilder provider, String name) {
    return Objects.requireNonNullElse(
        findAccount(provider, name), AccountDefinition.getDefaultInstance());
  }

  public static boolean hasAccounts(ProviderDefinitionOrBuilder provider) {
    return provider.getAccountsCount() > 0 || provider.hasAccountTable();
  }

  public static int countAccounts(ProviderDefinition provider) {
    return provider.hasAccountTable()
        ? SortedTables.countEntries(getTable(provider))
        : provider.getAccountsCount();
  }

  /** Returns the names from {@code firstName} on, in ascending order. */
  public static Stream<String> streamNames(ProviderDefinition provider, String firstName) {
    return provider.hasAccountTable()
        ? SortedTables.streamEntries(getTable(provider), firstName).map(TableEntry::getKey)
        : provider.getAccountsMap().keySet().stream()
            .filter(name -> name.compareTo(firstName) >= 0)
            .sorted();
  }

  public static Stream<String> streamNames(ProviderDefinition provider) {
    return streamNames(provider, "");
  }

  /** Parses every account of a table. */
  public static Map<String, AccountDefinition> listAccounts(ProviderDefinition provider) {
    return provider.hasAccountTable()
        ? SortedTables.parseValues(getTable(provider), AccountDefinition.parser())
        : provider.getAccountsMap();
  }

  /** Returns the accounts that only one of the two has, or that differ. */
  public static List<String> listChangedNames(ProviderDefinition old, ProviderDefinition next) {
    if (old.hasAccountTable() || next.hasAccountTable()) {
      return SortedTables.listChangedKeys(SortedTables.listChanges(getTable(old), getTable(next)));
    }
    Set<String> names = new HashSet<>(old.getAccountsMap().keySet());
    names.addAll(next.getAccountsMap().keySet());
    return names.stream()
        .filter(name -> !Objects.equals(findAccount(old, name), findAccount(next, name)))
        .sorted()
        .toList();
  }

  /** Returns all accounts as a table, which has to be built unless the map is empty. */
  public static SortedTable getTable(ProviderDefinitionOrBuilder provider) {
    return SortedTables.putValues(provider.getAccountTable(), provider.getAccountsMap());
  }

  /** Replaces all accounts. An empty table is not stored. */
  public static ProviderDefinition.Builder setTable(
      ProviderDefinition.Builder provider, SortedTable table) {
    provider.clearAccounts();
    return table.equals(SortedTable.getDefaultInstance())
        ? provider.clearAccountTable()
        : provider.setAccountTable(table);
  }

  public static ProviderDefinition convertToTable(ProviderDefinition provider) {
    return provider.getAccountsCount() == 0
        ? provider
        : setTable(provider.toBuilder(), getTable(provider)).build();
  }

  public static ProviderDefinition convertToMap(ProviderDefinition provider) {
    return provider.hasAccountTable()
        ? provider.toBuilder().clearAccountTable().putAllAccounts(listAccounts(provider)).build()
        : provider;
  }

  /**
   * Replaces each table in {@code providers} with {@code combine(baseTable, table)}. The base is
   * the table of the provider with the same name in {@code bases}, or an empty one.
   */
  public static List<ProviderDefinition> combineTables(
      List<ProviderDefinition> bases,
      List<ProviderDefinition> providers,
      BinaryOperator<SortedTable> combine) {
    return providers.stream()
        .map(
            provider ->
                provider.hasAccountTable()
                    ? provider.toBuilder()
                        .setAccountTable(
                            combine.apply(
                                findTable(bases, provider.getName()), provider.getAccountTable()))
                        .build()
                    : provider)
        .toList();
  }

  /** Returns the {@code account_table} of the provider with {@code name}, or an empty table. */
  public static SortedTable findTable(List<ProviderDefinition> providers, String name) {
    return providers.stream()
        .filter(provider -> provider.getName().equals(name))
        .findAny()
        .orElse(ProviderDefinition.getDefaultInstance())
        .getAccountTable();
  }
}
