package dev.surety.core;

import static dev.surety.protocol.BulkAction.BULK_ACTION_CANCEL;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RETRY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.ResolveDoubt;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An operator's decisions after a restore that may have forgotten a rerun. Consecutive fixtures of
 * one test are the forgotten history and the restored one, at a single provider.
 */
class ForgottenRerunTest extends OperatorTestBase {
  private static final long ORIGINAL_OFFSET = 1;

  private final Set<String> appliedKeys = new HashSet<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void resubmitDoesNotRepeatTheEffectOfAForgottenRerun(int rerunVersion) {
    recordCancelledObligation();
    deployVersion(rerunVersion);
    runRerun();

    recordCancelledObligation();
    recordRestore();
    deployVersion(rerunVersion);
    resubmitObligation(ORIGINAL_OFFSET);

    assertThat(appliedKeys).hasSize(1);
    assertThat(getCopyOutcome(ORIGINAL_OFFSET).getOutcome().getCause())
        .isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  /** The operator's finding is true of the original's key, and says nothing about a rerun's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resubmitOfAResolvedDoubtDoesNotRepeatTheEffectOfAForgottenRerun(boolean isCancelledAgain) {
    recordCancelledObligation();
    runRerun();

    createFixture(PartitionFixture.KEYS_ONLY);
    recordObligation();
    recordRestore();
    if (isCancelledAgain) {
      runAction(BULK_ACTION_CANCEL);
      fixture.advanceTime(Duration.ofHours(1));
      assertThat(fixture.getObligation(STREAM, ORIGINAL_OFFSET).hasSettled()).isTrue();
    }
    resolveAsExpired(ORIGINAL_OFFSET);
    resubmitObligation(ORIGINAL_OFFSET);

    assertThat(appliedKeys).hasSize(1);
    assertThat(getCopyOutcome(ORIGINAL_OFFSET).getOutcome().getCause())
        .isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resubmitOfACopyThatAnEarlierRestoreWithheldIsWithheldOnce(boolean isResolved) {
    long copyOffset = 0;
    for (boolean isRestoredAgain : List.of(false, true)) {
      recordCancelledObligation();
      recordRestore();
      resubmitObligation(ORIGINAL_OFFSET);
      copyOffset = getCopyOutcome(ORIGINAL_OFFSET).getObligationOffset();
      if (isResolved) {
        resolveAsExpired(copyOffset);
      }
      if (isRestoredAgain) {
        recordRestore();
      }

      resubmitObligation(copyOffset);

      assertThat(appliedKeys).hasSize(1);
    }
    resubmitObligation(getCopyOutcome(copyOffset).getObligationOffset());
    assertThat(appliedKeys).hasSize(2);
  }

  /** With only an abort, a copy that is in doubt would be aborted like its original. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resubmitOfAWithheldCopyIsFulfilled(boolean hasOnlyAbort) {
    createFixture(
        hasOnlyAbort
            ? Contract.newBuilder().setAbort(true).setRequestLifetimeMs(1_000).build()
            : PartitionFixture.KEYS_ONLY);
    recordObligation();
    runAction(BULK_ACTION_CANCEL);
    recordRestore();
    resubmitObligation(ORIGINAL_OFFSET);
    long copyOffset = getCopyOutcome(ORIGINAL_OFFSET).getObligationOffset();

    resubmitObligation(copyOffset);

    assertThat(appliedKeys).hasSize(1);
    assertThat(getCopyOutcome(copyOffset).getOutcome().getKind())
        .isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
  }

  /** No rerun replaces an obligation without a proof of its absence. */
  @Test
  void repeatedResubmitOfAnUnknownOutcomeHasTheKeyOfTheForgottenCopy() {
    for (boolean isRestored : List.of(false, true)) {
      recordUnknownOutcome();
      if (isRestored) {
        recordRestore();
      }

      resubmitObligation(ORIGINAL_OFFSET);

      assertThat(getCopyOutcome(ORIGINAL_OFFSET).getOutcome().getKind())
          .isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
    }
    assertThat(appliedKeys).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "See journal/bugs/resubmit-of-unknown-outcome-repeats-forgotten-second-copy.md",
      withExceptions = AssertionError.class)
  void resubmitOfAnUnknownOutcomeDoesNotRepeatASecondCopyThatASecondRestoreForgot() {
    recordUnknownOutcome();
    recordRestore();
    resolveAsExpired(ORIGINAL_OFFSET);
    resubmitObligation(ORIGINAL_OFFSET);
    resubmitObligation(getCopyOutcome(ORIGINAL_OFFSET).getObligationOffset());

    recordUnknownOutcome();
    recordRestore();
    resubmitObligation(ORIGINAL_OFFSET);

    assertThat(appliedKeys).hasSize(1);
  }

  @Test
  void resubmitOfTheDoubtOfARestoreBeforeTheUpgradeIsSent() {
    assertResubmitAfterUpgradeIsSent(1);
  }

  @Test
  @ExpectedToFail(
      value = "An outcome of feature version 1 stores no recovery count",
      withExceptions = AssertionError.class)
  void resubmitOfTheDoubtOfTwoRestoresBeforeTheUpgradeIsSent() {
    assertResubmitAfterUpgradeIsSent(2);
  }

  private void assertResubmitAfterUpgradeIsSent(int restoreCount) {
    createFixture(PartitionFixture.KEYS_ONLY);
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.INITIAL));
    fixture.clearStore();
    fixture.restart();
    recordObligation();
    for (int count = 0; count < restoreCount; count++) {
      recordRestore();
    }
    fixture.advanceTime(Duration.ofDays(3));
    assertThat(fixture.getObligation(STREAM, ORIGINAL_OFFSET).getSettled().getOutcome().getCause())
        .isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));

    resubmitObligation(ORIGINAL_OFFSET);

    assertThat(appliedKeys).hasSize(1);
  }

  @Test
  void retryByAnotherVersionDoesNotRepeatTheEffectOfAForgottenRerun() {
    retryAfterForgottenRerun(2);

    assertThat(appliedKeys).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "The restored data has no trace of the skip or the rerun",
      withExceptions = AssertionError.class)
  void retryByTheSameVersionDoesNotRepeatTheEffectOfAForgottenRerun() {
    retryAfterForgottenRerun(0);

    assertThat(appliedKeys).hasSize(1);
  }

  private void retryAfterForgottenRerun(int version) {
    parkEvent();
    skipEvent(0);
    deployVersion(version);
    runRerun();

    parkEvent();
    recordRestore();
    deployVersion(version);
    runAction(BULK_ACTION_RETRY);
    runWorker();
    sendObligations();
  }

  private void createFixture(Contract contract) {
    fixture = new PartitionFixture(contract);
    fixture.workerResponds = false;
    fixture.permitsAvailable = false;
    fixture.provider =
        call -> {
          if (call.kind() == CallKind.CALL_KIND_ABORT) {
            return EvidenceKind.EVIDENCE_KIND_ABORTED;
          }
          appliedKeys.add(call.obligation().getIdempotencyKey());
          return EvidenceKind.EVIDENCE_KIND_APPLIED;
        };
  }

  private void recordObligation() {
    appendEvents("invoice1");
    runWorker();
  }

  private void recordCancelledObligation() {
    createFixture(PartitionFixture.KEYS_ONLY);
    recordObligation();
    runAction(BULK_ACTION_CANCEL);
    runWorker();
  }

  private void recordUnknownOutcome() {
    createFixture(PartitionFixture.KEYS_ONLY);
    var applyingProvider = fixture.provider;
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    recordObligation();
    fixture.grantPermits();
    fixture.permitsAvailable = false;
    Outcome.Builder unknown =
        Outcome.newBuilder()
            .setKind(OutcomeKind.OUTCOME_KIND_FAILED)
            .setCause(Cause.CAUSE_OUTCOME_UNKNOWN);
    var resolve = ResolveDoubt.newBuilder().setOffset(ORIGINAL_OFFSET).setOutcome(unknown);
    fixture.operate(STREAM, OperatorRequest.newBuilder().setResolve(resolve));
    fixture.provider = applyingProvider;
  }

  private void parkEvent() {
    createFixture(PartitionFixture.KEYS_ONLY);
    failsEvent = event -> true;
    recordObligation();
    failsEvent = event -> false;
  }

  private void runRerun() {
    runAction(BULK_ACTION_RERUN);
    runWorker();
    sendObligations();
  }

  private void recordRestore() {
    fixture.configure(next -> next.setRecoveryCount(next.getRecoveryCount() + 1));
    fixture.restart();
  }

  private void resolveAsExpired(long offset) {
    Outcome.Builder expired =
        Outcome.newBuilder()
            .setKind(OutcomeKind.OUTCOME_KIND_EXPIRED)
            .setCause(Cause.CAUSE_CANCELLED);
    var resolve =
        OperatorRequest.newBuilder()
            .setOperator("root")
            .setResolve(ResolveDoubt.newBuilder().setOffset(offset).setOutcome(expired));
    assertThat(fixture.operate(STREAM, resolve).getError().getMessage()).isEmpty();
  }

  private void resubmitObligation(long offset) {
    var resubmit = OperatorRequest.newBuilder().setResubmitOffset(offset);
    assertThat(fixture.operate(STREAM, resubmit).hasError()).isFalse();
    sendObligations();
  }

  private void sendObligations() {
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(15));
  }

  private ObligationSettled getCopyOutcome(long originalOffset) {
    var original = fixture.partition.getState().getRecord(new StreamKeys(STREAM), originalOffset);
    return fixture
        .getObligation(STREAM, original.getObligationRecorded().getResubmittedAsOffset())
        .getSettled();
  }
}
