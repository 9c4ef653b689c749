package dev.surety.core.metadata;

import dev.surety.protocol.Accounts;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.DeltaBaseException;
import dev.surety.protocol.EntryOrigin;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderOrigins;
import dev.surety.protocol.SortedTable;
import dev.surety.protocol.SortedTables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The parts of the metadata that grow with the accounts: the current accounts, the declared ones
 * and their origins. From feature version 3 they are tables, which nodes send and store as deltas.
 */
public final class MetadataTables {
  private MetadataTables() {}

  /** Returns {@code metadata} with each table as a delta against the same one in {@code base}. */
  public static ClusterMetadata encodeDeltas(ClusterMetadata base, ClusterMetadata metadata) {
    return combineTables(base, metadata, SortedTables::encodeDelta).toBuilder()
        .setDeltaBaseVersion(base.getVersion())
        .build();
  }

  /**
   * Reverses {@link #encodeDeltas}. Also accepts whole tables, whose chunks it interns.
   *
   * @throws DeltaBaseException if {@code base} has other tables than the encoder's base
   */
  public static ClusterMetadata decodeDeltas(ClusterMetadata base, ClusterMetadata encoded) {
    ClusterMetadata decoded = combineTables(base, encoded, SortedTables::decodeDelta);
    return decoded.getDeltaBaseVersion() == 0
        ? decoded
        : decoded.toBuilder().clearDeltaBaseVersion().build();
  }

  /** Makes metadata that was just parsed share its chunks with the rest of the process. */
  public static ClusterMetadata internTables(ClusterMetadata parsed) {
    return decodeDeltas(ClusterMetadata.getDefaultInstance(), parsed);
  }

  /** Returns the encoded size of the tables, or of their deltas. */
  public static int measureTables(ClusterMetadata metadata) {
    return streamTables(metadata).mapToInt(SortedTable::getSerializedSize).sum();
  }

  /** Returns the form on which a whole file is merged. This parses every account. */
  public static ClusterMetadata convertToMaps(ClusterMetadata metadata) {
    return convertParts(
        metadata,
        Accounts::convertToMap,
        (name, origins) ->
            origins.toBuilder()
                .clearAccountEntries()
                .putAllEntries(
                    SortedTables.parseValues(origins.getAccountEntries(), EntryOrigin.parser()))
                .build());
  }

  static ClusterMetadata convertToTables(ClusterMetadata metadata) {
    return convertParts(metadata, Accounts::convertToTable, (name, each) -> convertToTable(each));
  }

  /** Replaces the origins of all accounts. An empty table is not stored. */
  static ProviderOrigins.Builder setAccountEntries(
      ProviderOrigins.Builder origins, SortedTable table) {
    return table.getChunksCount() == 0
        ? origins.clearAccountEntries()
        : origins.setAccountEntries(table);
  }

  private static ProviderOrigins convertToTable(ProviderOrigins origins) {
    Map<String, EntryOrigin> accounts = new HashMap<>(origins.getEntriesMap());
    accounts.keySet().removeIf(key -> !OriginRules.isAccountKey(key));
    ProviderOrigins.Builder result = origins.toBuilder();
    accounts.keySet().forEach(result::removeEntries);
    return setAccountEntries(result, SortedTables.putValues(origins.getAccountEntries(), accounts))
        .build();
  }

  private static Stream<SortedTable> streamTables(ClusterMetadata metadata) {
    return Stream.concat(
        Stream.of(
                metadata.getConfiguration().getProvidersList(), metadata.getDeclaredProvidersList())
            .flatMap(List::stream)
            .map(ProviderDefinition::getAccountTable),
        metadata.getOrigins().getProvidersMap().values().stream()
            .map(ProviderOrigins::getAccountEntries));
  }

  private static ClusterMetadata combineTables(
      ClusterMetadata base, ClusterMetadata metadata, BinaryOperator<SortedTable> combine) {
    if (measureTables(metadata) == 0) {
      return metadata;
    }
    return replaceParts(
        metadata,
        Accounts.combineTables(
            base.getConfiguration().getProvidersList(),
            metadata.getConfiguration().getProvidersList(),
            combine),
        Accounts.combineTables(
            base.getDeclaredProvidersList(), metadata.getDeclaredProvidersList(), combine),
        (name, origins) -> {
          SortedTable baseTable =
              base.getOrigins()
                  .getProvidersOrDefault(name, ProviderOrigins.getDefaultInstance())
                  .getAccountEntries();
          return origins.hasAccountEntries()
              ? origins.toBuilder()
                  .setAccountEntries(combine.apply(baseTable, origins.getAccountEntries()))
                  .build()
              : origins;
        });
  }

  private static ClusterMetadata convertParts(
      ClusterMetadata metadata,
      UnaryOperator<ProviderDefinition> convertProvider,
      BiFunction<String, ProviderOrigins, ProviderOrigins> convertOrigins) {
    return replaceParts(
        metadata,
        metadata.getConfiguration().getProvidersList().stream().map(convertProvider).toList(),
        metadata.getDeclaredProvidersList().stream().map(convertProvider).toList(),
        convertOrigins);
  }

  private static ClusterMetadata replaceParts(
      ClusterMetadata metadata,
      List<ProviderDefinition> providers,
      List<ProviderDefinition> declaredProviders,
      BiFunction<String, ProviderOrigins, ProviderOrigins> convertOrigins) {
    ClusterMetadata.Builder result =
        metadata.toBuilder().clearDeclaredProviders().addAllDeclaredProviders(declaredProviders);
    if (!providers.isEmpty()) {
      result.getConfigurationBuilder().clearProviders().addAllProviders(providers);
    }
    metadata
        .getOrigins()
        .getProvidersMap()
        .forEach(
            (name, origins) ->
                result.getOriginsBuilder().putProviders(name, convertOrigins.apply(name, origins)));
    return result.build();
  }
}
