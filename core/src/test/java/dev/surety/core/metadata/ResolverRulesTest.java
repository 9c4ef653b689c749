package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.core.effect.Resolvers;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Contract;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ProviderDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResolverRulesTest {
  private static final ProviderDefinition PLAIN =
      ProviderDefinition.newBuilder()
          .setName("plain")
          .putSettings("url", "http://plain")
          .putSettings("token", "env:A")
          .build();
  private static final ProviderDefinition RESOLVED =
      ProviderDefinition.newBuilder()
          .setName("resolved")
          .putSettings("url", "http://api")
          .putSettings(Resolvers.URL, "http://resolver")
          .build();
  private static final ClusterConfiguration CURRENT =
      ClusterConfiguration.newBuilder().addProviders(PLAIN).addProviders(RESOLVED).build();

  @Test
  void scopedTokenNamesNoResolverAndNoUrlForItsTokens() {
    AccountDefinition account =
        AccountDefinition.newBuilder().putSettings("url", "http://plain").build();
    for (ProviderDefinition.Builder changed :
        List.of(
            PLAIN.toBuilder().putSettings(Resolvers.URL, "http://resolver"),
            RESOLVED.toBuilder().setName("copy"),
            RESOLVED.toBuilder().putSettings(Resolvers.URL, "http://other"),
            RESOLVED.toBuilder().putSettings(Resolvers.TOKEN, "env:A"),
            RESOLVED.toBuilder().putSettings("url", "http://plain"),
            RESOLVED.toBuilder().putAccounts("a", account))) {
      assertThatThrownBy(() -> replaceProviders(changed))
          .as(changed.toString())
          .hasMessageContaining("Only the root token");
    }
  }

  @Test
  void scopedTokenChangesTheRestOfSuchAProvider() {
    ProviderDefinition.Builder changed =
        RESOLVED.toBuilder()
            .putSettings(Resolvers.CACHE_TTL, "1m")
            .putAccounts("a", AccountDefinition.getDefaultInstance());

    assertThatCode(() -> replaceProviders(changed)).doesNotThrowAnyException();
    assertThatCode(() -> replaceProviders(RESOLVED.toBuilder().setRemoved(true)))
        .doesNotThrowAnyException();
  }

  @Test
  void clusterWithAnOlderNodeRefusesTheNewProviders() {
    ClusterMetadata state =
        ClusterMetadata.newBuilder()
            .setConfiguration(CURRENT.toBuilder().setFeatureVersion(2))
            .build();
    for (ProviderDefinition.Builder provider :
        List.of(
            RESOLVED.toBuilder(),
            PLAIN.toBuilder().setConnector("rest"),
            PLAIN.toBuilder().setContract(Contract.newBuilder().setRepeatable(true)))) {
      MetadataCommand command =
          MetadataCommand.newBuilder()
              .setApplyConfigurationFile(ApplyConfigurationFile.newBuilder().addProviders(provider))
              .build();

      assertThat(DeclarationGate.findRefusal(state, command).orElseThrow().getError().getMessage())
          .contains("need feature version 3");
    }
  }

  private static void replaceProviders(ProviderDefinition.Builder provider) {
    SecretUrlRules.rejectNewUrls(
        CURRENT, ClusterConfiguration.newBuilder().addProviders(provider).build());
  }
}
