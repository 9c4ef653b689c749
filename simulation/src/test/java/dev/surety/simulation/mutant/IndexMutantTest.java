package dev.surety.simulation.mutant;

import java.util.List;

/** The indexes of lane heads and deadlines, and the cache that is filled from them. */
class IndexMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "OUTCOME_LEAVES_ITS_ENTRIES",
            "core.obligation.ObligationWriter",
            "ObligationIndexes.replaceEntries(stream, offset, null);",
            "",
            Detector.simulate("index has a wrong entry")),
        new Mutant(
            "NEXT_HEAD_IS_NOT_INDEXED",
            "core.obligation.ObligationIndexes",
            "if (nextHead != null)",
            "if (nextHead != null && (old == null || oldHead != null))",
            Detector.simulate("index lacks an entry")),
        new Mutant(
            "UPGRADE_SKIPS_THE_MIGRATION",
            "core.apply.ConfigurationApplier",
            "losesHistory || !state.hasCommitted(Rule.OBLIGATION_INDEXES)",
            "losesHistory",
            Detector.simulate("index lacks an entry")),
        new Mutant(
            "MIGRATION_SKIPS_DEADLINES",
            "core.obligation.ObligationIndexes",
            "if (hasPendingDeadline(stored))",
            "if (false)",
            Detector.simulate("index lacks an entry")),
        new Mutant(
            "RECOVERY_LEAVES_HEADS_SCHEDULED",
            "core.apply.ConfigurationApplier",
            "losesHistory || !state",
            "!state",
            Detector.runTest(
                "core.ObligationIndexTest#recoveryThatLosesHistoryMakesScheduledHeadsDue")),
        new Mutant(
            "EVICTED_LANE_IS_NOT_REQUESTED",
            "core.reconcile.LaneCache",
            "onEviction.accept(victim.head);",
            "",
            Detector.simulate("work never settled")),
        new Mutant(
            "CHILD_CURSOR_DROPS_REQUESTS",
            "core.reconcile.IndexCursor",
            "child.restartKey = child.prefix;",
            "",
            Detector.runTest("core.LaneCacheTest#sendsEveryLaneOnceWithoutARescan")),
        new Mutant(
            "UNCACHED_DOUBT_OUTLASTS_THE_RETENTION",
            "core.reconcile.LaneLoader",
            "retentionScanner.startDuePasses();",
            "",
            Detector.runTest("core.LaneCacheTest#abortsUncachedJobsBeforeTheProviderForgetsThem")),
        new Mutant(
            "EVICT_BEFORE_THE_LAST_CALL",
            "core.reconcile.Lane",
            "&& !(isRetentionEnding && mark != null)",
            "",
            Detector.runTest(
                "core.reconcile.LaneEvictionTest#keepsALaneWhoseRetentionEndsUntilItsTurn")),
        new Mutant(
            "EVICT_DURING_RESOLUTION",
            "core.reconcile.Lane",
            "!progress.awaitsDenial &&",
            "",
            Detector.runTest(
                "core.LaneCacheTest#fullCacheKeepsThePauseOfResendsAfterAnEarlyDenial")));
  }
}
