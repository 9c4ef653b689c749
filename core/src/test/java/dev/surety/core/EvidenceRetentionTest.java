package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_ABORT;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABORTED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABSENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OperatorRequest;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixture's key_retention is 60 s, and its doubt_timeout 120 s. */
class EvidenceRetentionTest extends EffectTestBase {
  private static final Contract KEYS_AND_ABORT = KEYS.toBuilder().setAbort(true).build();
  private static final Contract KEYLESS_ABORT =
      Contract.newBuilder().setRequestLifetimeMs(10_000).setAbort(true).build();

  @ParameterizedTest
  @CsvSource({"100, false, 2", "125, false, 1", "100, true, 2", "125, true, 1"})
  void absentCountsOnlyWithinTheDoubtTimeout(int pauseSeconds, boolean restarts, int sendCount) {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    pauseProvider(pauseSeconds);
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    if (restarts) {
      fixture.restart();
    }
    resumeProvider();
    advanceSeconds(300);

    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(sendCount);
    assertThat(getState("s")).isEqualTo(sendCount == 2 ? FULFILLED : UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"EVIDENCE_KIND_PENDING, accepted", "EVIDENCE_KIND_UNKNOWN, failed/declined"})
  void abortsAfterUnansweredLookupsOnlyNearTheEndOfTheRetention(
      EvidenceKind lookupReply, String expectedState) {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setKeyRetentionMs(3_600_000).setAbort(true).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(3_600_000));
    fixture.provider =
        call ->
            call.kind() == CALL_KIND_ABORT
                ? EvidenceKind.EVIDENCE_KIND_ABORTED
                : EVIDENCE_KIND_UNKNOWN;
    recordObligation("s");
    advanceSeconds(2_100);
    assertThat(getState("s")).isEqualTo("in_doubt");

    fixture.provider =
        call -> call.kind() == CALL_KIND_ABORT ? EvidenceKind.EVIDENCE_KIND_ABORTED : lookupReply;
    advanceSeconds(1_500);

