package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.ProviderCall;
import dev.surety.core.restore.CredentialHistory;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Contract;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Selector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    assertThat(fixture.calls).extracting(ProviderCall::credentialFingerprint).doesNotContain(2L);
    assertThat(fixture.getObligation("s", 1).hasOpen()).isTrue();

    assertThat(fixture.operate("s", OperatorRequest.newBuilder().setRepinOffset(1)).hasError())
        .isFalse();
    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(fixture.calls.getLast().credentialFingerprint()).isEqualTo(2);
    assertThat(fixture.getObligation("s", 1).hasOpen()).isFalse();
  }

  /** The forgotten history may have sent the request with the second secret. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void secretThatIsPutBackNeedsARepinToo(boolean isProcessed, boolean isReplacedAtRestore) {
    fixture.workerResponds = isProcessed;
    fixture.append("s", createEvent("a", "t"));
    restoreWithSecret(isReplacedAtRestore ? 2 : 1);
    replaceSecret(2);
    replaceSecret(1);

    resumeWork();
    assertThat(fixture.getObligation("s", 1).hasOpen()).isTrue();

    assertThat(fixture.operate("s", OperatorRequest.newBuilder().setRepinOffset(1)).hasError())
        .isFalse();
    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(fixture.getObligation("s", 1).hasOpen()).isFalse();
  }

  @Test
  void secretThatIsPutBackBeforeItsPeriodicReadNeedsARepinToo() {
    appendForOneOfManyAccounts();
    restoreWithSecret(2);
    resumeWork();
    assertThat(fixture.getObligation("s", 1).getOutdatedSettings()).isTrue();

    replaceSecret(1);
    resumeWork();

    assertThat(fixture.getObligation("s", 1).hasOpen()).isTrue();
    assertThat(fixture.operate("s", OperatorRequest.newBuilder().setRepinOffset(1)).hasError())
        .isFalse();
    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(fixture.getObligation("s", 1).hasOpen()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 2, false", "2, 2, false", "1, 3, true"})
  void confirmedSecretReachesTheBacklogUntilItIsReplaced(
      int restoreCount, long laterFingerprint, boolean expectedOpen) {
    fixture.workerResponds = false;
    fixture.append("s", createEvent("a", "t"));
    for (int count = 0; count < restoreCount; count++) {
      restoreWithSecret(2);
    }

    confirmSecret(null);
    replaceSecret(laterFingerprint);
    resumeWork();

    assertThat(fixture.getObligation("s", 1).hasOpen()).isEqualTo(expectedOpen);
  }

  @Test
  void confirmationForAnotherAccountDoesNotReachTheBacklog() {
    var other = AccountDefinition.newBuilder().putSettings("token", "file:/other-token").build();
    fixture.changeProvider(
        provider ->
            provider
                .putAccounts("other", other)
                .putAccounts("tenant", AccountDefinition.getDefaultInstance()));
    fixture.workerResponds = false;
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("t").setAccount("tenant").build());
    fixture.append("s", createEvent("a", "t"));
    restoreWithSecret(2);

    confirmSecret("other");
    resumeWork();

    assertThat(fixture.getObligation("s", 1).hasOpen()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupOfTheFirstFeatureVersionNeedsAConfirmedSecret(boolean isConfirmed) {
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.INITIAL));
    fixture.clearStore();
    fixture.restart();
    fixture.append("s", createEvent("a", "t"));
    fixture.partition.stopLeading();
    fixture.credentialFingerprint = 2;
    fixture.configure(next -> next.setRecoveryCount(1).setFeatureVersion(FeatureVersions.SECOND));
    fixture.restart();
    fixture.advanceTime(Duration.ofSeconds(2));

    if (isConfirmed) {
      confirmSecret(null);
      fixture.operate("s", OperatorRequest.newBuilder().setRepinOffset(1));
    }
    resumeWork();

    assertThat(fixture.getObligation("s", 1).hasOpen()).isEqualTo(!isConfirmed);
  }

  @ParameterizedTest
  @CsvSource({"true, true, 1", "true, false, 1", "false, false, 1", "true, true, 2"})
  void workOfAnUnreadAccountIsNotSentWithAReplacedSecret(
      boolean isProcessed, boolean isReadBeforeResume, int restoreCount) {
    fixture.workerResponds = isProcessed;
    appendForUnreadAccount();
    if (isReadBeforeResume) {
      fixture.fingerprintReadExecutor = Runnable::run;
    }
    for (int count = 0; count < restoreCount; count++) {
      restoreWithSecret(2);
    }

    resumeWork();
    assertThat(fixture.calls).extracting(ProviderCall::credentialFingerprint).doesNotContain(2L);
    assertThat(fixture.getObligation("s", 1).getOutdatedSettings()).isTrue();

    assertThat(fixture.operate("s", OperatorRequest.newBuilder().setRepinOffset(1)).hasError())
        .isFalse();
    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(fixture.getObligation("s", 1).hasOpen()).isFalse();
  }

  @Test
  void absenceUnderAReplacedSecretAllowsNoSendForAnUnreadAccount() {
    fixture.changeProvider(
        provider ->
            provider.setContract(
                Contract.newBuilder().setLookupLagMs(0).setRequestLifetimeMs(1_000)));
    fixture.provider =
        call ->
            call.credentialFingerprint() == 0 || call.credentialFingerprint() == 2
                ? EvidenceKind.EVIDENCE_KIND_ABSENT
                : EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
    appendForUnreadAccount();
    restoreWithSecret(2);

    resumeWork();
    fixture.advanceTime(Duration.ofMinutes(1));

    assertThat(fixture.calls)
        .extracting(ProviderCall::kind)
        .containsOnly(CallKind.CALL_KIND_LOOKUP);
    assertThat(fixture.getObligation("s", 1).getOutdatedSettings()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmedSecretOfAnUnreadAccountIsUsed(boolean isProcessed) {
    fixture.workerResponds = isProcessed;
    appendForUnreadAccount();
    restoreWithSecret(2);

    confirmSecret(null);
    resumeWork();

    assertThat(fixture.calls).extracting(ProviderCall::credentialFingerprint).containsExactly(2L);
  }

  @Test
  void accountWithoutAPinnedSecretNeedsNoRepin() {
    appendForUnreadAccount();
    restoreWithSecret(0);

    resumeWork();

    assertThat(fixture.getObligation("s", 1).hasOpen()).isFalse();
  }

  @Test
  void obligationBehindTheHeadIsListedForARepinAfterTheResume() {
    fixture.append("s", createEvent("a", "t"), createEvent("b", "t"));
    restoreWithSecret(2);

    resumeWork();

    assertThat(fixture.getObligation("s", 3).getOutdatedSettings()).isTrue();
  }

  @Test
  void obligationWhoseFirstAttemptIsInFlightIsListedForARepin() {
    fixture.append("s", createEvent("a", "t"));
    restoreWithSecret(2);
    fixture.stallsCall = call -> true;

    resumeWork();

    assertThat(fixture.calls).hasSize(1);
    assertThat(fixture.getObligation("s", 1).getOutdatedSettings()).isTrue();
  }

  /** The leader's periodic read has seen a removed secret, or under version 1 none at all. */
  @ParameterizedTest
  @CsvSource({"2, 2", "1, 0"})
  void confirmationReadsTheCurrentSecret(int backupFeatureVersion, long recordedFingerprint) {
    fixture.configure(next -> next.setFeatureVersion(backupFeatureVersion));
    fixture.clearStore();
    fixture.workerResponds = false;
    fixture.restart();
    fixture.append("s", createEvent("a", "t"));
    fixture.partition.stopLeading();
    fixture.credentialFingerprint = recordedFingerprint;
    fixture.configure(next -> next.setRecoveryCount(1).setFeatureVersion(FeatureVersions.SECOND));
    fixture.restart();
    fixture.advanceTime(Duration.ofMillis(100));

    fixture.credentialFingerprint = 1;
    confirmSecret(null);
    resumeWork();

    assertThat(fixture.calls).extracting(ProviderCall::credentialFingerprint).containsExactly(1L);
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

  @Test
  @ExpectedToFail(
      value = "See journal/bugs/backup-has-a-stale-hash-of-a-secret.md",
      withExceptions = AssertionError.class)
  void secretThatWasReplacedJustBeforeTheBackupAndPutBackNeedsARepin() {
    fixture.append("s", createEvent("a", "t"));
    fixture.credentialFingerprint = 2;
    restoreWithSecret(1);

    resumeWork();

    assertThat(fixture.getObligation("s", 1).hasOpen()).isTrue();
  }

  @Test
  void secretOfAnAccountThatWasAddedAfterTheRestoreIsNotStoredAsTheDefault() {
    fixture.changeProvider(
        provider ->
            provider.removeSettings("token").setContract(KEYS_ONLY.toBuilder().setLookupLagMs(0)));
    fixture.fingerprintResolver = definition -> definition.containsAccounts("tenant") ? 2 : 0;
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_THROTTLED;
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("t").setAccount("tenant").build());
    appendForUnreadAccount();
    restoreWithSecret(0);
    resumeWork();
    int callCount = fixture.calls.size();

    var account = AccountDefinition.newBuilder().putSettings("token", "file:/token").build();
    fixture.changeProvider(provider -> provider.putAccounts("tenant", account));
    fixture.advanceTime(Duration.ofSeconds(20));

    assertThat(fixture.calls).hasSizeGreaterThan(callCount);
    PartitionState state = fixture.partition.getState();
    String provider = state.getConfiguration().getProviders(0).getName();
    assertThat(CredentialHistory.getFingerprint(state, provider, "")).isZero();
  }

  /** No hash is stored for the account, because its fingerprint is 0 until the restore. */
  @ParameterizedTest
  @CsvSource({
    "false, 1, false, false",
    "false, 2, false, true",
    "false, 2, true, false",
    "true, 1, false, true",
    "true, 2, true, true"
  })
  void accountWithoutAHashIsPinnedToTheDefaultSecretOnlyIfItHasNoSettings(
      boolean hasSettings, long fingerprint, boolean isDefaultConfirmed, boolean expectedOpen) {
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
    // A periodic read would store a hash for the account.
    fixture.fingerprintReadExecutor = read -> {};
    restoreWithSecret(fingerprint);

    if (isDefaultConfirmed) {
      confirmSecret("");
    }
    resumeWork();

    assertThat(fixture.getObligation("s", 1).hasOpen()).isEqualTo(expectedOpen);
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

  /** The account has a stored hash, and the next leader's periodic read reaches it in 2 min. */
  private void appendForOneOfManyAccounts() {
    var account = AccountDefinition.newBuilder().putSettings("token", "file:/token").build();
    fixture.changeProvider(provider -> provider.putAccounts("zeta", account));
    fixture.advanceTime(Duration.ofSeconds(2));
    fixture.changeProvider(
        provider -> {
          provider.clearAccounts();
          for (int index = 0; index < 2_000; index++) {
            provider.putAccounts("tenant-" + index, account);
          }
          return provider.putAccounts("zeta", account);
        });
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("t").setAccount("zeta").build());
    fixture.append("s", createEvent("a", "t"));
  }

  /** Starts with an empty store, and no periodic read of a secret finishes. */
  private void appendForUnreadAccount() {
    fixture.partition.stopLeading();
    fixture.fingerprintReadExecutor = read -> {};
    fixture.clearStore();
    fixture.restart();
    fixture.append("s", createEvent("a", "t"));
  }

  private void restoreWithSecret(long fingerprint) {
    fixture.partition.stopLeading();
    fixture.credentialFingerprint = fingerprint;
    fixture.configure(configuration -> configuration.setRecoveryCount(++recoveryCount));
    fixture.restart();
    fixture.advanceTime(Duration.ofSeconds(2));
  }

  private void replaceSecret(long fingerprint) {
    fixture.credentialFingerprint = fingerprint;
    fixture.advanceTime(Duration.ofSeconds(2));
  }

  /** A null {@code account} means all. */
  private void confirmSecret(@Nullable String account) {
    ProviderDefinition provider = fixture.partition.getState().getConfiguration().getProviders(0);
    BulkRequest.Builder request =
        BulkRequest.newBuilder()
            .setAction(BulkAction.BULK_ACTION_CONFIRM_CREDENTIALS)
            .setSelector(Selector.newBuilder().setProvider(provider.getName()))
            .addAllSecretOwners(CredentialHistory.listSecretOwners(provider, account));
    Executor periodicExecutor = fixture.fingerprintReadExecutor;
    fixture.fingerprintReadExecutor = Runnable::run;
    assertThat(fixture.send(PartitionRequest.newBuilder().setBulk(request)).hasError()).isFalse();
    fixture.fingerprintReadExecutor = periodicExecutor;
  }

  private void resumeWork() {
    fixture.workerResponds = true;
    fixture.restart();
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(2));
  }
}
