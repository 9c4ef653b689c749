package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkPage;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The work that the confirmation of a provider's secrets does on the partition's thread. */
class CredentialConfirmationTest {
  private static final int MAX_PAGE_ITEM_COUNT = 512;
  private static final List<String> ACCOUNTS =
      IntStream.range(0, 5_000).mapToObj("tenant-%04d"::formatted).toList();

  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);
  private final List<Runnable> reads = new ArrayList<>();
  private final List<PartitionResponse> responses = new ArrayList<>();

  @BeforeEach
  void restoreWithAccounts() {
    var account = AccountDefinition.newBuilder().putSettings("token", "file:/token").build();
    fixture.changeProvider(
        provider -> {
          ACCOUNTS.forEach(name -> provider.putAccounts(name, account));
          return provider.putSettings("token", "file:/token");
        });
    fixture.partition.stopLeading();
    fixture.configure(configuration -> configuration.setRecoveryCount(1));
    // The periodic reads never end, so the leader starts no others.
    fixture.fingerprintReadExecutor = read -> {};
    fixture.restart();
    fixture.fingerprintReadExecutor = Runnable::run;
    fixture.fingerprintReadCount = 0;
  }

  @Test
  void readsABoundedNumberOfSecretsInOneTask() {
    BulkPage page = fixture.send(createRequest(ACCOUNTS)).getBulk();

    assertThat(fixture.fingerprintReadCount).isEqualTo(MAX_PAGE_ITEM_COUNT);
    assertThat(page.getNextOwner()).isEqualTo(ACCOUNTS.get(MAX_PAGE_ITEM_COUNT));
  }

  @Test
  void appendDoesNotWaitForASlowReadAndThePageEndsAfterIt() {
    startDeferredRead();

    assertThat(fixture.append("s", PartitionFixture.createEvent("a", "t")).hasAppend()).isTrue();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(responses).isEmpty();
    finishDeferredRead();

    assertThat(responses.getFirst().getBulk().getNextOwner()).isEqualTo(ACCOUNTS.get(1));
  }

  @Test
  void failsIfTheTermEndsDuringARead() {
    startDeferredRead();
    fixture.partition.stopLeading();
    fixture.fingerprintReadExecutor = Runnable::run;

    finishDeferredRead();

    assertThat(responses.getFirst().getError().getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE);
  }

  @Test
  void reportsUnreadableSecrets() {
    fixture.credentialFingerprint = ProviderGateway.UNREADABLE_CREDENTIALS;

    BulkPage page = fixture.send(createRequest(ACCOUNTS.subList(0, 2))).getBulk();

    assertThat(page.getUnreadableOwnersList()).isEqualTo(ACCOUNTS.subList(0, 2));
    assertThat(page.hasNextOwner()).isFalse();
  }

  private void startDeferredRead() {
    fixture.fingerprintReadExecutor = reads::add;
    fixture.partition.handleRequest(createRequest(ACCOUNTS).build(), responses::add);
    fixture.advanceTime(Duration.ZERO);
    assertThat(reads).hasSize(1);
  }

  private void finishDeferredRead() {
    reads.removeFirst().run();
    fixture.advanceTime(Duration.ZERO);
    assertThat(responses).hasSize(1);
  }

  private PartitionRequest.Builder createRequest(List<String> owners) {
    String provider = fixture.partition.getState().getConfiguration().getProviders(0).getName();
    return PartitionRequest.newBuilder()
        .setBulk(
            BulkRequest.newBuilder()
                .setAction(BulkAction.BULK_ACTION_CONFIRM_CREDENTIALS)
                .setSelector(Selector.newBuilder().setProvider(provider))
                .addAllSecretOwners(owners));
  }
}
