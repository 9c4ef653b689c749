package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ProviderDefinition;
import org.junit.jupiter.api.Test;

class SecretUrlRulesTest {
  private static final ClusterConfiguration REMOVED = createConfiguration("http://old", true);

  @Test
  void refusesANewUrlOfARemovedProvider() {
    var next = createConfiguration("http://new", true);
    assertThatThrownBy(() -> SecretUrlRules.rejectNewUrls(REMOVED, next))
        .hasMessageContaining("http://new");
  }

  @Test
  void keepsARemovedProviderButDoesNotTrustItsUrlAgain() {
    assertThatCode(() -> SecretUrlRules.rejectNewUrls(REMOVED, REMOVED)).doesNotThrowAnyException();
    var next = createConfiguration("http://old", false);
    assertThatThrownBy(() -> SecretUrlRules.rejectNewUrls(REMOVED, next))
        .hasMessageContaining("http://old");
  }

  private static ClusterConfiguration createConfiguration(String url, boolean isRemoved) {
    return ClusterConfiguration.newBuilder()
        .addProviders(
            ProviderDefinition.newBuilder()
                .putSettings("url", url)
                .putSettings("token", "env:TOKEN")
                .setRemoved(isRemoved))
        .build();
  }
}
