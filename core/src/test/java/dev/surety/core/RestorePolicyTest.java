package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createObligation;
import static dev.surety.protocol.BulkAction.BULK_ACTION_CANCEL;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RETRY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Event;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.ObligationFilter;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.WaitReason;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a recovery that lost history, no work from before it is sent by itself. */
class RestorePolicyTest extends RestoreTestBase {
  private static final Cause UNKNOWN = Cause.CAUSE_OUTCOME_UNKNOWN;

  static List<Contract> listContracts() {
    return List.of(
        Contract.getDefaultInstance(),
        KEYS_ONLY,
        LOOKUP_ONLY,
        KEYS_AND_LOOKUP,
        KEYS_AND_LOOKUP.toBuilder().setPrepare(true).setAbort(true).build(),
        KEYS_AND_LOOKUP.toBuilder().setCleanup(true).build(),
        Contract.newBuilder().setRequestLifetimeMs(1_000).setAbort(true).build());
  }

  @ParameterizedTest
  @MethodSource("listContracts")
  void obligationOfTheBackupGetsAtMostOneLookupAndNoOtherCall(Contract contract) {
    startHistory(contract);
    processEvents("order1");

    recordRestore();
    resumeProvider();

    assertThat(fixture.calls)
        .hasSize(contract.hasLookupLagMs() ? 1 : 0)
        .allMatch(call -> call.kind() == CallKind.CALL_KIND_LOOKUP);
    assertThat(listCauses()).containsExactly(UNKNOWN);
    assertThat(getCounts().getWithheldCount()).isOne();
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "EVIDENCE_KIND_APPLIED",
        "EVIDENCE_KIND_ABSENT",
        "EVIDENCE_KIND_DECLINED",
        "EVIDENCE_KIND_ABORTED",
        "EVIDENCE_KIND_UNTRACEABLE"
      })
  void onlyAppliedCountsInTheLookup(EvidenceKind reply) {
    startHistory(KEYS_AND_LOOKUP);
    processEvents("order1");
    fixture.provider = call -> reply;

    recordRestore();
    resumeProvider();

    assertThat(listCauses())
        .containsExactly(reply == EvidenceKind.EVIDENCE_KIND_APPLIED ? Cause.CAUSE_NONE : UNKNOWN);
  }

  @Test
  void absenceFromBeforeTheBackupDoesNotReplaceTheLookup() {
    startHistory(LOOKUP_ONLY.toBuilder().setRequestLifetimeMs(10_000).build());
    fixture.provider =
        call ->
            call.kind() == CallKind.CALL_KIND_SEND
                ? EvidenceKind.EVIDENCE_KIND_UNKNOWN
                : EvidenceKind.EVIDENCE_KIND_ABSENT;
    fixture.grantPermits();
    processEvents("order1");
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;

    recordRestore();
    resumeProvider();

    assertThat(listCauses()).containsExactly(Cause.CAUSE_NONE);
  }

  @Test
  void laneWaitsOnceUntilALostRequestHasLapsed() {
    startHistory(LOOKUP_ONLY.toBuilder().setRequestLifetimeMs(30_000).build());
    code = (event, output) -> output.addObligations(createObligation("t"));
    processEvents("order1", "order2", "order3");
    recordRestore();
    processEvents("order4");

    resumeProvider();
    assertThat(fixture.calls).isEmpty();
    assertThat(getObligation(3).getWaitReason()).isEqualTo(WaitReason.WAIT_REASON_WITHHELD);
    resumeProvider();

    assertThat(listCauses()).containsExactly(UNKNOWN, UNKNOWN, UNKNOWN, Cause.CAUSE_NONE);
  }

  @Test
  void runningWorkIsPolledBeyondDoubtTimeoutAndThroughAnOutage() {
    startHistory(KEYS_AND_LOOKUP);
    processEvents("order1");
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_PENDING;
    recordRestore();
    resumeProvider();

    fixture.advanceTime(Duration.ofMinutes(10));
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    fixture.advanceTime(Duration.ofMinutes(1));
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;
    fixture.advanceTime(Duration.ofMinutes(1));

    assertThat(listCauses()).containsExactly(Cause.CAUSE_NONE);
  }

  @Test
  void laneWhoseLookupsFailWaitsForOneDoubtTimeoutInTotal() {
    startHistory(KEYS_AND_LOOKUP);
    code = (event, output) -> output.addObligations(createObligation("t"));
    processEvents("order1", "order2", "order3");
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    recordRestore();

    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(110));
    assertThat(listCauses()).isEmpty();
    fixture.advanceTime(Duration.ofSeconds(40));

    assertThat(listCauses()).containsExactly(UNKNOWN, UNKNOWN, UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogIsWithheldWithoutACallAndNewWorkIsSent(boolean isDeployed) {
    startHistory(KEYS_AND_LOOKUP);
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;
    appendEvents("order1");
    recordRestore();
    if (isDeployed) {
      deployVersion(2);
    }

    appendEvents("order2");
    resumeProvider();

    assertThat(listCalledTargets()).containsExactly("order2");
    assertThat(listCauses()).containsExactly(UNKNOWN, Cause.CAUSE_NONE);
  }

  /** The lookup finds the first effect, and the operator reports another outcome of the backlog. */
  @ParameterizedTest
  @ValueSource(
      strings = {OUTCOME_TYPE, "surety.obligation.recorded", "surety.obligation.note", "approved"})
  void descendantOfTheBackupIsWithheld(String type) {
    deployVersion(1, "order", type);
    code =
        (event, output) -> {
          if (event.getType().equals("order")) {
            output.addObligations(createObligation("first"));
            output.addEmittedEvents(Event.newBuilder().setType("approved"));
          } else if (!event.getData().toStringUtf8().contains("\"next\"")) {
            output.addObligations(createObligation("next"));
          }
        };
    appendEvents("order1");
    recordRestore();
    resumeProvider();

    resolveObligation(FIRST, FULFILMENT);
    resumeProvider();

    assertThat(fixture.calls).isEmpty();
    assertThat(listCauses()).containsExactly(UNKNOWN, UNKNOWN);
  }

  @Test
  void alertForAParkedEventOfTheBackupIsWithheld() {
    var alerts =
        PartitionFixture.createProcessor("alerts", StartPosition.START_POSITION_EARLIEST)
            .toBuilder()
            .addEventTypes("surety.processor.parked");
    fixture.configure(next -> next.addProcessors(alerts));
    failsEvent = event -> event.getType().equals("order");
    appendEvents("order1");

    recordRestore();
    resumeProvider();

    assertThat(fixture.calls).isEmpty();
    assertThat(listCauses()).containsExactly(UNKNOWN);
  }

  @Test
  void followUpOfAFoundEffectIsWithheld() {
    startHistory(KEYS_AND_LOOKUP);
    deployVersion(1, "order", OUTCOME_TYPE);
    code =
        (event, output) -> {
          if (!event.getData().toStringUtf8().contains("settled-")) {
            recordCharge(event, output);
          }
        };
    processEvents("order1");
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;

    recordRestore();
    resumeProvider();

    assertThat(listCalledTargets()).containsExactly("order1");
    assertThat(listCauses()).containsExactly(Cause.CAUSE_NONE, UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(longs = {10_000, 86_400_000})
  void timerDoesNotRepeatTheEffectOfALostEventThatCancelledIt(long delayMs) {
    setBillingTimer(delayMs);
    processEvents("pay1");
    resumeProvider();

    startHistory(KEYS_ONLY);
    setBillingTimer(delayMs);
    recordRestore();
    fixture.advanceTime(Duration.ofMillis(delayMs));
    resumeProvider();

    assertThat(appliedSends).hasSize(1);
    assertThat(listCauses()).containsExactly(UNKNOWN);
  }

  @Test
  void restoredOriginalDoesNotRepeatTheEffectOfALostResubmit() {
    processEvents("order1");
    fixture.provider =
        call -> call.id().offset() == FIRST ? EvidenceKind.EVIDENCE_KIND_INVALID : answerCall(call);
    resumeProvider();
    resubmitObligation(FIRST);

    startHistory(KEYS_ONLY);
    processEvents("order1");
    recordRestore();
    resumeProvider();

    assertThat(appliedSends).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void retryDoesNotRepeatTheEffectOfALostRerun(int version) {
    parkEvent();
    skipEvent(0);
    deployVersion(version);
    runAction(BULK_ACTION_RERUN);
    resumeProvider();

    startHistory(KEYS_ONLY);
    parkEvent();
    recordRestore();
    deployVersion(version);
    runAction(BULK_ACTION_RETRY);
    resumeProvider();

    assertThat(appliedSends).hasSize(1);
    assertThat(listCauses()).containsExactly(UNKNOWN);
  }

  /** The account of the second secret has the effect, so that of the first must not get it too. */
  @Test
  void secretThatWasReplacedJustBeforeTheBackupAndPutBackGetsNoSend() {
    startHistory(KEYS_AND_LOOKUP);
    fixture.changeProvider(provider -> provider.putSettings("token", "file:/token"));
    processEvents("order1");
    fixture.credentialFingerprint = 2;
    fixture.partition.stopLeading();
    fixture.credentialFingerprint = 1;

    recordRestore();
    resumeProvider();

    assertThat(appliedSends).isEmpty();
    assertThat(listCauses()).containsExactly(UNKNOWN);
  }

  /** A doubt began with another account, which a repin used to send it to a second time. */
  @ParameterizedTest
  @ValueSource(strings = {"token", "url"})
  void doubtOfEarlierSettingsIsLookedUpWithTheCurrentOnesAndNeedsNoRepin(String setting) {
    startHistory(KEYS_AND_LOOKUP);
    fixture.changeProvider(provider -> provider.putSettings("token", "file:/token"));
    fixture.stallsCall = call -> true;
    fixture.grantPermits();
    processEvents("order1");
    fixture.stallsCall = call -> false;
    fixture.credentialFingerprint = 2;
    fixture.changeProvider(provider -> provider.putSettings(setting, "other"));
    fixture.calls.clear();
    recordRestore();

    assertThat(getObligation(FIRST).getOutdatedSettings()).isFalse();
    assertThat(
            fixture.operate(STREAM, OperatorRequest.newBuilder().setRepinOffset(FIRST)).hasError())
        .isTrue();
    resumeProvider();

    assertThat(fixture.calls)
        .singleElement()
        .matches(call -> call.kind() == CallKind.CALL_KIND_LOOKUP)
        .matches(call -> call.credentialFingerprint() == 2)
        .matches(call -> call.provider().getSettingsOrThrow(setting).equals("other"));
    assertThat(listCauses()).containsExactly(UNKNOWN);
  }

  @Test
  void backlogIsNotSentToAProviderThatTheBackupLacks() {
    code =
        (event, output) ->
            output.addObligations(createObligation(event.getId()).setProvider("new"));
    appendEvents("order1");
    recordRestore();
    fixture.configure(next -> next.addProviders(next.getProviders(0).toBuilder().setName("new")));

    appendEvents("order2");
    resumeProvider();

    assertThat(listSentTargets()).containsExactly("order2");
  }

  @Test
  void obligationThatIsDueInAMonthIsReportedAtOnce() {
    long notBeforeMs = fixture.getWallMs() + Duration.ofDays(30).toMillis();
    code =
        (event, output) -> output.addObligations(createObligation("t").setNotBeforeMs(notBeforeMs));
    processEvents("order1");

    recordRestore();

    assertThat(listCauses()).containsExactly(UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawalDoesNotClaimThatThereWasNoEffect(boolean isOverdue) {
    startHistory(KEYS_AND_LOOKUP);
    code =
        (event, output) ->
            output.addObligations(createObligation("t").setTtlMs(isOverdue ? 5_000 : 600_000));
    processEvents("order1");
    recordRestore();

    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(runAction(BULK_ACTION_CANCEL)).containsExactly(isOverdue ? "already_withdrawn" : "");
    resumeProvider();

    assertThat(listCauses()).containsExactly(UNKNOWN);
  }

  @Test
  void processorThatAnswersEveryFailureDoesNotLoopWithoutDelay() {
    deployVersion(1, "order", OUTCOME_TYPE);
    code = (event, output) -> output.addObligations(createObligation("t"));
    appendEvents("order1");
    recordRestore();

    fixture.grantPermits();
    for (int count = 0; count < 100 && !fixture.deliveries.isEmpty(); count++) {
      answerDelivery();
    }
    assertThat(listCauses()).hasSize(17);
    fixture.advanceTime(Duration.ofSeconds(125));

    assertThat(listCauses()).hasSize(18);
    assertThat(fixture.calls).isEmpty();
  }

  @Test
  void endOfALongChainDoesNotBlockNewWorkOfItsLane() {
    withholdChain(20);

    appendEvents("order2");
    runWorker();

    assertThat(listSentTargets()).containsExactly("t");
    assertThat(listOffsets(ObligationFilter.OBLIGATION_FILTER_WITHHELD)).hasSize(18);
  }

  @Test
  void decisionListsTheRestOfALongChain() {
    withholdChain(20);

    denyObligation(FIRST);
    runWorker();

    assertThat(listOffsets(ObligationFilter.OBLIGATION_FILTER_WITHHELD)).hasSize(19);
    assertThat(getCounts().getDeniedCount()).isOne();
    assertThat(getCounts().getOpenCount()).isZero();
    assertThat(fixture.calls).isEmpty();
  }

  /** Each order records an obligation, and so does each outcome of the first order's chain. */
  private void withholdChain(int length) {
    deployVersion(1, "order", OUTCOME_TYPE);
    int[] chainCount = {0};
    code =
        (event, output) -> {
          boolean isNewWork = event.getId().equals("order2");
          boolean isFulfilled = event.getData().toStringUtf8().contains("fulfilled");
          if (isNewWork || (!isFulfilled && chainCount[0]++ < length)) {
            output.addObligations(createObligation("t"));
          }
        };
    appendEvents("order1");
    recordRestore();
    fixture.grantPermits();
    runWorker();
    assertThat(listOffsets(ObligationFilter.OBLIGATION_FILTER_WITHHELD)).hasSize(17);
  }

  @Test
  void recoveryThatLosesNoHistoryWithholdsOnlyWhatPredatesAnEarlierLoss() {
    appendEvents("order1");
    recordRestore();
    appendEvents("order2");

    fixture.configure(next -> next.setRecoveryCount(2).setLossyRecoveryCount(1));
    resumeProvider();

    assertThat(listSentTargets()).containsExactly("order2");
  }

  /** The work is open, unprocessed, and behind a timer that the old rules would not doubt. */
  @ParameterizedTest
  @ValueSource(ints = {FeatureVersions.INITIAL, FeatureVersions.SECOND})
  void noOldRuleSendsWorkFromBeforeARecovery(int backupVersion) {
    restartAtFeatureVersion(backupVersion);
    setBillingTimer(3_600_000);
    code = OperatorTestBase::recordCharge;
    processEvents("open1");
    appendEvents("backlog1");
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));
    recordRestore();

    fixture.advanceTime(Duration.ofHours(2));
    appendEvents("new1");
    resumeProvider();
    assertThat(listSentTargets()).containsExactly("new1");
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.LATEST));
    fixture.advanceTime(Duration.ofMinutes(1));
    resumeProvider();

    assertThat(listSentTargets()).containsExactly("new1");
    assertThat(listCauses()).containsExactly(Cause.CAUSE_NONE, UNKNOWN, UNKNOWN, UNKNOWN);
    assertThat(getCounts().getWithheldCount()).isEqualTo(3);
  }

  /** The provider has the effect, which the history after the images caused. */
  private void parkEvent() {
    failsEvent = event -> true;
    processEvents("order1");
    failsEvent = event -> false;
  }
}
