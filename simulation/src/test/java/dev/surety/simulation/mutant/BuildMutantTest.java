package dev.surety.simulation.mutant;

import java.util.List;

/** The rules that tie timers, failures and states to builds and their declarations. */
class BuildMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "ANY_BUILD_OWNS_A_TIMER",
            "core.processor.TimerOwnership",
            "origin.getBuildId() == build.id()",
            "true",
            Detector.simulate("another build's timer")),
        new Mutant(
            "ANY_BUILD_OWNS_AN_EARLIER_TIMER",
            "core.processor.TimerOwnership",
            "UpgradeBuilds.isUpgradeBuild(state, timer.getProcessorId(), build.id())",
            "true",
            Detector.runTest("core.BuildUpgradeTest#earlierTimerBelongsToTheBuildAtTheUpgrade")),
        new Mutant(
            "RELEASED_TIMER_REACHES_ANY_BUILD",
            "core.processor.TimerOwnership",
            "checkpoint.getReleasedTimerBuildIdsList().contains(build.id())",
            "true",
            Detector.runTest(
                "core.TimerOwnershipTest#deliveryByAnOperatorDoesNotCoverTheNextBuild")),
        new Mutant(
            "EXCLUDED_TIMER_IS_LOST",
            "core.dispatch.DeliveryReader",
            "rerun.isFirstRun(offset) || !TimerOwnership",
            "!TimerOwnership",
            Detector.simulate("timer is lost")),
        new Mutant(
            "CODE_GETS_A_HIGHER_STATE",
            "core.dispatch.HostPlanner",
            "if (hasHigherState(build)) {",
            "if (false) {",
            Detector.simulate("state of another state version")),
        new Mutant(
            "UNDECLARED_CODE_MIGRATES",
            "core.dispatch.HostPlanner",
            "return needsMigration(checkpoint, build)",
            "return false",
            Detector.simulate("wrong migration")),
        new Mutant(
            "STATE_IS_MIGRATED_TWICE",
            "core.processor.StateRebuilds",
            "commit.getNewEpoch() != previous.getEpoch()",
            "false",
            Detector.simulate("wrong migration")),
        new Mutant(
            "UNDECLARED_CODE_RESTARTS_A_REBUILD",
            "core.dispatch.HostPlanner",
            "return Declarations.allowsRebuild(definition)",
            "return true",
            Detector.simulate("rebuild without a declaration")),
        new Mutant(
            "ROLLBACK_DISCARDS_A_HIGHER_STATE",
            "core.dispatch.HostPlanner",
            "&& !isRequested",
            "&& false",
            Detector.simulate("higher state is discarded")),
        new Mutant(
            "ANY_BUILD_CONTINUES_A_REBUILD",
            "core.dispatch.HostPlanner",
            ": checkpoint.getRebuildingBuildId() == build.id());",
            ": true);",
            Detector.simulate("rebuild mixes two builds")),
        new Mutant(
            "UNREGISTERED_VERSION_PARKS",
            "core.dispatch.HostPlanner",
            "version > registeredVersion && plan.step() == Step.PARK",
            "false",
            Detector.runTest(
                "core.AbandonedRebuildTest#versionThatConnectsBeforeItsRegistrationParksOnlyAfterIt")),
        new Mutant(
            "TWO_BUILDS_RESTART_EACH_OTHER",
            "core.dispatch.HostPlanner",
            "build.id() == checkpoint.getRebuildingBuildId()",
            "false",
            Detector.runTest(
                "core.StateVersionTest#anotherBuildRestartsARebuildOnlyOnceItsBuildHasNoWorker")),
        new Mutant(
            "BUILDS_OF_ONE_VERSION_ARE_ONE_WRITER",
            "core.processor.StateRebuilds",
            "checkpoint.getWriterBuildId() == buildId",
            "true",
            Detector.simulate("continues without its state")),
        new Mutant(
            "CHANGED_STATE_COUNTS_AS_REPRODUCED",
            "core.processor.StateRebuilds",
            "checkpoint.getRerunStateDifference() == 0",
            "true",
            Detector.runTest("core.MixedCodeTest#laterCodeIsParkedIfARerunHasChangedOnlyAScalar")),
        new Mutant(
            "EVERY_REBUILD_PARKS_OTHER_BUILDS",
            "core.processor.StateRebuilds",
            "!isHighestWriter(state, result, version, buildId)",
            "true",
            Detector.simulate("needless park")),
        new Mutant(
            "INTERRUPTED_REBUILD_PARKS",
            "core.processor.StateRebuilds",
            "(!isRebuilding || previous.hasRerunVersion())",
            "true",
            Detector.runTest(
                "core.MixedCodeTest#newerCodeIsNotParkedIfItHadOnlyBegunTheRebuildOfItsStateVersion")),
        new Mutant(
            "SKIP_OF_A_REBUILD_SKIPS_THE_EVENT",
            "core.checkpoint.FailureDecisions",
            "StateRebuilds.keepState(result);",
            "StateRebuilds.keepState(result.setCursor(offset + 1));",
            Detector.simulate("event is lost|timer is lost|state differs")),
        new Mutant(
            "LATE_SKIP_ANSWERS_ANOTHER_FAILURE",
            "core.checkpoint.FailureDecisions",
            "event.getFailureId() != Failures.getId(failure)",
            "false",
            Detector.runTest("core.MixedCodeTest#skipOfAFailedEventDoesNotDecideOnARebuild")),
        new Mutant(
            "UNNAMED_SKIP_DECIDES_ABOUT_A_REBUILD",
            "core.checkpoint.FailureDecisions",
            "event.getFailureId() == 0 && Failures.decidesRebuild(reason)",
            "false",
            Detector.runTest("core.MixedCodeTest#skipOfAFailedEventDoesNotDecideOnARebuild")),
        new Mutant(
            "FAILURE_LISTS_EVERY_BUILD",
            "core.processor.Failures",
            "failure.getFailedBuildIdsList().contains(buildId)",
            "true",
            Detector.runTest("core.FailedBuildsTest#anyOtherBuildRetriesAParkedEvent")),
        new Mutant(
            "RERUN_NEEDS_NO_DECLARATION",
            "core.query.RerunScanner",
            "!Declarations.allowsRebuild(processor)",
            "false",
            Detector.runTest("core.StateVersionTest#refusesARerunWithoutTheRebuildDeclaration")),
        new Mutant(
            "HIGHER_STATE_VERSION_NEEDS_NO_DECLARATION",
            "core.metadata.ProcessorRules",
            "refusal != null",
            "false",
            Detector.runTest(
                "core.metadata.DeclarationRulesTest#refusesAHigherStateVersionWithoutADeclaration")),
        new Mutant(
            "EARLIER_WORKER_DROPS_FIELDS",
            "core.dispatch.HostSteps",
            "slot.adaptToRelease(delivery);",
            "",
            Detector.runTest(
                "core.TimerOwnershipTest#protectsTimersAndFieldsOfABuildWhoseOrderThePartitionCannotKnow")));
  }
}
