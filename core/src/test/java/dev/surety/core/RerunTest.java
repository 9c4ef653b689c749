package dev.surety.core;

import static dev.surety.core.PartitionFixture.createObligation;
import static dev.surety.protocol.BulkAction.BULK_ACTION_CANCEL;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RegisterProcessors;
import dev.surety.protocol.StateEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reruns that meet other reruns, skips, supersede keys and a processor's own follow-ups. */
class RerunTest extends OperatorTestBase {
  @Test
  void secondRequestDuringARebuildLosesNoEvent() {
    appendWithoutOutput("a1", "a2", "a3");
    selector.setSinceMs(fixture.getWallMs());
    appendWithoutOutput("a4");
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
    selector.clearSinceMs();
    BulkRequest.Builder request = createBulkRequest(BULK_ACTION_RERUN).setLimit(2);

    sendPage(request);
    runWorker();
    sendPages(request);
    runWorker();

    assertThat(listCalledTargets()).containsExactlyInAnyOrder("a1", "a2", "a3", "a4");
  }

  @Test
  void interruptedRequestRunsItsEventsAndDropsNoneOfAnother() {
    appendWithoutOutput("a1");
    selector.setSinceMs(fixture.getWallMs());
    appendWithoutOutput("a2", "a3");
    BulkRequest.Builder narrow = createBulkRequest(BULK_ACTION_RERUN).setLimit(1);
    selector.clearSinceMs();

    sendPage(narrow);
    sendPage(createBulkRequest(BULK_ACTION_RERUN).setLimit(2));
    sendPages(narrow);
    runWorker();

    assertThat(listCalledTargets()).containsExactly("a1", "a2", "a3");
  }

  @Test
  void runsNoEventOfAnEndedRerun() {
    appendWithoutOutput("a1", "a2");
    long sinceMs = fixture.getWallMs();
    appendWithoutOutput("a3");
    runAction(BULK_ACTION_RERUN);
    deployVersion(1);
    runWorker();
    deployVersion(0);
    selector.setSinceMs(sinceMs);

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("a3");
  }

  @Test
  void eventStaysSkippedIfItsRerunEnds() {
    failsEvent = event -> true;
    appendEvents("a1");
    runWorker();
    skipEvent(0);
    runAction(BULK_ACTION_RERUN);

    deployVersion(1);
    runWorker();

    assertThat(getFailure().getFailureCount()).isZero();
    assertThat(listActions("skip_rerun")).hasSize(1);
  }

  @Test
  void eventThatIsSkippedDuringItsRerunCanRunAgain() {
    overrides = List.of("later_output");
    appendWithoutOutput("a1");
    long sinceMs = fixture.getWallMs();
    appendWithoutOutput("a2");
    failsEvent = event -> event.getId().equals("a1");
    runAction(BULK_ACTION_RERUN);
    runWorker();
    skipEvent(0);
    runWorker();
    failsEvent = event -> false;
    selector.setSinceMs(fixture.getWallMs());
    appendWithoutOutput("a3");
    runAction(BULK_ACTION_RERUN);
    runWorker();
    selector.clearSinceMs().setUntilMs(sinceMs);

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("a2", "a3", "a1");
  }

  @Test
  void withdrawsAnObligationThatAMuchLaterEventCancels() {
    appendWithoutOutput("placed1", "placed2");
    selector.setUntilMs(fixture.getWallMs());
    appendWithoutOutput(
        IntStream.range(0, 600).mapToObj(index -> "other" + index).toArray(String[]::new));
    appendWithoutOutput("cancelled1");
    code = RerunTest::processOrder;

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("", "");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("placed2");
    assertThat(fixture.getObligation(STREAM, 604).getSettled().getOutcome().getCause())
        .isEqualTo(Cause.CAUSE_CANCELLED);
  }

  @Test
  void withdrawsAnObligationThatTheBacklogCancels() {
    appendWithoutOutput("placed1", "placed2");
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    appendEvents(IntStream.range(0, 600).mapToObj(index -> "other" + index).toArray(String[]::new));
    appendEvents("cancelled1", "placed3");
    code = RerunTest::processOrder;
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("", "");

    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    runWorker();

    assertThat(listCalledTargets()).containsExactly("placed2", "placed3");
  }

