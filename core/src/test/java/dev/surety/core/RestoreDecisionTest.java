package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createObligation;
import static dev.surety.protocol.BulkAction.BULK_ACTION_CANCEL;
import static dev.surety.protocol.BulkAction.BULK_ACTION_CONFIRM_TIMERS;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RESOLVE;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RESUBMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.ProviderCall;
import dev.surety.core.record.RecordEvents;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.ListObligationsRequest;
import dev.surety.protocol.ObligationFilter;
import dev.surety.protocol.OperatorAction;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerChange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An operator's findings, resubmits, reruns and confirmations after a recovery that lost history.
 */
class RestoreDecisionTest extends RestoreTestBase {
  private static final String NOTE_TYPE = "surety.obligation.note";

  @Test
  void withheldObligationIsResubmittedOnlyAfterADenialAndKeepsItsKey() {
    withholdEvents("order1");
    assertResubmitRequiresDenial(FIRST);

    denyObligation(FIRST);
    resubmitObligation(FIRST);

    assertThat(listSentKeys())
        .containsExactly(getObligation(FIRST).getRecorded().getIdempotencyKey());
    assertThat(listCauses()).containsExactly(Cause.CAUSE_OUTCOME_UNKNOWN, Cause.CAUSE_NONE);
    List<StreamRecord> records = listRecords();
    assertThat(
            IntStream.range(0, records.size())
                .mapToObj(offset -> RecordEvents.getId(STREAM, offset, records.get(offset))))
        .doesNotHaveDuplicates();
    assertThat(getCounts().getWithheldCount() + getCounts().getDeniedCount()).isZero();
  }

  @Test
  void copyOfACopyGetsAnotherKeyAtAProviderThatReplaysARejection() {
    withholdEvents("order1");
    String key = getObligation(FIRST).getRecorded().getIdempotencyKey();
    fixture.provider =
        call ->
            call.obligation().getIdempotencyKey().equals(key)
                ? EvidenceKind.EVIDENCE_KIND_INVALID
                : answerCall(call);
    denyObligation(FIRST);

    resubmitObligation(resubmitObligation(FIRST).getObligation().getOffset());

    assertThat(listCauses())
        .containsExactly(Cause.CAUSE_OUTCOME_UNKNOWN, Cause.CAUSE_INVALID, Cause.CAUSE_NONE);
  }

  /** The copy's first request gets no reply, and the lookup finds the decline of a lost one. */
  @Test
  void declineOfALostRequestDoesNotSettleTheCopy() {
    startHistory(LOOKUP_ONLY);
    withholdEvents("order1");
    denyObligation(FIRST);
    fixture.provider =
        call ->
            call.kind() == CallKind.CALL_KIND_LOOKUP
                ? EvidenceKind.EVIDENCE_KIND_DECLINED
                : fixture.calls.size() == 1 ? EvidenceKind.EVIDENCE_KIND_UNKNOWN : answerCall(call);

    resubmitObligation(FIRST);
    resumeProvider();

    assertThat(listCauses()).containsExactly(Cause.CAUSE_OUTCOME_UNKNOWN, Cause.CAUSE_NONE);
  }

  /** The first send times out. It arrives after the key of the lost decline has been pruned. */
  @Test
  void replayedDeclineDoesNotSettleACopyWithAnotherOpenAttempt() {
    startHistory(KEYS_ONLY.toBuilder().setLookupLagMs(0).build());
    withholdEvents("order1");
    denyObligation(FIRST);
    Deque<EvidenceKind> sendReplies =
        new ArrayDeque<>(
            List.of(EvidenceKind.EVIDENCE_KIND_UNKNOWN, EvidenceKind.EVIDENCE_KIND_DECLINED));
    fixture.provider =
        call ->
            call.kind() == CallKind.CALL_KIND_SEND
                ? sendReplies.removeFirst()
                : sendReplies.isEmpty()
                    ? EvidenceKind.EVIDENCE_KIND_APPLIED
                    : EvidenceKind.EVIDENCE_KIND_DECLINED;

    resubmitObligation(FIRST);
    resumeProvider();
    fixture.advanceTime(Duration.ofMinutes(5));

    assertThat(sendReplies).isEmpty();
    assertThat(listCauses()).containsExactly(Cause.CAUSE_OUTCOME_UNKNOWN, Cause.CAUSE_NONE);
  }

