package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static dev.surety.protocol.WaitStatus.WAIT_STATUS_COMPLETE;
import static dev.surety.protocol.WaitStatus.WAIT_STATUS_TIMED_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.memory.NodeMemory;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.query.Responses;
import dev.surety.protocol.ArchiveConfiguration;
import dev.surety.protocol.Cause;
import dev.surety.protocol.EraseRequest;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Event;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.TimerChange;
import dev.surety.protocol.WaitRequest;
import dev.surety.protocol.WaitResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WaitTest extends OperatorTestBase {
  private static final int TIMEOUT_MS = 60_000;

  private final NodeMemory memory = new NodeMemory(1L << 30);

  WaitTest() {
    fixture =
        new PartitionFixture(
            PartitionFixture.KEYS_ONLY,
            PartitionSettings.DEFAULT.withMemory(new PartitionMemory(memory)));
    fixture.workerResponds = false;
  }

  @Test
  void processedIsAnsweredByTheCommitAndNotByTheOutcome() {
    fixture.stallsCall = call -> true;
    appendEvents("a1");
    List<PartitionResponse> responses = startWait(createWait(0));
    assertThat(responses).isEmpty();

    answerDelivery();

    assertThat(getOnlyResult(responses).getStatus()).isEqualTo(WAIT_STATUS_COMPLETE);
    assertThat(memory.waits.getUsed()).isZero();
  }

  @Test
  void settledFollowsEmittedEventsAndOutcomesButNeitherTimersNorOtherEvents() {
    deployVersion(2, "a", "other", "echo", OUTCOME_TYPE);
    code =
        (event, output) -> {
          switch (event.getType()) {
            case "a" ->
                output
                    .addEmittedEvents(Event.newBuilder().setType("echo"))
                    .addTimerChanges(TimerChange.newBuilder().setName("t").setDueAtMs(1));
            case "echo" ->
                output
                    .addEmittedEvents(Event.newBuilder().setType("ignored"))
                    .addObligations(createObligation("first"));
            case OUTCOME_TYPE -> {
              if (event.getData().toStringUtf8().contains("\"first\"")) {
                output.addObligations(createObligation("second"));
              }
            }
            default -> output.addObligations(createObligation("unrelated"));
          }
        };
    fixture.stallsCall = call -> !call.obligation().getRequest().getTarget().equals("first");
    appendEvents("a1", "other1");
    List<PartitionResponse> responses = startWait(createWait(0).setSettled(true));
    answerDeliveries();
    assertThat(responses).isEmpty();

    fixture.provider =
        call ->
            call.obligation().getRequest().getTarget().equals("second")
                ? EvidenceKind.EVIDENCE_KIND_APPLIED
                : EvidenceKind.EVIDENCE_KIND_THROTTLED;
    fixture.finishStalledCalls();
    assertThat(responses).as("the last outcome is not processed").isEmpty();
    answerDeliveries();

    WaitResponse result = getOnlyResult(responses);
    assertThat(result.getStatus()).isEqualTo(WAIT_STATUS_COMPLETE);
    assertThat(result.getOutcomesList())
        .extracting(view -> view.getSettled().getTarget())
        .containsExactly("first", "second");
    assertThat(listCalledTargets()).contains("unrelated");
    fixture.restart();
    assertThat(getOnlyResult(startWait(createWait(0).setSettled(true))))
        .as("a repeat on a new leader")
        .isEqualTo(result);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settledFollowsAnEventThatIsSentToTheSameStream(boolean isEmittedAgain) {
    deployVersion(2, "a", "sent", "echo");
    code =
        (event, output) -> {
          if (event.getType().equals("a")) {
            output.addObligations(SentEventTest.createSend(STREAM, "sent", 0));
          } else if (event.getType().equals("sent") && isEmittedAgain) {
            output.addEmittedEvents(Event.newBuilder().setType("echo"));
          } else {
            output.addObligations(createObligation("charge"));
          }
        };
    fixture.stallsCall = call -> true;
    appendEvents("a1");
    List<PartitionResponse> responses = startWait(createWait(0).setSettled(true).setTimeoutMs(500));

    runWorker();
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(getOnlyResult(responses).getStatus()).isEqualTo(WAIT_STATUS_TIMED_OUT);
    assertThat(getOnlyResult(responses).getOpenObligationCount()).isOne();
  }

  @Test
  void timeoutDuringTheScanReportsNoPartialCounts() {
    appendEvents("a1");
    fixture.append(
        STREAM,
        IntStream.range(0, 5_000)
            .mapToObj(id -> createEvent("n" + id, "note"))
            .toArray(Event[]::new));

    List<PartitionResponse> responses = startWait(createWait(0).setSettled(true).setTimeoutMs(0));

    assertThat(getOnlyResult(responses).getUnreadRecordCount()).isPositive();
  }

  @Test
  void timeoutReportsWhatIsMissing() {
    fixture.permitsAvailable = false;
    appendEvents("a1");
    answerDelivery();
    appendEvents("a2");
    List<PartitionResponse> responses =
        startWait(createWait(0).addOffsetRanges(2).addOffsetRanges(3).setSettled(true));

    fixture.advanceTime(Duration.ofMillis(TIMEOUT_MS));

    assertThat(getOnlyResult(responses))
        .isEqualTo(
            WaitResponse.newBuilder()
                .setStatus(WAIT_STATUS_TIMED_OUT)
                .addPendingProcessorIds("main")
                .setOpenObligationCount(1)
                .build());
    assertThat(memory.waits.getUsed()).isZero();
  }

  @Test
  void processorThatIsBehindDelaysOnlyTheEventsThatItDeclares() {
    deployVersion(2, "a");
    appendEvents("a1", "b1", "a2");

    assertThat(getOnlyResult(startWait(createWait(1).setSettled(true))).getStatus())
        .isEqualTo(WAIT_STATUS_COMPLETE);
    assertThat(startWait(createWait(2))).isEmpty();
    assertThat(startWait(createWait(1).setStateProcessorId("main")))
        .as("the state lacks offset 0")
        .isEmpty();
  }

  @Test
  void deployThatDeclaresAPendingEventIsWaitedFor() {
    deployVersion(2, "a");
    fixture.partition.removeWorker(fixture);
    fixture.advanceTime(Duration.ofSeconds(1));
    appendEvents("a1", "b1");
    List<PartitionResponse> responses =
        startWait(createWait(0).setOffsetRanges(1, 2).setSettled(true));
    deployVersion(3, "a", "b");
    code = (event, output) -> {};
    failsEvent = event -> event.getType().equals("b");
    fixture.advanceTime(Duration.ofSeconds(1));
    answerDelivery();
    assertThat(responses).as("only the first event is processed").isEmpty();
    code = OperatorTestBase::recordCharge;
    failsEvent = event -> false;

    runWorker();

    assertThat(getOnlyResult(responses).getOutcomeCount()).isEqualTo(1);
  }

  @Test
  void removalOfTheProcessorEndsTheWait() {
    appendEvents("a1");
    List<PartitionResponse> responses = startWait(createWait(0));

    fixture.configure(next -> next.addRemovedProcessorIds("main"));

    assertThat(getOnlyResult(responses).getStatus()).isEqualTo(WAIT_STATUS_COMPLETE);
  }

  @Test
  void erasureEndsTheWait() {
    appendEvents("a1");
    List<PartitionResponse> responses = startWait(createWait(0).setSettled(true));

    fixture.send(
        PartitionRequest.newBuilder()
            .setStream(STREAM)
            .setErase(EraseRequest.newBuilder().setForce(true)));

    assertThat(responses).containsExactly(Responses.ERASED);
    assertThat(startWait(createWait(0))).containsExactly(Responses.ERASED);
    assertThat(memory.waits.getUsed()).isZero();
  }

  @Test
  void stateWaitCanPrecedeItsEvent() {
    List<PartitionResponse> responses = startWait(createWait(0).setStateProcessorId("main"));
    appendEvents("a1");
    assertThat(responses).isEmpty();

    answerDelivery();

    assertThat(getOnlyResult(responses).getStatus()).isEqualTo(WAIT_STATUS_COMPLETE);
  }

  @Test
  void stateWaitOutlastsTheRegistrationOfItsProcessor() {
    appendEvents("a1");
    answerDelivery();
    List<PartitionResponse> responses = startWait(createWait(0).setStateProcessorId("late"));
    fixture.configure(
        next ->
            next.addProcessors(
                PartitionFixture.createProcessor("late", StartPosition.START_POSITION_EARLIEST)));
    assertThat(responses).isEmpty();

    runWorker();

    assertThat(getOnlyResult(responses).getStatus()).isEqualTo(WAIT_STATUS_COMPLETE);
  }

  @Test
  void leaderThatLacksTheEventDoesNotReportItAsSettled() {
    deployVersion(2, "a");
    List<PartitionResponse> processed = startWait(createWait(1));
    List<PartitionResponse> settled = startWait(createWait(1).setSettled(true));
    appendEvents("b1");
    assertThat(processed).isEmpty();
    assertThat(settled).isEmpty();

    appendEvents("b2");

    assertThat(getOnlyResult(processed).getStatus()).isEqualTo(WAIT_STATUS_COMPLETE);
    assertThat(getOnlyResult(settled).getStatus()).isEqualTo(WAIT_STATUS_COMPLETE);
  }

  @Test
  void endOfTheTermSendsWaitsToTheNextLeader() {
    appendEvents("a1");
    List<PartitionResponse> responses = startWait(createWait(0));

    fixture.changeLeader();

    assertThat(responses).containsExactly(Responses.NOT_LEADER);
    assertThat(memory.waits.getUsed()).isZero();
  }

  @Test
  void unfulfilledOutcomeIsShownOnlyOnceItIsArchived() {
    fixture.configure(next -> next.setArchive(ArchiveConfiguration.newBuilder().setBarrier(true)));
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_DECLINED;
    fixture.stallsCall = call -> true;
    appendEvents("a1");
    answerDelivery();
    assertThat(fixture.calls).hasSize(1);
    fixture.uploadsStalled = true;
    List<PartitionResponse> early = startWait(createWait(0).setSettled(true).setTimeoutMs(100));
    List<PartitionResponse> late = startWait(createWait(0).setSettled(true));
    fixture.finishStalledCalls();
    fixture.advanceTime(Duration.ofSeconds(5));

    assertThat(getOnlyResult(early))
        .isEqualTo(
            WaitResponse.newBuilder()
                .setStatus(WAIT_STATUS_TIMED_OUT)
                .setOpenObligationCount(1)
                .build());
    assertThat(getOnlyResult(startWait(createWait(0))).getStatus()).isEqualTo(WAIT_STATUS_COMPLETE);
    assertThat(late).isEmpty();
    fixture.uploadLog();
    assertThat(getOnlyResult(late).getOutcomes(0).getSettled().getOutcome().getCause())
        .isEqualTo(Cause.CAUSE_DECLINED);
  }

  @Test
  void waitsOfOneStreamShareTheirReads() {
    int count = 2000;
    fixture.permitsAvailable = false;
    fixture.append(
        STREAM,
        IntStream.range(0, count)
            .mapToObj(index -> createEvent("e" + index, "a"))
            .toArray(Event[]::new));
    answerDeliveries();
    fixture.restart();
    long firstReadCount = fixture.partition.getState().getBaseReadCount();
    List<PartitionResponse> responses = new ArrayList<>();
    for (int offset = 0; offset < count; offset++) {
      fixture.partition.handleRequest(
          createRequest(createWait(offset).setSettled(true)), responses::add);
    }
    fixture.runUntilIdle();
    assertThat(fixture.partition.getState().getBaseReadCount() - firstReadCount)
        .isLessThan(3L * 2 * count);
    assertThat(responses).isEmpty();

    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(
            responses.stream()
                .map(response -> response.getWait().getOutcomes(0).getSettled().getSourceEventId())
                .distinct())
        .hasSize(count);
    assertThat(responses).allMatch(response -> response.getWait().getOutcomeCount() == 1);
    assertThat(memory.waits.getUsed()).isZero();
  }

  @Test
  void waitIsRefusedOnceTheMemoryIsUsed() {
    appendEvents("a1");
    List<PartitionResponse> responses = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      var wait =
          WaitRequest.newBuilder()
              .addOffsetRanges(0)
              .addOffsetRanges(10_000)
              .setTimeoutMs(TIMEOUT_MS);
      fixture.partition.handleRequest(createRequest(wait), responses::add);
    }

    assertThat(responses)
        .isNotEmpty()
        .allMatch(response -> response.getError().getCode() == ErrorCode.ERROR_CODE_OVERLOADED);
    assertThat(memory.waits.getUsed()).isPositive().isLessThanOrEqualTo(memory.waits.getLimit());
  }

  private void answerDeliveries() {
    while (!fixture.deliveries.isEmpty()) {
      answerDelivery();
    }
  }

  private List<PartitionResponse> startWait(WaitRequest.Builder wait) {
    List<PartitionResponse> responses = new ArrayList<>();
    fixture.partition.handleRequest(createRequest(wait), responses::add);
    fixture.runUntilIdle();
    return responses;
  }

  private static PartitionRequest createRequest(WaitRequest.Builder wait) {
    return PartitionRequest.newBuilder().setStream(STREAM).setWait(wait).build();
  }

  private static WaitRequest.Builder createWait(long offset) {
    return WaitRequest.newBuilder()
        .addOffsetRanges(offset)
        .addOffsetRanges(offset + 1)
        .setTimeoutMs(TIMEOUT_MS);
  }

  private static WaitResponse getOnlyResult(List<PartitionResponse> responses) {
    assertThat(responses).hasSize(1).allMatch(PartitionResponse::hasWait);
    return responses.getFirst().getWait();
  }
}
