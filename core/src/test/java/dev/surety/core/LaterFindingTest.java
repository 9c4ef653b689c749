package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.record.RecordEvents;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.NoteKind;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ReadOutcomesRequest;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.ResolveDoubt;
import dev.surety.protocol.StreamRecord;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An unknown outcome accepts findings until one says what happened. */
class LaterFindingTest extends EffectTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recordsAFindingAfterADismissalOrAResubmission(boolean resubmits) {
    startPartition(
        Contract.getDefaultInstance(),
        EvidenceKind.EVIDENCE_KIND_UNKNOWN,
        EvidenceKind.EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(300);
    assertThat(getState("s")).isEqualTo(UNKNOWN);
    fixture.operate(
        "s",
        resubmits
            ? OperatorRequest.newBuilder().setResubmitOffset(1)
            : OperatorRequest.newBuilder().setDismissOffset(1));

    ObligationView view =
        fixture
            .operate(
                "s",
                createFinding(OutcomeKind.OUTCOME_KIND_FULFILLED, Cause.CAUSE_NONE)
                    .setComment("in the ledger"))
            .getObligation();

    assertThat(view.getNotesList().getLast().getObligationNote().getFinding().getKind())
        .isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
    assertThat(view.getDecisionsList())
        .extracting(record -> record.getOperatorAction().getComment())
        .containsExactly("", "in the ledger");
    assertThat(view.getAcceptsFinding()).isFalse();
    assertThat(
            fixture
                .operate("s", createFinding(OutcomeKind.OUTCOME_KIND_FAILED, Cause.CAUSE_DECLINED))
                .getError()
                .getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({
    "EVIDENCE_KIND_THROTTLED, CAUSE_CANCELLED",
    "EVIDENCE_KIND_UNKNOWN, CAUSE_OUTCOME_UNKNOWN",
    "EVIDENCE_KIND_APPLIED, CAUSE_NONE"
  })
  void copyIsNotSentAgainAfterItsOriginalIsFoundFulfilledDuringItsCall(
      EvidenceKind reply, Cause expectedCause) {
    startPartition(KEYS, EvidenceKind.EVIDENCE_KIND_UNKNOWN, EvidenceKind.EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(600);
    fixture.calls.clear();
    fixture.stallsCall = call -> true;
    fixture.operate("s", OperatorRequest.newBuilder().setResubmitOffset(1));
    long copyOffset = fixture.calls.getFirst().id().offset();

    fixture.operate("s", createFinding(OutcomeKind.OUTCOME_KIND_FULFILLED, Cause.CAUSE_NONE));
    setReplies(reply, reply);
    fixture.finishStalledCalls();
    advanceSeconds(600);

    assertThat(countCalls(CallKind.CALL_KIND_SEND)).isOne();
    ObligationView copy = fixture.getObligation("s", copyOffset);
    assertThat(copy.hasSettled()).isTrue();
    assertThat(copy.getSettled().getOutcome().getCause()).isEqualTo(expectedCause);
  }

  @Test
  void overdueCopyIsNotSentAgainAfterItsOriginalIsFoundFulfilled() {
    startPartition(KEYS, EvidenceKind.EVIDENCE_KIND_UNKNOWN, EvidenceKind.EVIDENCE_KIND_UNKNOWN);
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("t").setTtlMs(2_000).build());
    recordObligation("s");
    advanceSeconds(600);
    fixture.calls.clear();
    fixture.operate("s", OperatorRequest.newBuilder().setResubmitOffset(1));
    advanceSeconds(4);
    long copyOffset = fixture.calls.getFirst().id().offset();
    assertThat(fixture.getObligation("s", copyOffset).getOpen().getWithdrawalCause())
        .isEqualTo(Cause.CAUSE_DEADLINE);

    fixture.operate("s", createFinding(OutcomeKind.OUTCOME_KIND_FULFILLED, Cause.CAUSE_NONE));
    fixture.calls.clear();
    advanceSeconds(600);

    assertThat(fixture.calls).isEmpty();
  }

  @Test
  void onlyADismissalTakesAnUnknownOutcomeOffTheListWithoutAFinding() {
    recordUnknownOutcome();

    assertThat(
            fixture
                .operate(
                    "s",
                    createFinding(OutcomeKind.OUTCOME_KIND_FAILED, Cause.CAUSE_OUTCOME_UNKNOWN))
                .getError()
                .getMessage())
        .contains("dismiss");
    assertThat(getStatistics().getCounts().getOutcomeUnknownCount()).isOne();
    assertThat(fixture.getObligation("s", 1).getNeedsAttention()).isTrue();

    ObligationView view =
        fixture.operate("s", OperatorRequest.newBuilder().setDismissOffset(1)).getObligation();

    assertThat(getStatistics().getCounts().getOutcomeUnknownCount()).isZero();
    assertThat(view.getNeedsAttention()).isFalse();
    assertThat(view.getNotesList()).isEmpty();
    assertThat(view.getDecisions(0).getOperatorAction().getAction()).isEqualTo("dismiss");
    assertThat(listFeedEntries(Cause.CAUSE_OUTCOME_UNKNOWN)).containsExactly("outcome");
    assertThat(
            fixture
                .operate("s", OperatorRequest.newBuilder().setDismissOffset(1))
                .getError()
                .getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_CONFLICT);
    assertThat(
            fixture
                .operate("s", OperatorRequest.newBuilder().setDismissOffset(0))
                .getError()
                .getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_NOT_FOUND);
  }

  @Test
  void reportsEachChangeOnceToEveryReaderOfAnEarlierResult() {
    recordUnknownOutcome();

    fixture.operate(
        "s",
        createFinding(OutcomeKind.OUTCOME_KIND_EXPIRED, Cause.CAUSE_CANCELLED).setOperator("root"));
    sendLateEvidence(EvidenceKind.EVIDENCE_KIND_APPLIED);
    fixture.operate(
        "s",
        createFinding(OutcomeKind.OUTCOME_KIND_FULFILLED, Cause.CAUSE_NONE).setOperator("root"));
    fixture.restart();

    ObligationView view = fixture.getObligation("s", 1);
    assertThat(getState("s")).isEqualTo(UNKNOWN);
    assertThat(view.getNotesList())
        .extracting(note -> note.getObligationNote().getKind())
        .containsExactly(
            NoteKind.NOTE_KIND_RESOLUTION,
            NoteKind.NOTE_KIND_CORRECTION,
            NoteKind.NOTE_KIND_CONFIRMATION);
    assertThat(view.getFinding()).isEqualTo(view.getNotes(1));
    assertThat(listFeedEntries(Cause.CAUSE_OUTCOME_UNKNOWN))
        .containsExactly("outcome", "finding", "finding");
    assertThat(listFeedEntries(Cause.CAUSE_CANCELLED)).containsExactly("finding", "finding");
    assertThat(listFeedEntries(Cause.CAUSE_NONE)).containsExactly("finding");
    assertThat(listFeedEntries(Cause.CAUSE_DECLINED)).isEmpty();
  }

  @Test
  void proofThatConfirmsAnOperatorIsNotReportedAgain() {
    recordUnknownOutcome();
    fixture.operate(
        "s",
        createFinding(OutcomeKind.OUTCOME_KIND_FAILED, Cause.CAUSE_DECLINED).setOperator("root"));

    sendLateEvidence(EvidenceKind.EVIDENCE_KIND_ABORTED);

    assertThat(fixture.getObligation("s", 1).getNotesList())
        .extracting(note -> note.getObligationNote().getKind())
        .containsExactly(NoteKind.NOTE_KIND_RESOLUTION, NoteKind.NOTE_KIND_CONFIRMATION);
    assertThat(listFeedEntries(Cause.CAUSE_DECLINED)).containsExactly("finding");
  }

  @Test
  void findingAfterARecoveryDescendsFromItsObligation() {
    recordUnknownOutcome();
    fixture.configure(next -> next.setRecoveryCount(1));

    fixture.operate(
        "s",
        createFinding(OutcomeKind.OUTCOME_KIND_FULFILLED, Cause.CAUSE_NONE).setOperator("root"));

    StreamRecord note = fixture.getObligation("s", 1).getFinding();
    assertThat(note.getRecoveryCount()).isZero();
    assertThat(RecordEvents.getId("s", 4, note))
        .endsWith(".4.1-" + note.getObligationNote().getIdempotencyKey() + "-1");
  }

  private void recordUnknownOutcome() {
    startPartition(
        Contract.getDefaultInstance(),
        EvidenceKind.EVIDENCE_KIND_UNKNOWN,
        EvidenceKind.EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(300);
    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  private void sendLateEvidence(EvidenceKind kind) {
    var evidence = Evidence.newBuilder().setKind(kind).setAttemptNumber(1);
    fixture.send(
        PartitionRequest.newBuilder()
            .setStream("s")
            .setLateEvidence(RecordEvidence.newBuilder().setOffset(1).setEvidence(evidence)));
  }

  private List<String> listFeedEntries(Cause cause) {
    var request =
        ReadOutcomesRequest.newBuilder().setLimit(10).setUntilMs(Long.MAX_VALUE).addCauses(cause);
    return fixture
        .send(PartitionRequest.newBuilder().setReadOutcomes(request))
        .getOutcomes()
        .getObligationsList()
        .stream()
        .map(view -> view.getFindingEntry() ? "finding" : "outcome")
        .toList();
  }

  private static OperatorRequest.Builder createFinding(OutcomeKind kind, Cause cause) {
    return OperatorRequest.newBuilder()
        .setResolve(
            ResolveDoubt.newBuilder()
                .setOffset(1)
                .setOutcome(Outcome.newBuilder().setKind(kind).setCause(cause)));
  }
}