    assertThat(getState("s")).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"EVIDENCE_KIND_NOT_SENT, ''", "EVIDENCE_KIND_MORE_PAGES, cursor"})
  void unsentOrUnfinishedLookupAllowsNoAbortNearTheEndOfTheRetention(
      EvidenceKind firstReply, String handle) {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setAbort(true).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    pauseProvider(53);
    Iterator<EvidenceKind> lookupReplies =
        List.of(firstReply, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_APPLIED).iterator();
    fixture.provider =
        call -> call.kind() == CALL_KIND_ABORT ? EVIDENCE_KIND_ABORTED : lookupReplies.next();
    fixture.replyHandle = call -> handle;
    resumeProvider();
    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void lookupInAnotherAccountAllowsNoAbortNearTheEndOfTheRetention() {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setAbort(true).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    pauseProvider(53);
    fixture.changeProvider(provider -> provider.putSettings("account_id", "other"));
    fixture.provider =
        call ->
            call.kind() == CALL_KIND_ABORT
                ? EVIDENCE_KIND_ABORTED
                : call.provider().containsSettings("account_id")
                    ? EVIDENCE_KIND_ABSENT
                    : EVIDENCE_KIND_PENDING;
    resumeProvider();
    advanceSeconds(10);

    assertThat(fixture.calls).anyMatch(call -> call.provider().containsSettings("account_id"));
    assertThat(getState("s")).isEqualTo("accepted");
  }

  @Test
  void aRaisedDoubtTimeoutDoesNotExtendTheRetentionOfAnEarlierAttempt() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    pauseProvider(125);
    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(600_000));
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    resumeProvider();
    advanceSeconds(900);

    assertThat(countCalls(CALL_KIND_SEND)).isOne();
    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @Test
  void looksUpBeforeItAbortsForAClosedKeyWindow() {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setAbort(true).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    pauseProvider(35);
    setReplies(EVIDENCE_KIND_UNKNOWN, EvidenceKind.EVIDENCE_KIND_PENDING);
    resumeProvider();
    advanceSeconds(10);

    assertThat(countCalls(CALL_KIND_ABORT)).isZero();
    assertThat(getState("s")).isEqualTo("accepted");
  }

  @Test
  void aClockStepBackDoesNotExtendTheRetention() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    pauseProvider(125);
    fixture.wallStepMs = -100_000;
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    resumeProvider();
    advanceSeconds(300);

    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void consecutiveLookupsProveAbsenceAfterTheDoubtTimeout(int termCount) {
    startPartition(LOOKUP, EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    fixture.changeProvider(provider -> provider.setMaxSenderPauseMs(300_000));
    fixture.peersReachable = false;
    fixture.stallsCall = call -> true;
    recordObligation("s");
    fixture.stallsCall = call -> false;

    changeLeaders(termCount, Duration.ofSeconds(800 / termCount));

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @ParameterizedTest
  @CsvSource({"40, expired/cancelled", "61, failed/outcome_unknown"})
  void abortedCountsOnlyWithinTheKeyRetention(int pauseSeconds, String expectedState) {
    startPartition(KEYS_AND_ABORT, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_ABORTED);
    recordObligation("s");
    pauseProvider(pauseSeconds);
    cancelObligation();
    resumeProvider();
    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo(expectedState);
  }

  @Test
  void aLookupReplacesAnAbortThatWouldProveNothing() {
    startPartition(
        LOOKUP.toBuilder().setKeyRetentionMs(60_000).setAbort(true).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    pauseProvider(70);
    cancelObligation();
    fixture.provider =
        call -> call.kind() == CALL_KIND_ABORT ? EVIDENCE_KIND_ABORTED : EVIDENCE_KIND_APPLIED;
    resumeProvider();
    advanceSeconds(20);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @ParameterizedTest
  @CsvSource({
    "EVIDENCE_KIND_PENDING, expired/cancelled",
    "EVIDENCE_KIND_ABSENT, failed/outcome_unknown"
  })
  void abortOfOldAcceptedWorkCountsWhileItIsReported(EvidenceKind poll, String expectedState) {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setAbort(true).build(),
        EVIDENCE_KIND_PENDING,
        EVIDENCE_KIND_PENDING);
    recordObligation("s");
    advanceSeconds(30);
    pauseProvider(600);
    cancelObligation();
    fixture.provider = call -> call.kind() == CALL_KIND_ABORT ? EVIDENCE_KIND_ABORTED : poll;
    resumeProvider();
    advanceSeconds(30);

    assertThat(getState("s")).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({
    "false, EVIDENCE_KIND_ABORTED, failed/declined",
    "true, EVIDENCE_KIND_ABORTED, failed/declined",
    "false, EVIDENCE_KIND_APPLIED, fulfilled/none"
  })
  void abortsADoubtWhoseKeyWindowHasClosed(
      boolean hasLookup, EvidenceKind abortReply, String expectedState) {
    startPartition(
        (hasLookup ? KEYS_AND_LOOKUP : KEYS).toBuilder().setAbort(true).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(36);
    fixture.provider = call -> call.kind() == CALL_KIND_ABORT ? abortReply : EVIDENCE_KIND_ABSENT;
    advanceSeconds(20);

    assertThat(getState("s")).isEqualTo(expectedState);
  }

  /** The longer request_lifetime outlasts the retention. */
  @ParameterizedTest
  @CsvSource({
    "20, 19, EVIDENCE_KIND_APPLIED, fulfilled/none",
    "20, 19, EVIDENCE_KIND_ABORTED, failed/declined",
    "3600, 2900, EVIDENCE_KIND_ABORTED, failed/declined"
  })
  void abortsAKeylessDoubtOnceItsAttemptHasLapsed(
      int lifetimeSeconds, int waitSeconds, EvidenceKind abortReply, String expectedState) {
    startPartition(
        Contract.newBuilder().setRequestLifetimeMs(lifetimeSeconds * 1_000L).setAbort(true).build(),
        EVIDENCE_KIND_UNKNOWN,
        abortReply);
    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(3_600_000));
    recordObligation("s");
    advanceSeconds(waitSeconds);
    assertThat(countCalls(CALL_KIND_ABORT)).isZero();

    advanceSeconds(waitSeconds / 10 + 1);

    assertThat(getState("s")).isEqualTo(expectedState);
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"EVIDENCE_KIND_PENDING, false", "EVIDENCE_KIND_UNKNOWN, true"})
  void abortsAKeylessJobThatWasAcceptedOnlyNearTheEndOfTheRetention(
      EvidenceKind sendReply, boolean acknowledged) {
    startPartition(KEYLESS_ABORT, sendReply, EVIDENCE_KIND_APPLIED);
    fixture.replyTemplate = call -> Evidence.newBuilder().setAcknowledged(acknowledged).build();
    recordObligation("s");
    advanceSeconds(100);
    assertThat(countCalls(CALL_KIND_ABORT)).isZero();

    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  private void cancelObligation() {
    assertThat(fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(1)).hasError())
        .isFalse();
  }

  private void pauseProvider(int durationSeconds) {
    fixture.permitsAvailable = false;
    fixture.changeProvider(provider -> provider.setPaused(true));
    advanceSeconds(durationSeconds);
  }

  private void resumeProvider() {
    fixture.changeProvider(provider -> provider.setPaused(false));
    fixture.grantPermits();
  }
}
