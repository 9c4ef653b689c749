package dev.surety.simulation.mutant;

import java.util.List;

/** Each mutant makes the result of an entry depend on a replica's caches or on when it flushes. */
class ReplayMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "ELIDES_THE_DELETION_OF_A_STORED_KEY",
            "core.store.IndexChanges",
            "old == null ? keyIsNew : old.inserted()",
            "keyIsNew || (old != null && old.inserted())",
            Detector.simulate("replay differs")),
        new Mutant(
            "FLUSH_OMITS_THE_LAST_OUTCOMES",
            "core.state.PartitionState",
            "outcomes.writeLastChunk();",
            "if (appliedIndex % 2 == 0) outcomes.writeLastChunk();",
            Detector.simulate("replay differs")));
  }
}
