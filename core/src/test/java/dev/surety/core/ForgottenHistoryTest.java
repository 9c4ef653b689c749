package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Event;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerChange;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a restore, nothing is sent that the forgotten history may have sent or dropped. */
class ForgottenHistoryTest {
  private static final String SETTLED = "surety.obligation.settled";
  private static final Contract LOOKUP_ONLY =
      Contract.newBuilder().setLookupLagMs(0).setRequestLifetimeMs(1_000).build();
  private static final Contract KEYS_AND_LOOKUP =
      LOOKUP_ONLY.toBuilder().mergeFrom(KEYS_ONLY).build();

  private PartitionFixture fixture;
  private int recoveryCount;

  @ParameterizedTest
  @CsvSource({
    "surety.obligation.settled, 10, 1",
    "surety.obligation.settled, 61, 0",
    "surety.obligation.recorded, 61, 0"
  })
  void chainedEffectIsSentOnlyWithinTheKeyWindowOfItsOrigin(
      String type, int copyAgeSeconds, int expectedCount) {
    createChain(KEYS_AND_LOOKUP, type, "first");
    fixture.workerResponds = type.equals(SETTLED);
    long appendedAtMs = fixture.getWallMs();
    fixture.append("s", createEvent("a", "order"));
    fixture.provider = call -> answerCall(call, "first");
    fixture.workerResponds = true;

    restoreAfter(Duration.ofSeconds(copyAgeSeconds));

    assertThat(listSentTargets()).filteredOn("next"::equals).hasSize(expectedCount);
    assertThat(fixture.calls)
        .filteredOn(call -> getTarget(call).equals("next"))
        .isNotEmpty()
        .allMatch(call -> call.recordedAtMs() <= appendedAtMs);
  }

  @Test
  void outcomeThatNoForgottenHistoryCanHaveReachedPassesNoDoubtOn() {
    createChain(KEYS_ONLY, SETTLED, "first");
    var chain = fixture.processor;
    long notBeforeMs = fixture.getWallMs() + 3_600_000;
    fixture.processor =
        event ->
            event.getType().equals("order")
                ? List.of(createObligation("first").setNotBeforeMs(notBeforeMs).build())
                : chain.apply(event);
    fixture.append("s", createEvent("a", "order"));

    restoreAfter(Duration.ofMinutes(5));
    fixture.advanceTime(Duration.ofHours(1));

    assertThat(listSentTargets()).containsExactly("first", "next");
  }

