package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.ErrorCode.ERROR_CODE_CONFLICT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABSENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PREPARED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.ProviderCall;
import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsChangeTest extends EffectTestBase {
  @Test
  void settlesADoubtThatTheNewSecretFinds() {
    startPartition(KEYS_AND_LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");

    replaceSetting("token", EVIDENCE_KIND_APPLIED);
    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo(FULFILLED);
    assertThat(listCallsWithNewSetting()).containsExactly(CALL_KIND_LOOKUP);
  }

  @Test
  void restartsAVerifyingLookupWhenTheSecretChangesAgain() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    fixture.replyHandle = call -> call.provider().getSettingsOrDefault("token", "");
    fixture.provider =
        call ->
            call.provider().getSettingsCount() == 0
                ? EVIDENCE_KIND_MISCONFIGURED
                : call.pageCursor().isEmpty()
                    ? EvidenceKind.EVIDENCE_KIND_MORE_PAGES
                    : EvidenceKind.EVIDENCE_KIND_THROTTLED;
    for (String token : List.of("second", "third")) {
      fixture.changeProvider(provider -> provider.putSettings("token", token));
      while (!fixture.replyHandle.apply(fixture.calls.getLast()).equals(token)) {
        assertThat(fixture.calls).hasSizeLessThan(50);
        fixture.advanceTime(Duration.ofMillis(5));
      }
    }
    assertThat(fixture.calls)
        .filteredOn(call -> !call.pageCursor().isEmpty())
        .isNotEmpty()
        .allMatch(call -> call.pageCursor().equals(fixture.replyHandle.apply(call)));
  }

  @Test
  void reportsOutdatedSettingsWhileTheProviderIsPaused() {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.stallsCall = call -> true;
    recordObligation("s");
    fixture.permitsAvailable = false;
    fixture.changeProvider(provider -> provider.setPaused(true));
    fixture.restart();
    assertThat(fixture.getObligation("s", 1).getOutdatedSettings()).isFalse();

    replaceSetting("url", EVIDENCE_KIND_ABSENT);
    assertThat(fixture.getObligation("s", 1).getOutdatedSettings()).isTrue();

    repinObligation();
    assertThat(fixture.getObligation("s", 1).getOutdatedSettings()).isFalse();
  }

  @Test
  void sendsAPreparedObjectThatTheNewSecretFinds() {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setPrepare(true).build(),
        EVIDENCE_KIND_MISCONFIGURED,
        EVIDENCE_KIND_PREPARED);
    fixture.replyHandle = call -> "intent";
    recordObligation("s");

    replaceSetting("token", EVIDENCE_KIND_ABSENT);
    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo(FULFILLED);
    assertThat(listCallsWithNewSetting()).containsExactly(CALL_KIND_LOOKUP, CALL_KIND_SEND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"token", "url"})
  void waitsVisiblyForAnOperatorWithoutProofOfTheSameAccount(String setting) {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    assertThat(repinObligation().getError().getCode()).isEqualTo(ERROR_CODE_CONFLICT);

    replaceSetting(setting, EVIDENCE_KIND_ABSENT);
    changeLeaders(2, Duration.ofSeconds(50));

    assertThat(getState("s")).isEqualTo("outdated_settings");
    assertThat(getStatistics().getOutdatedSettingsCount()).isOne();
    assertThat(Set.copyOf(listCallsWithNewSetting()))
        .isEqualTo(setting.equals("url") ? Set.of() : Set.of(CALL_KIND_LOOKUP));

    repinObligation();

    assertThat(getState("s")).isEqualTo(FULFILLED);
    assertThat(getStatistics().getOutdatedSettingsCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource(
      names = {"EVIDENCE_KIND_MISCONFIGURED", "EVIDENCE_KIND_REFUSED", "EVIDENCE_KIND_THROTTLED"})
  void keepsTheKeyWindowThroughRejectedRequests(EvidenceKind rejection) {
    startPartition(KEYS, rejection, rejection);
    recordObligation("s");
    advanceSeconds(100);
    int rejectedCount = fixture.calls.size();

    fixture.provider =
        call ->
            fixture.calls.size() == rejectedCount + 1
                ? EVIDENCE_KIND_UNKNOWN
                : EVIDENCE_KIND_APPLIED;
    advanceSeconds(30);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void closesTheKeyWindowWhileAnAttemptIsOpen() {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    setReplies(EVIDENCE_KIND_MISCONFIGURED, EVIDENCE_KIND_MISCONFIGURED);
    advanceSeconds(31);

    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    advanceSeconds(120);

    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverResendsADoubtWithAnotherSecretBehindTheSameReference(boolean hasKeys) {
    startPartition(
        hasKeys ? KEYS.toBuilder().setKeyRetentionMs(3_600_000).build() : LOOKUP,
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    fixture.stallsCall = call -> fixture.calls.size() == 1;
    recordObligation("s");

    replaceSecret(EVIDENCE_KIND_ABSENT);
    changeLeaders(2, Duration.ofSeconds(50));
    recordObligation("new work");

    assertThat(getState("s")).isEqualTo("outdated_settings");
    assertThat(getState("new work")).isEqualTo(FULFILLED);

    repinObligation();
    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void startsNoFurtherAttemptWhileTheNodeLacksThePinnedSecret() {
    startPartition(
        KEYS.toBuilder().setKeyRetentionMs(3_600_000).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    fixture.credentialFingerprint = 2;
    fixture.retainsSecrets = false;
    setReplies(EVIDENCE_KIND_MISCONFIGURED, EVIDENCE_KIND_MISCONFIGURED);
    advanceSeconds(1);
    OpenObligation waiting = fixture.getObligation("s", 1).getOpen();
    fixture.calls.clear();

    changeLeaders(2, Duration.ofSeconds(20));

    assertThat(getState("s")).isEqualTo("outdated_settings");
    assertThat(fixture.getObligation("s", 1).getOpen().getHistory())
        .isEqualTo(waiting.getHistory());
    assertThat(fixture.calls)
        .hasSizeBetween(1, 30)
        .allMatch(call -> call.credentialFingerprint() == ProviderGateway.UNREADABLE_CREDENTIALS);

    fixture.credentialFingerprint = 1;
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    advanceSeconds(40);
    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void sendsAPreparedObjectThatAReplacedSecretFinds() {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setPrepare(true).build(),
        EVIDENCE_KIND_MISCONFIGURED,
        EVIDENCE_KIND_PREPARED);
    fixture.replyHandle = call -> "intent";
    recordObligation("s");

    replaceSecret(EVIDENCE_KIND_ABSENT);
    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo(FULFILLED);
    assertThat(fixture.calls)
        .filteredOn(call -> call.credentialFingerprint() != 1)
        .map(ProviderCall::kind)
        .containsExactly(CALL_KIND_LOOKUP, CALL_KIND_SEND);
  }

  @Test
  void pinsNoSecretThatWasUnreadableWhenTheLeaderFailed() {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.credentialFingerprint = ProviderGateway.UNREADABLE_CREDENTIALS;
    fixture.stallsCall = call -> fixture.calls.size() == 1;
    recordObligation("s");

    replaceSecret(EVIDENCE_KIND_ABSENT);
    changeLeaders(1, Duration.ofSeconds(1));

    assertThat(fixture.calls.getLast().credentialFingerprint()).isEqualTo(2);
    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  /** Revokes the secret behind the unchanged reference, and puts another one there. */
  private void replaceSecret(EvidenceKind lookupReply) {
    fixture.credentialFingerprint = 2;
    fixture.provider =
        call ->
            call.credentialFingerprint() == 1
                ? EVIDENCE_KIND_MISCONFIGURED
                : call.kind() == CALL_KIND_SEND ? EVIDENCE_KIND_APPLIED : lookupReply;
  }

  /** From now on the provider rejects every call without the new setting. */
  private void replaceSetting(String name, EvidenceKind lookupReply) {
    fixture.provider =
        call ->
            call.provider().getSettingsCount() == 0
                ? EVIDENCE_KIND_MISCONFIGURED
                : call.kind() == CALL_KIND_SEND ? EVIDENCE_KIND_APPLIED : lookupReply;
    fixture.changeProvider(provider -> provider.putSettings(name, "new"));
  }

  private List<CallKind> listCallsWithNewSetting() {
    return fixture.calls.stream()
        .filter(call -> call.provider().getSettingsCount() > 0)
        .map(ProviderCall::kind)
        .toList();
  }

  private PartitionResponse repinObligation() {
    return fixture.operate("s", OperatorRequest.newBuilder().setRepinOffset(1));
  }
}
