package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_ABORT;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABORTED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OperatorRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The provider has the request, but its reply shows neither progress nor a result. */
class InconclusiveReplyTest extends EffectTestBase {
  private static final Evidence INCONCLUSIVE = Evidence.newBuilder().setInconclusive(true).build();

  @ParameterizedTest
  @CsvSource({"EVIDENCE_KIND_APPLIED, fulfilled/none", "EVIDENCE_KIND_ABORTED, failed/declined"})
  void asksByAbortAtOnceIfThereIsNoLookup(EvidenceKind abortReply, String expectedState) {
    startPartition(KEYS.toBuilder().setAbort(true).build(), EVIDENCE_KIND_PENDING, abortReply);
    fixture.replyTemplate =
        call -> call.kind() == CALL_KIND_SEND ? INCONCLUSIVE : Evidence.getDefaultInstance();

    recordObligation("s");
    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo(expectedState);
    assertThat(fixture.getObligation("s", 1).getSettled().getOutcome().getLate()).isFalse();
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @Test
  void abortsNoWorkThatIsPending() {
    startPartition(
        KEYS.toBuilder().setAbort(true).build(), EVIDENCE_KIND_PENDING, EVIDENCE_KIND_ABORTED);

    recordObligation("s");
    advanceSeconds(10);

    assertThat(countCalls(CALL_KIND_ABORT)).isZero();
  }

  @Test
  void givesUpAfterDoubtTimeoutWithoutWaitingForTheKeyRetention() {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setKeyRetentionMs(86_400_000).setAbort(true).build(),
        EVIDENCE_KIND_PENDING,
        EVIDENCE_KIND_PENDING);
    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(60_000));
    recordObligation("s");
    fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(1));
    advanceSeconds(300);
    fixture.replyTemplate = call -> INCONCLUSIVE;

    advanceSeconds(55);
    assertThat(getState("s")).isEqualTo("accepted");
    advanceSeconds(60);

    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }
}
