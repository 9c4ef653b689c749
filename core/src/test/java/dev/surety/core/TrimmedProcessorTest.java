package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateChange;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.TrimBlocker;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Processors, rebuilds and reruns on a stream with a retention. */
class TrimmedProcessorTest extends RetentionTestBase {
  @BeforeEach
  void processFirstEvent() {
    stateChanges =
        List.of(
            StateEntry.newBuilder().setKey("n").setValueJson(ByteString.copyFromUtf8("1")).build());
    deployVersion(1, "a");
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_DECLINED;
    appendEvents("a1");
    runWorker();
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;
  }

  @Test
  void unprocessedEventStays() {
    appendEvents("a2");
    trimHistory();
    assertThat(getFirstOffset()).isEqualTo(3);
    assertThat(getHead(STREAM).getTrim().getBlocker())
        .isEqualTo(TrimBlocker.TRIM_BLOCKER_PROCESSOR);

    runWorker();
    assertThat(listCalledTargets()).containsExactly("a1", "a2");
  }

  @Test
  void recordsOfAnAbsenceStayForTheNextDeploy() {
    setRules(createRule("", RETENTION, Duration.ZERO));
    fixture.partition.removeWorker(fixture);
    appendEvents("b2");
    passRetention();
    assertThat(getFirstOffset()).isEqualTo(3);

    deployVersion(2, "a", "b");
    runWorker();
    assertThat(listCalledTargets()).containsExactly("a1", "b2");
  }

  @Test
  void recordsOfAPauseStayUntilTheResume() {
    setRules(createRule("", RETENTION, Duration.ZERO));
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    appendEvents("b2");
    fixture.append("new", PartitionFixture.createEvent("b3", "b"));
    deployVersion(2, "a", "c");
    passRetention();
    assertThat(getFirstOffset()).isEqualTo(3);
    assertThat(getHead("new").getFirstOffset()).isZero();

    fixture.configure(next -> next.clearPausedProcessorIds());
    passRetention();

    assertThat(getFirstOffset()).isEqualTo(4);
    assertThat(getHead("new").getFirstOffset()).isOne();
  }

  @Test
  void unfinishedRebuildKeepsAllHistory() {
    deployStateVersion(2, 1, StateChange.STATE_CHANGE_REBUILD);
    trimHistory();
    assertThat(getFirstOffset()).isZero();

    runWorker();
    passRetention();
    assertThat(getFirstOffset()).isEqualTo(3);
  }

  @Test
  void rebuildParksUntilAnOperatorAcceptsTheRemainingHistory() {
    trimHistory();
    appendEvents("a2");
    runWorker();
    deployStateVersion(2, 1, StateChange.STATE_CHANGE_REBUILD);
    fixture.advanceTime(Duration.ofMinutes(10));
    assertThat(getFailure().getReason()).isEqualTo(FailureReason.FAILURE_REASON_HISTORY_TRIMMED);
    assertThat(fixture.deliveries).isEmpty();
    assertThat(runAction(BulkAction.BULK_ACTION_SKIP)).containsExactly("needs_reason");

    selector.setFailureReason(FailureReason.FAILURE_REASON_HISTORY_TRIMMED);
    assertThat(runAction(BulkAction.BULK_ACTION_RETRY)).containsExactly("not_allowed");
    assertThat(runAction(BulkAction.BULK_ACTION_SKIP)).containsExactly("");

    assertThat(fixture.deliveries.getFirst().getStateList()).isEmpty();
    assertThat(fixture.deliveries.getFirst().getEventsList())
        .map(DeliveredEvent::getOffset)
        .containsExactly(3L);
    runWorker();
    assertThat(listCalledTargets()).containsExactly("a1", "a2");
  }

  @Test
  void migrationEndsTheParkOfAnIdleStreamAndKeepsItsState() {
    trimHistory();
    deployStateVersion(2, 1, StateChange.STATE_CHANGE_REBUILD);
    assertThat(getFailure().getError()).contains("before offset 3", "MIGRATE");

    deployStateVersion(3, 1, StateChange.STATE_CHANGE_MIGRATE);
    assertThat(getFailure().getParked()).isFalse();
    appendEvents("a2");

    assertThat(fixture.deliveries.getFirst().hasMigrateFromStateVersion()).isTrue();
    assertThat(fixture.deliveries.getFirst().getStateList()).hasSize(1);
  }

  @Test
  void newProcessorParksIfItStartsAtTheEarliestEvent() {
    trimHistory();
    appendEvents("b2");
    fixture.configure(
        next ->
            next.addProcessors(
                    PartitionFixture.createProcessor("all", StartPosition.START_POSITION_EARLIEST))
                .addProcessors(
                    PartitionFixture.createProcessor("new", StartPosition.START_POSITION_LATEST)));
    runWorker();
    assertThat(fixture.getStatistics().getParkedHostCount()).isEqualTo(1);
    assertThat(listCalledTargets()).containsExactly("a1");

    selector.setProcessorId("all").setFailureReason(FailureReason.FAILURE_REASON_HISTORY_TRIMMED);
    runAction(BulkAction.BULK_ACTION_SKIP);
    runWorker();
    assertThat(listCalledTargets()).containsExactly("a1", "b2");
  }

  @Test
  void rerunIsRefusedForTrimmedAndForRemainingEvents() {
    trimHistory();
    appendEvents("a2");
    runWorker();
    deployVersion(2, "a");
    assertThat(runAction(BulkAction.BULK_ACTION_RERUN)).containsExactly("trimmed", "trimmed");

    selector.setSinceMs(fixture.getWallMs());
    assertThat(runAction(BulkAction.BULK_ACTION_RERUN)).isEmpty();
    assertThat(fixture.partition.getState().findCheckpoint(new StreamKeys(STREAM), "main"))
        .matches(checkpoint -> !checkpoint.getRebuildRequired());
  }

  @Test
  void replacedObligationCannotBeResubmittedAfterItsEventIsTrimmed() {
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_DECLINED;
    fixture.permitsAvailable = false;
    appendEvents("a2");
    runWorker();
    passRetention();
    fixture.grantPermits();
    deployVersion(2, "a");
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;
    runAction(BulkAction.BULK_ACTION_RERUN);
    runWorker();
    setRules(createRule("", RETENTION, Duration.ZERO));
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(getFirstOffset()).isEqualTo(4);

    assertThat(
            fixture
                .operate(STREAM, OperatorRequest.newBuilder().setResubmitOffset(4))
                .getError()
                .getMessage())
        .contains("A rerun of its event has replaced");
    passRetention();
    assertThat(countKeys(Table.RERUNS)).isZero();
  }

  private void deployStateVersion(int version, int stateVersion, StateChange change) {
    fixture.configure(
        next ->
            next.setProcessors(
                0,
                next.getProcessors(0).toBuilder()
                    .setVersion(version)
                    .setStateVersion(stateVersion)
                    .setOnStateVersionChange(change)));
    fixture.advanceTime(Duration.ofSeconds(1));
  }
}
