package dev.surety.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.apply.ConfigurationApplier;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ProviderDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProviderVersionsTest {
  /** From {@code upgradeVersion} on, the partition is sent deltas and stores accounts by key. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100, Integer.MAX_VALUE})
  void returnsEachAccountAsItWasInEachVersion(int upgradeVersion) {
    var machine = new StateMachine(new MemoryStore(), 1);
    var random = new Random(1);
    ProviderDefinition.Builder provider = ProviderDefinition.newBuilder().setName("p");
    List<String> accounts = List.of("a", "ab", "b", "c");
    List<ProviderDefinition> versions = new ArrayList<>();
    for (int version = 1; version <= 200; version++) {
      String account = accounts.get(random.nextInt(accounts.size()));
      if (random.nextBoolean()) {
        provider
            .setVersion(version)
            .putAccounts(
                account,
                AccountDefinition.newBuilder().putSettings("token", "env:T" + version).build());
      } else if (random.nextInt(4) > 0) {
        provider.setVersion(version).removeAccounts(account);
      }
      versions.add(provider.build());
      ConfigurationApplier.applyConfiguration(
          machine.getState(),
          ConfigurationApplier.encodeConfiguration(
              machine.getState().getConfiguration(),
              ClusterConfiguration.newBuilder()
                  .setVersion(version)
                  .setFeatureVersion(version >= upgradeVersion ? 3 : 2)
                  .addProviders(provider)
                  .build()),
          0);
    }

    for (ProviderDefinition expected : versions) {
      for (String account : accounts) {
        ProviderDefinition actual =
            ProviderVersions.loadVersion(machine.getState(), "p", expected.getVersion(), account);
        assertThat(actual.getAccountsMap().get(account))
            .isEqualTo(expected.getAccountsMap().get(account));
        assertThat(actual.getAccountsCount())
            .isBetween(Math.min(1, expected.getAccountsCount()), 2);
      }
    }
  }
}
