package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.Cause.CAUSE_CANCELLED;
import static dev.surety.protocol.Cause.CAUSE_DECLINED;
import static dev.surety.protocol.ErrorCode.ERROR_CODE_CONFLICT;
import static dev.surety.protocol.ErrorCode.ERROR_CODE_NOT_LEADER;
import static dev.surety.protocol.ErrorCode.ERROR_CODE_UNSPECIFIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABSENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_DECLINED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static dev.surety.protocol.OutcomeKind.OUTCOME_KIND_EXPIRED;
import static dev.surety.protocol.OutcomeKind.OUTCOME_KIND_FULFILLED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.effect.EffectRules;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.ResolveDoubt;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResolutionTest extends EffectTestBase {
  private static final Outcome EXPIRY =
      Outcome.newBuilder().setKind(OUTCOME_KIND_EXPIRED).setCause(CAUSE_CANCELLED).build();
  private static final Outcome FULFILMENT =
      Outcome.newBuilder().setKind(OUTCOME_KIND_FULFILLED).build();

  private static final Outcome UNKNOWN_FINDING =
      EffectRules.createFailure(Cause.CAUSE_OUTCOME_UNKNOWN, "");

  private final List<ErrorCode> responseCodes = new ArrayList<>();

  @Test
  void pausesResendsSoThatARepeatedDenialSucceeds() {
    startPartition(
        KEYS.toBuilder().setKeyRetentionMs(3_600_000).setRequestLifetimeMs(20_000).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(10);

    resolveDoubt(EXPIRY);
    advanceSeconds(30);
    assertThat(responseCodes).containsExactly(ERROR_CODE_CONFLICT);
    resolveDoubt(EXPIRY);
    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo("expired/cancelled");
  }

  @ParameterizedTest
  @CsvSource({"true, expired/cancelled, 1", "false, fulfilled/none, 2"})
  void pausesAKeylessResendAfterTheLookupThatProvesAbsence(
      boolean repeatsDenial, String expectedState, int expectedSendCount) {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EvidenceKind.EVIDENCE_KIND_ABSENT);
    recordObligation("s");
    resolveDoubt(EXPIRY);
    advanceSeconds(20);
    assertThat(responseCodes).containsExactly(ERROR_CODE_CONFLICT);

    if (repeatsDenial) {
      resolveDoubt(EXPIRY);
    }
    setReplies(EVIDENCE_KIND_APPLIED, EvidenceKind.EVIDENCE_KIND_ABSENT);
    advanceSeconds(26);

    assertThat(getState("s")).isEqualTo(expectedState);
    assertThat(countCalls(CallKind.CALL_KIND_SEND)).isEqualTo(expectedSendCount);
  }

  @Test
  void denialDuringAHangingSendSucceedsAfterTheAdvisedDelay() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EvidenceKind.EVIDENCE_KIND_ABSENT);
    fixture.changeProvider(provider -> provider.setMaxSenderPauseMs(600_000));
    fixture.stallsCall = call -> call.kind() == CallKind.CALL_KIND_SEND;
    recordObligation("s");
    var request = PartitionRequest.newBuilder().setStream("s");
    request.getOperatorBuilder().getResolveBuilder().setOffset(1).setOutcome(EXPIRY);
    List<String> messages = new ArrayList<>();
    fixture.partition.handleRequest(
        request.build(), response -> messages.add(response.getError().getMessage()));
    advanceSeconds(8);
    fixture.finishStalledCalls();

    advanceSeconds(
        Long.parseLong(messages.getFirst().replaceAll(".*Try again in (\\d+) s.*", "$1")));
    resolveDoubt(EXPIRY);
    advanceSeconds(1);

    assertThat(countCalls(CallKind.CALL_KIND_SEND)).isOne();
    assertThat(getState("s")).isEqualTo("expired/cancelled");
  }

  /** The send takes effect during the wait, and its reply proves nothing. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void refusesADenialThatArrivesDuringASend(boolean hasLifetime) {
    Contract.Builder contract = Contract.newBuilder().setKeyRetentionMs(3_600_000);
    startPartition(
        (hasLifetime ? contract.setRequestLifetimeMs(2_000) : contract).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    fixture.stallsCall = call -> true;
    recordObligation("s");

    resolveDoubt(EXPIRY);
    advanceSeconds(1);
    fixture.finishStalledCalls();
    advanceSeconds(10);
    assertThat(responseCodes).containsExactly(ERROR_CODE_CONFLICT);

    resolveDoubt(EXPIRY);
    assertThat(getState("s")).isEqualTo("expired/cancelled");
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @Test
  void refusesAFulfilmentAfterTheLookupThatProvesAbsence() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EvidenceKind.EVIDENCE_KIND_ABSENT);
    recordObligation("s");
    resolveDoubt(EXPIRY);
    advanceSeconds(20);

    resolveDoubt(FULFILMENT);
    advanceSeconds(1);

    assertThat(responseCodes).containsExactly(ERROR_CODE_CONFLICT, ERROR_CODE_CONFLICT);
  }

  @Test
  void resendsAgainIfADenialIsNotRepeated() {
    startPartition(
        KEYS.toBuilder().setKeyRetentionMs(3_600_000).setRequestLifetimeMs(20_000).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    resolveDoubt(EXPIRY);
    advanceSeconds(60);

    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    advanceSeconds(7);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void waitsForALookupThatDisprovesIt() {
    resolveDuringLookup(EVIDENCE_KIND_APPLIED);

    fixture.finishStalledCalls();
    advanceSeconds(1);

    assertThat(responseCodes).containsExactly(ERROR_CODE_CONFLICT);
    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @ParameterizedTest
  @CsvSource({"EVIDENCE_KIND_APPLIED, fulfilled/none", "EVIDENCE_KIND_UNKNOWN, expired/cancelled"})
  void waitsForTheLookupOfAFormerLeader(EvidenceKind lookupReply, String expectedState) {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(20);
    int callCount = fixture.calls.size();
    fixture.stallsCall = call -> fixture.calls.size() == callCount + 1;
    advanceSeconds(20);
    fixture.changeLeader();
    resolveDoubt(EXPIRY);
    advanceSeconds(1);

    setReplies(EVIDENCE_KIND_UNKNOWN, lookupReply);
    fixture.finishStalledCalls();
    advanceSeconds(4);

    assertThat(getState("s")).isEqualTo(expectedState);
  }

  @Test
  void appliesAfterALookupThatProvesNothing() {
    resolveDuringLookup(EVIDENCE_KIND_UNKNOWN);

    fixture.finishStalledCalls();
    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo("expired/cancelled");
  }

  @Test
  void isNotAppliedIfItsDeadlinePassesDuringACall() {
    resolveDuringLookup(EVIDENCE_KIND_UNKNOWN);
    advanceSeconds(8);
    var resolution = ResolveDoubt.newBuilder().setOffset(1).setOutcome(EXPIRY);
    fixture.partition.handleRequest(
        PartitionRequest.newBuilder()
            .setStream("s")
            .setDeadlineMs(fixture.getWallMs() + 1000)
            .setOperator(OperatorRequest.newBuilder().setOperator("root").setResolve(resolution))
            .build(),
        response -> responseCodes.add(response.getError().getCode()));
    advanceSeconds(3);

    fixture.finishStalledCalls();
    advanceSeconds(1);

    assertThat(responseCodes)
        .containsExactly(ERROR_CODE_CONFLICT, ErrorCode.ERROR_CODE_UNAVAILABLE);
    assertThat(fixture.getObligation("s", 1).hasSettled()).isFalse();
  }

  @Test
  void succeedsWhenRepeatedAfterACallThatOutlastedIt() {
    resolveDuringLookup(EVIDENCE_KIND_UNKNOWN);
    advanceSeconds(8);
    assertThat(responseCodes).containsExactly(ERROR_CODE_CONFLICT);
    fixture.finishStalledCalls();
    advanceSeconds(20);

    resolveDoubt(EXPIRY);

    assertThat(getState("s")).isEqualTo("expired/cancelled");
  }

  @Test
  void isAnsweredWhenTheTermEnds() {
    resolveDuringLookup(EVIDENCE_KIND_UNKNOWN);

    fixture.changeLeader();

    assertThat(responseCodes).containsExactly(ERROR_CODE_NOT_LEADER);
  }

  @Test
  void cannotDenyAnEffectThatIsPending() {
    startPartition(LOOKUP, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_PENDING);
    recordObligation("s");

    resolveDoubt(EXPIRY);

    assertThat(responseCodes).containsExactly(ERROR_CODE_CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({"EVIDENCE_KIND_THROTTLED", "EVIDENCE_KIND_MISCONFIGURED", "EVIDENCE_KIND_REFUSED"})
  void cannotDenyAPendingEffectAfterAPollThatSaysNothing(EvidenceKind pollReply) {
    startPartition(LOOKUP, EVIDENCE_KIND_PENDING, pollReply);
    recordObligation("s");
    advanceSeconds(30);

    resolveDoubt(EXPIRY);
    resolveDoubt(UNKNOWN_FINDING);

    assertThat(responseCodes).containsExactly(ERROR_CODE_CONFLICT, ERROR_CODE_UNSPECIFIED);
  }

  @Test
  void cannotDenyAnEffectBeforeTheAttemptHasLapsed() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");

    resolveDoubt(EXPIRY);
    advanceSeconds(16);
    resolveDoubt(EXPIRY);

    assertThat(responseCodes).containsExactly(ERROR_CODE_CONFLICT, ERROR_CODE_UNSPECIFIED);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void cannotDenyAnEffectWhileItsSenderMayHoldTheReply(boolean hasKeys) {
    startPartition(hasKeys ? KEYS : LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_ABSENT);
    fixture.changeProvider(provider -> provider.setMaxSenderPauseMs(600_000));
    fixture.stallsCall = call -> fixture.calls.size() == 1;
    recordObligation("s");
    fixture.changeLeader();
    advanceSeconds(40);

    resolveDoubt(EXPIRY);
    advanceSeconds(8);
    resolveDoubt(UNKNOWN_FINDING);
    resolveDoubt(EXPIRY);
    advanceSeconds(620);
    resolveDoubt(EXPIRY);

    assertThat(responseCodes)
        .containsExactly(
            ERROR_CODE_CONFLICT,
            ERROR_CODE_UNSPECIFIED,
            ERROR_CODE_CONFLICT,
            ERROR_CODE_UNSPECIFIED);
    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @Test
  void cannotDenyAnUnknownOutcomeThatWasPendingBeforeTheDoubtTimeout() {
    startPartition(LOOKUP, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_PENDING);
    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(300_000));
    recordObligation("s");
    advanceSeconds(30);

    resolveDoubt(UNKNOWN_FINDING);
    advanceSeconds(60);
    resolveDoubt(EXPIRY);
    advanceSeconds(241);
    resolveDoubt(EXPIRY);

    assertThat(responseCodes)
        .containsExactly(ERROR_CODE_UNSPECIFIED, ERROR_CODE_CONFLICT, ERROR_CODE_UNSPECIFIED);
  }

  @Test
  void cannotDenyAnUnknownOutcomeThatWasPendingForLongerThanTheDoubtTimeout() {
    startPartition(LOOKUP, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_PENDING);
    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(300_000));
    recordObligation("s");
    advanceSeconds(900);

    resolveDoubt(UNKNOWN_FINDING);
    advanceSeconds(60);
    resolveDoubt(EXPIRY);
    advanceSeconds(241);
    resolveDoubt(EXPIRY);

    assertThat(responseCodes)
        .containsExactly(ERROR_CODE_UNSPECIFIED, ERROR_CODE_CONFLICT, ERROR_CODE_UNSPECIFIED);
  }

  @Test
  void cannotDenyAnUnknownOutcomeBeforeItsAttemptHasLapsed() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");

    resolveDoubt(UNKNOWN_FINDING);
    resolveDoubt(EXPIRY);
    advanceSeconds(16);
    resolveDoubt(EXPIRY);

    assertThat(responseCodes)
        .containsExactly(ERROR_CODE_UNSPECIFIED, ERROR_CODE_CONFLICT, ERROR_CODE_UNSPECIFIED);
  }

  @Test
  void survivesTheLookupOfAHeadThatHasSettled() {
    startPartition(LOOKUP, EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    fixture.stallsCall = call -> true;
    recordObligation("s");
    fixture.append("s", PartitionFixture.createEvent("next", "s"));
    fixture.changeLeader();
    var proof = Evidence.newBuilder().setKind(EVIDENCE_KIND_APPLIED).setAttemptNumber(1);
    fixture.send(
        PartitionRequest.newBuilder()
            .setStream("s")
            .setLateEvidence(RecordEvidence.newBuilder().setOffset(1).setEvidence(proof)));

    resolveDoubt(3, FULFILMENT);
    fixture.stallsCall = call -> false;
    fixture.finishStalledCalls();
    advanceSeconds(1);

    assertThat(responseCodes).containsExactly(ERROR_CODE_CONFLICT);
    assertThat(getStatistics().getCounts().getFulfilledCount()).isEqualTo(2);
  }

  @Test
  void needsAnOperatorAgainOnceADeposedLeaderDisprovesIt() {
    startPartition(LOOKUP, EVIDENCE_KIND_DECLINED, EVIDENCE_KIND_UNKNOWN);
    fixture.stallsCall = call -> call.kind() == CALL_KIND_SEND;
    recordObligation("s");
    fixture.changeLeader();
    advanceSeconds(10);
    resolveDoubt(FULFILMENT);

    fixture.finishStalledCalls();
    resolveDoubt(FULFILMENT);

    assertThat(responseCodes).containsExactly(ERROR_CODE_UNSPECIFIED, ERROR_CODE_CONFLICT);
    assertThat(getStatistics().getCounts().getOutcomeUnknownCount()).isOne();
    assertThat(
            fixture.getObligation("s", 1).getNotes(0).getObligationNote().getFinding().getCause())
        .isEqualTo(CAUSE_DECLINED);
    assertThat(fixture.operate("s", OperatorRequest.newBuilder().setResubmitOffset(1)).hasError())
        .isFalse();
  }

  private void resolveDuringLookup(EvidenceKind lookupReply) {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, lookupReply);
    fixture.stallsCall = call -> call.kind() == CALL_KIND_LOOKUP;
    recordObligation("s");
    advanceSeconds(22);
    resolveDoubt(EXPIRY);
    advanceSeconds(1);
    assertThat(responseCodes).isEmpty();
  }

  private void resolveDoubt(Outcome outcome) {
    resolveDoubt(1, outcome);
  }

  private void resolveDoubt(long offset, Outcome outcome) {
    var action =
        OperatorRequest.newBuilder()
            .setOperator("root")
            .setResolve(ResolveDoubt.newBuilder().setOffset(offset).setOutcome(outcome));
    fixture.partition.handleRequest(
        PartitionRequest.newBuilder().setStream("s").setOperator(action).build(),
        response -> responseCodes.add(response.getError().getCode()));
    fixture.runUntilIdle();
  }
}
