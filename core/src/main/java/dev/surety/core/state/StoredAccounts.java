package dev.surety.core.state;

import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.AccountChanges;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.PartitionHeader;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SortedTable;
import dev.surety.protocol.SortedTables;
import dev.surety.protocol.TableChanges;
import dev.surety.protocol.TableChunk;
import dev.surety.protocol.TableEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores each chunk of the configuration's account tables under its own key, so that a change of
 * all accounts writes few keys. The header has the tables in memory, and is stored with only their
 * digests. A follower that installs its leader's changes updates its tables from a log of the last
 * revisions, so it does not read every account again.
 */
public final class StoredAccounts {
  private static final int LOGGED_REVISION_COUNT = 1024;
  private static final int MAX_LOGGED_BYTES = 64 << 10;
  private static final int MAX_DELETED_KEY_COUNT = 1024;

  private StoredAccounts() {}

  /** Stores how the account tables of {@code next} differ from those of the state's header. */
  public static void storeChanges(PartitionState state, PartitionHeader.Builder next) {
    List<ProviderDefinition> oldProviders = state.getConfiguration().getProvidersList();
    AccountChanges.Builder revision = AccountChanges.newBuilder();
    boolean hadChunks = next.getHasAccountChunks();
    // The entry that raises the feature version has the old one, but no old release applies it.
    next.setHasAccountChunks(
        Rule.ACCOUNT_CHUNKS.holdsAt(next.getConfiguration().getFeatureVersion()));
    for (ProviderDefinition provider : next.getConfiguration().getProvidersList()) {
      String name = provider.getName();
      SortedTable oldTable = Accounts.findTable(oldProviders, name);
      TableChanges changes = SortedTables.listChanges(oldTable, provider.getAccountTable());
      var keys = new StreamKeys(name);
      if (next.getHasAccountChunks()) {
        storeChunks(
            state.store,
            keys,
            hadChunks ? oldTable : SortedTable.getDefaultInstance(),
            provider.getAccountTable());
      } else {
        storeEntries(state.store, keys, changes);
      }
      if (SortedTables.countChanges(changes) > 0) {
        revision.addProviders(name).addChanges(changes);
      }
    }
    if (next.getHasAccountChunks()) {
      deleteObsoleteEntries(state.store);
    }
    if (revision.getProvidersCount() == 0) {
      return;
    }
    long number = next.getAccountsRevision() + 1;
    next.setAccountsRevision(number);
    if (revision.build().getSerializedSize() <= MAX_LOGGED_BYTES) {
      state.store.put(createRevisionKey(number), revision.build());
    }
    if (number > LOGGED_REVISION_COUNT) {
      state.store.delete(createRevisionKey(number - LOGGED_REVISION_COUNT));
    }
  }

  private static void storeChunks(
      BufferedStore store, StreamKeys provider, SortedTable stored, SortedTable next) {
    SortedTables.visitChangedChunks(
        stored,
        next,
        (old, chunk) -> {
          if (chunk != null) {
            store.put(createChunkKey(provider, chunk), chunk);
          } else if (old != null) {
            store.delete(createChunkKey(provider, old));
          }
        });
  }

  /** The form of feature version 3. */
  private static void storeEntries(BufferedStore store, StreamKeys keys, TableChanges changes) {
    for (TableEntry entry : changes.getPutsList()) {
      store.put(createAccountKey(keys, entry.getKey()), entry);
    }
    for (String account : changes.getRemovedKeysList()) {
      store.delete(createAccountKey(keys, account));
    }
  }

  /** Each configuration deletes a part of what {@link #storeEntries} has written. */
  private static void deleteObsoleteEntries(BufferedStore store) {
    Key prefix = Table.ACCOUNTS.createKey();
    store.listKeys(prefix, prefix.getPrefixEnd(), MAX_DELETED_KEY_COUNT).forEach(store::delete);
  }

