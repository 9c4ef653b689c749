package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.ResolveDoubt;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An unknown outcome accepts findings until one says what happened. */
class LaterFindingTest extends EffectTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recordsAFindingAfterAnUnknownOneOrAResubmission(boolean resubmits) {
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
            : createFinding(OutcomeKind.OUTCOME_KIND_FAILED, Cause.CAUSE_OUTCOME_UNKNOWN));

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

  private static OperatorRequest.Builder createFinding(OutcomeKind kind, Cause cause) {
    return OperatorRequest.newBuilder()
        .setResolve(
            ResolveDoubt.newBuilder()
                .setOffset(1)
                .setOutcome(Outcome.newBuilder().setKind(kind).setCause(cause)));
  }
}
