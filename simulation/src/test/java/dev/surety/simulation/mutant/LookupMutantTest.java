package dev.surety.simulation.mutant;

import static dev.surety.simulation.mutant.Detector.WRONG_RESULT;

import java.util.List;

class LookupMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "CURSOR_CROSSES_ACCOUNTS",
            "core.reconcile.LookupPages",
            "progress.lookupSettingsVersion != triedVersion",
            "(progress.lookupSettingsVersion == 0) != (triedVersion == 0)",
            Detector.runTest(
                "core.SettingsChangeTest#restartsAVerifyingLookupWhenTheSecretChangesAgain")),
        new Mutant(
            "OLD_ABSENT_IS_PROOF",
            "core.effect.EvidenceRetention",
            ".clearLapsedAttemptNumbers()",
            "",
            Detector.explore(WRONG_RESULT)),
        new Mutant(
            "OLD_REPLY_IS_NOT_DISCOUNTED",
            "core.effect.ReplyRules",
            "!observed.test(Observation.EFFECT_RETAINED)",
            "false",
            Detector.explore(WRONG_RESULT)),
        new Mutant(
            "LOOKUP_RETENTION_IS_IGNORED",
            "core.effect.EvidenceRetention",
            "Math.min(contract.getLookupRetentionMs(), limitMs)",
            "limitMs",
            Detector.runTest(
                "core.ReplyDeclarationsTest#absentCountsOnlyWithinTheLookupRetention")),
        new Mutant(
            "UNCONFIRMED_REPLY_RESTARTS_THE_RETENTION",
            "core.reconcile.EvidenceBuilder",
            "&& !evidence.getAcknowledged()",
            "",
            Detector.runTest(
                "core.ReplyDeclarationsTest#unconfirmedReplyDoesNotRestartTheRetention")),
        new Mutant(
            "CLOCK_STEP_HIDES_A_PENDING_REPLY",
            "core.effect.PendingReplies",
            "holds.test(Rule.WATCH_AFTER_CLOCK_STEP)",
            "false",
            Detector.runTest(
                "core.ReplyDeclarationsTest#pendingReplyRestartsTheWatchAfterTheClockHasSteppedBack")),
        new Mutant(
            "PROVIDER_NEVER_FORGETS",
            "core.reconcile.RetentionClock",
            "< retentionMs - marginMs",
            "< Long.MAX_VALUE",
            Detector.runTest(
                "core.EvidenceRetentionTest#aClockStepBackDoesNotExtendTheRetention")));
  }
}
