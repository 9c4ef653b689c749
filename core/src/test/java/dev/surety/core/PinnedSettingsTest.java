package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_PREPARE;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABSENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_MORE_PAGES;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PREPARED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.ProviderCall;
import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.OperatorRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of a provider that race a call, and those that have to reach a pinned obligation. */
class PinnedSettingsTest extends EffectTestBase {
  @Test
  void neverCombinesNewSettingsWithTheFormerSecret() {
    startPartition(KEYS, EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    fixture.permitsAvailable = false;
    recordObligation("s");
    fixture.commitsStalled = true;
    fixture.changeProvider(provider -> provider.putSettings("url", "second"));
    fixture.grantPermits();

    fixture.credentialFingerprint = 2;
    fixture.resumeCommits();

    assertThat(fixture.calls).extracting(ProviderCall::credentialFingerprint).containsExactly(2L);
  }

  @Test
  void usesOneSecretForAllPagesOfAVerifyingLookup() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    fixture.credentialFingerprint = 2;
    fixture.replyHandle = call -> Long.toString(call.credentialFingerprint());
    fixture.provider =
        call -> {
          if (call.credentialFingerprint() == 1) {
            return EVIDENCE_KIND_MISCONFIGURED;
          }
          fixture.credentialFingerprint = 3;
          return call.pageCursor().isEmpty() ? EVIDENCE_KIND_MORE_PAGES : EVIDENCE_KIND_PENDING;
        };
    advanceSeconds(20);

    assertThat(fixture.calls)
        .filteredOn(call -> !call.pageCursor().isEmpty())
        .isNotEmpty()
        .allMatch(call -> call.pageCursor().equals(fixture.replyHandle.apply(call)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"settings", "uncommitted settings", "secret"})
  void preparesAgainIfTheAccountChangesDuringThePrepareCall(String change) {
    startPartition(
        KEYS.toBuilder().setPrepare(true).build(), EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_PREPARED);
    fixture.replyHandle = call -> "intent-" + call.credentialFingerprint();
    fixture.stallsCall = call -> fixture.calls.size() == 1;
    recordObligation("s");
    fixture.commitsStalled = change.equals("uncommitted settings");
    if (change.equals("secret")) {
      fixture.credentialFingerprint = 2;
    } else {
      fixture.changeProvider(provider -> provider.putSettings("token", "second"));
    }
    fixture.finishStalledCalls();
    fixture.resumeCommits();
    advanceSeconds(1);

    assertThat(fixture.calls)
        .extracting(ProviderCall::kind)
        .containsExactly(CALL_KIND_PREPARE, CALL_KIND_PREPARE, CALL_KIND_SEND);
  }

  @Test
  void commitsNoAttemptWhileTheSecretsAreUnreadable() {
    startPartition(KEYS, EVIDENCE_KIND_MISCONFIGURED, EVIDENCE_KIND_MISCONFIGURED);
    fixture.credentialFingerprint = ProviderGateway.UNREADABLE_CREDENTIALS;
    recordObligation("s");
    fixture.stallsCall = call -> true;
    advanceSeconds(1);
    fixture.restart();

    var history = fixture.getObligation("s", 1).getOpen().getHistory();
    assertThat(history.getAttemptCount()).isZero();
    assertThat(history.getEvidence(0).getKind()).isEqualTo(EVIDENCE_KIND_MISCONFIGURED);
    assertThat(fixture.calls).noneMatch(call -> call.tryStartPermit().getAsBoolean());
  }

  @Test
  void aDoubtUsesAnAccountThatIsListedLaterWithTheSameSettings() {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("s").setAccount("late").build());
    recordObligation("s");
    fixture.provider =
        call ->
            call.provider().containsAccounts("late")
                ? EVIDENCE_KIND_APPLIED
                : EVIDENCE_KIND_MISCONFIGURED;

    fixture.changeProvider(
        provider -> provider.putAccounts("late", AccountDefinition.getDefaultInstance()));
    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void aDoubtGetsARaisedCallTimeout() {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.provider =
        call ->
            call.provider().getCallTimeoutMs() > 1_000
                ? EVIDENCE_KIND_APPLIED
                : EVIDENCE_KIND_UNKNOWN;
    recordObligation("s");

    fixture.changeProvider(provider -> provider.setCallTimeoutMs(5_000));
    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void anAttemptLapsesByItsOwnCallTimeoutAfterThatIsLoweredAgain() {
    startPartition(
        LOOKUP.toBuilder().setKeyRetentionMs(10_000).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_ABSENT);
    fixture.peersReachable = false;
    recordObligation("s");
    fixture.changeProvider(provider -> provider.setCallTimeoutMs(60_000));
    fixture.stallsCall = call -> call.kind() == CALL_KIND_SEND;
    advanceSeconds(6);
    fixture.changeProvider(provider -> provider.setCallTimeoutMs(1_000));
    fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(1));

    changeLeaders(1, Duration.ofSeconds(70));
    assertThat(getState("s")).isEqualTo("in_doubt");
    advanceSeconds(15);
    assertThat(getState("s")).isEqualTo("expired/cancelled");
  }

  @Test
  void aDoubtGetsARaisedDoubtTimeout() {
    startPartition(KEYS_AND_LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");

    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(600_000));
    advanceSeconds(500);

    assertThat(getState("s")).isEqualTo("in_doubt");
  }
}
