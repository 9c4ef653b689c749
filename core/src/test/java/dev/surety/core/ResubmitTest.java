package dev.surety.core;

import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Event;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ResolveDoubt;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with an outcome_unknown at offset 1, and sends nothing until it says so. */
class ResubmitTest extends OperatorTestBase {
  private static final Map<String, String> TRACE = Map.of("traceparent", "p", "tracestate", "s");

  @BeforeEach
  void recordUnknownOutcome() {
    deployVersion(1, "placed", "cancelled");
    code =
        (event, output) -> {
          if (event.getType().equals("placed")) {
            output
                .addObligations(createObligation(event.getId()).setSupersedeKey("k"))
                .addEmittedEvents(Event.newBuilder().setType("emitted"));
          } else {
            output.addCancelledSupersedeKeys("k");
          }
        };
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    fixture.append(
        STREAM,
        PartitionFixture.createEvent("placed1", "placed").toBuilder()
            .putAllAttributes(TRACE)
            .build());
    runWorker();
    fixture.advanceTime(Duration.ofMinutes(10));
    assertThat(fixture.getObligation(STREAM, 1).getSettled().getOutcome().getCause())
        .isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;
    fixture.permitsAvailable = false;
    fixture.calls.clear();
  }

  @Test
  void processorCancelsACopy() {
    resubmitObligation(1);
    appendEvents("cancelled1");
    runWorker();
    fixture.grantPermits();

    assertThat(listCalledTargets()).isEmpty();
  }

  @Test
  void laterEventSupersedesACopy() {
    resubmitObligation(1);
    appendEvents("placed2");
    runWorker();
    fixture.grantPermits();

    assertThat(listCalledTargets()).containsExactly("placed2");
  }

  @Test
  void refusesACopyOfAnIntentOlderThanAnOpenOne() {
    appendEvents("placed2");
    runWorker();

    assertThat(resubmitObligation(1).getError().getMessage()).contains("same supersede key");
    fixture.grantPermits();
    assertThat(listCalledTargets()).containsExactly("placed2");
  }

  @Test
  void refusesACopyOfACopyWhoseOriginalTookEffect() {
    long copyOffset = resubmitObligation(1).getObligation().getOffset();
    fixture.operate(STREAM, OperatorRequest.newBuilder().setCancelOffset(copyOffset));
    resolveOriginalAsFulfilled();

    assertThat(resubmitObligation(copyOffset).getError().getMessage()).contains("took effect");
  }

  @Test
  void fulfilledNoteWithdrawsAnUnsentCopy() {
    resubmitObligation(1);
    resolveOriginalAsFulfilled();
    fixture.grantPermits();

    assertThat(listCalledTargets()).isEmpty();
  }

  @Test
  void copyHasTheTraceContext() {
    assertThat(resubmitObligation(1).getObligation().getRecorded())
        .returns("p", ObligationRecorded::getTraceparent)
        .returns("s", ObligationRecorded::getTracestate);
  }

  @Test
  void emittedEventHasTheTraceContext() {
    Event emitted =
        fixture.partition.getState().log.getRecord(new StreamKeys(STREAM), 2).getEvent();

    assertThat(emitted.getAttributesMap()).isEqualTo(TRACE);
  }

  private PartitionResponse resubmitObligation(long offset) {
    return fixture.operate(STREAM, OperatorRequest.newBuilder().setResubmitOffset(offset));
  }

  private void resolveOriginalAsFulfilled() {
    var resolution =
        ResolveDoubt.newBuilder()
            .setOffset(1)
            .setOutcome(Outcome.newBuilder().setKind(OutcomeKind.OUTCOME_KIND_FULFILLED));
    assertThat(
            fixture.operate(STREAM, OperatorRequest.newBuilder().setResolve(resolution)).hasError())
        .isFalse();
  }
}
