package dev.surety.core.state;

import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SortedTables;
import dev.surety.protocol.TableChanges;
import dev.surety.protocol.TableEntry;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The definitions that accounts had before each change. A change writes one key for each account,
 * or for each hash bucket if that is less, so its key count is bounded.
 */
final class FormerAccounts {
  /** Part of the stored format. */
  private static final int BUCKET_COUNT = 1024;

  private FormerAccounts() {}

  /** Stores the accounts of {@code old} that {@code configurationVersion} changes. */
  static void storeChanges(
      PartitionState state,
      ProviderDefinition old,
      ProviderDefinition next,
      long configurationVersion) {
    var keys = new StreamKeys(next.getName());
    List<String> accounts = Accounts.listChangedNames(old, next);
    if (accounts.size() > BUCKET_COUNT && state.isApplying(Rule.ACCOUNT_CHUNKS)) {
      splitByBucket(SortedTables.listChanges(Accounts.getTable(next), Accounts.getTable(old)))
          .forEach(
              (bucket, undo) ->
                  state.store.put(
                      createBucketKey(keys, bucket, configurationVersion), undo.build()));
      return;
    }
    for (String account : accounts) {
      state.store.put(
          createAccountKey(keys, account, configurationVersion),
          ProviderDefinition.newBuilder()
              .putAllAccounts(ProviderVersions.selectAccount(old, account))
              .build());
    }
  }

  private static Map<Integer, TableChanges.Builder> splitByBucket(TableChanges changes) {
    Map<Integer, TableChanges.Builder> buckets = new TreeMap<>();
    for (TableEntry entry : changes.getPutsList()) {
      buckets
          .computeIfAbsent(computeBucket(entry.getKey()), bucket -> TableChanges.newBuilder())
          .addPuts(entry);
    }
    for (String account : changes.getRemovedKeysList()) {
      buckets
          .computeIfAbsent(computeBucket(account), bucket -> TableChanges.newBuilder())
          .addRemovedKeys(account);
    }
    return buckets;
  }

  /**
   * Returns a definition that has only {@code account} as it was in {@code configurationVersion},
   * or no account if it did not exist. Returns null if it has not changed since.
   */
  static @Nullable ProviderDefinition findFormerAccount(
      PartitionState state, String provider, String account, long configurationVersion) {
    var keys = new StreamKeys(provider);
    List<BufferedStore.Entry<ProviderDefinition>> changes =
        state
            .store
            .scan(
                createAccountKey(keys, account, configurationVersion + 1),
                createAccountKey(keys, account, Long.MAX_VALUE),
                1,
                ProviderDefinition.parser())
            .entries();
    long endVersion =
        changes.isEmpty()
            ? Long.MAX_VALUE
            : HexFormat.fromHexDigitsToLong(StreamKeys.parseName(changes.getFirst().key()));
    int bucket = computeBucket(account);
    Key endKey = createBucketKey(keys, bucket, endVersion);
    for (Key key = createBucketKey(keys, bucket, configurationVersion + 1); key != null; ) {
      var page = state.store.scan(key, endKey, 1, TableChanges.parser());
      for (BufferedStore.Entry<TableChanges> undo : page.entries()) {
        ProviderDefinition former = findInBucket(undo.value(), account);
        if (former != null) {
          return former;
        }
      }
      key = page.nextKey();
    }
    return changes.isEmpty() ? null : changes.getFirst().value();
  }

  private static @Nullable ProviderDefinition findInBucket(TableChanges undo, String account) {
    for (TableEntry entry : undo.getPutsList()) {
      if (entry.getKey().equals(account)) {
        return ProviderDefinition.newBuilder()
            .putAccounts(account, SortedTables.parseValue(entry, AccountDefinition.parser()))
            .build();
      }
    }
    return undo.getRemovedKeysList().contains(account)
        ? ProviderDefinition.getDefaultInstance()
        : null;
  }

  private static int computeBucket(String account) {
    return Math.floorMod(account.hashCode(), BUCKET_COUNT);
  }

  private static Key createAccountKey(StreamKeys provider, String account, long version) {
    return provider.createKey(Table.FORMER_ACCOUNTS, account, HexFormat.of().toHexDigits(version));
  }

  private static Key createBucketKey(StreamKeys provider, int bucket, long version) {
    return provider.createKey(
        Table.FORMER_ACCOUNT_BUCKETS,
        Integer.toString(bucket),
        HexFormat.of().toHexDigits(version));
  }
}
