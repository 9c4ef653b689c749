package dev.surety.core;

import static dev.surety.core.PartitionFixture.createObligation;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Cause;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.ResolveDoubt;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A processor's retry after a finding and a rerun of the same event exclude each other. */
class FindingRerunTest extends OperatorTestBase {
  @BeforeEach
  void proveAbsenceAfterAnUnknownOutcome() {
    deployVersion(1, "placed", "surety.obligation.note");
    code =
        (event, output) ->
            output.addObligations(
                createObligation(event.getType().equals("placed") ? "charge" : "retry"));
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    appendEvents("placed1");
    runWorker();
    var unknown =
        Outcome.newBuilder()
            .setKind(OutcomeKind.OUTCOME_KIND_FAILED)
            .setCause(Cause.CAUSE_OUTCOME_UNKNOWN);
    fixture.operate(
        "s",
        OperatorRequest.newBuilder()
            .setResolve(ResolveDoubt.newBuilder().setOffset(1).setOutcome(unknown)));
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    var proof =
        Evidence.newBuilder().setKind(EvidenceKind.EVIDENCE_KIND_ABORTED).setAttemptNumber(1);
    fixture.send(
        PartitionRequest.newBuilder()
            .setStream("s")
            .setLateEvidence(RecordEvidence.newBuilder().setOffset(1).setEvidence(proof)));
    assertThat(fixture.getObligation("s", 1).hasFinding()).isTrue();
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;
    fixture.calls.clear();
  }

  @Test
  void refusesToRerunAnEventWhoseFindingWasFollowedUp() {
    resumeProcessor();

    assertThat(runAction(BULK_ACTION_RERUN)).startsWith("followed_up");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("retry");
  }

  @Test
  void doesNotFollowUpTheFindingOfAReplacedObligation() {
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");

    resumeProcessor();

    assertThat(listCalledTargets()).containsExactly("charge");
  }

  private void resumeProcessor() {
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    runWorker();
    fixture.advanceTime(Duration.ofSeconds(10));
  }
}
