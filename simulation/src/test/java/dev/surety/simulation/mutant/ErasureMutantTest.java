package dev.surety.simulation.mutant;

import java.util.List;

class ErasureMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "ERASURE_IGNORES_OPEN_OBLIGATIONS",
            "core.erasure.ErasureApplier",
            "head.getOpenObligationCount() > 0",
            "false",
            Detector.simulateErasures("open obligation is erased")),
        new Mutant(
            "RESTORE_FORGETS_AN_ERASURE",
            "core.erasure.ErasureApplier",
            "state.getErasures().findErasure(archived.getId()) == null",
            "false",
            Detector.simulateErasures("erased stream is back")),
        new Mutant(
            "ERASURE_SKIPS_THE_OUTCOME_LOG",
            "core.erasure.PurgeApplier",
            "erasures::isErased",
            "stream -> false",
            Detector.simulateErasures("erased stream is left")),
        new Mutant(
            "ERASURE_IS_ACKNOWLEDGED_BEFORE_THE_ARCHIVE",
            "core.query.ArchivedReplies",
            "|| request.hasErase()",
            "",
            Detector.runTest("core.ErasureTest#replyWaitsForTheArchive")),
        new Mutant(
            "ERASURE_LEAVES_THE_TIMER_INDEX",
            "core.erasure.PurgeApplier",
            "TimerApplier.discardTimer(stream, key)",
            "state.store.delete(key)",
            Detector.runTest(
                "core.ErasureTest#timerThatIsDueDuringTheDeletionDoesNotReviveTheStream")),
        new Mutant(
            "LOG_GETS_COMMANDS_OF_ERASED_STREAMS",
            "core.leader.CommandBatcher",
            "isErased.test(command.getStream())",
            "false",
            Detector.runTest("core.ErasureTest#repeatedAppendIsRefusedAndNeverReachesTheLog")),
        new Mutant(
            "APPLY_IGNORES_THE_TOMBSTONE",
            "core.apply.StateMachine",
            "state.getErasures().isErased(command.getStream())",
            "false",
            Detector.runTest("core.ErasureTest#appendThatFollowsTheErasureInTheLogIsRefused")),
        new Mutant(
            "SCANS_FIND_ERASED_STREAMS",
            "core.state.Erasures",
            "!isErased(parseStream(table, entry.key()))",
            "true",
            Detector.runTest("core.ErasureTest#listingsOmitAStreamWhoseKeysAreNotDeletedYet")));
  }
}
