package dev.surety.simulation.mutant;

import java.util.List;

/** The guards against data of a newer release, and against settings newer than a restored copy. */
class VersionMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "CHANGE_SET_BYPASSES_VERSION",
            "core.partition.DeferredEntries",
            "EntryVersions.requireSupported(batch);",
            "",
            Detector.runTest("core.FeatureVersionTest#installsNoChangesOfANewerEntry")),
        new Mutant(
            "APPLY_NEWER_ENTRY",
            "core.apply.StateMachine",
            "EntryVersions.requireSupported(batch);",
            "",
            Detector.runTest("core.FeatureVersionTest#appliesNoCommandOfANewerEntry")),
        new Mutant(
            "APPLY_NEWER_METADATA_COMMAND",
            "core.metadata.MetadataRules",
            "command\", command.getFeatureVersion()",
            "command\", 0",
            Detector.runTest(
                "core.metadata.MetadataFeatureVersionTest#stopsAtAKnownCommandOfANewerVersion")));
  }
}
