package dev.surety.core;

import static dev.surety.core.PartitionFixture.createObligation;
import static dev.surety.protocol.BulkAction.BULK_ACTION_CANCEL;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.GetStreamRequest;
import dev.surety.protocol.HostWaitReason;
import dev.surety.protocol.ListTimersRequest;
import dev.surety.protocol.OperatorAction;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.RerunPosition;
import dev.surety.protocol.TimerView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rerun is refused unless no later output can include the event's work. */
class LaterOutputTest extends OperatorTestBase {
  private static final List<String> LATER_OUTPUT = List.of("later_output");
  private static final long FAR_FUTURE_MS = 1L << 40;

  /** The ids of the events that the worker has got, in any run. */
  private final List<String> deliveredIds = new ArrayList<>();

  LaterOutputTest() {
    deployVersion(1, "order", "other");
    failsEvent = event -> !deliveredIds.add(event.getId());
  }

  @ParameterizedTest
  @ValueSource(strings = {"fulfilled", "open", "event", "timer"})
  void refusesAnEventBeforeAnOutput(String kind) {
    processWithoutOutput("order1");
    selector.setUntilMs(fixture.getWallMs());
    processWithoutOutput(
        IntStream.range(0, 5000).mapToObj(index -> "ignored" + index).toArray(String[]::new));
    fixture.permitsAvailable = !kind.equals("open");
    code = (event, output) -> addOutput(kind, event, output);
    processEvents("order2");
    processWithoutOutput(
        IntStream.range(5000, 10_000).mapToObj(index -> "ignored" + index).toArray(String[]::new));
    code = OperatorTestBase::recordCharge;

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("later_output");
    fixture.grantPermits();
    runWorker();

    assertThat(listCalledTargets()).doesNotContain("order1");
  }

  @Test
  void runsEveryEventWhoseLaterObligationsAreCancelled() {
    fixture.permitsAvailable = false;
    processEvents("order1", "order2", "order3");
    runAction(BULK_ACTION_CANCEL);
    deployVersion(2, "order");
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("", "", "");
    runWorker();
    runAction(BULK_ACTION_CANCEL);
    deployVersion(3, "order");

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("", "", "");
    runWorker();
    fixture.grantPermits();

    assertThat(listCalledTargets()).containsExactlyInAnyOrder("order1", "order2", "order3");
  }

  @Test
  void recordsTheOverride() {
    processWithoutOutput("order1");
    processEvents("order2");
    overrides = LATER_OUTPUT;

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("", "fulfilled");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("order2", "order1");
    assertThat(listActions("rerun").getFirst().getOverridesList()).isEqualTo(LATER_OUTPUT);
  }

  @Test
  void countsATimerFromTheEventThatSetIt() {
    code =
        (event, output) -> {
          if (event.getType().equals("order")) {
            recordCharge(event, output);
            output.addTimerChangesBuilder().setName("t").setDueAtMs(fixture.getWallMs());
          }
        };
    processEvents("order1");

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("fulfilled", "later_output");
  }

  @Test
  void countsAnOutcomeFromTheEventThatRequestedIt() {
    deployVersion(1, "order", OUTCOME_TYPE);
    code =
        (event, output) -> {
          if (event.getType().equals("order")) {
            recordCharge(event, output);
          }
        };
    processEvents("order1");

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("fulfilled", "later_output");
  }

  /** The receiver stores the declined amount, and may charge it with a later event. */
  @ParameterizedTest
  @ValueSource(strings = {"state", "obligation", "nothing"})
  void refusesAnEventWhoseOutcomeAnotherProcessorCanCarryForward(String consequence) {
    addReceiver("sweep");
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_DECLINED;
    code =
        (event, output) -> {
          if (!event.getType().equals(OUTCOME_TYPE)) {
            recordCharge(event, output);
          }
        };
    stateChanges = consequence.equals("state") ? BuildTestBase.createCounter(1) : List.of();
    processEvents("order1");
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;
    if (consequence.equals("obligation")) {
      processEvents("sweep1");
    }

    assertThat(runAction(BULK_ACTION_RERUN))
        .containsExactly(consequence.equals("nothing") ? "" : "later_output");
  }