  @Test
  void declineOfItsOnlyAttemptSettlesTheCopy() {
    startHistory(KEYS_ONLY);
    withholdEvents("order1");
    denyObligation(FIRST);
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_DECLINED;

    resubmitObligation(FIRST);
    resumeProvider();

    assertThat(listCauses()).containsExactly(Cause.CAUSE_OUTCOME_UNKNOWN, Cause.CAUSE_DECLINED);
  }

  /** Each send replays an error, and the decline can be that of the original's lost request. */
  @Test
  void copyWithACachedErrorAndADeclineEndsAsOutcomeUnknown() {
    startHistory(KEYS_ONLY.toBuilder().setLookupLagMs(0).setCachesErrors(true).build());
    withholdEvents("order1");
    denyObligation(FIRST);
    fixture.provider =
        call ->
            call.kind() == CallKind.CALL_KIND_LOOKUP
                ? EvidenceKind.EVIDENCE_KIND_DECLINED
                : EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    fixture.calls.clear();

    resubmitObligation(FIRST);
    resumeProvider();
    fixture.advanceTime(Duration.ofMinutes(5));

    assertThat(fixture.calls)
        .map(ProviderCall::kind)
        .containsSubsequence(CallKind.CALL_KIND_SEND, CallKind.CALL_KIND_LOOKUP);
    assertThat(listCauses())
        .containsExactly(Cause.CAUSE_OUTCOME_UNKNOWN, Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  /** A deposed leader's lookup of the original reaches the provider late. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateLookupCorrectsADenialOnlyBeforeTheCopyIsSent(boolean isCopySent) {
    withholdEvents("order1");
    denyObligation(FIRST);
    fixture.permitsAvailable = isCopySent;
    resubmitObligation(FIRST);
    var applied =
        Evidence.newBuilder()
            .setCallKind(CallKind.CALL_KIND_LOOKUP)
            .setKind(EvidenceKind.EVIDENCE_KIND_APPLIED);

    fixture.send(
        PartitionRequest.newBuilder()
            .setStream(STREAM)
            .setLateEvidence(RecordEvidence.newBuilder().setOffset(FIRST).setEvidence(applied)));

    assertThat(getObligation(FIRST).getNotesCount()).isEqualTo(isCopySent ? 1 : 2);
    assertThat(listCauses().getLast())
        .isEqualTo(isCopySent ? Cause.CAUSE_NONE : Cause.CAUSE_CANCELLED);
  }

  @Test
  void denialOfAnOpenObligationCounts() {
    startHistory(KEYS_AND_LOOKUP);
    processEvents("order1");
    recordRestore();
    fixture.advanceTime(Duration.ofSeconds(30));
    denyObligation(FIRST);

    assertThat(runAction(BULK_ACTION_RESUBMIT)).containsExactly("");
    resumeProvider();

    assertThat(listSentTargets()).containsExactly("order1");
  }

  @Test
  void denialWaitsUntilALostRequestHasLapsed() {
    startHistory(LOOKUP_ONLY.toBuilder().setRequestLifetimeMs(30_000).build());
    withholdEvents("order1");

    assertThat(resolveObligation(FIRST, DENIAL).getError().getMessage())
        .contains("Try again in 14 s");
    assertThat(resolveSelection(DENIAL)).containsExactly("too_early");
    fixture.advanceTime(Duration.ofSeconds(14));

    assertThat(resolveSelection(DENIAL)).containsExactly("");
  }

  @Test
  void resubmitOfAnExpiredObligationDoesNotRepeatTheEffectOfALostRerun() {
    recordCancelledObligation();
    runAction(BULK_ACTION_RERUN);
    resumeProvider();

    startHistory(KEYS_ONLY);
    recordCancelledObligation();
    recordRestore();

    assertResubmitRequiresDenial(FIRST);
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("predates_restore");
    resumeProvider();
    assertThat(appliedSends).hasSize(1);
  }

  @Test
  void deniedObligationOfTheBackupGetsTheKeyOfItsLostCopy() {
    recordCancelledObligation();
    resubmitObligation(FIRST);
    resumeProvider();

    startHistory(KEYS_ONLY);
    recordCancelledObligation();
    recordRestore();
    denyObligation(FIRST);
    resubmitObligation(FIRST);
    resumeProvider();

    assertThat(listSentKeys()).hasSize(2).containsOnly(listSentKeys().getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rerunFollowsADenial(boolean isWithheld) {
    if (isWithheld) {
      withholdEvents("order1");
    } else {
      recordCancelledObligation();
      recordRestore();
    }
    deployVersion(2);
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("predates_restore");

    denyObligation(FIRST);
    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("");
    resumeProvider();

    assertThat(listSentTargets()).containsExactly("order1");
    assertThat(resubmitObligation(FIRST).hasError()).isTrue();
  }

  /** Two outcomes separate the event's obligations: a superseded one, and a withheld one. */
  @Test
  void rerunFindsEveryObligationOfAWithheldEvent() {
    code =
        (event, output) -> {
          if (event.getType().equals("order")) {
            output.addEmittedEventsBuilder().setType("invoice");
            return;
          }
          output.addObligations(PartitionFixture.createObligation("status").setSupersedeKey("k"));
          if (event.getType().equals("invoice")) {
            output.addObligations(PartitionFixture.createObligation("charge"));
          }
        };
    appendEvents("order1");
    recordRestore();
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    appendEvents("change1");
    fixture.deliveries.clear();
    fixture.configure(next -> next.clearPausedProcessorIds());
    runWorker();
    List<Long> offsets = listOffsets(ObligationFilter.OBLIGATION_FILTER_WITHHELD);
    assertThat(offsets.getLast() - offsets.getFirst()).isEqualTo(3);
    denyObligation(offsets.getFirst());
    resolveObligation(offsets.getLast(), FULFILMENT);
    overrides = List.of("later_output");

    assertThat(runAction(BULK_ACTION_RERUN)).doesNotContain("");
  }

  @Test
  void rerunUnlistsTheDeniedObligationThatItReplaces() {
    withholdEvents("order1");
    deployVersion(2);
    denyObligation(FIRST);

    runAction(BULK_ACTION_RERUN);
    resumeProvider();

    assertThat(listOffsets(ObligationFilter.OBLIGATION_FILTER_DENIED)).isEmpty();
    assertThat(getCounts().getDeniedCount()).isZero();
    assertThat(getObligation(FIRST).getNeedsAttention()).isFalse();
    assertThat(dismissObligation(FIRST).hasError()).isTrue();
  }

  /** The operator checked the provider before the copy was sent, and the denial arrives late. */
  @ParameterizedTest
  @CsvSource({"open, false", "fulfilled, false", "cancelled, true"})
  void deniesAReplacedObligationOnlyIfTheCopyOfItsRerunHadNoEffect(
      String copyState, boolean isAccepted) {
    recordCancelledObligation();
    deployVersion(2);
    runAction(BULK_ACTION_RERUN);
    runWorker();
    long rerunOffset = listOffsets(ObligationFilter.OBLIGATION_FILTER_OPEN).getFirst();
    runAction(BULK_ACTION_CANCEL);
    recordRestore();
    denyObligation(rerunOffset);
    long copyOffset = resubmitObligation(rerunOffset).getObligation().getOffset();
    if (copyState.equals("fulfilled")) {
      resumeProvider();
    } else if (copyState.equals("cancelled")) {
      runAction(BULK_ACTION_CANCEL);
    }

    String error = resolveObligation(FIRST, DENIAL).getError().getMessage();

    assertThat(getObligation(FIRST).getNotesCount()).isEqualTo(isAccepted ? 1 : 0);
    assertThat(error.contains("by the one at offset " + copyOffset)).isEqualTo(!isAccepted);
  }

  @Test
  void eventWithoutAnObligationToDenyIsNotRerun() {
    code = (event, output) -> {};
    withholdEvents("order1");

    assertThat(runAction(BULK_ACTION_RERUN)).containsExactly("predates_restore");
  }

  /** The second history denied and resubmitted it, and a second restore has lost that. */
  @Test
  void resubmitOfAnUnknownOutcomeDoesNotRepeatACopyThatASecondRestoreLost() {
    recordUnknownOutcome();
    recordRestore();
    denyObligation(FIRST);
    resubmitObligation(FIRST);
    resumeProvider();

    startHistory(KEYS_ONLY);
    recordUnknownOutcome();
    recordRestore();

    assertResubmitRequiresDenial(FIRST);
    resumeProvider();
    assertThat(appliedSends).hasSize(1);
  }

  /** With one key for both, a provider would answer the second step with the first one's reply. */
  @Test
  void followUpsOfDifferentFindingsInTwoRestoresOfOneBackupHaveDifferentKeys() {
    List<String> keys = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      startHistory(KEYS_ONLY);
      deployVersion(1, "order", NOTE_TYPE);
      code = (event, output) -> output.addObligations(createObligation("step"));
      withholdEvents("order1", "order2");
      resolveObligation(
          listOffsets(ObligationFilter.OBLIGATION_FILTER_WITHHELD).get(index), FULFILMENT);
      runWorker();
      long offset = listOffsets(ObligationFilter.OBLIGATION_FILTER_WITHHELD).get(1);
      keys.add(getObligation(offset).getRecorded().getIdempotencyKey());
    }

    assertThat(keys).doesNotHaveDuplicates();
  }

  @Test
  void secondRestoreVoidsADenial() {
    withholdEvents("order1");
    denyObligation(FIRST);
    assertThat(listOffsets(ObligationFilter.OBLIGATION_FILTER_DENIED)).containsExactly(FIRST);

    recordRestore();

    assertResubmitRequiresDenial(FIRST);
    assertThat(runAction(BULK_ACTION_RESUBMIT)).containsExactly("predates_restore");
    assertThat(listOffsets(ObligationFilter.OBLIGATION_FILTER_WITHHELD)).containsExactly(FIRST);
    assertThat(getCounts().getWithheldCount()).isOne();
    assertThat(resolveSelection(DENIAL)).containsExactly("");
    assertThat(runAction(BULK_ACTION_RESUBMIT)).containsExactly("");
    assertThat(getCounts().getWithheldCount() + getCounts().getDeniedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dismissalEndsTheWaitOfADeniedObligation(boolean isRestoredAgain) {
    withholdEvents("order1");
    denyObligation(FIRST);
    if (isRestoredAgain) {
      recordRestore();
    }

    fixture.operate(STREAM, OperatorRequest.newBuilder().setDismissOffset(FIRST));

    assertThat(getCounts().getWithheldCount() + getCounts().getDeniedCount()).isZero();
    assertThat(runAction(BULK_ACTION_RESUBMIT)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void unknownOutcomeFromBeforeTheUpgradeIsResubmittedOnlyAfterItAndADenial(int restoreCount) {
    restartAtFeatureVersion(FeatureVersions.SECOND);
    recordUnknownOutcome();
    for (int count = 0; count < restoreCount; count++) {
      recordRestore();
    }
    assertThat(resubmitObligation(FIRST).getError().getMessage()).contains("feature version 3");

    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.LATEST));
    assertResubmitRequiresDenial(FIRST);
    denyObligation(FIRST);
    resubmitObligation(FIRST);
    resumeProvider();

    assertThat(appliedSends).hasSize(1);
  }

  @Test
  void bulkStepsSendWhatHasNoOtherFindingOnceAndInOrder() {
    code = (event, output) -> output.addObligations(createObligation("t").setTag(event.getId()));
    withholdEvents("order1", "order2", "order3", "order4", "order5");
    List<Long> offsets = listOffsets(ObligationFilter.OBLIGATION_FILTER_WITHHELD);
    resolveObligation(offsets.get(1), FULFILMENT);
    dismissObligation(offsets.get(2));
    BulkRequest.Builder denial =
        createBulkRequest(BULK_ACTION_RESOLVE).setFinding(DENIAL).setLimit(1);

    assertThat(sendPages(denial.setDryRun(true))).containsExactly("", "", "");
    assertThat(getCounts().getWithheldCount()).isEqualTo(3);
    assertThat(sendPages(denial.setDryRun(false))).containsExactly("", "", "");
    assertThat(sendPages(denial)).isEmpty();
    assertThat(sendPages(createBulkRequest(BULK_ACTION_RESUBMIT).setDryRun(true))).hasSize(3);
    assertThat(getCounts().getDeniedCount()).isEqualTo(3);
    assertThat(
            sendPages(
                createBulkRequest(BULK_ACTION_RESUBMIT).setLimit(2).setIncludesOvertaken(true)))
        .hasSize(3);
    assertThat(runAction(BULK_ACTION_RESUBMIT)).isEmpty();

    assertThat(appliedSends)
        .extracting(call -> call.obligation().getRequest().getTag())
        .containsExactly("order1", "order4", "order5");
    assertThat(getCounts().getOutcomeUnknownCount()).isZero();
  }

  @Test
  void bulkStepsSelectByProviderStreamAndTime() {
    processEvents("order1");
    long secondTimeMs = fixture.getWallMs();
    processEvents("order2");
    withholdEvents();

    selector.setProvider("other");
    assertThat(resolveSelection(DENIAL)).isEmpty();
    selector.setProvider(PartitionFixture.PROVIDER).setStreamPrefix("other");
    assertThat(resolveSelection(DENIAL)).isEmpty();
    selector.setStreamPrefix(STREAM).setUntilMs(secondTimeMs);
    assertThat(resolveSelection(FULFILMENT)).hasSize(1);
    selector.clearUntilMs();
    resolveSelection(DENIAL);
    runAction(BULK_ACTION_RESUBMIT);

    assertThat(listSentTargets()).containsExactly("order2");
  }

  @Test
  void bulkDenialLeavesOutAnUnknownOutcomeThatWasSent() {
    recordUnknownOutcome();
    recordRestore();

    assertThat(resolveSelection(DENIAL)).isEmpty();
  }

  /** Reminders share a supersede key, which a payment cancels. */
  @ParameterizedTest
  @CsvSource({
    "remind2, false, 'withdrawn,'",
    "remind2, true, withdrawn",
    "pay1, false, withdrawn",
    "pay1, true, withdrawn"
  })
  void bulkResubmitRevivesNothingThatALaterEventWithdrew(
      String laterId, boolean isNew, String expectedRefusals) {
    code =
        (event, output) -> {
          if (event.getType().equals("pay")) {
            output.addCancelledSupersedeKeys("reminder");
          } else {
            output.addObligations(createObligation(event.getId()).setSupersedeKey("reminder"));
          }
        };
    if (isNew) {
      withholdEvents("remind1");
      processEvents(laterId);
    } else {
      withholdEvents("remind1", laterId);
    }
    resolveSelection(DENIAL);

    assertThat(String.join(",", runAction(BULK_ACTION_RESUBMIT))).isEqualTo(expectedRefusals);
    assertThat(listSentTargets()).doesNotContain("remind1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void processorDoesNotCompensateForWorkThatIsResubmitted(boolean isOpen) {
    startHistory(KEYS_AND_LOOKUP);
    deployCompensatingCode();
    if (isOpen) {
      processEvents("order1");
      recordRestore();
      fixture.advanceTime(Duration.ofSeconds(30));
      denyObligation(FIRST);
    } else {
      withholdEvents("order1");
    }

    repeatBulkSteps();

    assertThat(listSentTargets()).containsExactly("sandbox");
    assertThat(getCounts().getWithheldCount() + getCounts().getDeniedCount()).isZero();
    assertThat(getCounts().getOutcomeUnknownCount()).isZero();
  }

  @Test
  void dismissalOfADeniedObligationUnlistsItAndLetsTheProcessorCompensateOnce() {
    deployCompensatingCode();
    withholdEvents("order1");
    denyObligation(FIRST);
    assertThat(getObligation(FIRST).getNeedsAttention()).isTrue();

    assertThat(dismissObligation(FIRST).hasError()).isFalse();
    assertThat(dismissObligation(FIRST).hasError()).isTrue();
    repeatBulkSteps();

    assertThat(listSentTargets()).containsExactly("refund");
    assertThat(getCounts().getWithheldCount() + getCounts().getDeniedCount()).isZero();
  }

  @Test
  void dismissalAfterASecondRestoreDoesNotReportTheVoidDenial() {
    deployCompensatingCode();
    withholdEvents("order1");
    denyObligation(FIRST);
    recordRestore();

    assertThat(dismissObligation(FIRST).hasError()).isFalse();
    repeatBulkSteps();

    assertThat(appliedSends).isEmpty();
    assertThat(getCounts().getWithheldCount() + getCounts().getDeniedCount()).isZero();
  }

  @Test
  void operatorCorrectsAWrongDenialBeforeTheResubmit() {
    withholdEvents("order1");
    denyObligation(FIRST);

    assertThat(resolveObligation(FIRST, DENIAL).hasError()).isTrue();
    assertThat(resolveObligation(FIRST, FULFILMENT).hasError()).isFalse();

    assertThat(runAction(BULK_ACTION_RESUBMIT)).isEmpty();
    assertThat(getCounts().getDeniedCount()).isZero();
  }

  /** The lost history has done the next step too, which the first finding makes known. */
  @Test
  void bulkDenialLeavesOutWorkThatWasWithheldAfterTheListing() {
    deployVersion(1, "order", NOTE_TYPE);
    code =
        (event, output) -> {
          if (event.getType().equals("order")
              || event.getData().toStringUtf8().contains("fulfilled")) {
            output.addObligations(createObligation("step"));
          }
        };
    withholdEvents("order1", "order2");
    long listedAtMs = fixture.getWallMs();
    resolveObligation(listOffsets(ObligationFilter.OBLIGATION_FILTER_WITHHELD).get(0), FULFILMENT);
    runWorker();

    assertThat(
            sendPages(
                createBulkRequest(BULK_ACTION_RESOLVE)
                    .setFinding(DENIAL)
                    .setListedAtMs(listedAtMs)))
        .containsExactly("", "not_listed");
    assertThat(runAction(BULK_ACTION_RESUBMIT)).containsExactly("", "predates_restore");
  }

  @Test
  void onlyASingleResubmitSendsAnOverdueObligation() {
    code = (event, output) -> output.addObligations(createObligation("t").setTtlMs(5_000));
    withholdEvents("order1");
    resolveSelection(DENIAL);

    assertThat(runAction(BULK_ACTION_RESUBMIT)).containsExactly("overdue");
    assertThat(appliedSends).isEmpty();
    resubmitObligation(FIRST);

    assertThat(appliedSends).hasSize(1);
  }

  @Test
  void eachReactionInAChainOfOutcomesNeedsItsOwnDenial() {
    deployVersion(1, "order", OUTCOME_TYPE);
    code =
        (event, output) -> {
          boolean isFulfilled = event.getData().toStringUtf8().contains("fulfilled");
          if (event.getType().equals("order") || (isFulfilled && appliedSends.size() < 3)) {
            output.addObligations(createObligation("step"));
          }
        };
    withholdEvents("order1");

    resolveSelection(DENIAL);
    runAction(BULK_ACTION_RESUBMIT);
    runWorker();
    assertThat(listSentKeys()).hasSize(1);

    repeatBulkSteps();

    assertThat(listSentKeys()).hasSize(3).doesNotHaveDuplicates();
  }

  /** The lost history got the same decline, and has sent the refund under another key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reactionToTheDeclineOfACopyOrRerunIsWithheld(boolean isRerun) {
    deployVersion(1, "order", OUTCOME_TYPE);
    code =
        (event, output) -> {
          if (event.getType().equals("order")) {
            output.addObligations(createObligation("shipment"));
          } else if (event.getData().toStringUtf8().contains("declined")) {
            output.addObligations(createObligation("refund"));
          }
        };
    withholdEvents("order1");
    fixture.provider =
        call ->
            call.obligation().getRequest().getTarget().equals("shipment")
                ? EvidenceKind.EVIDENCE_KIND_DECLINED
                : answerCall(call);

    denyObligation(FIRST);
    if (isRerun) {
      deployVersion(2, "order", OUTCOME_TYPE);
    }
    assertThat(runAction(isRerun ? BULK_ACTION_RERUN : BULK_ACTION_RESUBMIT)).contains("");
    resumeProvider();

    assertThat(listCauses()).contains(Cause.CAUSE_DECLINED);
    assertThat(appliedSends).isEmpty();
    assertThat(getCounts().getWithheldCount()).isOne();
  }

  @Test
  void bulkResubmitOmitsWorkBehindAnOpenObligationOfItsLane() {
    startHistory(KEYS_AND_LOOKUP);
    recordInOneLane();
    processEvents("order1");
    appendEvents("order2");
    recordRestore();
    runWorker();
    fixture.advanceTime(Duration.ofSeconds(30));
    assertThat(resolveSelection(DENIAL)).containsExactly("");

    assertThat(runAction(BULK_ACTION_RESUBMIT)).containsExactly("behind_earlier");
    resumeProvider();
    assertThat(runAction(BULK_ACTION_RESUBMIT))
        .containsExactly("predates_restore", "behind_earlier");
    repeatBulkSteps();

    assertThat(appliedSends)
        .map(call -> call.obligation().getRequest().getTag())
        .containsExactly("order1", "order2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void bulkResubmitOmitsOnlyTheLaneOfAnUndecidedObligation(int pageSize) {
    code =
        (event, output) ->
            output.addObligations(createObligation(event.getId().equals("order3") ? "b" : "a"));
    withholdEvents("order1", "order2", "order3");
    List<Long> offsets = listOffsets(ObligationFilter.OBLIGATION_FILTER_WITHHELD);
    offsets.subList(1, 3).forEach(this::denyObligation);

    assertThat(sendPages(createBulkRequest(BULK_ACTION_RESUBMIT).setLimit(pageSize)))
        .containsExactly("predates_restore", "behind_earlier", "");

    denyObligation(offsets.getFirst());
    for (boolean isDryRun : List.of(true, false)) {
      assertThat(
              sendPages(
                  createBulkRequest(BULK_ACTION_RESUBMIT).setLimit(pageSize).setDryRun(isDryRun)))
          .containsExactly("", "");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfWithheldWorkKeepsItsDeadline(boolean isBulk) {
    code = (event, output) -> output.addObligations(createObligation("t").setTtlMs(60_000));
    withholdEvents("order1");
    denyObligation(FIRST);
    fixture.permitsAvailable = false;
    if (isBulk) {
      runAction(BULK_ACTION_RESUBMIT);
    } else {
      resubmitObligation(FIRST);
    }

    long deadlineMs = getObligation(FIRST).getRecorded().getExpiresAtMs();
    fixture.advanceTime(Duration.ofMillis(deadlineMs + 1_000 - fixture.getWallMs()));
    resumeProvider();

    assertThat(appliedSends).isEmpty();
    assertThat(listCauses()).endsWith(Cause.CAUSE_DEADLINE);
  }

  @Test
  void recurringTimerIsWithheldUntilItIsConfirmedAndAgainAfterTheNextRestore() {
    code =
        (event, output) -> {
          output.addObligations(createObligation("t"));
          output.addTimerChanges(
              TimerChange.newBuilder().setName("bill").setDueAtMs(fixture.getWallMs() + 60_000));
        };
    withholdEvents("order1");
    runMinutes(2);
    assertThat(appliedSends).isEmpty();
    assertThat(fixture.getStatistics().getUnconfirmedTimerCount()).isOne();

    selector.setTimerName("bill");
    assertThat(runAction(BULK_ACTION_CONFIRM_TIMERS)).containsExactly("");
    runWorker();
    assertThat(fixture.getStatistics().getUnconfirmedTimerCount()).isZero();
    runMinutes(2);
    assertThat(appliedSends).hasSize(2);
    assertThat(listActions("confirm_timer"))
        .extracting(OperatorAction::getTimerName)
        .containsExactly("bill");

    withholdEvents();
    runMinutes(2);
    assertThat(appliedSends).hasSize(2);
  }

  /** The lost history fired both timers. After the restore, the second is due much later. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmationByDueTimeLeavesOutATimerThatALateTimerHasSet(boolean isRestoredAgain) {
    startTimerChain();
    resumeProvider();
    runMinutes(3);
    assertThat(appliedSends).hasSize(1);
    long stopTimeMs = fixture.getWallMs();

    startTimerChain();
    fixture.partition.stopLeading();
    fixture.advanceTime(Duration.ofMillis(stopTimeMs - fixture.getWallMs()));
    recordRestore();
    resumeProvider();
    if (isRestoredAgain) {
      withholdEvents();
    }
    selector.setSinceMs(stopTimeMs);
    List<String> refusals = runAction(BULK_ACTION_CONFIRM_TIMERS);
    runMinutes(2);

    assertThat(appliedSends).hasSize(1);
    assertThat(refusals).containsExactly("rescheduled");
  }

  /** The due time comes from the processor's clock, and not from the event. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmationByDueTimeLeavesOutATimerThatWasSetAfterTheHistoriesDiverged(boolean isImage) {
    code =
        (event, output) ->
            output.addTimerChanges(
                TimerChange.newBuilder().setName("bill").setDueAtMs(fixture.getWallMs() + 600_000));
    appendEvents("order1");
    if (isImage) {
      fixture.configure(next -> next.setUnprovedStartCount(1).setAwaitsDiskConfirmation(true));
      runWorker();
      fixture.configure(next -> next.clearAwaitsDiskConfirmation());
    }
    recordRestore();
    resumeProvider();

    assertThat(runAction(BULK_ACTION_CONFIRM_TIMERS)).containsExactly("rescheduled");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bulkResubmitOmitsWorkThatLaterWorkOfItsLaneHasOvertaken(boolean isLaterWorkNew) {
    recordInOneLane();
    if (isLaterWorkNew) {
      withholdEvents("order1");
      processEvents("order2");
    } else {
      withholdEvents("order1", "order2");
      resolveObligation(
          listOffsets(ObligationFilter.OBLIGATION_FILTER_WITHHELD).getLast(), FULFILMENT);
    }
    resolveSelection(DENIAL);

    assertThat(runAction(BULK_ACTION_RESUBMIT)).containsExactly("overtaken");
    assertThat(sendPages(createBulkRequest(BULK_ACTION_RESUBMIT).setIncludesOvertaken(true)))
        .containsExactly("");
  }

  @Test
  void bulkCancelWithdrawsWithheldWorkButLeavesItListed() {
    withholdEvents("order1");

    assertThat(runAction(BULK_ACTION_CANCEL)).containsExactly("");

    assertThat(resolveSelection(DENIAL)).containsExactly("");
    assertThat(runAction(BULK_ACTION_RESUBMIT)).containsExactly("withdrawn");
  }

  @Test
  void listOfWithheldWorkHasEveryEntryThatIsAlreadyDated() {
    appendEvents("order1");
    recordRestore();
    fixture.commitsStalled = true;
    answerDelivery();
    List<PartitionResponse> responses = new ArrayList<>();
    var list =
        ListObligationsRequest.newBuilder()
            .setFilter(ObligationFilter.OBLIGATION_FILTER_WITHHELD)
            .setLimit(9);
    fixture.partition.handleRequest(
        PartitionRequest.newBuilder().setListObligations(list).build(), responses::add);
    fixture.runUntilIdle();

    fixture.resumeCommits();

    assertThat(responses)
        .singleElement()
        .matches(each -> each.getObligations().getObligationsCount() == 1);
  }

  @Test
  void confirmationSelectsTimersByNameAndDueTime() {
    setBillingTimer(3_600_000);
    recordRestore();

    selector.setTimerName("b");
    assertThat(runAction(BULK_ACTION_CONFIRM_TIMERS)).isEmpty();
    selector.setTimerName("b*").setUntilMs(fixture.getWallMs() + 60_000);
    assertThat(runAction(BULK_ACTION_CONFIRM_TIMERS)).isEmpty();
    selector.setSinceMs(selector.getUntilMs()).clearUntilMs();
    assertThat(sendPages(createBulkRequest(BULK_ACTION_CONFIRM_TIMERS).setDryRun(true))).hasSize(1);
    assertThat(runAction(BULK_ACTION_CONFIRM_TIMERS)).containsExactly("");
    assertThat(runAction(BULK_ACTION_CONFIRM_TIMERS)).isEmpty();
  }

  /** As in docs/guides/writing-processors.md: an expired outcome or finding leads to a refund. */
  private void deployCompensatingCode() {
    deployVersion(1, "order", OUTCOME_TYPE, NOTE_TYPE);
    code =
        (event, output) -> {
          String data = event.getData().toStringUtf8();
          if (event.getType().equals("order")) {
            output.addObligations(createObligation("sandbox"));
          } else if (data.contains("\"expired\"")
              && data.contains("sandbox")
              && (event.getType().equals(OUTCOME_TYPE) || data.contains("\"resolution\""))) {
            output.addObligations(createObligation("refund"));
          }
        };
  }

  private void recordInOneLane() {
    code = (event, output) -> output.addObligations(createObligation("t").setTag(event.getId()));
  }

  private void repeatBulkSteps() {
    for (int count = 0; count < 3; count++) {
      resumeProvider();
      resolveSelection(DENIAL);
      runWorker();
      runAction(BULK_ACTION_RESUBMIT);
    }
  }

  private PartitionResponse dismissObligation(long offset) {
    return fixture.operate(STREAM, OperatorRequest.newBuilder().setDismissOffset(offset));
  }

  /** An order sets the timer "remind", which sets "bill", which records a charge. */
  private void startTimerChain() {
    startHistory(KEYS_ONLY);
    code =
        (event, output) -> {
          if (event.getData().toStringUtf8().contains("bill")) {
            output.addObligations(createObligation("charge"));
          } else {
            output.addTimerChanges(
                TimerChange.newBuilder()
                    .setName(event.getType().equals("order") ? "remind" : "bill")
                    .setDueAtMs(fixture.getWallMs() + 50_000));
          }
        };
    processEvents("order1");
  }

  private void runMinutes(int count) {
    for (int index = 0; index < count; index++) {
      fixture.advanceTime(Duration.ofSeconds(60));
      runWorker();
    }
  }

  /** The events are the backlog of the backup. */
  private void withholdEvents(String... ids) {
    appendEvents(ids);
    recordRestore();
    resumeProvider();
  }

  private void recordCancelledObligation() {
    processEvents("order1");
    runAction(BULK_ACTION_CANCEL);
  }

  private void recordUnknownOutcome() {
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    processEvents("order1");
    fixture.grantPermits();
    fixture.permitsAvailable = false;
    resolveObligation(
        FIRST,
        Outcome.newBuilder()
            .setKind(OutcomeKind.OUTCOME_KIND_FAILED)
            .setCause(Cause.CAUSE_OUTCOME_UNKNOWN)
            .build());
    fixture.provider = this::answerCall;
  }
}
