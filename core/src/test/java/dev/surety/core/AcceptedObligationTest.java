package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_ABORT;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Command;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ReviewObligation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AcceptedObligationTest extends EffectTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysOpenForDaysWithFewPollsAndNoWrites(boolean cancelled) {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setAbort(true).build(),
        EVIDENCE_KIND_PENDING,
        EVIDENCE_KIND_PENDING);
    recordObligation("s");
    if (cancelled) {
      fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(1));
    }
    int entryCount = fixture.entryCount;

    changeLeaders(4, Duration.ofDays(1));

    assertThat(getState("s")).isEqualTo("accepted");
    assertThat(fixture.entryCount).as("only the end of the key window").isEqualTo(entryCount + 1);
    assertThat(fixture.calls).hasSizeLessThan(800);

    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    fixture.advanceTime(Duration.ofMinutes(19));
    assertThat(getState("s")).isEqualTo(FULFILLED);
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @Test
  void countsTheDoubtTimeoutFromTheFirstUnansweredPoll() {
    startPartition(KEYS_AND_LOOKUP, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_MISCONFIGURED);
    recordObligation("s");
    advanceSeconds(600);

    setReplies(EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    advanceSeconds(119);
    assertThat(getState("s")).isEqualTo("accepted");
    advanceSeconds(21);

    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"true, failed/outcome_unknown", "false, misconfigured"})
  void rejectedPollsStartADoubtOnlyIfOtherWorkSucceeds(boolean hasOtherWork, String expectedState) {
    startPartition(KEYS_AND_LOOKUP, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_MISCONFIGURED);
    recordObligation("s");
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_MISCONFIGURED);

    for (int index = 0; index < 60; index++) {
      if (hasOtherWork) {
        recordObligation("other-" + index);
      }
      advanceSeconds(10);
    }

    assertThat(getState("s")).isEqualTo(expectedState);
  }

  @Test
  void isListedAsInDoubtWhileItsPollsFail() {
    startPartition(KEYS_AND_LOOKUP, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(5);

    assertThat(fixture.getObligation("s", 1).getInDoubt()).isTrue();
    assertThat(getStatistics().getInDoubtCount()).isOne();
  }

  @Test
  void looksUpWhenAnAbortGetsNoAnswer() {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setAbort(true).build(),
        EVIDENCE_KIND_PENDING,
        EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(1));

    fixture.provider =
        call -> call.kind() == CALL_KIND_LOOKUP ? EVIDENCE_KIND_APPLIED : EVIDENCE_KIND_UNKNOWN;
    advanceSeconds(5);

    assertThat(countCalls(CALL_KIND_ABORT)).isOne();
    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void appliesAnUnversionedReviewByItsOwnRules() {
    startPartition(KEYS_AND_LOOKUP, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_PENDING);
    recordObligation("s");

    applyUnversionedEntry(
        fixture.getWallMs() + 120_000,
        Command.newBuilder().setReviewObligation(ReviewObligation.newBuilder().setOffset(1)));

    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }
}