  /** The fixed code charges at the first event, and takes the second for a duplicate. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void laterDeclineIsNotRetriedBesideTheRerun(boolean selectsBothEvents) {
    deployVersion(1, "order", OUTCOME_TYPE);
    processWithoutOutput("order1");
    long untilMs = fixture.getWallMs();
    fixture.permitsAvailable = false;
    processEvents("order2");
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    runAction(BULK_ACTION_CANCEL);
    code =
        (event, output) -> {
          if (event.getId().equals("order1")
              || event.getData().toStringUtf8().contains("expired")) {
            output.addObligations(createObligation("charge"));
          }
        };
    if (!selectsBothEvents) {
      selector.setUntilMs(untilMs);
    }

    assertThat(runAction(BULK_ACTION_RERUN)).startsWith(selectsBothEvents ? "" : "later_output");
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    runWorker();
    fixture.grantPermits();

    assertThat(listCalledTargets()).containsExactly("charge");
  }

  /** The fixed code charges at the first event. The receiver retries the second one's charge. */
  @Test
  void laterDeclineIsNotRetriedByAnotherProcessorDuringTheRerun() {
    declineSecondOrderWhileReceiverIsPaused();
    runAction(BULK_ACTION_RERUN);
    failsEvent = event -> event.getId().equals("order2");
    answerDelivery();

    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    runWorker();

    assertThat(listCalledTargets()).containsExactly("order2", "charge");
    var request =
        PartitionRequest.newBuilder()
            .setStream(STREAM)
            .setGetStream(GetStreamRequest.getDefaultInstance());
    assertThat(fixture.send(request).getStream().getWaitReasonsMap())
        .containsEntry("receiver", HostWaitReason.HOST_WAIT_REASON_RERUN);
  }

  @Test
  void rerunMakesTheDeliveryOfALaterDeclineStale() {
    declineSecondOrderWhileReceiverIsPaused();
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("", "");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("order2", "charge");
    assertThat(listActions("skip_rerun")).isEmpty();
  }

