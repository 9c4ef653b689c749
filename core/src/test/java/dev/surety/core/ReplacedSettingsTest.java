package dev.surety.core;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_THROTTLED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.effect.Resolvers;
import dev.surety.core.port.CredentialStatus;
import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.RefusalScope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Obligations whose pinned settings fail without a failed call, and their repin. */
class ReplacedSettingsTest extends EffectTestBase {
  @Test
  void pendingWorkFollowsAResolverThatMovesTogetherWithAnotherSetting() {
    startPendingWork();

    fixture.changeProvider(
        provider -> provider.putSettings(Resolvers.URL, "new").putSettings("a", "b"));
    advanceSeconds(20);

    assertThat(fixture.calls.getLast().provider().getSettingsMap())
        .containsEntry(Resolvers.URL, "new")
        .doesNotContainKey("a");
  }

  @Test
  void failingResolverOfAnotherUrlAwaitsARepin() {
    startPendingWork();

    fixture.changeProvider(
        provider -> provider.putSettings(Resolvers.URL, "new").putSettings("url", "b"));
    fixture.finishResolutions(new CredentialStatus(false, "HTTP 404"));
    advanceSeconds(20);

    assertThat(fixture.getObligation("s", 1).getOutdatedSettings()).isTrue();
  }

  @Test
  void throttledReplyToAReplacedSecretConcernsOneCallAndAwaitsARepin() {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    fixture.credentialFingerprint = 2;
    setReplies(EVIDENCE_KIND_THROTTLED, EVIDENCE_KIND_THROTTLED);

    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo("outdated_settings");
    assertThat(
            fixture
                .getObligation("s", 1)
                .getOpen()
                .getHistory()
                .getEvidenceList()
                .getLast()
                .getScope())
        .isEqualTo(RefusalScope.REFUSAL_SCOPE_CALL);
  }

  @ParameterizedTest
  @CsvSource({"2, fulfilled/none", "4294967296, outdated_settings"})
  void repinFetchesTheTokenFirstAndConfirmsNoNewAccountId(long fingerprint, String expectedState) {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.changeProvider(provider -> provider.putSettings(Resolvers.URL, "old"));
    recordObligation("s");
    fixture.credentialStatus = account -> new CredentialStatus(false, "");
    fixture.credentialFingerprint = ProviderGateway.UNREADABLE_CREDENTIALS;
    fixture.provider =
        call -> call.credentialFingerprint() == 1 ? EVIDENCE_KIND_UNKNOWN : EVIDENCE_KIND_APPLIED;
    var repin = OperatorRequest.newBuilder().setOperator("root").setRepinOffset(1);
    fixture.partition.handleRequest(
        PartitionRequest.newBuilder().setStream("s").setOperator(repin).build(), response -> {});
    fixture.runUntilIdle();

    fixture.credentialFingerprint = fingerprint;
    fixture.finishResolutions(CredentialStatus.USABLE);
    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo(expectedState);
  }

  private void startPendingWork() {
    startPartition(KEYS_AND_LOOKUP, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_PENDING);
    fixture.changeProvider(provider -> provider.putSettings(Resolvers.URL, "old"));
    recordObligation("s");
  }
}
