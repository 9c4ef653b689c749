package dev.surety.simulation.mutant;

import java.util.List;

class ClockMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "TRUST_LOCAL_CLOCK",
            "core.time.ClusterClock",
            "if (current == null) {",
            "if (true) {",
            Detector.simulate("early (date|expiry|timer|send)")),
        new Mutant(
            "TRUST_FAST_LOCAL_CLOCK",
            "core.time.ClusterClock",
            "return range; }",
            "return local.getWallMs() > range.latestMs() ? TimeRange.of(local.getWallMs()) : range; }",
            Detector.simulate("early expiry")),
        new Mutant(
            "LATCH_TIME_AHEAD",
            "core.time.ClusterClock",
            "estimate = new Estimate(offsets, matchesLocal);",
            "if (estimate == null || offsets.minMs() >= estimate.offsets().minMs())"
                + " estimate = new Estimate(offsets, matchesLocal);",
            Detector.simulate("corrected clocks have no effect")),
        new Mutant(
            "IGNORE_HOLDOVER",
            "core.time.ClusterClock",
            ".clampRange(holdover)",
            "",
            Detector.runTest("core.time.ClusterClockTest#decidesADisagreementByTheHoldoverClocks")),
        new Mutant(
            "COUNT_ONLY_HEARD_CLOCKS",
            "core.time.ClusterClock",
            "Math.max(clockCount, memberCount)",
            "clockCount",
            Detector.runTest(
                "core.time.ClusterClockTest#keepsBothBoundsIfTwoWrongNodesOfFiveRebootBesideOneOther")),
        new Mutant(
            "DATE_BY_EARLIER_BOUND",
            "core.leader.CommandBatcher",
            "TimeRange now = clock.getTimeRange();",
            "TimeRange now = TimeRange.of(clock.getTimeRange().earliestMs());",
            Detector.simulate("early date")),
        new Mutant(
            "EXPIRE_BY_LATER_BOUND",
            "core.time.ClusterClock",
            "new TimeRange(nowMs + current.offsets().minMs(),",
            "new TimeRange(nowMs + current.offsets().maxMs(),",
            Detector.simulate("early (expiry|timer|send)")),
        new Mutant(
            "DATE_BEFORE_CONFIRMATION",
            "core.partition.Partition",
            "!ports.clock().isConfirmed()",
            "false",
            Detector.runTest("core.WallClockTest#proposesNothingBeforeTheTimeIsConfirmed")),
        new Mutant(
            "RESEND_IN_UNCERTAIN_WINDOW",
            "core.effect.EffectRules",
            "now.getUncertaintyMs() > 0",
            "false",
            Detector.runTest(
                "core.WallClockTest#suspendsResendsWhileEitherBoundIsOutsideTheKeyWindow")),
        new Mutant(
            "OPEN_WINDOW_AT_LATER_BOUND",
            "core.effect.Attempts",
            "now.earliestMs()",
            "now.latestMs()",
            Detector.runTest("core.WallClockTest#opensTheKeyWindowAtTheEarlierBound")),
        new Mutant(
            "LATCH_LOOKUP_RANGE",
            "core.effect.EffectRules",
            ".setRecordedAtMs(now.earliestMs())",
            "",
            Detector.runTest("core.WallClockTest#extendsTheLookupRangeAfterAllClocksAreCorrected")),
        new Mutant(
            "DATE_OUTCOME_BEFORE_DEADLINE",
            "core.obligation.ObligationWriter",
            "Math.max(stream.nowMs, obligation.getExpiresAtMs())",
            "stream.nowMs",
            Detector.runTest("core.WallClockTest#datesNoOutcomeBeforeTheDeadlineThatCausedIt")));
  }
}
