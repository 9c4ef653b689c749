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
            "PROVIDER_NEVER_FORGETS",
            "core.reconcile.RetentionClock",
            "< retentionMs - marginMs",
            "< Long.MAX_VALUE",
            Detector.runTest("core.EvidenceRetentionTest#aClockStepBackDoesNotExtendTheRetention")),
        new Mutant(
            "EACH_RESTORED_LOOKUP_HAS_A_FULL_WATCH",
            "core.effect.ForgottenAttempts",
            "step == Step.LOOKUP",
            "false",
            Detector.runTest(
                "core.ForgottenAttemptTest#laneWhoseLookupsProveNothingWaitsForOneFullWatchInTotal")));
  }
}