  /** Returns {@code header} as it is stored. */
  static PartitionHeader removeTables(PartitionHeader header) {
    if (header.getAccountsRevision() == 0) {
      return header;
    }
    PartitionHeader.Builder stored = header.toBuilder();
    for (ProviderDefinition.Builder provider :
        stored.getConfigurationBuilder().getProvidersBuilderList()) {
      if (header.getHasAccountChunks() && provider.hasAccountTable()) {
        provider.setAccountTable(
            SortedTable.newBuilder().setDigest(provider.getAccountTable().getDigest()));
      } else {
        provider.clearAccountTable();
      }
    }
    return stored.build();
  }

  /**
   * Returns {@code stored} with its account tables.
   *
   * @param previous an earlier header of the same store with its tables, or the default instance
   */
  static PartitionHeader loadTables(
      BufferedStore store, PartitionHeader stored, PartitionHeader previous) {
    if (stored.getAccountsRevision() == 0) {
      return stored;
    }
    List<AccountChanges> revisions = readRevisions(store, previous, stored);
    PartitionHeader.Builder header = stored.toBuilder();
    ClusterConfiguration.Builder configuration = header.getConfigurationBuilder();
    for (ProviderDefinition.Builder provider : configuration.getProvidersBuilderList()) {
      SortedTable table;
      if (revisions != null) {
        table = updateTable(previous, provider.getName(), revisions);
      } else if (stored.getHasAccountChunks()) {
        table = scanChunks(store, provider.getName(), provider.getAccountTable().getDigest());
      } else {
        table = scanTable(store, provider.getName());
      }
      Accounts.setTable(provider, table);
    }
    return header.build();
  }

  /** Returns null if the log lacks a revision between the two headers. */
  private static @Nullable List<AccountChanges> readRevisions(
      BufferedStore store, PartitionHeader previous, PartitionHeader next) {
    if (previous.getAccountsRevision() == 0) {
      return null;
    }
    List<AccountChanges> revisions = new ArrayList<>();
    for (long number = previous.getAccountsRevision() + 1;
        number <= next.getAccountsRevision();
        number++) {
      AccountChanges revision = store.get(createRevisionKey(number), AccountChanges.parser());
      if (revision == null) {
        return null;
      }
      revisions.add(revision);
    }
    return revisions;
  }

  private static SortedTable updateTable(
      PartitionHeader previous, String provider, List<AccountChanges> revisions) {
    SortedTable table =
        Accounts.findTable(previous.getConfiguration().getProvidersList(), provider);
    for (AccountChanges revision : revisions) {
      int index = revision.getProvidersList().indexOf(provider);
      if (index >= 0) {
        table = SortedTables.applyChanges(table, revision.getChanges(index));
      }
    }
    return table;
  }

  private static SortedTable scanChunks(BufferedStore store, String provider, long digest) {
    Key prefix = new StreamKeys(provider).createKey(Table.ACCOUNT_CHUNKS);
    return SortedTables.joinChunks(
        store.scanAll(prefix, TableChunk.parser()).stream().map(BufferedStore.Entry::value),
        digest);
  }

  private static Key createChunkKey(StreamKeys provider, TableChunk chunk) {
    return provider.createKey(Table.ACCOUNT_CHUNKS, SortedTables.getFirstKey(chunk), "");
  }

  private static SortedTable scanTable(BufferedStore store, String provider) {
    TableChanges.Builder entries = TableChanges.newBuilder();
    store
        .scanAll(new StreamKeys(provider).createKey(Table.ACCOUNTS), TableEntry.parser())
        .forEach(entry -> entries.addPuts(entry.value()));
    return SortedTables.applyChanges(SortedTable.getDefaultInstance(), entries.build());
  }

  private static Key createAccountKey(StreamKeys provider, String account) {
    return provider.createKey(Table.ACCOUNTS, account, "");
  }

  private static Key createRevisionKey(long number) {
    return Table.ACCOUNT_REVISIONS.createKey(number, new byte[0]);
  }
}
