package dev.surety.simulation.mutant;

import java.util.List;

class RerunMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    Detector simulation =
        Detector.runTest("simulation.RerunSimulationTest#neverDuplicatesAnEffect");
    Detector invoicing =
        Detector.runTest("simulation.RerunSimulationTest#chargesNoOrderTwiceThroughAState");
    return List.of(
        new Mutant(
            "RERUN_IGNORES_EARLIER_OUTPUTS",
            "core.query.RerunScanner",
            "refusal == null && position.getHasEarlierOutput()",
            "false",
            Detector.runTest("core.RerunStateTest#chargesAFeeOnceAfterARerun")),
        new Mutant(
            "RERUN_IGNORES_LATER_OUTPUTS",
            "core.rerun.LaterOutputs",
            "getSourceEnd(processorId) > causeOffset",
            "false",
            invoicing),
        new Mutant(
            "RERUN_IGNORES_THE_STATE_OF_A_RECEIVER",
            "core.rerun.OutcomeReceivers",
            "hasState || hasOutputFrom.test(receiver, offset)",
            "false",
            invoicing),
        new Mutant(
            "RESUBMIT_IGNORES_A_RESTORE",
            "core.rerun.ResubmitRules",
            "OutcomeResolutions.requiresDenial(stream.state, stream.keys, offset)",
            "false",
            simulation),
        new Mutant(
            "ONE_VERSION_RERUNS_TWICE",
            "core.rerun.RerunRules",
            "if (mark.getCompletedVersionsList().contains(version))",
            "if (false)",
            simulation),
        new Mutant(
            "RERUN_IGNORES_RESUBMITTED_COPIES",
            "core.rerun.RerunRules",
            "!recorded.hasResubmittedAsOffset()",
            "true",
            simulation),
        new Mutant(
            "RERUN_IGNORES_A_RESTORE",
            "core.rerun.RerunRules",
            "OutcomeResolutions.requiresDenial(stream.state, stream.keys, offset)",
            "false",
            simulation),
        new Mutant(
            "REPLACED_OBLIGATION_IS_RESUBMITTED",
            "core.rerun.RerunRules",
            "offset < mark.getReplacedUntilOffset()",
            "false",
            simulation),
        new Mutant(
            "DENIAL_IGNORES_THE_RERUN",
            "core.apply.OperatorApplier",
            "replacementOffset >= 0",
            "false",
            Detector.runTest(
                "core.RestoreDecisionTest#deniesAReplacedObligationOnlyIfTheCopyOfItsRerunHadNoEffect")),
        new Mutant(
            "COMMIT_TRUSTS_THE_MARK",
            "core.rerun.RerunApplier",
            "refusal != null",
            "false",
            simulation),
        new Mutant(
            "OPERATOR_FINDING_IS_PROOF",
            "core.obligation.OutcomeResolutions",
            "proof != null && deniesEffect(proof)",
            "!isKnownToBeFulfilled(stream, recorded)",
            Detector.runTest("core.BadDeployTest#rerunsOnlyEventsThatProvablyHadNoEffect")),
        new Mutant(
            "RERUN_IGNORES_THE_FOLLOW_UP_OF_A_FINDING",
            "core.rerun.ReplacedOutcomes",
            "OutcomeResolutions.deniesEffect(record.getObligationNote().getFinding())",
            "false",
            Detector.runTest(
                "core.FindingRerunTest#refusesToRerunAnEventWhoseFindingWasFollowedUp")),
        new Mutant(
            "CONFIRMATION_IS_REPORTED_AGAIN",
            "core.obligation.OutcomeResolutions",
            "isFulfilled(known) == isFulfilled(finding)",
            "false",
            Detector.runTest(
                "core.LaterFindingTest#proofThatConfirmsAnOperatorIsNotReportedAgain")),
        new Mutant(
            "FEED_LACKS_FINDINGS",
            "core.obligation.OutcomeResolutions",
            "note.getKind() != NoteKind.NOTE_KIND_CONFIRMATION",
            "false",
            simulation),
        new Mutant(
            "LATE_PAGE_IS_APPLIED",
            "core.time.CommandDeadlines",
            "deadlineMs > 0",
            "false",
            simulation),
        new Mutant(
            "IMPORT_FLAG_IS_LOST",
            "core.stream.AppendApplier",
            "request.getImported()",
            "false",
            simulation),
        new Mutant(
            "NODE_TRUSTS_THE_WORKER_WITH_IMPORTS",
            "core.checkpoint.CheckpointApplier",
            "source.getImported()",
            "false",
            Detector.runTest(
                "core.BadDeployTest#importedEventHasNoOutputEvenIfTheWorkerReturnsSome")));
  }
}