  /** Each step interrupts the rerun after one more delivery, and the backlog fills several. */
  @ParameterizedTest
  @CsvSource({"request", "version", "stateVersion", "restart"})
  void backlogHasOneTurnAfterAnInterruptedKeyScan(String interruption) {
    overrides = List.of("later_output");
    for (int deliveryCount = 0; deliveryCount < 8; deliveryCount++) {
      fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY);
      fixture.workerResponds = false;
      appendWithoutOutput("placed1");
      fixture.configure(next -> next.addPausedProcessorIds("main"));
      appendEvents("placed2");
      appendEvents(
          IntStream.range(0, 600).mapToObj(index -> "other" + index).toArray(String[]::new));
      appendEvents("placed3");
      code = RerunTest::processOrder;
      runAction(BULK_ACTION_RERUN);
      fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
      for (int count = 0; count < deliveryCount && !fixture.deliveries.isEmpty(); count++) {
        answerDelivery();
      }

      switch (interruption) {
        case "request" -> runAction(BULK_ACTION_RERUN);
        case "version" -> deployVersion(1);
        case "stateVersion" ->
            fixture.configure(
                next ->
                    next.setProcessors(0, next.getProcessors(0).toBuilder().setStateVersion(7)));
        default -> fixture.restart();
      }
      runWorker();

      assertThat(listCalledTargets()).doesNotHaveDuplicates().contains("placed2", "placed3");
      assertThat(listCalledTargets().contains("placed1"))
          .isEqualTo(listActions("skip_rerun").isEmpty());
    }
  }

  @Test
  void keyScanPassesATypeOfARolledBackVersion() {
    deployVersion(2, "placed", "cancelled", "other");
    appendWithoutOutput("placed1", "placed2");
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    appendEvents("other1", "cancelled1");
    deployVersion(1, "placed", "cancelled");
    code = RerunTest::processOrder;
    runAction(BULK_ACTION_RERUN);

    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    runWorker();

    assertThat(listCalledTargets()).containsExactly("placed2");
    assertThat(getFailure().getEventOffset()).isEqualTo(2);
  }

  @Test
  void refusesATimerOfARolledBackVersion() {
    deployVersion(2, "invoice");
    code =
        (event, output) -> {
          if (event.getType().equals("invoice")) {
            recordCharge(event, output);
            output.addTimerChangesBuilder().setName("reminder").setDueAtMs(fixture.getWallMs());
          }
        };
    appendEvents("invoice1");
    runWorker();
    fixture.configure(
        next ->
            next.setProcessors(
                0, next.getProcessors(0).toBuilder().setVersion(1).addTimerNames("charge")));
    code = OperatorTestBase::recordCharge;

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("fulfilled", "undeclared_timer");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("invoice1");
  }

  @Test
  void higherVersionRebuildsOnceWhatRolledBackCodeHasRebuilt() {
    deployVersion(2, "usage");
    stateChanges =
        List.of(
            StateEntry.newBuilder()
                .setKey("fee")
                .setValueJson(ByteString.copyFromUtf8("1"))
                .build());
    appendWithoutOutput("usage1");
    stateChanges = List.of();
    deployVersion(1, "usage");
    runAction(BULK_ACTION_RERUN);
    runWorker();
    deployVersion(2, "usage");
    List<String> deliveredIds = new ArrayList<>();
    failsEvent = event -> !deliveredIds.add(event.getId());

    appendWithoutOutput("usage2");
    appendWithoutOutput("usage3");
    assertThat(deliveredIds).isEmpty();
    selector.setFailureReason(FailureReason.FAILURE_REASON_STATE_REBUILT);
    runAction(BulkAction.BULK_ACTION_RETRY);
    runWorker();

    assertThat(deliveredIds).containsExactly("usage1", "usage2", "usage3");
  }

  @Test
  void refusesAnEventWhoseTimerTheCodeReplacesByAnother() {
    overrides = List.of("later_output");
    code = (event, output) -> addIndirectOutput(event, output, /* emits= */ false);
    appendEvents("invoice1");
    runWorker();
    code =
        (event, output) -> {
          recordCharge(event, output);
          output.addTimerChangesBuilder().setName("reminder").setDueAtMs(1L << 40);
        };

    runAction(BULK_ACTION_RERUN);
    runWorker();

    assertThat(fixture.calls).isEmpty();
    assertThat(listActions("skip_rerun")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"before,refund", "paused,placed1", "delivered,placed1"})
  void rerunExcludesTheCompensationOfAnotherProcessor(String timing, String expectedTarget) {
    recordCompensatedObligation();
    deployVersion(1, "placed");
    fixture.configure(
        next ->
            next.addProcessors(
                next.getProcessors(0).toBuilder()
                    .setId("refunds")
                    .clearEventTypes()
                    .addEventTypes(OUTCOME_TYPE)));
    runWorker();
    if (timing.equals("paused")) {
      fixture.configure(next -> next.addPausedProcessorIds("refunds"));
    }
    runAction(BULK_ACTION_CANCEL);
    if (timing.equals("before")) {
      runWorker();
    }
    var delayedDeliveries = List.copyOf(fixture.deliveries);
    fixture.deliveries.clear();

    runAction(BULK_ACTION_RERUN);
    runWorker();
    fixture.deliveries.addAll(delayedDeliveries);
    runWorker();
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    runWorker();
    fixture.grantPermits();

    assertThat(listCalledTargets()).containsExactly(expectedTarget);
  }

  @Test
  void appliesNoOlderValueAfterTheNewerOneHasSettled() {
    overrides = List.of("later_output");
    appendWithoutOutput("limit1");
    code =
        (event, output) ->
            output.addObligations(createObligation(event.getId()).setSupersedeKey("k"));
    appendEvents("limit2");
    runWorker();

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("", "fulfilled");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("limit2");
  }

  @Test
  void skipOfTheLastEventDoesNotEndTheKeyScan() {
    appendWithoutOutput("placed1");
    selector.setUntilMs(fixture.getWallMs());
    appendWithoutOutput("other1");
    code = RerunTest::processOrder;
    failsEvent = event -> event.getId().equals("other1");
    runAction(BULK_ACTION_RERUN);
    runWorker();

    skipEvent(1);
    runWorker();

    assertThat(listCalledTargets()).containsExactly("placed1");
  }

  @Test
  void refusesAnEventWhoseRepinnedObligationTheProcessorCancelled() {
    fixture = new PartitionFixture(EffectTestBase.LOOKUP);
    fixture.workerResponds = false;
    fixture.stallsCall = call -> call.kind() != CallKind.CALL_KIND_SEND;
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    code = RerunTest::processOrder;
    appendEvents("placed1");
    selector.setUntilMs(fixture.getWallMs());
    runWorker();
    fixture.changeProvider(provider -> provider.putSettings("url", "other"));
    assertThat(fixture.operate(STREAM, OperatorRequest.newBuilder().setRepinOffset(1)).hasError())
        .isFalse();
    appendEvents("cancelled1");
    runWorker();
    fixture.stallsCall = call -> false;
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_ABSENT;
    fixture.finishStalledCalls();
    fixture.advanceTime(Duration.ofSeconds(40));

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("superseded");
  }

  @Test
  void showsThatARerunHasReplacedAnObligation() {
    recordCompensatedObligation();
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    runAction(BULK_ACTION_CANCEL);
    assertThat(fixture.getObligation("s", 1).getReplacedByRerun()).isFalse();

    runAction(BULK_ACTION_RERUN);
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    runWorker();

    assertThat(fixture.getObligation("s", 1).getReplacedByRerun()).isTrue();
  }

  @Test
  void processorDoesNotCompensateForAReplacedObligation() {
    recordCompensatedObligation();
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    runAction(BULK_ACTION_CANCEL);

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    runWorker();
    fixture.grantPermits();

    assertThat(listCalledTargets()).containsExactly("placed1");
  }

  @Test
  void refusesAnEventForWhichTheProcessorHasCompensated() {
    recordCompensatedObligation();
    runAction(BULK_ACTION_CANCEL);
    runWorker();

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("followed_up", "open");
    runWorker();
    fixture.grantPermits();

    assertThat(listCalledTargets()).containsExactly("refund");
  }

  @Test
  void runsEitherAnEventOrTheOutcomeOfItsObligation() {
    recordCompensatedObligation();
    var compensatingCode = code;
    code = (event, output) -> {};
    runAction(BULK_ACTION_CANCEL);
    runWorker();
    code = compensatingCode;

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("", "");
    runWorker();
    fixture.grantPermits();

    assertThat(listCalledTargets()).containsExactly("placed1");
    assertThat(listActions("skip_rerun"))
        .singleElement()
        .returns("replaced", each -> each.getComment());
  }

  @Test
  void waitsForAWorkerThatSupportsReruns() {
    appendWithoutOutput("a1");
    fixture.workerSupportsRerun = false;
    deployVersion(1);
    runAction(BULK_ACTION_RERUN);
    runWorker();
    assertThat(getFailure().getError()).contains("Upgrade the workers");

    fixture.workerSupportsRerun = true;
    deployVersion(1);
    runWorker();

    assertThat(listCalledTargets()).containsExactly("a1");
  }

  @Test
  void refusesAPageAfterAnotherVersionHasTakenOver() {
    appendWithoutOutput("a1", "a2");
    BulkRequest.Builder request = createBulkRequest(BULK_ACTION_RERUN).setLimit(1);
    sendPage(request);

    deployVersion(1);

    assertThat(fixture.send(PartitionRequest.newBuilder().setBulk(request)).getError().getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({"true,false", "false,false", "true,true", "false,true"})
  void recordsObligationsOnlyIfTheCodeKeepsTheFirstRunsEventOrTimer(boolean emits, boolean keeps) {
    overrides = List.of("later_output");
    deployVersion(1, "invoice", "requested");
    code = (event, output) -> addIndirectOutput(event, output, emits);
    appendEvents("invoice1");
    runWorker();
    deployVersion(2, "invoice");
    code =
        (event, output) -> {
          recordCharge(event, output);
          if (keeps) {
            addIndirectOutput(event, output, emits);
          }
        };

    runAction(BULK_ACTION_RERUN);
    runWorker();

    assertThat(fixture.calls).hasSize(keeps ? 1 : 0);
    assertThat(listActions("skip_rerun")).hasSize(keeps ? 0 : 1);
  }

  @Test
  void refusesAnEventWhoseCompensationPredatesFeatureVersion2() {
    assertRerunAfterUpgradeHasNoEffect(/* compensates= */ true);
  }

  @Test
  void refusesAnEventWhoseTimerPredatesFeatureVersion2() {
    assertRerunAfterUpgradeHasNoEffect(/* compensates= */ false);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void refusesOnlyEventsBeforeAnUnmarkedEventOrFiredTimer(boolean emits) {
    startAtFirstFeatureVersion();
    deployVersion(1, "invoice", "requested", "other");
    code =
        (event, output) -> {
          if (emits) {
            addIndirectOutput(event, output, /* emits= */ true);
          } else if (event.getType().equals("invoice")) {
            output.addTimerChangesBuilder().setName("charge").setDueAtMs(fixture.getWallMs());
          }
        };
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    appendEvents("invoice1");
    appendEvents(
        IntStream.range(0, 5000).mapToObj(index -> "ignored" + index).toArray(String[]::new));
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    runWorker();
    appendWithoutOutput("invoice2");
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));
    deployVersion(2, "invoice");
    code =
        (event, output) -> {
          if (event.getType().equals("invoice")) {
            recordCharge(event, output);
          }
        };

    assertThat(runAction(BULK_ACTION_RERUN)).startsWith("predates_upgrade").endsWith("");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("invoice2");
  }

  @Test
  void runsAnEventWhoseOutcomeHadNoFollowUpBeforeFeatureVersion2() {
    startAtFirstFeatureVersion();
    recordCompensatedObligation();
    code = (event, output) -> {};
    runAction(BULK_ACTION_CANCEL);
    runWorker();
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("", "");
  }

  @Test
  void refusesAnEventWhoseRerunWasFollowedUpBeforeFeatureVersion2() {
    startAtFirstFeatureVersion();
    deployVersion(1, "placed", OUTCOME_TYPE);
    fixture.permitsAvailable = false;
    appendWithoutOutput("placed1");
    code = RerunTest::compensateCharge;
    runAction(BULK_ACTION_RERUN);
    runWorker();
    runAction(BULK_ACTION_CANCEL);
    runWorker();
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));
    deployVersion(2, "placed");

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("followed_up");
  }

  @Test
  void refusesAnEventWhoseOutcomeARerunFollowedUpBeforeFeatureVersion2() {
    startAtFirstFeatureVersion();
    recordCompensatedObligation();
    code = (event, output) -> {};
    runAction(BULK_ACTION_CANCEL);
    runWorker();
    code = RerunTest::compensateCharge;
    deployVersion(2, OUTCOME_TYPE);
    runAction(BULK_ACTION_RERUN);
    runWorker();
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));
    deployVersion(3, "placed");

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("followed_up");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 40})
  void refusesAnEventForWhoseOutcomeAnotherProcessorSetATimerBeforeFeatureVersion2(long delayMs) {
    startAtFirstFeatureVersion();
    recordCompensatedObligation();
    deployVersion(1, "placed");
    fixture.configure(
        next ->
            next.addProcessors(
                next.getProcessors(0).toBuilder()
                    .setId("refunds")
                    .clearEventTypes()
                    .addEventTypes(OUTCOME_TYPE)));
    code =
        (event, output) -> {
          if (event.getType().equals(OUTCOME_TYPE)) {
            output
                .addTimerChangesBuilder()
                .setName("refund")
                .setDueAtMs(fixture.getWallMs() + delayMs);
          }
        };
    runAction(BULK_ACTION_CANCEL);
    runWorker();
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("predates_upgrade");
  }

  @Test
  void refusesAnOutcomeThatWasReplacedBeforeFeatureVersion2() {
    startAtFirstFeatureVersion();
    recordCompensatedObligation();
    var compensatingCode = code;
    code = (event, output) -> {};
    runAction(BULK_ACTION_CANCEL);
    runWorker();
    code =
        (event, output) -> {
          if (event.getType().equals("placed")) {
            recordCharge(event, output);
          }
        };
    deployVersion(2, "placed");
    runAction(BULK_ACTION_RERUN);
    runWorker();
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));
    code = compensatingCode;
    deployVersion(3, "placed", OUTCOME_TYPE);

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("open", "replaced");
  }

  @Test
  void omitsAPendingOutcomeThatWasReplacedBeforeFeatureVersion2() {
    startAtFirstFeatureVersion();
    recordCompensatedObligation();
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    runAction(BULK_ACTION_CANCEL);
    runAction(BULK_ACTION_RERUN);
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    answerDelivery();
    fixture.deliveries.clear();

    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));
    runWorker();
    fixture.grantPermits();

    assertThat(listCalledTargets()).containsExactly("placed1");
  }

  @ParameterizedTest
  @CsvSource({"2, newer_timer", "1, ''"})
  void attributesAnUnmarkedTimerToTheVersionAtTheUpgrade(int version, String expectedRefusal) {
    startAtFirstFeatureVersion();
    deployVersion(version, "invoice");
    code =
        (event, output) -> {
          if (event.getType().equals("invoice")) {
            output.addTimerChangesBuilder().setName("reminder").setDueAtMs(fixture.getWallMs());
          }
        };
    appendEvents("invoice1");
    runWorker();
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));
    deployVersion(3, "invoice");
    deployVersion(1, "invoice");

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("predates_upgrade", expectedRefusal);
  }

  @Test
  void rolledBackCodeIsParkedAtATimerThatWasPendingAtTheUpgrade() {
    startAtFirstFeatureVersion();
    deployVersion(2, "invoice");
    code =
        (event, output) ->
            output
                .addTimerChangesBuilder()
                .setName("reminder")
                .setDueAtMs(fixture.getWallMs() + 60_000);
    appendEvents("invoice1");
    runWorker();
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));
    deployVersion(1, "invoice");

    fixture.advanceTime(Duration.ofMinutes(1));

    assertThat(fixture.deliveries).isEmpty();
    assertThat(getFailure().getError()).contains("Another build has set the timer \"reminder\"");
  }

  @Test
  void parksAtATypeOfARollbackThatThePartitionHasMissed() {
    deployVersion(1, "invoice");
    ClusterMetadata metadata =
        ClusterMetadata.newBuilder()
            .setVersion(fixture.partition.getConfiguration().getVersion())
            .setConfiguration(fixture.partition.getConfiguration())
            .build();
    ProcessorDefinition older = metadata.getConfiguration().getProcessors(0);
    ProcessorDefinition newer = older.toBuilder().setVersion(2).addEventTypes("refund").build();
    for (var registration :
        List.of(
            RegisterProcessors.newBuilder().addProcessors(newer),
            RegisterProcessors.newBuilder().addProcessors(older).addRolledBack(newer))) {
      var command =
          MetadataCommand.newBuilder()
              .setFeatureVersion(FeatureVersions.SECOND)
              .setRegisterProcessors(registration);
      metadata = MetadataRules.applyCommand(metadata, command.build()).getMetadata();
    }
    assertThat(metadata.getConfiguration().getProcessorsList()).containsExactly(older);
    fixture.partition.offerConfiguration(metadata.getConfiguration());
    fixture.runUntilIdle();

    appendEvents("invoice1", "refund1");
    runWorker();

    assertThat(getFailure().getParked()).isTrue();
    assertThat(getFailure().getError()).contains("Only a higher version");
  }

  private void startAtFirstFeatureVersion() {
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND - 1));
    fixture.clearStore();
    fixture.restart();
  }

  private void assertRerunAfterUpgradeHasNoEffect(boolean compensates) {
    startAtFirstFeatureVersion();
    if (compensates) {
      recordCompensatedObligation();
      runAction(BULK_ACTION_CANCEL);
    } else {
      code = (event, output) -> addIndirectOutput(event, output, /* emits= */ false);
      appendEvents("placed1");
    }
    runWorker();
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));
    code = RerunTest::processOrder;

    runAction(BULK_ACTION_RERUN);
    runWorker();
    fixture.grantPermits();

    assertThat(listCalledTargets()).doesNotContain("placed1");
  }

  private void addIndirectOutput(Event event, EventOutput.Builder output, boolean emits) {
    if (!emits) {
      output.addTimerChangesBuilder().setName("charge").setDueAtMs(1L << 40);
    } else if (event.getType().equals("invoice")) {
      output.addEmittedEventsBuilder().setType("requested");
    }
  }

  private void recordCompensatedObligation() {
    deployVersion(1, "placed", OUTCOME_TYPE);
    fixture.permitsAvailable = false;
    code = RerunTest::compensateCharge;
    appendEvents("placed1");
    runWorker();
  }

  private static void compensateCharge(Event event, EventOutput.Builder output) {
    if (event.getType().equals("placed")) {
      recordCharge(event, output);
    } else if (event.getData().toStringUtf8().contains("expired")) {
      output.addObligations(createObligation("refund"));
    }
  }

  private static void processOrder(Event event, EventOutput.Builder output) {
    String key = event.getId().replaceAll("[a-z]", "");
    if (event.getType().equals("placed")) {
      output.addObligations(createObligation(event.getId()).setSupersedeKey(key));
    } else if (event.getType().equals("cancelled")) {
      output.addCancelledSupersedeKeys(key);
    }
  }

  private void appendWithoutOutput(String... ids) {
    var correctCode = code;
    code = (event, output) -> {};
    appendEvents(ids);
    runWorker();
    code = correctCode;
  }
}
