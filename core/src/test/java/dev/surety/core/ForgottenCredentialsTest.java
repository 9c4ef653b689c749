package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OperatorRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restored work is pinned to the secrets of the backup. */
class ForgottenCredentialsTest {
  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);
  private int recoveryCount;

  @BeforeEach
  void configureProvider() {
    fixture.changeProvider(provider -> provider.putSettings("token", "file:/token"));
    fixture.permitsAvailable = false;
    fixture.provider =
        call ->
            call.credentialFingerprint() == fixture.credentialFingerprint
                ? EvidenceKind.EVIDENCE_KIND_APPLIED
                : EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 1", "true, 2", "false, 2"})
  void unsentWorkGetsAReplacedSecretOnlyByARepin(boolean isProcessed, int restoreCount) {
    fixture.workerResponds = isProcessed;
    fixture.append("s", createEvent("a", "t"));
    for (int count = 0; count < restoreCount; count++) {
      restoreWithSecret(2);
    }

    resumeWork();
    assertThat(fixture.calls).extracting(ProviderCall::credentialFingerprint).containsOnly(1L);
    assertThat(fixture.getObligation("s", 1).hasOpen()).isTrue();

    assertThat(fixture.operate("s", OperatorRequest.newBuilder().setRepinOffset(1)).hasError())
        .isFalse();
    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(fixture.calls.getLast().credentialFingerprint()).isEqualTo(2);
    assertThat(fixture.getObligation("s", 1).hasOpen()).isFalse();
  }

  @Test
  void secretThatWasReplacedBeforeTheBackupNeedsNoRepin() {
    fixture.append("s", createEvent("a", "t"));
    fixture.credentialFingerprint = 2;
    fixture.advanceTime(Duration.ofSeconds(2));
    restoreWithSecret(2);

    resumeWork();

    assertThat(fixture.calls).extracting(ProviderCall::credentialFingerprint).containsExactly(2L);
  }

  /** No hash is stored for the account, because its fingerprint is 0 until the restore. */
  @ParameterizedTest
  @CsvSource({"true, 2", "false, 1"})
  void accountWithoutAHashIsPinnedToTheDefaultSecretOnlyIfItHasNoSettings(
      boolean hasSettings, long expectedFingerprint) {
    fixture.workerResponds = false;
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("t").setAccount("tenant").build());
    fixture.append("s", createEvent("a", "t"));
    fixture.partition.stopLeading();
    AccountDefinition.Builder account = AccountDefinition.newBuilder();
    if (hasSettings) {
      account.putSettings("token", "file:/tenant-token");
    }
    fixture.changeProvider(provider -> provider.putAccounts("tenant", account.build()));
    fixture.credentialFingerprint = 0;
    fixture.restart();
    restoreWithSecret(2);

    resumeWork();

    assertThat(fixture.calls)
        .extracting(ProviderCall::credentialFingerprint)
        .containsOnly(expectedFingerprint);
  }

  @Test
  void newWorkUsesTheCurrentSecret() {
    restoreWithSecret(2);
    fixture.append("s", createEvent("a", "t"));

    resumeWork();

    assertThat(fixture.calls).extracting(ProviderCall::credentialFingerprint).containsExactly(2L);
  }

  @Test
  void unchangedSecretCostsNoLogEntry() {
    int entryCount = fixture.entryCount;

    fixture.advanceTime(Duration.ofSeconds(10));

    assertThat(fixture.entryCount).isEqualTo(entryCount);
  }

  private void restoreWithSecret(long fingerprint) {
    fixture.partition.stopLeading();
    fixture.credentialFingerprint = fingerprint;
    fixture.configure(configuration -> configuration.setRecoveryCount(++recoveryCount));
    fixture.restart();
    fixture.advanceTime(Duration.ofSeconds(2));
  }

  private void resumeWork() {
    fixture.workerResponds = true;
    fixture.restart();
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(2));
  }
}
