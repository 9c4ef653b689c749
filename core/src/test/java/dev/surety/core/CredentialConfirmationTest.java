package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.Selector;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The work that the confirmation of a provider's secrets does on the partition's thread. */
class CredentialConfirmationTest {
  private static final int ACCOUNT_COUNT = 5_000;
  private static final int MAX_PAGE_ITEM_COUNT = 512;

  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);

  @Test
  @ExpectedToFail("One task of the partition's thread reads the secrets of all accounts")
  void readsABoundedNumberOfSecretsInOneTask() {
    var account = AccountDefinition.newBuilder().putSettings("token", "file:/token").build();
    fixture.changeProvider(
        provider -> {
          for (int index = 0; index < ACCOUNT_COUNT; index++) {
            provider.putAccounts("tenant-" + index, account);
          }
          return provider.putSettings("token", "file:/token");
        });
    fixture.partition.stopLeading();
    fixture.configure(configuration -> configuration.setRecoveryCount(1));
    fixture.restart();
    String provider = fixture.partition.getState().getConfiguration().getProviders(0).getName();
    BulkRequest.Builder request =
        BulkRequest.newBuilder()
            .setAction(BulkAction.BULK_ACTION_CONFIRM_CREDENTIALS)
            .setSelector(Selector.newBuilder().setProvider(provider));
    fixture.fingerprintReadCount = 0;

    fixture.send(PartitionRequest.newBuilder().setBulk(request));

    assertThat(fixture.fingerprintReadCount).isLessThanOrEqualTo(MAX_PAGE_ITEM_COUNT);
  }
}
