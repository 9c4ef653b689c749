package dev.surety.simulation.mutant;

import java.util.List;

class RestoreMutantTest extends MutantTest {
  private static final String POLICY = "core.restore.RestorePolicy";

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "BACKUP_IS_SENT",
            POLICY,
            "!predatesLoss(record.getRecoveryCount())",
            "true",
            Detector.simulate("old work is sent")),
        new Mutant(
            "ONLY_THE_FIRST_LOSS_IS_CHECKED",
            POLICY,
            "obligation.getCheckedRecoveryCount() >= lossyCount",
            "obligation.getCheckedRecoveryCount() >= Math.min(1, lossyCount)",
            Detector.simulate("old work is sent")),
        new Mutant(
            "DESCENDANT_IS_NEW",
            "core.state.StreamWriter",
            "createRecord(cause.getRecoveryCount())",
            "createRecord()",
            Detector.simulate("old work is sent")),
        new Mutant(
            "FIRED_TIMER_IS_NEW",
            "core.processor.TimerApplier",
            ".createRecord(timer.getRecoveryCount())",
            ".createRecord()",
            Detector.simulateBilling("old work is sent")),
        new Mutant(
            "NEW_WORK_IS_WITHHELD",
            POLICY,
            "recoveryCount < lossyCount",
            "recoveryCount <= lossyCount && lossyCount > 0",
            Detector.simulate("unjustified outcome")),
        new Mutant(
            "WITHDRAWAL_DENIES_A_LOST_EFFECT",
            POLICY,
            "Attempts.assumeUnrecordedAttempt(result.build(), provider, recoveredAtMs)",
            "result.build()",
            Detector.simulate("unjustified outcome of withheld work")),
        new Mutant(
            "ANY_LOOKUP_FULFILS",
            POLICY,
            "evidence.getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED && hasOwnKey(obligation)",
            "true",
            Detector.simulate("unjustified outcome of withheld work")),
        new Mutant(
            "PROOF_OF_WITHHELD_WORK_IS_IGNORED",
            POLICY,
            "evidence.getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED && hasOwnKey(obligation)",
            "false",
            Detector.simulate("unjustified outcome of withheld work")),
        new Mutant(
            "WITHHELD_WORK_GETS_A_CLEANUP",
            "core.obligation.CleanupApplier",
            "settled.getWithheld() && outcome.getKind() != OutcomeKind.OUTCOME_KIND_FULFILLED",
            "false",
            Detector.runTest(
                "core.RestorePolicyTest#obligationOfTheBackupGetsAtMostOneLookupAndNoOtherCall")),
        new Mutant(
            "DENIAL_OUTLIVES_A_RESTORE",
            POLICY,
            "getDenialRecoveryCount() >= lossyCount",
            "getDenialRecoveryCount() > 0",
            Detector.runTest("core.RestoreDecisionTest#secondRestoreVoidsADenial")),
        new Mutant(
            "PROCESSOR_COMPENSATES_BEFORE_THE_RESUBMIT",
            "core.obligation.OutcomeResolutions",
            "note.setKind(NoteKind.NOTE_KIND_DENIAL);",
            "",
            Detector.runTest(
                "core.RestoreDecisionTest#processorDoesNotCompensateForWorkThatIsResubmitted")),
        new Mutant(
            "BULK_DENIAL_COVERS_UNLISTED_WORK",
            "core.query.WithheldScanner",
            "request.hasListedAtMs()",
            "false",
            Detector.runTest(
                "core.RestoreDecisionTest#bulkDenialLeavesOutWorkThatWasWithheldAfterTheListing")),
        new Mutant(
            "DUE_TIME_CONFIRMS_A_RESCHEDULED_TIMER",
            "core.query.WithheldScanner",
            "isRescheduled(stream, entry.value())",
            "false",
            Detector.runTest(
                "core.RestoreDecisionTest#confirmationByDueTimeLeavesOutATimerThatALateTimerHasSet")),
        new Mutant(
            "COPY_GETS_A_NEW_KEY",
            "core.apply.OperatorApplier",
            "original.getRestoreMark().getWithheld()",
            "false",
            Detector.runTest(
                "core.RestoreDecisionTest#withheldObligationIsResubmittedOnlyAfterADenialAndKeepsItsKey")),
        new Mutant(
            "LOST_DECLINE_SETTLES_THE_COPY",
            POLICY,
            "&& !isOwnDecline",
            "&& false",
            Detector.runTest("core.RestoreDecisionTest#declineOfALostRequestDoesNotSettleTheCopy")),
        new Mutant(
            "REPLAYED_DECLINE_SETTLES_A_RETRIED_COPY",
            POLICY,
            "setAttemptOnly(true)",
            "setAttemptOnly(false)",
            Detector.runTest(
                "core.RestoreDecisionTest#replayedDeclineDoesNotSettleACopyWithAnotherOpenAttempt")),
        new Mutant(
            "REPLAYED_DECLINE_PRECEDES_AN_EFFECT_OF_THE_COPY",
            POLICY,
            "setAttemptOnly(true)",
            "setAttemptOnly(false)",
            Detector.runTest(
                "simulation.ExplorationTest#findsNoViolationForARestoredCopyWithKeys")),
        new Mutant(
            "EARLIER_DECLINE_SETTLES_A_RETRIED_COPY",
            POLICY,
            "copy.getHistory().getAttemptCount() == 1",
            "true",
            Detector.runTest(
                "simulation.ExplorationTest#findsNoViolationForARestoredCopyWithoutKeys")),
        new Mutant(
            "EFFECT_OF_THE_COPY_CORRECTS_THE_DENIAL",
            "core.obligation.OutcomeResolutions",
            "if (mayConcernCopy(stream, recorded))",
            "if (false)",
            Detector.runTest(
                "core.RestoreDecisionTest#lateLookupCorrectsADenialOnlyBeforeTheCopyIsSent")),
        new Mutant(
            "LOST_REQUEST_NEEDS_NO_LAPSE",
            POLICY,
            "contract.getRequestLifetimeMs() + contract.getLookupLagMs()",
            "0",
            Detector.runTest("core.RestorePolicyTest#laneWaitsOnceUntilALostRequestHasLapsed")),
        new Mutant(
            "BULK_RESUBMIT_REVIVES_WITHDRAWN_WORK",
            "core.obligation.WithheldIndex",
            "mark -> mark.setWithdrawalCause(cause)",
            "mark -> mark",
            Detector.runTest(
                "core.RestoreDecisionTest#bulkResubmitRevivesNothingThatALaterEventWithdrew")),
        new Mutant(
            "OLD_RULES_FIRE_A_RESTORED_TIMER",
            "core.leader.TimerRunner",
            "policy.lossyCount() == 0",
            "true",
            Detector.runTest("core.RestorePolicyTest#noOldRuleSendsWorkFromBeforeARecovery")),
        new Mutant(
            "LOSSLESS_RECOVERY_WITHHOLDS",
            POLICY,
            "configuration.hasLossyRecoveryCount()",
            "false",
            Detector.runTest(
                "core.RestorePolicyTest#recoveryThatLosesNoHistoryWithholdsOnlyWhatPredatesAnEarlierLoss")));
  }
}
