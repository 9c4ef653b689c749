package dev.surety.simulation.mutant;

import java.util.List;

class WaitMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "WAIT_IGNORES_EMITTED_EVENTS",
            "core.query.CauseScan",
            "record.hasEmitRootOffset() ?",
            "false ?",
            Detector.runTest(
                "core.WaitTest#settledFollowsEmittedEventsAndOutcomesButNeitherTimersNorOtherEvents")),
        new Mutant(
            "WAIT_IGNORES_A_DEPLOY",
            "core.query.Wait",
            "Math.max(declaredOffsets[processorIndex], handoverOffset)",
            "declaredOffsets[processorIndex]",
            Detector.runTest("core.WaitTest#deployThatDeclaresAPendingEventIsWaitedFor")),
        new Mutant(
            "WAIT_SHOWS_AN_UNARCHIVED_OUTCOME",
            "core.query.WaitHandler",
            "context.barrier().isArchived(index)",
            "true",
            Detector.runTest("core.WaitTest#unfulfilledOutcomeIsShownOnlyOnceItIsArchived")),
        new Mutant(
            "IMPORT_FIRES_AN_OVERDUE_TIMER",
            "core.processor.TimerApplier",
            "!isDiscarded && !isOverdue",
            "!isDiscarded",
            Detector.runTest("core.ImportedTimerTest#keptTimerFiresAndOverdueOneIsOnlyListed")));
  }
}
