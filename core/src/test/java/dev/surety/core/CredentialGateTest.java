package dev.surety.core;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABSENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.effect.Resolvers;
import dev.surety.core.port.CredentialStatus;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.Contract;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationView;
import org.junit.jupiter.api.Test;

class CredentialGateTest extends EffectTestBase {
  private static final CredentialStatus MISSING = new CredentialStatus(false, "");
  private static final CredentialStatus FAILING = new CredentialStatus(false, "HTTP 503");

  @Test
  void requestsTheTokenOnlyWithAPermitAndKeepsThatPermit() {
    startWithoutToken(KEYS, EVIDENCE_KIND_APPLIED);
    fixture.permitsAvailable = false;
    recordObligation("s");
    assertThat(fixture.resolutions).isEmpty();

    fixture.grantPermits(request -> true, 1);
    assertThat(getState("s")).isEqualTo("credentials");
    supplyToken(7);

    assertThat(getState("s")).isEqualTo(FULFILLED);
    assertThat(fixture.calls).extracting(ProviderCall::credentialFingerprint).containsExactly(7L);
  }

  @Test
  void outageCostsNoAttemptAndNoPermitAndNamesItsCause() {
    startWithoutToken(KEYS, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    advanceSeconds(6);
    assertThat(fixture.heldPermitCount).isZero();

    fixture.finishResolutions(FAILING);
    advanceSeconds(200_000);

    ObligationView view = fixture.getObligation("s", 1);
    assertThat(view.getCredentialsError()).isEqualTo("HTTP 503");
    assertThat(view.getOpen().getHistory().getAttemptCount()).isZero();
    assertThat(getStatistics().getAwaitingCredentialsCount()).isOne();
    assertThat(getStatistics().getCredentialsError()).isEqualTo("HTTP 503");
    assertThat(fixture.heldPermitCount).isZero();
    assertThat(fixture.resolutions).hasSize(1);
    supplyToken(7);
    assertThat(getState("s")).isEqualTo(FULFILLED);
    assertThat(getStatistics().getCredentialsError()).isEmpty();
  }

  @Test
  void outageDoesNotEndADoubtThatALookupCanResolve() {
    startPartition(KEYS_AND_LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    fixture.finishResolutions(FAILING);

    advanceSeconds(1_000);
    assertThat(getState("s")).isEqualTo("credentials");
    supplyToken(1);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void restorePinsAReservationToItsAccountId() {
    startWithoutToken(KEYS, EVIDENCE_KIND_APPLIED);
    fixture.configure(next -> next.setArchive(ArchiveBarrierTest.BARRIER));
    recordObligation("s");
    assertThat(fixture.getObligation("s", 1).getOpen().hasReservation()).isFalse();
    fixture.uploadsStalled = true;
    supplyToken(7);
    fixture.uploadLog();
    assertThat(fixture.calls).hasSize(1);
    forgetToken();
    fixture.provider =
        call ->
            call.credentialFingerprint() == fixture.credentialFingerprint
                ? EVIDENCE_KIND_APPLIED
                : EVIDENCE_KIND_MISCONFIGURED;

    fixture.restoreArchive(next -> next);
    supplyToken(8);
    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo("outdated_settings");
    assertThat(fixture.calls)
        .hasSizeGreaterThan(1)
        .allMatch(call -> call.credentialFingerprint() == 7);
    supplyToken(7);
    advanceSeconds(10);
    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void doubtFollowsAResolverThatHasMoved() {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.changeProvider(provider -> provider.putSettings(Resolvers.URL, "http://old"));
    recordObligation("s");

    fixture.changeProvider(provider -> provider.putSettings(Resolvers.URL, "http://new"));
    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo("in_doubt");
    assertThat(fixture.calls.getLast().provider().getSettingsOrThrow(Resolvers.URL))
        .isEqualTo("http://new");
  }

  private void startWithoutToken(Contract contract, EvidenceKind sendReply) {
    startPartition(contract, sendReply, EVIDENCE_KIND_ABSENT);
    forgetToken();
  }

  private void forgetToken() {
    fixture.credentialStatus = account -> MISSING;
    fixture.credentialFingerprint = ProviderGateway.UNREADABLE_CREDENTIALS;
  }

  private void supplyToken(long fingerprint) {
    fixture.credentialFingerprint = fingerprint;
    fixture.finishResolutions(CredentialStatus.USABLE);
  }
}
