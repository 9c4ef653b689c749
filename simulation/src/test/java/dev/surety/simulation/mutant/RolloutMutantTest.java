package dev.surety.simulation.mutant;

import java.util.List;

class RolloutMutantTest extends MutantTest {
  private static final String POOL = "core.dispatch.WorkerPool";

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "CANARY_TAKES_EVERY_STREAM",
            POOL,
            "nextRollout == null ? Integer.MAX_VALUE : registered.getVersion()",
            "Integer.MAX_VALUE",
            Detector.runTest("core.RolloutTest#aHigherPercentOnlyAddsStreams")),
        new Mutant(
            "ABORTED_VERSION_GETS_EVENTS",
            POOL,
            "!Rollouts.isBarred(configuration, registered.getId(), slot.build.getVersion())",
            "true",
            Detector.runTest("core.RolloutTest#aFailureStaysWithTheCanaryUntilTheAbort")),
        new Mutant(
            "CANARY_REGISTERS_ITSELF",
            "core.metadata.ProcessorRules",
            "Rollouts.preventsRegistration(configuration, registered, offered)",
            "false",
            Detector.runTest("core.RolloutTest#anotherStateVersionWaitsForThePromotion")),
        new Mutant(
            "ABORTED_VERSION_COMMITS",
            "core.checkpoint.CheckpointApplier",
            "commit.hasProcessorVersion() && Rollouts",
            "false && Rollouts",
            Detector.runTest("core.RolloutTest#abortRejectsAResultInFlight")));
  }
}
