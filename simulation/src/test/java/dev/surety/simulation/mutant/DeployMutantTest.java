package dev.surety.simulation.mutant;

import java.util.List;

class DeployMutantTest extends MutantTest {
  private static final String WRONG_STATE = "state differs from the fold";

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "OLD_CODE_GETS_NEW_TYPES",
            "core.dispatch.WorkerPool",
            "Declarations.areCompatible(slot.build.definition(), registered)",
            "slot.build.definition().getStateVersion() == registered.getStateVersion()",
            Detector.simulate("undeclared type")),
        new Mutant(
            "ROLLBACK_IS_NEVER_REGISTERED",
            "core.metadata.ProcessorRules",
            "command.getRolledBackList().contains(registered)",
            "false",
            Detector.simulate("registered version has no worker")),
        new Mutant(
            "REBUILD_ENDS_AT_LAST_OLD_EVENT",
            "core.state.HeadUpdater",
            ".setPendingEnd(head.getNextOffset())",
            ".setPendingEnd(handoverOffset < head.getNextOffset() || hasBacklog"
                + " ? head.getNextOffset() : old.getPendingEnd())",
            Detector.simulate(WRONG_STATE)),
        new Mutant(
            "REBUILD_STARTS_AT_FIRST_OLD_EVENT",
            "core.state.StreamWriter",
            "state.isApplyingUnversionedEntry() && !HeadUpdater",
            "!HeadUpdater",
            Detector.simulate(WRONG_STATE)),
        new Mutant(
            "REBUILD_STARTS_BEFORE_REGISTRATION",
            "core.state.HeadUpdater",
            "offsets.setStartOffset(computeStartOffset(stored, processor, deployment));",
            "",
            Detector.simulate(WRONG_STATE)),
        new Mutant(
            "REBUILD_OMITS_STREAMS_WITHOUT_CHECKPOINT",
            "core.state.HeadUpdater",
            "!((rebuilds || isRaised) && historyMayMatch)",
            "true",
            Detector.simulate(WRONG_STATE)),
        new Mutant(
            "ABSENT_CODE_PASSES_EVENTS",
            "core.state.HeadUpdater",
            "handoverOffset = isInInheritedAbsence(stored, deployment)",
            "handoverOffset = false",
            Detector.simulate("event is lost")),
        new Mutant(
            "NEW_CODE_GETS_PASSED_EVENTS",
            "core.state.HeadUpdater",
            "old.getCursor() < old.getPendingEnd();",
            "true;",
            Detector.simulate("output for a past event")),
        new Mutant(
            "REMOVED_TYPE_IS_SKIPPED_SILENTLY",
            "core.checkpoint.CheckpointApplier",
            "commit.hasUndeclaredEvents()",
            "false",
            Detector.simulate("skipped silently")),
        new Mutant(
            "ROLLBACK_PASSES_NEWER_TYPES",
            "core.record.EventFilter",
            "deployment.getRolledBackEventTypesCount() > 0",
            "false",
            Detector.simulate("event is lost")),
        new Mutant(
            "REPLACED_CODE_COMMITS",
            "core.state.StreamWriter",
            "== condition.getHandoverGeneration()",
            ">= 0",
            Detector.runTest("core.DeployTest#replacedCodeCommitsNothingAfterTheRegistration")),
        new Mutant(
            "CHECKER_ORDERS_COMMITS_AFTER_THEIR_BATCH",
            "simulation.cluster.DeployChecker",
            "getHistory(partition).registrationCounts.get(index)",
            "getHistory(partition).registrations.size()",
            Detector.runTest(
                "simulation.cluster.DeployCheckerTest#acceptsDiscardedStateOfACommitBeforeTheRegistration")),
        new Mutant(
            "RECONNECT_ORDER_CAUSES_ROLLBACK",
            "core.metadata.RegistrationPolicy",
            "nowNs - startNs >= ROLLBACK_DELAY.toNanos()",
            "true",
            Detector.runTest(
                "core.metadata.RegistrationPolicyTest#keepsTheVersionOfWorkersThatReconnect")));
  }
}
