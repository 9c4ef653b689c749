package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABSENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_DECLINED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_REFUSED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_THROTTLED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.leader.PartitionSettings;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ResolveDoubt;
import dev.surety.protocol.WaitReason;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepeatableTest extends EffectTestBase {
  private static final Contract REPEATABLE =
      Contract.newBuilder().setRepeatable(true).setRequestLifetimeMs(20_000).build();

  @Test
  void fulfilsAtOnceAndHoldsTheLaneUntilTheUnansweredRequestHasLapsed() {
    startWithReplies(REPEATABLE, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    advanceSeconds(1);
    assertThat(getState("s")).isEqualTo(FULFILLED);

    fixture.append(
        "s",
        PartitionFixture.createEvent("second", "s"),
        PartitionFixture.createEvent("third", "other"));
    advanceSeconds(18);

    ObligationView second = fixture.getObligation("s", 5);
    assertThat(second.getWaitReason()).isEqualTo(WaitReason.WAIT_REASON_EARLIER_REQUEST);
    assertThat(second.getBlockedByOffset()).isOne();
    assertThat(fixture.getObligation("s", 6).hasSettled()).isTrue();
    advanceSeconds(2);
    assertThat(fixture.getObligation("s", 5).hasSettled()).isTrue();
  }

  @Test
  void holdEndsThroughShortTermsWithoutAWaitingObligation() {
    startWithReplies(REPEATABLE, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    changeLeaders(40, Duration.ofSeconds(1));

    fixture.append("s", PartitionFixture.createEvent("second", "s"));

    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"OUTCOME_KIND_FULFILLED, CAUSE_NONE", "OUTCOME_KIND_FAILED, CAUSE_OUTCOME_UNKNOWN"})
  void operatorsDecisionHoldsTheLaneUntilTheUnansweredRequestsHaveLapsed(
      OutcomeKind kind, Cause cause) {
    startPartition(REPEATABLE, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    var outcome = Outcome.newBuilder().setKind(kind).setCause(cause);
    fixture.operate(
        "s",
        OperatorRequest.newBuilder()
            .setResolve(ResolveDoubt.newBuilder().setOffset(1).setOutcome(outcome)));
    assertThat(fixture.getObligation("s", 1).hasSettled()).isTrue();
    fixture.calls.clear();

    fixture.append("s", PartitionFixture.createEvent("second", "s"));
    advanceSeconds(19);

    assertThat(fixture.calls).isEmpty();
    advanceSeconds(2);
    assertThat(fixture.calls).isNotEmpty();
  }

  @Test
  void answeredRequestHoldsNothing() {
    startWithReplies(REPEATABLE, EVIDENCE_KIND_THROTTLED, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    advanceSeconds(1);

    fixture.append("s", PartitionFixture.createEvent("second", "s"));

    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(3);
  }

  @Test
  void declineOfTheFirstRequestIsFinal() {
    startWithReplies(REPEATABLE, EVIDENCE_KIND_DECLINED);

    recordObligation("s");

    assertThat(getState("s")).isEqualTo("failed/declined");
  }

  @Test
  void declinedRepeatEndsAsUnknownWithItsCode() {
    startWithReplies(REPEATABLE, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_DECLINED);
    fixture.replyTemplate =
        call -> Evidence.newBuilder().setCode("policy").setMessage("No").build();
    recordObligation("s");
    advanceSeconds(19);
    assertThat(getState("s")).isEqualTo("in_doubt");

    advanceSeconds(2);

    assertThat(getState("s")).isEqualTo(UNKNOWN);
    assertThat(getOutcome().getCode()).isEqualTo("policy");
    assertThat(getOutcome().getMessage()).endsWith("It rejected a repeat: No");
    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(2);
  }

  @Test
  void lateDeclineOfAnEarlierRequestDoesNotEndTheRepeats() {
    startWithReplies(REPEATABLE, EVIDENCE_KIND_DECLINED);
    fixture.provider =
        call ->
            fixture.calls.getFirst().equals(call) ? EVIDENCE_KIND_DECLINED : EVIDENCE_KIND_UNKNOWN;
    fixture.stallsCall = call -> fixture.calls.getFirst().equals(call);
    recordObligation("s");
    fixture.changeLeader();
    advanceSeconds(3);
    assertThat(countCalls(CALL_KIND_SEND)).isGreaterThan(1);

    fixture.finishStalledCalls();
    fixture.provider = call -> EVIDENCE_KIND_APPLIED;
    advanceSeconds(30);

    assertThat(getState("s")).isEqualTo(FULFILLED);
    assertThat(fixture.getObligation("s", 1).getSettled().getHistory().getEvidenceList())
        .extracting(Evidence::getKind)
        .contains(EVIDENCE_KIND_DECLINED);
  }

  /** A restore that lacks the outcome repeats the call, which can give another result. */
  @Test
  void resultIsShownOnlyOnceItIsArchived() {
    startWithReplies(REPEATABLE, EVIDENCE_KIND_APPLIED);
    fixture.configure(next -> next.setArchive(ArchiveBarrierTest.BARRIER));
    fixture.stallsCall = call -> true;
    recordObligation("s");
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
    fixture.uploadsStalled = true;
    fixture.finishStalledCalls();

    PartitionRequest.Builder read = PartitionRequest.newBuilder().setStream("s");
    read.getReadBuilder().setLimit(10);
    PartitionRequest.Builder wait = PartitionRequest.newBuilder().setStream("s");
    wait.getWaitBuilder().addOffsetRanges(0).addOffsetRanges(1).setSettled(true).setTimeoutMs(1000);
    List<PartitionResponse> responses = new ArrayList<>();
    fixture.partition.handleRequest(read.build(), responses::add);
    fixture.partition.handleRequest(wait.build(), responses::add);
    fixture.runUntilIdle();
    assertThat(responses).isEmpty();

    fixture.uploadLog();
    assertThat(responses)
        .satisfiesExactlyInAnyOrder(
            response -> assertThat(response.getRead().getRecordsCount()).isEqualTo(3),
            response -> assertThat(response.getWait().getOutcomesCount()).isOne());
  }

  @Test
  void repeatsEndAtTheDoubtTimeout() {
    startWithReplies(REPEATABLE, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(121);
    long sendCount = countCalls(CALL_KIND_SEND);
    assertThat(getState("s")).isEqualTo("in_doubt");

    advanceSeconds(20);

    assertThat(getState("s")).isEqualTo(UNKNOWN);
    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(sendCount).isGreaterThan(10);
  }

  @Test
  void declineOfOneRequestWaitsForProofAboutTheEarlierOne() {
    startWithReplies(
        LOOKUP.toBuilder().setKeyRetentionMs(600_000).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_DECLINED,
        EVIDENCE_KIND_ABSENT);
    fixture.replyTemplate =
        call -> Evidence.newBuilder().setAttemptOnly(true).setCode("no_funds").build();
    recordObligation("s");
    advanceSeconds(10);
    assertThat(getState("s")).isEqualTo("in_doubt");

    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo("failed/declined");
    assertThat(getOutcome().getCode()).isEqualTo("no_funds");
  }

  @Test
  void successOfAnotherOperationMakesNoRefusalFinal() {
    fixture = new PartitionFixture(KEYS);
    fixture.processor =
        event ->
            List.of(PartitionFixture.createObligation("t").setOperation(event.getType()).build());
    fixture.provider =
        call -> call.id().stream().equals("s") ? EVIDENCE_KIND_REFUSED : EVIDENCE_KIND_APPLIED;
    recordObligation("s");

    appendEachSecond("other");
    assertThat(getState("s")).isEqualTo("refused");

    appendEachSecond("s");
    assertThat(getState("s")).isEqualTo("failed/invalid");
  }

  @Test
  void proposesNothingThatTheOlderReleaseWouldApplyDifferently() {
    fixture = new PartitionFixture(KEYS, PartitionSettings.DEFAULT, FeatureVersions.SECOND);
    fixture.provider =
        call -> call.id().stream().equals("s") ? EVIDENCE_KIND_APPLIED : EVIDENCE_KIND_DECLINED;
    ByteString result = ByteString.copyFromUtf8("{\"text\":\"" + "x".repeat(70_000) + "\"}");
    fixture.replyTemplate =
        call ->
            Evidence.newBuilder()
                .setResultJson(result)
                .setCode("code")
                .setAttemptOnly(!call.id().stream().equals("s"))
                .build();

    recordObligation("s");
    recordObligation("declined");
    advanceSeconds(1);

    assertThat(getOutcome().getResultAbridged()).isTrue();
    assertThat(getState("declined")).isEqualTo("failed/invalid");
    assertThat(fixture.entries.stream().flatMap(entry -> entry.getCommandsList().stream()))
        .map(command -> command.getRecordEvidence().getEvidence())
        .noneMatch(evidence -> evidence.getAttemptOnly() || !evidence.getCode().isEmpty());
  }

  private void appendEachSecond(String operation) {
    for (int index = 0; index < 20; index++) {
      fixture.append("busy", PartitionFixture.createEvent(operation + index, operation));
      advanceSeconds(1);
    }
  }

  /** The last reply answers every further call. */
  private void startWithReplies(Contract contract, EvidenceKind... kinds) {
    fixture = new PartitionFixture(contract);
    var replies = new ArrayDeque<>(List.of(kinds));
    fixture.provider = call -> replies.size() > 1 ? replies.remove() : replies.element();
  }

  private Outcome getOutcome() {
    return fixture.getObligation("s", 1).getSettled().getOutcome();
  }
}
