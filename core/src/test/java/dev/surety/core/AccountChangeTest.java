package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.CommandBatch;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AccountChangeTest {
  private static final AccountDefinition ACCOUNT =
      AccountDefinition.newBuilder().putSettings("token", "env:TOKEN").build();

  private final PartitionFixture fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY);

  @Test
  @ExpectedToFail(
      value = "Each change is an entry with the whole configuration",
      withExceptions = AssertionError.class)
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
