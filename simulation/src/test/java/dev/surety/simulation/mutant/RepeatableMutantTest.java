package dev.surety.simulation.mutant;

import java.util.List;

class RepeatableMutantTest extends MutantTest {
  private static final String UNTRUE_DECLINE = "CAUSE_DECLINED with 1 effects";

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "REPEAT_HOLDS_NO_LANE",
            "core.effect.EffectRules",
            "&& mayHaveEffect(settled);",
            "&& false;",
            Detector.explore("reordered")),
        new Mutant(
            "LOST_REPEAT_HOLDS_NO_LANE",
            "core.effect.EffectRules",
            "&& mayHaveEffect(settled);",
            "&& settled.getHistory().getAttemptsList().stream()"
                + ".anyMatch(attempt -> attempt.getOpen() && !attempt.hasLostEpoch());",
            Detector.runTest(
                "simulation.RepeatableSimulationTest#explorationFindsNoViolationWhileALostRequestIsInFlight")),
        new Mutant(
            "SUCCESSOR_PRECEDES_ARCHIVED_REPEAT",
            "core.effect.Reservations",
            "isRepeatable || settled.getFulfilledByState() ? index : inherited",
            "inherited",
            Detector.exploreRestores("reordered")),
        new Mutant(
            "REPEATABLE_RESULT_IS_SHOWN_UNARCHIVED",
            "core.obligation.ObligationWriter",
            "stream.delayReadsUntilArchived();",
            "",
            Detector.runTest("core.RepeatableTest#resultIsShownOnlyOnceItIsArchived")),
        new Mutant(
            "DECLINED_REPEAT_IS_FINAL",
            "core.effect.EvidenceRules",
            "(evidence.getAttemptOnly() || contract.getRepeatable())",
            "evidence.getAttemptOnly()",
            Detector.explore(UNTRUE_DECLINE)),
        new Mutant(
            "DECLINED_ATTEMPT_IS_FINAL",
            "core.effect.EvidenceRules",
            "(evidence.getAttemptOnly() || contract.getRepeatable())",
            "contract.getRepeatable()",
            Detector.exploreAllReplies(UNTRUE_DECLINE)),
        new Mutant(
            "ATTEMPT_IGNORES_LANE_HOLD",
            "core.obligation.EffectApplier",
            "|| LaneHoldApplier.findHold(stream, command.getProvider(), command.getTarget()) != null",
            "",
            Detector.simulateRepeatable("reordered effect")),
        new Mutant(
            "LANE_HOLD_NEEDS_NO_LAPSE",
            "core.obligation.LaneHoldApplier",
            "!Attempts.haveLapsed(held, lapsedAttemptNumbers)",
            "false",
            Detector.simulateRepeatable("reordered effect")),
        new Mutant(
            "REPEATABLE_IS_NOT_REPEATED",
            "core.effect.EffectRules",
            "windowOpen |= contract.getRepeatable();",
            "",
            Detector.simulateRepeatable("unjustified outcome")));
  }
}
