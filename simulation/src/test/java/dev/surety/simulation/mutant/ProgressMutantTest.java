package dev.surety.simulation.mutant;

import static dev.surety.simulation.mutant.Detector.WRONG_RESULT;

import java.util.List;

/** The rules that take refused, pending, doubtful and pinned obligations to a true outcome. */
class ProgressMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "UNCONFIRMED_WORK_IS_NEVER_ABORTED",
            "core.effect.EffectRules",
            "&& !isAcceptanceConfirmed(obligation)",
            "&& !obligation.getAccepted()",
            Detector.exploreAllReplies("no progress")),
        new Mutant(
            "OVERDUE_UNCONFIRMED_WORK_IS_NOT_FINISHED",
            "core.effect.EffectRules",
            "isWithdrawn(obligation) && !finishesOverdue",
            "isWithdrawn(obligation)",
            Detector.exploreAllReplies("no progress")),
        new Mutant(
            "REFUSAL_IS_FINAL",
            "core.reconcile.RefusalWatch",
            "othersSucceed && callStartNs >= confirmationEndNs",
            "true",
            Detector.simulate("unjustified outcome")),
        new Mutant(
            "REFUSAL_NEVER_ENDS",
            "core.reconcile.RefusalWatch",
            "elapsedMs >= timeoutMs",
            "false",
            Detector.simulate("work never settled")),
        new Mutant(
            "SUCCESS_CONFIRMS_NO_REFUSAL",
            "core.reconcile.RefusalWatch",
            "othersSucceed && callStartNs >= confirmationEndNs",
            "false",
            Detector.runTest(
                "core.RefusalTest#failsARefusalThatRepeatsAfterOtherWorkHasSucceeded")),
        new Mutant(
            "EARLIER_SUCCESS_COUNTS",
            "core.schedule.RefusalTracker",
            "Math.max(nowNs - ageNs, history.recoveryNs)",
            "history.recoveryNs",
            Detector.runTest("core.RefusalTest#ignoresASuccessWhoseCallPrecededTheRefusal")),
        new Mutant(
            "SUCCESS_OUTLIVES_NEW_REFUSAL",
            "core.schedule.RefusalTracker",
            "useHistory(scope).successStartNs = Timing.DISTANT_PAST;",
            "useHistory(scope);",
            Detector.runTest("core.RefusalTest#ignoresASuccessAfterWhichNewWorkIsRefusedToo")),
        new Mutant(
            "IGNORE_RECOVERY",
            "core.reconcile.RefusalWatch",
            "log.recordRecovery(scope);",
            "",
            Detector.runTest(
                "core.RefusalTest#keepsWaitingWhileACorrectionHasReachedOnlySomeRequests")),
        new Mutant(
            "GIVE_UP_PENDING",
            "core.effect.EffectRules",
            "obligation.getAcceptanceInDoubt()",
            "true",
            Detector.simulate("unjustified outcome")),
        new Mutant(
            "PASS_PENDING_HEAD",
            "core.effect.EffectRules",
            "obligation.getAcceptanceInDoubt()",
            "true",
            Detector.explore("reordered")),
        new Mutant(
            "FORWARD_EVIDENCE_ONCE",
            "core.reconcile.EvidenceOutbox",
            "if (isCommitted(response))",
            "if (true)",
            Detector.simulate("evidence was dropped")),
        new Mutant(
            "SENDER_STOPS_BEFORE_ITS_EVIDENCE",
            "core.reconcile.Reconciler",
            "calls.replies.isForwardingEvidence()",
            "false",
            Detector.runTest(
                "core.LateEvidenceTest#repeatsTheEvidenceOfADeposedLeaderUntilItIsCommitted")),
        new Mutant(
            "RESOLVE_DURING_CALL",
            "core.reconcile.ResolutionGate",
            "lane.pendingCount == 0",
            "true",
            Detector.runTest("core.ResolutionTest#waitsForALookupThatDisprovesIt")),
        new Mutant(
            "FULL_CACHE_SKIPS_THE_WAIT",
            "core.reconcile.ResolutionGate",
            "head == null || head.hasPreviousOffset()",
            "head == null || lanes.findLane(stream, head.getProvider(), head.getTarget()) == null",
            Detector.runTest("core.LaneCacheTest#resolutionWaitsForAFormerLeaderBesideAFullCache")),
        new Mutant(
            "EACH_TERM_RESTARTS_LAPSE",
            "core.reconcile.LapseClock",
            "attempt.hasStoppedForMs()",
            "false",
            Detector.simulate("work never settled")),
        new Mutant(
            "EACH_TERM_RESTARTS_WATCH",
            "core.reconcile.HeadProgress",
            "obligation.getDoubtWatchedMs()",
            "0",
            Detector.runTest("core.DoubtProgressTest#givesUpAlthoughEachTermIsShorterThanACall")),
        new Mutant(
            "EACH_TERM_RESTARTS_LOOKUP",
            "core.reconcile.LookupPages",
            "obligation.hasLookup()",
            "false",
            Detector.runTest("core.DoubtProgressTest#continuesTheLookupOfAnEarlierLeader")),
        new Mutant(
            "NO_DOUBT_WATCH",
            "core.reconcile.DoubtWatch",
            "MAX_DOUBT_WATCH_MS = 600_000",
            "MAX_DOUBT_WATCH_MS = 0",
            Detector.runTest("core.DoubtProgressTest#keepsOrderWhenAClockStepEndsTheDoubtTimeout")),
        new Mutant(
            "DELAYED_DECLINE_FAILS_NEW_ATTEMPT",
            "core.effect.EvidenceRules",
            "evidence.getAttemptNumber() == obligation.getHistory().getAttemptCount();",
            "true;",
            Detector.runTest(
                "core.DoubtProgressTest#ignoresTheDeclineOfALookupThatPrecededTheLatestAttempt")),
        new Mutant(
            "ABSENCE_PROVES_ACCOUNT",
            "core.effect.ProviderSettings",
            "!reply.getHandle().isEmpty() && reply.getHandle().equals(obligation.getHandle())",
            "true",
            Detector.simulate(WRONG_RESULT)),
        new Mutant(
            "SECRET_VALUE_IS_NOT_PINNED",
            "core.obligation.EffectApplier",
            "provider, command.getCredentialFingerprint()",
            "provider, 0",
            Detector.runTest(
                "core.SettingsChangeTest#neverResendsADoubtWithAnotherSecretBehindTheSameReference")),
        new Mutant(
            "RESOLVE_DURING_FORMER_LEADERS_CALL",
            "core.reconcile.ResolutionGate",
            "mayFormerLeaderHaveCall(head, nowNs)",
            "false",
            Detector.runTest("core.ResolutionTest#waitsForTheLookupOfAFormerLeader")),
        new Mutant(
            "DISTANT_SUCCESS_CONFIRMS_REFUSAL",
            "core.reconcile.RefusalWatch",
            "callStartNs - MAX_GAP_NS",
            "firstRefusalNs",
            Detector.runTest(
                "core.RefusalTest#neverFailsValidWorkWhenAMisconfigurationEndsAndReturnsBetweenTwoRetries")),
        new Mutant(
            "REPIN_HAS_NO_EFFECT",
            "core.state.PartitionState",
            "obligation.getSettingsVersion() > version",
            "false",
            Detector.runTest(
                "core.SettingsChangeTest#waitsVisiblyForAnOperatorWithoutProofOfTheSameAccount")),
        new Mutant(
            "RESTART_KEY_WINDOW_IN_DOUBT",
            "core.effect.EvidenceRules",
            "!EffectRules.mayHaveEffect(proven.obligation())",
            "true",
            Detector.runTest("core.SettingsChangeTest#closesTheKeyWindowWhileAnAttemptIsOpen")),
        new Mutant(
            "REJECTIONS_USE_KEY_WINDOW",
            "core.effect.EvidenceRules",
            "!EffectRules.mayHaveEffect(proven.obligation())",
            "false",
            Detector.runTest("core.SettingsChangeTest#keepsTheKeyWindowThroughRejectedRequests")),
        new Mutant(
            "RETRY_AFTER_OUTLIVES_RESUME",
            "core.schedule.Scope",
            "scope.health.endRetryAfter();",
            "",
            Detector.runTest(
                "core.schedule.ProviderFaultTest#retryAfterIsReportedAndEndsWithAResumeOrNewSettings")),
        new Mutant(
            "OUTDATED_SECRET_PAUSES_ACCOUNT",
            "core.schedule.GrantedPermit",
            "!evidence.getOutdatedSettings()",
            "true",
            Detector.runTest(
                "core.schedule.ProviderFaultTest#refusalsAndOutdatedSettingsPauseNoScope")));
  }
}
