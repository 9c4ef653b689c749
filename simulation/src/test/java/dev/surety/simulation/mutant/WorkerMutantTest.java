package dev.surety.simulation.mutant;

import java.util.List;

class WorkerMutantTest extends MutantTest {
  private static final String STALL = "work never settled";

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "PARKED_EVENT_IS_NEVER_RETRIED",
            "core.dispatch.Dispatcher",
            "queue.workers.canRetryParkedEvents()",
            "false",
            Detector.simulate(STALL)),
        new Mutant(
            "RETRY_STAYS_ON_ITS_WORKER",
            "core.dispatch.WorkerPool",
            "host.failedWorkerWeight.isPresent()",
            "false",
            Detector.simulate(STALL)),
        new Mutant(
            "DECLINED_DELIVERY_STAYS_ON_ITS_WORKER",
            "core.dispatch.WorkerSlot",
            "avoidedUntilNs = endNs;",
            "",
            Detector.simulate(STALL)),
        new Mutant(
            "NEW_EVENT_IS_BACKGROUND_WORK",
            "core.dispatch.HostTable",
            "Math.max(checkpoint.getCursor(), checkpoint.getRebuildUntilOffset())",
            "Long.MAX_VALUE",
            Detector.simulate("new event is background work")),
        new Mutant(
            "UNFINISHED_REBUILD_COUNTS_AS_A_WRITER",
            "core.processor.StateRebuilds",
            "&& previous.getRebuildingBuildId() == 0) {",
            ") {",
            Detector.runTest(
                "core.AbandonedRebuildTest#discardingWhatOnlyAnUnfinishedRebuildHasStoredParksNoLaterVersion")),
        new Mutant(
            "SERIAL_EVENT_IS_BLAMED",
            "core.dispatch.PendingDelivery",
            "started && level == SuspectRange.Level.EXCLUSIVE",
            "started",
            Detector.runTest(
                "core.WorkerLossTest#narrowsDownTheSuspectsAndBlamesOnlyOneThatRanAlone")),
        new Mutant(
            "ANY_FAILED_ALLOCATION_ENDS_THE_RETRIES",
            "core.dispatch.ResultCommitter",
            "result.getOutOfMemory() && delivery.isRunningAlone()",
            "result.getOutOfMemory()",
            Detector.runTest(
                "core.FailedEventRetryTest#eventThatRunsOutOfMemoryOnlyBesideOthersContinuesAfterAnOutage")),
        new Mutant(
            "EVENT_THAT_ENDS_ITS_WORKER_IS_RETRIED",
            "core.processor.Failures",
            "&& !failure.getEndangersWorker()",
            "",
            Detector.runTest(
                "core.WorkerLossTest#parksOnlyTheStreamThatEndsItsWorkerAndDoesNotRetryIt")));
  }
}
