package dev.surety.core.metadata;

import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.core.effect.Resolvers;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SetProviderAccount;
import java.util.List;
import java.util.Optional;

/**
 * Keeps {@link ReplyDeclarations} and {@link Rule#REST_PROVIDERS} out of a cluster below feature
 * version 3, whose nodes of release 0.3.0 would apply entries differently with them.
 */
public final class DeclarationGate {
  private DeclarationGate() {}

  /** The submitting node checks this, because the leader may run release 0.3.0. */
  public static Optional<MetadataResponse> findRefusal(
      ClusterMetadata state, MetadataCommand command) {
    int version = FeatureVersions.getCommitted(state.getConfiguration());
    String problem;
    if (!Rule.REST_PROVIDERS.holdsAt(version)
        && command.getApplyConfigurationFile().getProvidersList().stream()
            .anyMatch(DeclarationGate::needsRestRule)) {
      problem =
          "The rest connector, repeatable and credentials need feature version 3. Upgrade every node first";
    } else if (!Rule.REPLY_DECLARATIONS.holdsAt(version) && hasDeclarations(state, command)) {
      problem =
          "The cluster stores success and lookup_retention from feature version 3. Upgrade every"
              + " node first. Until then, each upgraded node reads them from its --config file";
    } else {
      return Optional.empty();
    }
    boolean isUpgradeEnding =
        state.getVersion() == 0
            || Rule.REPLY_DECLARATIONS.holdsAt(MetadataRules.findCommonFeatureVersion(state));
    return Optional.of(
        MetadataRules.createError(
            isUpgradeEnding ? ErrorCode.ERROR_CODE_UNAVAILABLE : ErrorCode.ERROR_CODE_CONFLICT,
            problem));
  }

  /** Removes both from the creation of a cluster that has an older member. */
  public static void limitCreation(MetadataCommand.Builder command) {
    if (command.hasCreateCluster()
        && !Rule.REPLY_DECLARATIONS.holdsAt(command.getFeatureVersion())) {
      List<ProviderDefinition> providers =
          command.getCreateCluster().getProvidersList().stream()
              .filter(provider -> !needsRestRule(provider))
              .map(ReplyDeclarations::removeDeclarations)
              .toList();
      command.getCreateClusterBuilder().clearProviders().addAllProviders(providers);
    }
  }

  private static boolean needsRestRule(ProviderDefinition provider) {
    return provider.getConnector().equals(ReplyDeclarations.REST_CONNECTOR)
        || provider.getContract().getRepeatable()
        || Resolvers.hasResolver(provider);
  }

  private static boolean hasDeclarations(ClusterMetadata state, MetadataCommand command) {
    SetProviderAccount account = command.getSetProviderAccount();
    if (account.getDefinition().containsSettings(ReplyDeclarations.SUCCESS)) {
      return state.getConfiguration().getProvidersList().stream()
          .filter(provider -> provider.getName().equals(account.getProvider()))
          .anyMatch(ReplyDeclarations::usesSuccess);
    }
    return command.getApplyConfigurationFile().getProvidersList().stream()
        .anyMatch(ReplyDeclarations::hasDeclarations);
  }
}