  @ParameterizedTest
  @CsvSource({"true, true, false", "true, false, true", "false, true, true"})
  void effectOfOneOfTwoOutcomesIsWithheldIfTheirOrderCanMatter(
      boolean hasState, boolean hasTwo, boolean isSent) {
    createChain(
        KEYS_AND_LOOKUP,
        SETTLED,
        hasTwo ? new String[] {"first", "second"} : new String[] {"second"});
    fixture.stateChanges = hasState ? List.of(createState()) : List.of();
    fixture.append("s", createEvent("a", "order"));

    restoreAfter(Duration.ofSeconds(1));

    assertThat(listSentTargets().contains("next")).isEqualTo(isSent);
    assertThat(getCause("next")).isEqualTo(isSent ? Cause.CAUSE_NONE : Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void effectOfAnOutcomeThatRacesATimerIsWithheld() {
    createChain(KEYS_ONLY, SETTLED, "first");
    fixture.stateChanges = List.of(createState());
    var timer =
        TimerChange.newBuilder().setName("timeout").setDueAtMs(fixture.getWallMs() + 20_000);
    fixture.timerChanges =
        event -> event.getType().equals("order") ? List.of(timer.build()) : List.of();
    fixture.append("s", createEvent("a", "order"));

    restoreAfter(Duration.ofSeconds(1));

    assertThat(listSentTargets()).containsExactly("first");
    assertThat(getCause("next")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void effectOfAnOutcomeIsWithheldIfATimerFiredBeforeTheBacklogRecordedItsObligation() {
    createChain(KEYS_ONLY, SETTLED, "first");
    declareEventType("signup");
    fixture.stateChanges = List.of(createState());
    var timer = TimerChange.newBuilder().setName("trial").setDueAtMs(fixture.getWallMs() + 5_000);
    fixture.timerChanges =
        event -> event.getType().equals("signup") ? List.of(timer.build()) : List.of();
    fixture.append("s", createEvent("a", "signup"));
    fixture.workerResponds = false;
    fixture.append("s", createEvent("b", "order"));
    recordRestore(Duration.ofSeconds(10));
    fixture.advanceTime(Duration.ofSeconds(1));

    fixture.workerResponds = true;
    fixture.restart();
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(15));

    assertThat(listSentTargets()).containsExactly("first");
    assertThat(getCause("next")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  /** Only an event that is emitted with the obligation precedes its outcome in every history. */
  @ParameterizedTest
  @CsvSource({"review, CAUSE_OUTCOME_UNKNOWN", "order, CAUSE_NONE"})
  void effectOfAnOutcomeThatRacesAnEmittedEventIsWithheld(String emittingType, Cause expected) {
    createChain(KEYS_AND_LOOKUP, SETTLED, "first");
    emitApprovalFor(emittingType);
    fixture.append("s", createEvent("a", "order"), createEvent("b", "review"));
    fixture.workerResponds = true;

    restoreAfter(Duration.ofSeconds(1));

    assertThat(getCause("next")).isEqualTo(expected);
    assertThat(listSentTargets().contains("next")).isEqualTo(expected == Cause.CAUSE_NONE);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 2"})
  void effectOfAnEmittedEventIsSentOnlyIfNoOutcomeCanPrecedeIt(
      boolean receivesOutcomes, int expectedCount) {
    createChain(KEYS_ONLY, receivesOutcomes ? SETTLED : "unused", "first");
    emitApprovalFor("review");
    fixture.processor =
        event ->
            switch (event.getType()) {
              case "order" -> List.of(createObligation("first").build());
              case "approved" -> List.of(createObligation("next").build());
              default -> List.of();
            };
    fixture.append(
        "s", createEvent("a", "order"), createEvent("b", "review"), createEvent("c", "review"));
    fixture.workerResponds = true;

    restoreAfter(Duration.ofSeconds(1));

    assertThat(listSentTargets()).filteredOn("next"::equals).hasSize(expectedCount);
  }

  /** The other processor's timer can emit an event, which then races with the outcome. */
  @ParameterizedTest
  @CsvSource({"20000, CAUSE_OUTCOME_UNKNOWN", "3600000, CAUSE_NONE"})
  void effectOfAnOutcomeIsWithheldIfATimerOfAnotherProcessorMayHaveFired(
      long delayMs, Cause expected) {
    createChain(KEYS_AND_LOOKUP, SETTLED, "first");
    var other = PartitionFixture.createProcessor("other", StartPosition.START_POSITION_EARLIEST);
    fixture.configure(next -> next.addProcessors(other.toBuilder().addEventTypes("signup")));
    fixture.restart();
    fixture.stateChanges = List.of(createState());
    var timer = TimerChange.newBuilder().setName("trial").setDueAtMs(fixture.getWallMs() + delayMs);
    fixture.timerChanges =
        event -> event.getType().equals("signup") ? List.of(timer.build()) : List.of();
    fixture.append("s", createEvent("a", "signup"), createEvent("b", "order"));

    restoreAfter(Duration.ofSeconds(1));

    assertThat(getCause("next")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "item, 1, CAUSE_OUTCOME_UNKNOWN",
    "item, 2, CAUSE_OUTCOME_UNKNOWN",
    "other, 1, CAUSE_NONE"
  })
  void effectOfAnOutcomeIsWithheldIfANewEventOfItsProcessorPrecedesIt(
      String type, int restoreCount, Cause expected) {
    createChain(KEYS_AND_LOOKUP, SETTLED, "first");
    declareEventType("item");
    fixture.stateChanges = List.of(createState());
    fixture.append("s", createEvent("a", "order"));
    recordRestore(Duration.ofSeconds(1));
    fixture.append("s", createEvent("b", type));
    if (restoreCount == 2) {
      recordRestore(Duration.ofSeconds(1));
    }

    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(15));

    assertThat(getCause("next")).isEqualTo(expected);
    assertThat(listSentTargets().contains("next")).isEqualTo(expected == Cause.CAUSE_NONE);
  }

  @Test
  void secondRecoveryDoesNotHideATimerThatFiredAfterTheFirst() {
    createChain(KEYS_ONLY, SETTLED, "first");
    fixture.stateChanges = List.of(createState());
    var timer = TimerChange.newBuilder().setName("trial").setDueAtMs(fixture.getWallMs() + 2_000);
    fixture.timerChanges =
        event -> event.getType().equals("order") ? List.of(timer.build()) : List.of();
    fixture.append("s", createEvent("a", "order"));
    recordRestore(Duration.ofSeconds(3));
    fixture.advanceTime(Duration.ofSeconds(1));

    restoreAfter(Duration.ofSeconds(1));

    assertThat(listSentTargets()).containsExactly("first");
    assertThat(getCause("next")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void backlogIsNotSentToAProviderThatTheBackupLacks() {
    createFixture(KEYS_ONLY);
    fixture.processor =
        event -> List.of(createObligation(event.getId()).setProvider("new").build());
    fixture.workerResponds = false;
    fixture.append("s", createEvent("restored", "t"));
    recordRestore(Duration.ofSeconds(1));
    fixture.configure(next -> next.addProviders(next.getProviders(0).toBuilder().setName("new")));
    fixture.append("s", createEvent("later", "t"));

    fixture.workerResponds = true;
    fixture.restart();
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofMinutes(5));

    assertThat(listSentTargets()).containsExactly("later");
    assertThat(getCause("restored")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void effectOfARacingOutcomeIsWithheldIfItsCallReadsAnEmptyState() {
    createChain(KEYS_ONLY, SETTLED, "first", "second");
    fixture.readsEmptyState = true;
    fixture.append("s", createEvent("a", "order"));

    restoreAfter(Duration.ofSeconds(1));

    assertThat(getCause("next")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void effectOfRacingOutcomesIsWithheldIfOneReplacesTheOutputOfTheOther(boolean usesTimer) {
    createChain(KEYS_ONLY, SETTLED, "first", "second");
    var chain = fixture.processor;
    Predicate<Event> isRacing = event -> mentions(event, "first") || mentions(event, "second");
    var timer = TimerChange.newBuilder().setName("bill").setDueAtMs(fixture.getWallMs() + 5_000);
    fixture.timerChanges =
        event -> usesTimer && isRacing.test(event) ? List.of(timer.build()) : List.of();
    fixture.processor =
        event -> {
          if (event.getType().equals("order")) {
            return chain.apply(event);
          }
          return (usesTimer ? !event.getType().equals(SETTLED) : isRacing.test(event))
              ? List.of(createObligation("next").setSupersedeKey(usesTimer ? "" : "bill").build())
              : List.of();
        };
    fixture.append("s", createEvent("a", "order"));

    restoreAfter(Duration.ofSeconds(1));

    assertThat(listSentTargets()).containsExactlyInAnyOrder("first", "second");
    assertThat(getCause("next")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void effectOfATimerIsWithheldIfAnOutcomeMayHaveReplacedIt() {
    createChain(KEYS_ONLY, SETTLED, "first");
    var timer = TimerChange.newBuilder().setName("bill").setDueAtMs(fixture.getWallMs() + 2_000);
    fixture.timerChanges =
        event -> event.getType().equals("order") ? List.of(timer.build()) : List.of();
    fixture.processor =
        event ->
            event.getType().equals(SETTLED)
                ? List.of()
                : List.of(
                    createObligation(event.getType().equals("order") ? "first" : "next").build());
    fixture.append("s", createEvent("a", "order"));
    recordRestore(Duration.ofSeconds(3));
    fixture.advanceTime(Duration.ofSeconds(1));

    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(15));

    assertThat(listSentTargets()).containsExactly("first");
    assertThat(getCause("next")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void raceWithholdsOnlyTheFirstDescendantWhoseCallReadsState() {
    createChain(KEYS_ONLY, SETTLED, "first", "second");
    fixture.stateChanges = List.of(createState());
    fixture.append("s", createEvent("a", "order"));
    fixture.stateChanges = List.of();
    var chain = fixture.processor;
    fixture.processor =
        event -> {
          fixture.readsEmptyState = mentions(event, "\"next\"");
          return fixture.readsEmptyState
              ? List.of(createObligation("last").build())
              : chain.apply(event);
        };

    restoreAfter(Duration.ofSeconds(1));

    assertThat(listSentTargets()).containsExactlyInAnyOrder("first", "second", "next");
    assertThat(getCause("last")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  /**
   * The forgotten history had no effect for the steps that are looked up within the key window, and
   * applied the next one. The provider has since forgotten that, so its absence proves nothing.
   */
  @Test
  void chainStepIsNotSentAfterTheKeyWindowAlthoughEveryEarlierStepWasAbsent() {
    createChain(KEYS_AND_LOOKUP, SETTLED, "first");
    fixture.processor =
        event -> {
          fixture.permitsAvailable &= listSentTargets().size() < 5;
          return List.of(createObligation("first").build());
        };
    fixture.append("s", createEvent("a", "order"));
    restoreAfter(Duration.ofSeconds(1));
    assertThat(listSentTargets()).hasSize(5);

    fixture.advanceTime(Duration.ofMinutes(2));
    fixture.processor = event -> List.of();
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofMinutes(5));

    assertThat(listSentTargets()).hasSize(5);
    assertThat(listOutcomes().getLast().getOutcome().getCause())
        .isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void longChainOfOutcomesAtAProcessorWithStateIsNotWithheld() {
    createChain(KEYS_AND_LOOKUP.toBuilder().setRequestLifetimeMs(10).build(), SETTLED, "first");
    fixture.stateChanges = List.of(createState());
    fixture.processor =
        event ->
            listSentTargets().size() < 200 ? List.of(createObligation("first").build()) : List.of();
    fixture.append("s", createEvent("a", "order"));

    restoreAfter(Duration.ofSeconds(1));

    assertThat(listOutcomes())
        .hasSize(200)
        .allMatch(settled -> settled.getOutcome().getCause() == Cause.CAUSE_NONE);
  }

  @ParameterizedTest
  @CsvSource({"next, CAUSE_OUTCOME_UNKNOWN, 0", "none, CAUSE_NONE, 1"})
  void effectOfAnOutcomeThatWasAbsentIsFulfilledOnlyAfterItsOwnAbsence(
      String appliedTarget, Cause expected, int expectedCount) {
    createChain(LOOKUP_ONLY, SETTLED, "first");
    fixture.append("s", createEvent("a", "order"));
    fixture.provider = call -> answerCall(call, appliedTarget);

    restoreAfter(Duration.ofSeconds(1));

    assertThat(getCause("first")).isEqualTo(Cause.CAUSE_NONE);
    assertThat(getCause("next")).isEqualTo(expected);
    assertThat(listSentTargets()).filteredOn("next"::equals).hasSize(expectedCount);
  }

  /** A forgotten rerun can have replaced the obligation, and done the work under its own key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followUpOfAnUnfulfilledOutcomeIsWithheld(boolean isCancelledBeforeBackup) {
    createChain(KEYS_AND_LOOKUP, SETTLED, "first");
    fixture.append("s", createEvent("a", "order"));
    fixture.workerResponds = false;
    var cancel = OperatorRequest.newBuilder().setCancelOffset(1);
    if (isCancelledBeforeBackup) {
      fixture.operate("s", cancel);
    }
    recordRestore(Duration.ofSeconds(1));
    if (!isCancelledBeforeBackup) {
      fixture.operate("s", cancel);
    }

    fixture.workerResponds = true;
    fixture.restart();
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(15));

    assertThat(getCause("first")).isEqualTo(Cause.CAUSE_CANCELLED);
    assertThat(getCause("next")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
    assertThat(listSentTargets()).isEmpty();
  }

  /** The forgotten history may have had a rejection, and another follow-up under the same key. */
  @Test
  void effectOfAResentObligationIsSentButNotFulfilledByKeysAlone() {
    createChain(KEYS_ONLY, SETTLED, "first");
    fixture.append("s", createEvent("a", "order"));

    restoreAfter(Duration.ofSeconds(1));

    assertThat(listSentTargets()).containsExactly("first", "next");
    assertThat(getCause("first")).isEqualTo(Cause.CAUSE_NONE);
    assertThat(getCause("next")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  /** The forgotten history may have had the effect, and still recorded outcome_unknown. */
  @ParameterizedTest
  @ValueSource(ints = {1, 61})
  void followUpOfAFoundEffectIsNotFulfilledByAnEffectUnderItsKey(int copyAgeSeconds) {
    createChain(LOOKUP_ONLY, SETTLED, "first");
    fixture.append("s", createEvent("a", "order"));
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;

    restoreAfter(Duration.ofSeconds(copyAgeSeconds));

    assertThat(listSentTargets()).isEmpty();
    assertThat(getCause("first")).isEqualTo(Cause.CAUSE_NONE);
    assertThat(getCause("next")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  /** A lost event can have made the forgotten call request other work under the same key. */
  @ParameterizedTest
  @CsvSource({
    "true, false, CAUSE_OUTCOME_UNKNOWN",
    "true, true, CAUSE_NONE",
    "false, false, CAUSE_NONE"
  })
  void effectOfATimerThatReadsStateIsNotFulfilledByAReplayForAnotherRequest(
      boolean readsState, boolean hasLookup, Cause expected) {
    createFixture(hasLookup ? KEYS_AND_LOOKUP : KEYS_ONLY);
    fixture.readsEmptyState = readsState;
    setBillingTimer();

    restoreAfter(Duration.ofSeconds(3));

    assertThat(listSentTargets()).containsExactly("t");
    assertThat(getCause("t")).isEqualTo(expected);
  }

  @Test
  void repeatedReplyUnderASharedKeyIsNotNotedAsProof() {
    createFixture(KEYS_ONLY);
    fixture.readsEmptyState = true;
    setBillingTimer();
    restoreAfter(Duration.ofSeconds(3));
    ObligationSettled settled = listOutcomes().getFirst();

    fixture.send(
        PartitionRequest.newBuilder()
            .setStream("s")
            .setLateEvidence(
                RecordEvidence.newBuilder()
                    .setOffset(settled.getObligationOffset())
                    .setEvidence(settled.getHistory().getEvidenceList().getLast())));

    var resubmit = OperatorRequest.newBuilder().setResubmitOffset(settled.getObligationOffset());
    assertThat(fixture.operate("s", resubmit).hasError()).isFalse();
  }

  @Test
  void effectOfAnEmittedEventThatReadsStateIsNotFulfilledByKeysAlone() {
    createChain(KEYS_ONLY, "unused", "first");
    emitApprovalFor("review");
    fixture.processor =
        event ->
            event.getType().equals("approved") ? List.of(createObligation("t").build()) : List.of();
    fixture.append("s", createEvent("a", "review"));
    fixture.workerResponds = true;

    restoreAfter(Duration.ofSeconds(1));

    assertThat(listSentTargets()).containsExactly("t");
    assertThat(getCause("t")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  /** The two partitions are the forgotten history and the restored one, at a single provider. */
  @Test
  @ExpectedToFail(
      value = "The restored data has no trace of a lost event",
      withExceptions = AssertionError.class)
  void timerDoesNotRepeatTheEffectOfALostEventThatCancelledIt() {
    Set<String> sentKeys = new HashSet<>();
    for (boolean isRestored : List.of(false, true)) {
      createFixture(KEYS_ONLY);
      setBillingTimer();
      if (isRestored) {
        restoreAfter(Duration.ofSeconds(3));
      } else {
        fixture.timerChanges = event -> List.of(TimerChange.newBuilder().setName("bill").build());
        fixture.append("s", createEvent("b", "pay_now"));
        fixture.grantPermits();
        fixture.advanceTime(Duration.ofSeconds(3));
      }
      fixture.calls.forEach(call -> sentKeys.add(call.obligation().getIdempotencyKey()));
    }

    assertThat(sentKeys).hasSize(1);
  }

  /** The two partitions are the forgotten history and the restored one, at a single provider. */
  @Test
  @ExpectedToFail(
      value = "The copy has another key than its original",
      withExceptions = AssertionError.class)
  void restoredOriginalDoesNotRepeatTheEffectOfAForgottenResubmit() {
    Set<String> appliedKeys = new HashSet<>();
    for (boolean isRestored : List.of(false, true)) {
      createFixture(KEYS_ONLY);
      fixture.append("s", createEvent("a", "t"));
      fixture.provider =
          call -> {
            if (!isRestored && call.id().offset() == 1) {
              return EvidenceKind.EVIDENCE_KIND_INVALID;
            }
            appliedKeys.add(call.obligation().getIdempotencyKey());
            return EvidenceKind.EVIDENCE_KIND_APPLIED;
          };
      if (isRestored) {
        restoreAfter(Duration.ofSeconds(1));
      } else {
        fixture.grantPermits();
        fixture.operate("s", OperatorRequest.newBuilder().setResubmitOffset(1));
      }
    }

    assertThat(appliedKeys).hasSize(1);
  }

  /** This is why a copy cannot share the key of its original, which would deduplicate the two. */
  @Test
  void resubmitSucceedsAtAProviderThatReplaysTheRejectionOfTheOriginal() {
    createFixture(KEYS_ONLY);
    fixture.append("s", createEvent("a", "t"));
    fixture.provider =
        call ->
            call.obligation()
                    .getIdempotencyKey()
                    .equals(fixture.calls.getFirst().obligation().getIdempotencyKey())
                ? EvidenceKind.EVIDENCE_KIND_INVALID
                : EvidenceKind.EVIDENCE_KIND_APPLIED;
    fixture.grantPermits();

    fixture.operate("s", OperatorRequest.newBuilder().setResubmitOffset(1));

    assertThat(listOutcomes())
        .extracting(settled -> settled.getOutcome().getCause())
        .containsExactly(Cause.CAUSE_INVALID, Cause.CAUSE_NONE);
  }

  /** The provider has the effect, which the history after the images caused. */
  @Test
  @ExpectedToFail(
      value = "After a reboot, images are identical to disks that lost power",
      withExceptions = AssertionError.class)
  void imagesThatStartWithoutTheRestoreOptionRepeatNoKeylessEffect() {
    createFixture(LOOKUP_ONLY);
    fixture.append("s", createEvent("a", "t"));
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;

    fixture.restart();
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(15));

    assertThat(listSentTargets()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "EVIDENCE_KIND_APPLIED, 1, CAUSE_NONE",
    "EVIDENCE_KIND_ABORTED, 1, CAUSE_DECLINED",
    "EVIDENCE_KIND_ABORTED, 1900, CAUSE_OUTCOME_UNKNOWN"
  })
  void abortResolvesARestoredDoubtWithoutKeys(
      EvidenceKind reply, int copyAgeSeconds, Cause expected) {
    createFixture(Contract.newBuilder().setRequestLifetimeMs(1_000).setAbort(true).build());
    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(3_600_000));
    fixture.append("s", createEvent("a", "t"));
    fixture.provider = call -> reply;

    restoreAfter(Duration.ofSeconds(copyAgeSeconds));

    assertThat(listSentTargets()).isEmpty();
    assertThat(getCause("t")).isEqualTo(expected);
  }

  @Test
  void resendNeedsNoLookup() {
    createChain(KEYS_AND_LOOKUP, SETTLED, "first");
    fixture.append("s", createEvent("a", "order"));
    fixture.provider =
        call ->
            call.kind() == CallKind.CALL_KIND_LOOKUP
                ? EvidenceKind.EVIDENCE_KIND_UNKNOWN
                : EvidenceKind.EVIDENCE_KIND_APPLIED;

    restoreAfter(Duration.ofSeconds(1));

    assertThat(fixture.calls.getFirst().kind()).isEqualTo(CallKind.CALL_KIND_SEND);
    assertThat(getCause("first")).isEqualTo(Cause.CAUSE_NONE);
  }

  @Test
  void effectOfAnUnknownOutcomeIsNotFulfilledByAnotherRequestWithItsKey() {
    createChain(KEYS_AND_LOOKUP, SETTLED, "first");
    fixture.append("s", createEvent("a", "order"));
    fixture.provider = call -> answerCall(call, "next");

    restoreAfter(Duration.ofSeconds(61));

    assertThat(getCause("first")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
    assertThat(getCause("next")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void resubmitRestartsAChainWhoseKeyWindowHasClosed() {
    createChain(KEYS_AND_LOOKUP, SETTLED, "first");
    fixture.append("s", createEvent("a", "order"));
    restoreAfter(Duration.ofSeconds(61));
    assertThat(listSentTargets()).isEmpty();

    fixture.operate("s", OperatorRequest.newBuilder().setResubmitOffset(1));
    fixture.advanceTime(Duration.ofSeconds(15));

    assertThat(listSentTargets()).containsExactly("first", "next");
  }

  @Test
  void processorThatAnswersEveryFailureDoesNotLoopWithoutDelay() {
    createChain(KEYS_ONLY, SETTLED, "first");
    fixture.processor = event -> List.of(createObligation("first").build());
    fixture.append("s", createEvent("a", "order"));

    restoreAfter(Duration.ofSeconds(61));
    fixture.advanceTime(Duration.ofMinutes(5));

    assertThat(listSentTargets()).isEmpty();
    assertThat(listOutcomes()).hasSizeBetween(2, 40);
  }

  @Test
  void cancelStopsAnObligationThatOnlyTheRestoreHasPutInDoubt() {
    createFixture(KEYS_ONLY);
    fixture.append("s", createEvent("a", "t"));
    recordRestore(Duration.ofSeconds(1));

    assertThat(fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(1)).hasError())
        .isFalse();
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofMinutes(5));

    assertThat(listSentTargets()).isEmpty();
    assertThat(getCause("t")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredOrSupersededObligationIsNotSentAfterItsSuccessorMayHaveBeen(boolean isSuperseded) {
    createFixture(KEYS_ONLY);
    fixture.processor =
        event ->
            List.of(
                (isSuperseded
                        ? createObligation("t").setSupersedeKey("key")
                        : createObligation("t")
                            .setTtlMs(event.getId().equals("a") ? 2_000 : 600_000))
                    .build());
    fixture.workerResponds = false;
    fixture.append("s", createEvent("a", "t"), createEvent("b", "t"));
    fixture.workerResponds = true;

    recordRestore(Duration.ofSeconds(3));
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofMinutes(5));

    assertThat(fixture.calls).noneMatch(call -> call.id().offset() == 2);
    assertThat(getCause("t")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void withheldObligationReleasesItsLaneWithinTheKeyWindow() {
    createFixture(Contract.newBuilder().setKeyRetentionMs(600_000).build());
    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(600_000));
    fixture.append("s", createEvent("a", "t"), createEvent("b", "t"));
    recordRestore(Duration.ofSeconds(1));
    fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(2));

    fixture.grantPermits();
    fixture.advanceTime(Duration.ofMinutes(2));
    assertThat(fixture.calls).isEmpty();
    fixture.advanceTime(Duration.ofMinutes(2));

    assertThat(fixture.calls).extracting(call -> call.id().offset()).containsExactly(3L);
  }

  @Test
  void withheldObligationReleasesItsLaneAlthoughEachLookupRepeatsTheLast() {
    createFixture(Contract.newBuilder().setKeyRetentionMs(600_000).setLookupLagMs(0).build());
    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(600_000));
    fixture.provider =
        call ->
            call.kind() == CallKind.CALL_KIND_SEND
                ? EvidenceKind.EVIDENCE_KIND_APPLIED
                : EvidenceKind.EVIDENCE_KIND_ABSENT;
    fixture.append("s", createEvent("a", "t"), createEvent("b", "t"));
    recordRestore(Duration.ofSeconds(1));
    fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(2));

    fixture.grantPermits();
    fixture.advanceTime(Duration.ofMinutes(2));
    assertThat(fixture.getObligation("s", 2).hasOpen()).isTrue();
    fixture.advanceTime(Duration.ofMinutes(2));

    assertThat(fixture.calls)
        .filteredOn(call -> call.kind() == CallKind.CALL_KIND_SEND)
        .extracting(call -> call.id().offset())
        .containsExactly(3L);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, CAUSE_NONE", "2, 2, CAUSE_NONE", "1, 2, CAUSE_OUTCOME_UNKNOWN"})
  void backlogIsSentOnlyIfItsProcessorHasTheVersionOfTheBackup(
      int backupVersion, int version, Cause expected) {
    createFixture(KEYS_ONLY);
    fixture.configure(
        next -> next.setProcessors(0, next.getProcessors(0).toBuilder().setVersion(backupVersion)));
    fixture.workerResponds = false;
    fixture.append("s", createEvent("a", "t"));
    recordRestore(Duration.ofSeconds(1));
    fixture.configure(
        next -> next.setProcessors(0, next.getProcessors(0).toBuilder().setVersion(version)));
    fixture.workerResponds = true;

    restoreAfter(Duration.ofSeconds(1));

    assertThat(getCause("t")).isEqualTo(expected);
    assertThat(listSentTargets()).hasSize(expected == Cause.CAUSE_NONE ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"1, CAUSE_NONE", "2, CAUSE_OUTCOME_UNKNOWN"})
  void recoveryUnderTheFirstFeatureVersionDoesNotHideALaterDeploy(int version, Cause expected) {
    createFixture(KEYS_ONLY);
    fixture.configure(
        next ->
            next.setFeatureVersion(FeatureVersions.INITIAL)
                .setProcessors(0, next.getProcessors(0).toBuilder().setVersion(1)));
    fixture.clearStore();
    fixture.workerResponds = false;
    fixture.restart();
    fixture.append("s", createEvent("a", "t"));
    recordRestore(Duration.ofSeconds(1));
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));
    fixture.configure(
        next -> next.setProcessors(0, next.getProcessors(0).toBuilder().setVersion(version)));

    fixture.workerResponds = true;
    fixture.restart();
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(15));

    assertThat(getCause("t")).isEqualTo(expected);
  }

  @Test
  void secondRecoveryDoesNotHideASettingThatChangedSinceTheBackup() {
    createFixture(KEYS_ONLY);
    fixture.append("s", createEvent("a", "t"));
    recordRestore(Duration.ofSeconds(1));
    fixture.changeProvider(provider -> provider.putSettings("url", "new"));

    restoreAfter(Duration.ofSeconds(1));

    assertThat(listSentTargets()).isEmpty();
  }

  @Test
  void twoRecoveriesUnderTheFirstFeatureVersionDoNotHideItEither() {
    createFixture(KEYS_ONLY);
    fixture.configure(configuration -> configuration.setFeatureVersion(FeatureVersions.INITIAL));
    fixture.clearStore();
    fixture.restart();
    fixture.append("s", createEvent("a", "t"));
    recordRestore(Duration.ofSeconds(1));
    fixture.changeProvider(provider -> provider.putSettings("url", "new"));
    recordRestore(Duration.ofSeconds(1));
    assertThat(fixture.partition.getState().getFeatureVersion()).isOne();

    fixture.configure(configuration -> configuration.setFeatureVersion(FeatureVersions.SECOND));
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofMinutes(5));

    assertThat(listSentTargets()).isEmpty();
    assertThat(getCause("t")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void absenceAtAFormerUrlDoesNotAllowASendToTheCurrentOne() {
    createFixture(LOOKUP_ONLY);
    fixture.permitsAvailable = true;
    fixture.stallsCall = call -> true;
    fixture.append("s", createEvent("a", "t"));
    fixture.changeProvider(provider -> provider.putSettings("url", "new"));
    fixture.calls.clear();
    fixture.stallsCall = call -> false;

    restoreAfter(Duration.ofSeconds(1));

    assertThat(listSentTargets()).isEmpty();
    assertThat(getCause("t")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void absenceProvesNothingAfterAForgottenCleanupOrWithinTheClockError(boolean hasCleanup) {
    createFixture(hasCleanup ? KEYS_AND_LOOKUP.toBuilder().setCleanup(true).build() : LOOKUP_ONLY);
    if (!hasCleanup) {
      fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(60_000));
    }
    fixture.append("s", createEvent("a", "t"));

    restoreAfter(Duration.ofSeconds(1));

    assertThat(listSentTargets()).isEmpty();
    assertThat(getCause("t")).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  /** The provider knows of no earlier request, and nothing is sent before the restore. */
  private void createFixture(Contract contract) {
    fixture = new PartitionFixture(contract);
    fixture.permitsAvailable = false;
    fixture.provider = call -> answerCall(call, "");
  }

  /**
   * An order has an obligation for each target. The last one's record of {@code type} has "next".
   */
  private void createChain(Contract contract, String type, String... targets) {
    createFixture(contract);
    fixture.configure(
        next ->
            next.setProcessors(
                0, next.getProcessors(0).toBuilder().addEventTypes("order").addEventTypes(type)));
    String lastTarget = '"' + targets[targets.length - 1] + '"';
    fixture.processor =
        event ->
            (event.getType().equals("order")
                    ? List.of(targets)
                    : mentions(event, lastTarget) ? List.of("next") : List.<String>of())
                .stream().map(target -> createObligation(target).build()).toList();
  }

  /** An order sets a timer, and every other record has an obligation for the target "t". */
  private void setBillingTimer() {
    var timer = TimerChange.newBuilder().setName("bill").setDueAtMs(fixture.getWallMs() + 2_000);
    fixture.timerChanges =
        event -> event.getType().equals("order") ? List.of(timer.build()) : List.of();
    fixture.processor =
        event ->
            event.getType().equals("order") ? List.of() : List.of(createObligation("t").build());
    fixture.append("s", createEvent("a", "order"));
  }

  private void declareEventType(String type) {
    fixture.configure(
        next -> next.setProcessors(0, next.getProcessors(0).toBuilder().addEventTypes(type)));
  }

  /** The processor gets state, and leaves later events as a backlog. */
  private void emitApprovalFor(String type) {
    declareEventType("review");
    declareEventType("approved");
    fixture.stateChanges = List.of(createState());
    Event approval = Event.newBuilder().setType("approved").build();
    fixture.emittedEvents = event -> event.getType().equals(type) ? List.of(approval) : List.of();
    fixture.workerResponds = false;
  }

  private static boolean mentions(Event event, String text) {
    return event.getData().toStringUtf8().contains(text);
  }

  private static StateEntry createState() {
    return StateEntry.newBuilder()
        .setKey("count")
        .setValueJson(ByteString.copyFromUtf8("1"))
        .build();
  }

  private static EvidenceKind answerCall(ProviderCall call, String appliedTarget) {
    return call.kind() == CallKind.CALL_KIND_LOOKUP && !getTarget(call).equals(appliedTarget)
        ? EvidenceKind.EVIDENCE_KIND_ABSENT
        : EvidenceKind.EVIDENCE_KIND_APPLIED;
  }

  private void recordRestore(Duration copyAge) {
    fixture.partition.stopLeading();
    fixture.advanceTime(copyAge);
    fixture.configure(configuration -> configuration.setRecoveryCount(++recoveryCount));
    fixture.restart();
  }

  private void restoreAfter(Duration copyAge) {
    recordRestore(copyAge);
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(15));
  }

  private List<String> listSentTargets() {
    return fixture.calls.stream()
        .filter(call -> call.kind() == CallKind.CALL_KIND_SEND)
        .map(ForgottenHistoryTest::getTarget)
        .toList();
  }

  private static String getTarget(ProviderCall call) {
    return call.obligation().getRequest().getTarget();
  }

  private List<ObligationSettled> listOutcomes() {
    var keys = new StreamKeys("s");
    var state = fixture.partition.getState();
    return LongStream.range(0, state.getHead(keys).getNextOffset())
        .mapToObj(offset -> state.getRecord(keys, offset))
        .filter(StreamRecord::hasObligationSettled)
        .map(StreamRecord::getObligationSettled)
        .toList();
  }

  private Cause getCause(String target) {
    return listOutcomes().stream()
        .filter(settled -> settled.getTarget().equals(target))
        .findFirst()
        .orElseThrow()
        .getOutcome()
        .getCause();
  }
}