  /** A page ends after the search has passed the second order, and before it reaches the first. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void requestNoticesTheReceiptOfALaterDeclineAfterItsSearch(boolean storesState)
      throws InvalidProtocolBufferException {
    declineSecondOrderWhileReceiverIsPaused(
        IntStream.range(0, 5000).mapToObj(index -> "ignored" + index).toArray(String[]::new));
    BulkRequest.Builder request = createBulkRequest(BULK_ACTION_RERUN);
    do {
      assertThat(sendPage(request).getItemsList()).isEmpty();
    } while (RerunPosition.parseFrom(request.getPageToken()).getOutputSearch().getStartOffset()
        > 5000);
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    if (storesState) {
      stateChanges = BuildTestBase.createCounter(1);
      processWithoutOutput();
    } else {
      runWorker();
    }

    assertThat(sendPages(request)).startsWith("changed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deliversAnOutcomeThatTheRerunHasNotReplaced(boolean removesOwner) {
    addReceiver();
    fixture.configure(next -> next.addPausedProcessorIds("receiver"));
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_DECLINED;
    processEvents("order1");
    selector.setSinceMs(fixture.getWallMs());
    processWithoutOutput("order2");
    code = (event, output) -> {};
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
    List<Delivery> rerunDeliveries = List.copyOf(fixture.deliveries);
    fixture.deliveries.clear();
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    assertThat(fixture.deliveries).isEmpty();

    if (removesOwner) {
      fixture.configure(next -> next.addRemovedProcessorIds("main"));
    } else {
      fixture.deliveries.addAll(rerunDeliveries);
    }
    runWorker();

    assertThat(deliveredIds).filteredOn(id -> id.startsWith("settled-")).hasSize(1);
  }

  @Test
  void commitNoticesALaterObligationThatIsResubmittedAfterTheRequest() {
    processWithoutOutput("order1");
    selector.setUntilMs(fixture.getWallMs());
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_DECLINED;
    processEvents("order2");
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;

    fixture.operate(STREAM, OperatorRequest.newBuilder().setResubmitOffset(2));
    runWorker();

    assertThat(listCalledTargets()).containsExactly("order2", "order2");
    assertThat(listActions("skip_rerun")).map(OperatorAction::getComment).isEqualTo(LATER_OUTPUT);
  }

  @Test
  void commitNoticesAFirstRunThatWasInFlightAtTheRequest() {
    processWithoutOutput("order1");
    appendEvents("order2");
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");

    runWorker();

    assertThat(listCalledTargets()).containsExactly("order2");
    assertThat(listActions("skip_rerun")).hasSize(1);
  }

  @Test
  void requestNoticesTheRerunOfALaterEventAfterItsSearch() {
    processWithoutOutput("order1", "order2");
    long sinceMs = fixture.getWallMs();
    processWithoutOutput("order3");
    BulkRequest.Builder early = createBulkRequest(BULK_ACTION_RERUN).setLimit(1);
    sendPage(early);
    selector.setSinceMs(sinceMs);
    runAction(BULK_ACTION_RERUN);
    fixture.advanceTime(Duration.ofSeconds(6));
    runWorker();

    assertThat(sendPages(early)).containsExactly("changed", "already_rerun");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("order1", "order3");
  }

  /** The delivery with the outcome is in flight, or follows the rerun. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherProcessorCommitsNoCallForAReplacedOutcome(boolean isInFlight) {
    addReceiver();
    fixture.permitsAvailable = false;
    processEvents("order1");
    if (!isInFlight) {
      fixture.configure(next -> next.addPausedProcessorIds("receiver"));
    }
    runAction(BULK_ACTION_CANCEL);
    var delayedDeliveries = List.copyOf(fixture.deliveries);
    fixture.deliveries.clear();
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
    runWorker();

    stateChanges = BuildTestBase.createCounter(1);
    fixture.deliveries.addAll(delayedDeliveries);
    runWorker();
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    runWorker();
    rebuildReceiver();

    var state = fixture.partition.getState();
    assertThat(state.findCheckpoint(state.getKeys(STREAM), "receiver").hasWriterVersion())
        .isFalse();
  }

  @Test
  void rebuildIncludesAnOutcomeThatWasReceivedBeforeItsReplacement() {
    addReceiver();
    fixture.permitsAvailable = false;
    processEvents("order1");
    runAction(BULK_ACTION_CANCEL);
    processWithoutOutput();
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
    runWorker();
    deliveredIds.clear();

    rebuildReceiver();

    assertThat(deliveredIds).singleElement().asString().startsWith("settled-");
  }

  /** No processor declares the type, and the new code keeps one of two events. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void overrideRecordsNoObligationIfTheCodeDropsAnEmittedEvent(int firstCount) {
    code = (event, output) -> emitEvents(output, firstCount);
    processEvents("order1");
    code =
        (event, output) -> {
          recordCharge(event, output);
          emitEvents(output, firstCount - 1);
        };
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("later_output");
    overrides = LATER_OUTPUT;

    runAction(BULK_ACTION_RERUN);
    runWorker();

    assertThat(fixture.calls).isEmpty();
    assertThat(listActions("skip_rerun"))
        .map(OperatorAction::getComment)
        .containsExactly("indirect_effect");
  }

  @ParameterizedTest
  @ValueSource(strings = {"event", "timer"})
  void refusesAnEventWhoseOutputPredatesFeatureVersion4(String kind) {
    fixture.configure(next -> next.setFeatureVersion(3));
    fixture.clearStore();
    fixture.restart();
    code = (event, output) -> addOutput(kind, event, output);
    processEvents("order1");
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.LATEST));

    String refusal = kind.equals("event") ? "predates_upgrade" : "later_output";
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly(refusal);
    overrides = List.of(refusal);
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
  }

  @Test
  void recordsTheTimersAndEventsThatARerunDiscards() {
    processWithoutOutput("order1");
    code =
        (event, output) -> {
          recordCharge(event, output);
          addOutput("timer", event, output);
          emitEvents(output, 2);
        };

    runAction(BULK_ACTION_RERUN);
    runWorker();

    assertThat(listActions("discard_output"))
        .map(OperatorAction::getComment)
        .containsExactly("The rerun has discarded: events of type \"note\": 2; timer \"renew\"");
    var listing = ListTimersRequest.newBuilder().setDiscarded(true).setLimit(10);
    assertThat(
            fixture
                .send(PartitionRequest.newBuilder().setListTimers(listing))
                .getTimers()
                .getTimersList())
        .map(TimerView::getName)
        .containsExactly("renew");
  }

  @Test
  void selectsAnEventWhoseObligationWasRecordedInTheRange() {
    processWithoutOutput("other1");
    fixture.permitsAvailable = false;
    appendEvents("order1");
    selector.setSinceMs(fixture.getWallMs());
    runWorker();
    assertThat(runAction(BULK_ACTION_CANCEL)).containsExactly("");

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
    runWorker();
    fixture.grantPermits();

    assertThat(listCalledTargets()).containsExactly("order1");
  }

  @Test
  void runsTheAcceptedEventsOfAPageThatNoOtherFollows() {
    processWithoutOutput("order1", "order2", "order3");

    assertThat(sendPage(createBulkRequest(BULK_ACTION_RERUN).setLimit(2)).getItemsCount())
        .isEqualTo(2);
    fixture.advanceTime(Duration.ofSeconds(6));
    runWorker();

    assertThat(listCalledTargets()).containsExactly("order1", "order2");
  }

  @Test
  void deliveryFromBeforeAPauseCommitsNothingAfterTheResume() {
    appendEvents("order1");
    var worker = fixture.partition;
    var configuration = worker.getConfiguration();
    long version = configuration.getVersion();
    worker.offerConfiguration(
        configuration.toBuilder().setVersion(version + 1).addPausedProcessorIds("main").build());
    fixture.runUntilIdle();
    worker.offerConfiguration(configuration.toBuilder().setVersion(version + 2).build());
    fixture.runUntilIdle();

    code = (event, output) -> output.addObligations(createObligation("wrong"));
    answerDelivery();
    code = OperatorTestBase::recordCharge;
    runWorker();

    assertThat(listCalledTargets()).containsExactly("order1");
  }

  @Test
  void addedTypeRunsOnlyTheEventsThatWaitedForAWorker() {
    failsEvent = event -> true;
    processEvents("order1", "renewal1");
    assertThat(getFailure().getParked()).isTrue();
    fixture.partition.removeWorker(fixture);
    fixture.advanceTime(Duration.ofSeconds(1));
    appendEvents("renewal2", "refund1");
    deployVersion(2, "order", "renewal");
    runWorker();
    failsEvent = event -> false;

    deployVersion(3, "order", "renewal", "refund");
    processEvents("refund2");

    assertThat(listCalledTargets()).containsExactly("order1", "renewal2", "refund2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"order1", "ignored1"})
  void addedTypeRunsNoEarlierEventOfAPause(String firstId) {
    pauseMainProcessor();
    appendEvents(firstId, "renewal1");
    deployVersion(2, "order", "renewal");
    appendEvents("renewal2");

    resumeMainProcessor();

    assertThat(listCalledTargets())
        .isEqualTo(firstId.equals("order1") ? List.of("order1", "renewal2") : List.of("renewal2"));
  }

  @Test
  void addedTypeRunsTheEventsOfAPauseThatWaitedForAWorker() {
    pauseMainProcessor();
    appendEvents("renewal1");
    fixture.partition.removeWorker(fixture);
    fixture.advanceTime(Duration.ofSeconds(1));
    appendEvents("renewal2");
    deployVersion(2, "order", "renewal");

    resumeMainProcessor();

    assertThat(listCalledTargets()).containsExactly("renewal2");
  }

  @Test
  void rerunRunsOrListsEachEventOfAPauseWhoseTypeIsAdded() {
    pauseMainProcessor();
    appendEvents("renewal1", "order1", "renewal2");
    deployVersion(2, "order", "renewal");

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("", "behind");
    resumeMainProcessor();
    assertThat(listCalledTargets()).containsExactly("renewal1", "order1");
    assertThat(runAction(BULK_ACTION_RERUN)).endsWith("earlier_output");
    overrides = List.of("earlier_output");
    runAction(BULK_ACTION_RERUN);
    runWorker();

    assertThat(listCalledTargets()).containsExactly("renewal1", "order1", "renewal2");
  }

  @Test
  void addedTypeRunsAnEventThatWaitedAcrossADeployWithTheSameTypes() {
    appendEvents("order1", "renewal1");
    fixture.deliveries.clear();
    fixture.partition.removeWorker(fixture);
    fixture.advanceTime(Duration.ofSeconds(1));
    appendEvents("renewal2");
    fixture.offerConfiguration(
        next -> next.setProcessors(0, next.getProcessors(0).toBuilder().setStateVersion(9)));
    fixture.advanceTime(Duration.ofSeconds(1));
    appendEvents("renewal3");

    deployVersion(2, "order", "renewal");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("order1", "renewal2", "renewal3");
  }

  @Test
  void rebuildIncludesTheBacklogOfAnAddedTypeWithoutItsOutput() {
    appendEvents("order1", "renewal1");
    fixture.deliveries.clear();

    fixture.configure(
        next ->
            next.setProcessors(
                0, next.getProcessors(0).toBuilder().setStateVersion(9).addEventTypes("renewal")));
    runWorker();

    assertThat(deliveredIds).containsExactly("order1", "renewal1");
    assertThat(listCalledTargets()).containsExactly("order1");
  }

  @Test
  void rerunWithoutObligationsReplacesTheOldOnes() {
    fixture.permitsAvailable = false;
    processEvents("order1");
    runAction(BULK_ACTION_CANCEL);

    runAction(BULK_ACTION_RERUN);
    processWithoutOutput();

    assertThat(fixture.getObligation(STREAM, 1).getReplacedByRerun()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancellationFollowsUpAnOutcome(boolean cancelsTimer) {
    deployVersion(1, "order", "other", OUTCOME_TYPE);
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_DECLINED;
    code =
        (event, output) -> {
          if (event.getType().equals("other")) {
            addOutput("timer", event, output);
            output.addObligations(
                createObligation("ship").setSupersedeKey("k").setNotBeforeMs(FAR_FUTURE_MS));
          } else if (event.getType().equals("order")) {
            recordCharge(event, output);
          } else if (cancelsTimer) {
            output.addTimerChangesBuilder().setName("renew");
          } else {
            output.addCancelledSupersedeKeys("k");
          }
        };
    processEvents("other1");
    selector.setSinceMs(fixture.getWallMs());
    processEvents("order1");

    assertThat(runAction(BULK_ACTION_RERUN)).startsWith("followed_up");
  }

  @Test
  void refusesAnEventBeforeTheDeclinedChargeOfAnEarlierTimer() {
    deployVersion(1, "order", "other", OUTCOME_TYPE);
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_DECLINED;
    code =
        (event, output) -> {
          if (event.getType().equals("other")) {
            output.addTimerChangesBuilder().setName("t").setDueAtMs(fixture.getWallMs() + 30_000);
          } else if (!event.getType().equals(OUTCOME_TYPE)) {
            recordCharge(event, output);
          }
        };
    processEvents("other1", "order1");
    fixture.advanceTime(Duration.ofSeconds(30));
    runWorker();

    assertThat(runAction(BULK_ACTION_RERUN)).containsOnly("later_output");
  }

  @Test
  void restoredTimerIsALaterOutput() {
    processWithoutOutput("order1");
    code = (event, output) -> addOutput("timer", event, output);
    runAction(BULK_ACTION_RERUN);
    runWorker();
    assertThat(runAction(BulkAction.BULK_ACTION_RESTORE_TIMERS)).containsExactly("");
    deployVersion(2, "order", "other");

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("later_output");
  }

  @ParameterizedTest
  @ValueSource(strings = {"charge", "timer"})
  void rerunRemovesTheDiscardedTimersOfAnEarlierRerun(String kind) {
    processWithoutOutput("order1");
    code =
        (event, output) -> output.addTimerChangesBuilder().setName("old").setDueAtMs(FAR_FUTURE_MS);
    runAction(BULK_ACTION_RERUN);
    runWorker();
    deployVersion(2, "order", "other");
    code = (event, output) -> addOutput(kind, event, output);
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
    runWorker();

    assertThat(runAction(BulkAction.BULK_ACTION_RESTORE_TIMERS))
        .hasSize(kind.equals("timer") ? 1 : 0);
  }

  @Test
  void rerunKeepsADiscardedTimerThatAnotherEventHasReplaced() {
    processWithoutOutput("order1", "other1");
    code = (event, output) -> addOutput("timer", event, output);
    runAction(BULK_ACTION_RERUN);
    runWorker();
    deployVersion(2, "order");
    code = (event, output) -> {};
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
    runWorker();

    assertThat(runAction(BulkAction.BULK_ACTION_RESTORE_TIMERS)).containsExactly("");
  }

  @Test
  void listsTheBacklogOfAnAddedTypeAsBehind() {
    failsEvent = event -> true;
    processEvents("order1", "renewal1");
    deployVersion(2, "order", "renewal");

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("behind");
  }

  @Test
  void rebuildIncludesAnOutcomeThatWasReplacedBeforeFeatureVersion4() {
    fixture.configure(next -> next.setFeatureVersion(3));
    fixture.clearStore();
    fixture.restart();
    addReceiver();
    fixture.permitsAvailable = false;
    processEvents("order1");
    runAction(BULK_ACTION_CANCEL);
    processWithoutOutput();
    runAction(BULK_ACTION_RERUN);
    runWorker();
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.LATEST));
    deliveredIds.clear();

    rebuildReceiver();

    assertThat(deliveredIds).singleElement().asString().startsWith("settled-");
  }

  private void declineSecondOrderWhileReceiverIsPaused(String... intermediateIds) {
    addReceiver();
    fixture.configure(next -> next.addPausedProcessorIds("receiver"));
    processWithoutOutput("order1");
    processWithoutOutput(intermediateIds);
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_DECLINED;
    processEvents("order2");
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;
    code =
        (event, output) -> {
          if (event.getId().equals("order1")
              || event.getData().toStringUtf8().contains("declined")) {
            output.addObligations(createObligation("charge"));
          }
        };
  }

  private void pauseMainProcessor() {
    fixture.configure(next -> next.addPausedProcessorIds("main"));
  }

  private void resumeMainProcessor() {
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    runWorker();
  }

  private static void addOutput(String kind, Event event, EventOutput.Builder output) {
    switch (kind) {
      case "event" -> emitEvents(output, 1);
      case "timer" -> output.addTimerChangesBuilder().setName("renew").setDueAtMs(FAR_FUTURE_MS);
      default -> recordCharge(event, output);
    }
  }

  private static void emitEvents(EventOutput.Builder output, int count) {
    IntStream.range(0, count).forEach(index -> output.addEmittedEventsBuilder().setType("note"));
  }

  private void addReceiver(String... types) {
    fixture.configure(
        next ->
            next.addProcessors(
                next.getProcessors(0).toBuilder()
                    .setId("receiver")
                    .clearEventTypes()
                    .addEventTypes(OUTCOME_TYPE)
                    .addAllEventTypes(List.of(types))));
  }

  private void rebuildReceiver() {
    fixture.configure(
        next -> next.setProcessors(1, next.getProcessors(1).toBuilder().setStateVersion(9)));
    runWorker();
  }

  private void processEvents(String... ids) {
    appendEvents(ids);
    runWorker();
  }

  private void processWithoutOutput(String... ids) {
    var previousCode = code;
    code = (event, output) -> {};
    processEvents(ids);
    code = previousCode;
  }
}
