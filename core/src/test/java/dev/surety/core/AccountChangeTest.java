package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.effect.ProviderSettings;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.ProviderDefinition;
import org.junit.jupiter.api.Test;

class AccountChangeTest {
  private static final AccountDefinition ACCOUNT =
      AccountDefinition.newBuilder().putSettings("token", "env:TOKEN").build();

  private final PartitionFixture fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY);

  @Test
  void replacedSettingsHaveTheSourcesAccounts() {
    var pinned =
        ProviderDefinition.newBuilder().putAccounts("a", AccountDefinition.getDefaultInstance());
    ProviderDefinition source =
        Accounts.convertToTable(ProviderDefinition.newBuilder().putAccounts("a", ACCOUNT).build());

    assertThat(Accounts.findAccount(ProviderSettings.replaceSettings(pinned.build(), source), "a"))
        .isEqualTo(ACCOUNT);
  }

  @Test
  void changeOfOneAccountDoesNotProposeAllOthers() {
    fixture.changeProvider(
        provider -> {
          for (int index = 0; index < 5_000; index++) {
            provider.putAccounts("project-" + index, ACCOUNT);
          }
          return provider;
        });
    fixture.entries.clear();

    fixture.changeProvider(provider -> provider.putAccounts("new", ACCOUNT));

    assertThat(fixture.entries.stream().mapToLong(CommandBatch::getSerializedSize).sum())
        .isLessThan(64 << 10);
  }
}
