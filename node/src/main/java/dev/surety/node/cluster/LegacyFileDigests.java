package dev.surety.node.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.surety.core.metadata.LimitRules;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ProviderDefinition;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The digests of whole files, which clusters store before feature version 2. They cover the parsed
 * providers, so they also change with a release's defaults and with what a connector declares.
 */
final class LegacyFileDigests {
  /** How a node's file compares with the one that it last started with. */
  enum Comparison {
    UNCHANGED,
    /** Each difference from the declared providers is a change of the file. */
    CHANGED,
    /** A difference from the declared providers may also be an operator's change. */
    UNKNOWN
  }

  private LegacyFileDigests() {}

  static Comparison compareFile(
      ClusterMetadata metadata, String nodeId, List<ProviderDefinition> providers) {
    ByteString stored = metadata.getConfigurationFileDigestsMap().get(nodeId);
    Collection<ByteString> known =
        stored == null ? metadata.getConfigurationFileDigestsMap().values() : List.of(stored);
    // Release 0.1.0 had no cleanup calls.
    List<ProviderDefinition> withoutCleanup =
        providers.stream()
            .map(
                each -> each.toBuilder().setContract(each.getContract().toBuilder().clearCleanup()))
            .map(ProviderDefinition.Builder::build)
            .toList();
    ByteString digest = computeDigest(providers);
    ByteString declared = computeDigest(metadata.getDeclaredProvidersList());
    if (known.contains(digest)) {
      return Comparison.UNCHANGED;
    }
    if (declared.equals(stored) || declared.equals(digest)) {
      return Comparison.CHANGED;
    }
    if (known.contains(computeDigest(withoutCleanup))) {
      return Comparison.UNCHANGED;
    }
    return stored == null ? Comparison.CHANGED : Comparison.UNKNOWN;
  }

  static ByteString computeDigest(List<ProviderDefinition> providers) {
    String text =
        clearInheritance(providers).stream()
            .sorted(Comparator.comparing(ProviderDefinition::getName))
            .map(provider -> TextFormat.printer().printToString(provider))
            .collect(Collectors.joining("\n"));
    return ByteString.copyFromUtf8(UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString());
  }

  /** Returns {@code providers} as releases before feature version 2 parse them. */
  static List<ProviderDefinition> clearInheritance(List<ProviderDefinition> providers) {
    return providers.stream()
        .map(
            provider -> {
              ProviderDefinition.Builder result = provider.toBuilder();
              provider
                  .getAccountsMap()
                  .forEach(
                      (name, account) ->
                          result.putAccounts(name, LimitRules.clearInheritance(account)));
              return result.build();
            })
        .toList();
  }
}
