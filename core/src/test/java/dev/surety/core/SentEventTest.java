package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.EraseRequest;
import dev.surety.protocol.Event;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.RetentionRule;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.SettleSentEvents;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.WaitReason;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SentEventTest extends OperatorTestBase {
  private static final String TARGET = "organization";

  @Test
  void deliversMoreThanOneBatchInOrder() {
    sendOnOrder(5_000);
    appendEvents("order1");
    runWorker();

    assertThat(listReceived())
        .extracting(event -> event.getData().toStringUtf8())
        .isEqualTo(IntStream.range(0, 5_000).mapToObj(String::valueOf).toList());
    assertThat(listReceived().getFirst().getAttributesMap()).containsEntry("sourcestream", STREAM);
    assertThat(getOutcomeKind(5_000)).isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
    assertThat(fixture.calls).isEmpty();
  }

  @Test
  void eachHalfWaitsForTheArchive() {
    fixture.configure(next -> next.setArchive(ArchiveBarrierTest.BARRIER));
    fixture.uploadLog();
    fixture.uploadsStalled = true;
    sendOnOrder(3);
    appendEvents("order1");
    runWorker();
    assertThat(listReceived()).isEmpty();
    assertThat(fixture.getObligation(STREAM, 1).getWaitReason())
        .isEqualTo(WaitReason.WAIT_REASON_ARCHIVE);

    fixture.uploadLog();
    assertThat(listReceived()).hasSize(3);
    assertThat(getOutcomeKind(1)).isEqualTo(OutcomeKind.OUTCOME_KIND_UNSPECIFIED);

    fixture.uploadLog();
    assertThat(getOutcomeKind(3)).isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
  }

  @Test
  void oneUploadCarriesMegabytesOfOneLane() {
    fixture.configure(next -> next.setArchive(ArchiveBarrierTest.BARRIER));
    fixture.uploadLog();
    fixture.uploadsStalled = true;
    ByteString data = ByteString.copyFromUtf8('"' + "x".repeat(2_000) + '"');
    code =
        (event, output) -> {
          for (int index = 0; event.getType().equals("order") && index < 1_000; index++) {
            output.addObligations(createSend(TARGET, "usage", 0).setPayloadJson(data));
          }
        };
    appendEvents("order1");
    runWorker();
    fixture.uploadLog();

    assertThat(listReceived()).hasSize(1_000);
  }

  @Test
  void anEntrySettlesABoundedNumberOfEvents() {
    fixture.configure(next -> next.setArchive(ArchiveBarrierTest.BARRIER));
    fixture.uploadLog();
    fixture.uploadsStalled = true;
    code =
        (event, output) -> {
          for (int index = 0; event.getType().equals("order") && index < 10_000; index++) {
            output.addObligations(createSend(TARGET + index % 10, "usage", index));
          }
        };
    appendEvents("order1");
    runWorker();
    fixture.uploadLog();
    fixture.uploadLog();

    assertThat(getOutcomeKind(10_000)).isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
    assertThat(fixture.entries)
        .extracting(
            entry -> entry.getCommandsList().stream().filter(Command::hasSettleSentEvents).count())
        .allMatch(laneCount -> laneCount <= 3);
  }

  @Test
  void refusesACancelAndDeliversAfterAnOutage() {
    fixture.forwardingFails = true;
    sendOnOrder(1);
    appendEvents("order1");
    runWorker();

    var response = fixture.operate(STREAM, OperatorRequest.newBuilder().setCancelOffset(1));
    assertThat(response.getError().getMessage()).startsWith("A sent event cannot be cancelled");

    fixture.forwardingFails = false;
    runWorker();
    assertThat(listReceived()).hasSize(1);
  }

  @Test
  void anErasedTargetDeclinesOnlyWhatItNeverGot() {
    sendWithoutAnswer();
    var erase = EraseRequest.newBuilder().setOperator("root").setForce(true);
    assertThat(
            fixture
                .send(PartitionRequest.newBuilder().setStream(TARGET).setErase(erase))
                .hasError())
        .isFalse();
    fixture.losesSentResponses = false;
    appendEvents("order2");
    runWorker();

    assertThat(getOutcomeKind(1)).isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
    var last = fixture.partition.getState().getHead(new StreamKeys(STREAM)).getNextOffset() - 1;
    var settled =
        fixture
            .partition
            .getState()
            .log
            .getRecord(new StreamKeys(STREAM), last)
            .getObligationSettled();
    assertThat(settled.getOutcome().getCause()).isEqualTo(Cause.CAUSE_DECLINED);
    assertThat(settled.getOutcome().getMessage()).isEqualTo("The stream is erased");
  }

  @Test
  void recognizesARepeatAfterTheDeduplicationPeriod() {
    sendWithoutAnswer();
    var rule =
        RetentionRule.newBuilder()
            .setPrefix(TARGET)
            .setRetentionMs(60_000)
            .setDeduplicationMs(60_000);
    fixture.forwardingFails = true;
    fixture.configure(next -> next.addRetentionRules(rule));
    for (int minute = 0; minute < 10; minute++) {
      fixture.advanceTime(Duration.ofMinutes(1));
    }
    assertThat(listReceived()).isEmpty();

    fixture.forwardingFails = false;
    fixture.losesSentResponses = false;
    runWorker();
    assertThat(getOutcomeKind(1)).isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
    assertThat(listReceived()).isEmpty();
  }

  @Test
  void parksALoopThroughAnotherStream() {
    code =
        (event, output) -> {
          boolean isFromTarget =
              event.getAttributesOrDefault("sourcestream", TARGET).equals(TARGET);
          if (event.getType().equals("order")) {
            output.addObligations(createSend(isFromTarget ? TARGET : STREAM, "order", 0));
            for (int index = 1; isFromTarget && index < 10_000; index++) {
              output.addEmittedEventsBuilder().setType("ignored");
            }
          }
        };
    deployVersion(1, "order");
    appendEvents("order1");
    runWorker();

    assertThat(getFailure().getParked()).isTrue();
    assertThat(getFailure().getError()).contains("100000 for the descendants of one sent event");
  }

  @Test
  void failsAnEventThatSendsWithATtl() {
    code = (event, output) -> output.addObligations(createSend(TARGET, "usage", 0).setTtlMs(5));
    appendEvents("order1");
    runWorker();

    assertThat(getFailure().getError()).contains("A sent event can have no TTL");
    assertThat(listReceived()).isEmpty();
  }

  /** The target's partition continues from an older copy than the sender's. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void withholdsTheFulfilledEventsThatARecoveryTookFromTheTarget(int keptCount) {
    code =
        (event, output) -> {
          if (event.getType().equals("order")) {
            output.addObligations(
                createSend(TARGET, "usage", Integer.parseInt(event.getId().substring(5))));
          }
        };
    for (int index = 0; index < 3; index++) {
      fixture.forwardingFails = index >= keptCount;
      appendEvents("order" + index);
      runWorker();
    }
    appendEvents("order3");

    // The target had answered, in the history that its partition loses.
    var settle = SettleSentEvents.newBuilder().setTarget(TARGET).setLastOffset(Long.MAX_VALUE);
    fixture.propose(
        CommandBatch.newBuilder()
            .setTimeMs(fixture.getWallMs())
            .setFeatureVersion(FeatureVersions.LATEST)
            .addCommands(Command.newBuilder().setStream(STREAM).setSettleSentEvents(settle))
            .build(),
        null);
    fixture.runUntilIdle();

    fixture.forwardingFails = false;
    recordRestore(fixture);
    runWorker();

    assertThat(
            sendPages(
                createBulkRequest(BulkAction.BULK_ACTION_RESOLVE)
                    .setFinding(RestoreTestBase.DENIAL)))
        .hasSize(4 - keptCount)
        .containsOnly("");
    assertThat(runAction(BulkAction.BULK_ACTION_RESUBMIT)).containsOnly("");
    runWorker();
    var counts = fixture.getStatistics().getProvidersOrThrow(SentEvents.PROVIDER_NAME).getCounts();
    assertThat(
            counts.getWithheldCount() + counts.getDeniedCount() + counts.getOutcomeUnknownCount())
        .isZero();

    assertThat(listReceived())
        .extracting(event -> event.getData().toStringUtf8())
        .containsExactly("0", "1", "2", "3");
  }

  @Test
  void secondRecoveryCountsADeniedEventAsWithheldAgain() {
    sendOnOrder(1);
    appendEvents("order1");
    recordRestore(fixture);
    runWorker();
    sendPages(createBulkRequest(BulkAction.BULK_ACTION_RESOLVE).setFinding(RestoreTestBase.DENIAL));

    recordRestore(fixture);

    var counts = fixture.getStatistics().getProvidersOrThrow(SentEvents.PROVIDER_NAME).getCounts();
    assertThat(List.of(counts.getWithheldCount(), counts.getDeniedCount())).containsExactly(1L, 0L);
  }

  private static void recordRestore(PartitionFixture restored) {
    restored.partition.stopLeading();
    restored.configure(next -> next.setRecoveryCount(next.getRecoveryCount() + 1));
    restored.deliveries.clear();
    restored.restart();
  }

  private void sendWithoutAnswer() {
    fixture.losesSentResponses = true;
    sendOnOrder(1);
    appendEvents("order1");
    runWorker();
    assertThat(listReceived()).hasSize(1);
  }

  private void sendOnOrder(int count) {
    code =
        (event, output) -> {
          for (int index = 0; event.getType().equals("order") && index < count; index++) {
            output.addObligations(createSend(TARGET, "usage", index));
          }
        };
  }

  static ObligationRequest.Builder createSend(String stream, String type, int data) {
    return ObligationRequest.newBuilder()
        .setProvider(SentEvents.PROVIDER_NAME)
        .setTarget(stream)
        .setOperation(type)
        .setPayloadJson(ByteString.copyFromUtf8(String.valueOf(data)));
  }

  private OutcomeKind getOutcomeKind(long offset) {
    return fixture.getObligation(STREAM, offset).getSettled().getOutcome().getKind();
  }

  private List<Event> listReceived() {
    var state = fixture.partition.getState();
    var keys = new StreamKeys(TARGET);
    return state
        .log
        .getRecords(
            keys,
            state.log.getFirstOffset(keys),
            state.getHead(keys).getNextOffset(),
            Long.MAX_VALUE)
        .stream()
        .map(StreamRecord::getEvent)
        .toList();
  }
}
