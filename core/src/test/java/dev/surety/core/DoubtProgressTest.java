package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABSENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_DECLINED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_MORE_PAGES;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.RecordEvidence;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DoubtProgressTest extends EffectTestBase {
  @ParameterizedTest
  @ValueSource(ints = {250, 1_000, 7_000})
  void provesAbsenceAlthoughEachTermIsShorterThanTheLapse(int termMs) {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_ABSENT);
    recordObligation("s");
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);

    changeLeaders(14_999 / termMs, Duration.ofMillis(termMs));
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
    changeLeaders(16_000 / termMs, Duration.ofMillis(termMs));

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  /** After a step beyond doubt_timeout, the provider may have forgotten the effect. */
  @ParameterizedTest
  @CsvSource({"7200000, fulfilled/none, 2", "600000, in_doubt, 1"})
  void waitsForMaxSenderPauseOnceAcrossLeadersAndClockSteps(
      long doubtTimeoutMs, String expectedState, int expectedSendCount) {
    startPartition(LOOKUP, EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    fixture.changeProvider(
        provider -> provider.setMaxSenderPauseMs(60_000).setDoubtTimeoutMs(doubtTimeoutMs));
    fixture.peersReachable = false;
    fixture.stallsCall = call -> true;
    recordObligation("s");
    fixture.stallsCall = call -> false;

    changeLeaders(5, Duration.ofSeconds(5));
    fixture.wallStepMs = 3_600_000;
    changeLeaders(10, Duration.ofSeconds(5));
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
    changeLeaders(10, Duration.ofSeconds(5));

    assertThat(getState("s")).isEqualTo(expectedState);
    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(expectedSendCount);
  }

  @Test
  void givesUpAlthoughEachTermIsShorterThanACall() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.stallsCall = call -> true;
    recordObligation("s");

    changeLeaders(400, Duration.ofMillis(500));

    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @Test
  void resendsAfterTheLookupOfAnEarlierLeader() {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setCachesErrors(true).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_ABSENT);
    recordObligation("s");
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    fixture.stallsCall = call -> true;

    for (int term = 0; term < 2; term++) {
      fixture.restart();
      fixture.finishStalledCalls();
    }

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void resendsNoOverdueDoubtBeforeItsNotBeforeTime() {
    startPartition(KEYS, EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    long notBeforeMs = fixture.getWallMs() + 20_000;
    fixture.processor =
        event ->
            List.of(
                PartitionFixture.createObligation("s")
                    .setNotBeforeMs(notBeforeMs)
                    .setTtlMs(5_000)
                    .build());
    recordObligation("s");
    fixture.configure(configuration -> configuration.setRecoveryCount(1));

    advanceSeconds(19);

    assertThat(fixture.calls).isEmpty();
  }

  @Test
  void anOverdueDoubtRequestsPermitsWithoutADeadline() {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("s").setTtlMs(1_000).build());
    recordObligation("s");
    advanceSeconds(2);
    fixture.permitsAvailable = false;
    advanceSeconds(10);

    assertThat(fixture.queuedRequests.values())
        .extracting(queued -> queued.request().expiresAtMs())
        .containsExactly(Long.MAX_VALUE);
  }

  @Test
  void givesUpOnceTheAttemptOfARejectedDoubtHasLapsed() {
    startPartition(
        KEYS.toBuilder().setRequestLifetimeMs(10_000).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    setReplies(EvidenceKind.EVIDENCE_KIND_INVALID, EVIDENCE_KIND_UNKNOWN);

    advanceSeconds(9);
    assertThat(getState("s")).isEqualTo("in_doubt");
    advanceSeconds(2);
    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @Test
  void continuesTheLookupOfAnEarlierLeader() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    fixture.stallsCall = call -> true;
    fixture.replyHandle = call -> call.pageCursor() + "x";
    fixture.provider =
        call -> call.pageCursor().length() < 5 ? EVIDENCE_KIND_MORE_PAGES : EVIDENCE_KIND_APPLIED;

    for (int page = 0; page < 6; page++) {
      fixture.restart();
      fixture.finishStalledCalls();
    }

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOrderWhenAClockStepEndsTheDoubtTimeout(boolean keys) {
    startPartition(keys ? KEYS_AND_LOOKUP : LOOKUP, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    fixture.append("s", PartitionFixture.createEvent("next", "s"));
    advanceSeconds(20);

    fixture.wallStepMs = 3_600_000;
    advanceSeconds(60);
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    advanceSeconds(20);

    assertThat(getStatistics().getCounts().getFulfilledCount()).isEqualTo(2);
  }

  @Test
  void ignoresTheDeclineOfALookupThatPrecededTheLatestAttempt() {
    startPartition(KEYS_AND_LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(1);
    var decline =
        Evidence.newBuilder()
            .setKind(EVIDENCE_KIND_DECLINED)
            .setCallKind(CALL_KIND_LOOKUP)
            .setAttemptNumber(1);

    fixture.send(
        PartitionRequest.newBuilder()
            .setStream("s")
            .setLateEvidence(RecordEvidence.newBuilder().setOffset(1).setEvidence(decline)));

    assertThat(getState("s")).isEqualTo("in_doubt");
  }

  @Test
  void callsTheProviderAfterAPauseThatOutlastsTheDoubtTimeout() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    fixture.permitsAvailable = false;
    fixture.changeProvider(provider -> provider.setPaused(true));
    advanceSeconds(3_600);

    fixture.changeProvider(provider -> provider.setPaused(false));
    fixture.grantPermits();

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }
}
