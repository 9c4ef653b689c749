package dev.surety.simulation.mutant;

import java.util.List;

class RestoreMutantTest extends MutantTest {
  private static final String RULES = "core.effect.ForgottenAttempts";

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "ABSENT_COUNTS_AFTER_THE_RETENTION",
            RULES,
            "now.latestMs() < endMs",
            "true",
            Detector.runTest(
                "core.ForgottenAttemptTest#absentAllowsAResendOnlyWithinTheRetention")),
        new Mutant(
            "ABSENT_COUNTS_WITHOUT_THE_HANDLE",
            RULES,
            "&& !lacksHandle",
            "",
            Detector.runTest(
                "core.ForgottenAttemptTest#absentProvesNothingWithoutAForgottenHandle")),
        new Mutant(
            "TIMER_GETS_A_NEW_KEY_WINDOW",
            RULES,
            "source.hasForgottenTime()",
            "false",
            Detector.runTest(
                "core.ForgottenAttemptTest#recurringTimerRepeatsNoForgottenTickAndThenLosesItsDoubt")),
        new Mutant(
            "CHAINED_EFFECT_GETS_A_NEW_KEY_WINDOW",
            "core.restore.ForgottenRecords",
            ".setForgottenTime(time)",
            "",
            Detector.runTest(
                "core.ForgottenHistoryTest#chainedEffectIsSentOnlyWithinTheKeyWindowOfItsOrigin")),
        new Mutant(
            "EXPIRED_OBLIGATION_IS_SENT_AFTER_A_RESTORE",
            RULES,
            "step != Step.SEND || !isWithheld(obligation)",
            "true",
            Detector.runTest(
                "core.ForgottenHistoryTest#expiredOrSupersededObligationIsNotSentAfterItsSuccessorMayHaveBeen")),
        new Mutant(
            "BACKLOG_OF_THE_SAME_VERSION_IS_WITHHELD",
            "core.restore.ForgottenVersions",
            "recovered.getSinceCount() > source.getRecoveryCount()",
            "true",
            Detector.simulate("needless withholding")),
        new Mutant(
            "STEP_WITHOUT_A_RACE_IS_WITHHELD",
            "core.restore.ForgottenOrder",
            "return hasPendingWork(processor, offset, source)",
            "return true",
            Detector.simulateBilling("needless withholding")),
        new Mutant(
            "TIMER_THAT_IS_SET_AGAIN_LEAVES_NO_RECORD",
            "core.processor.TimerApplier",
            "stream.appendRecord(createFiredRecord(",
            "if (!timer.hasForgottenTime()) stream.appendRecord(createFiredRecord(",
            Detector.simulateBilling("billing timer count")),
        new Mutant(
            "RESUBMIT_IGNORES_A_FORGOTTEN_RERUN",
            "core.restore.ForgottenRecords",
            "OutcomeResolutions.hasDenial(stream, recorded)",
            "false",
            Detector.runTest(
                "core.ForgottenRerunTest#resubmitDoesNotRepeatTheEffectOfAForgottenRerun")),
        new Mutant(
            "EACH_RESTORED_DOUBT_IS_WATCHED_IN_TURN",
            RULES,
            "next.setDoubtWatchedMs(settled.getDoubtWatchedMs());",
            "",
            Detector.runTest(
                "core.ForgottenAttemptTest#laneWithoutEvidenceWaitsForOneDoubtTimeoutInTotal")));
  }
}
