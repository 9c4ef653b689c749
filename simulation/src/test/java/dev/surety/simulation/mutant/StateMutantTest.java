package dev.surety.simulation.mutant;

import java.util.List;

class StateMutantTest extends MutantTest {
  private static final String WRONG_STATE = "delivered state is not the committed one";

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "DELIVERY_OMITS_SPLICES",
            "core.dispatch.StateLoad",
            "SpilledValues.applySplices(firstCheckpoint, stored)",
            "stored",
            Detector.simulate(WRONG_STATE)),
        new Mutant(
            "SPLICES_KEEP_THE_OLD_SIZE",
            "core.processor.StateChanges",
            "spliced.getEntryBytes() - old.getEntryBytes()",
            "0",
            Detector.simulate("state_bytes is not the size")),
        new Mutant(
            "RERUN_IGNORES_SPLICES",
            "core.processor.StateChanges",
            "SpilledValues.applySplices(spliced, stored)",
            "stored",
            Detector.runTest("core.MixedCodeTest#rerunComparesValuesWithTheirSplices")),
        new Mutant(
            "RESET_KEEPS_SPLICES",
            "core.checkpoint.ResetApplier",
            "result.clearSpilledValues();",
            "",
            Detector.runTest("core.StateSpliceTest#rebuildDiscardsTheSplices")));
  }
}
