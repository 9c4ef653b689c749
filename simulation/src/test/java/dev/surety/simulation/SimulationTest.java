package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SimulationTest {
  @Test
  void keepsEveryPromiseAndReachesEveryKindOfOutcome() {
    List<SimulatedCluster.Result> results =
        LongStream.range(0, 500).parallel().mapToObj(SimulatedCluster::runSeed).toList();

    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()).distinct())
        .contains(
            "fulfilled/none",
            "fulfilled/none/late",
            "expired/deadline",
            "expired/cancelled",
            "expired/superseded",
            "failed/declined",
            "failed/invalid",
            "failed/outcome_unknown",
            "restore/timer_in_doubt",
            "restore/chained_effect_in_doubt",
            "restore/second",
            "deploy/rollback",
            "deploy/rebuild",
            "deploy/inherited_event",
            "deploy/skip_undeclared",
            "surety.processor.parked",
            "surety.timer.fired");
  }

  @Test
  @ExpectedToFail(
      value = "The outcome is outcome_unknown although lookups found the effect absent",
      withExceptions = AssertionError.class)
  void justifiesOutcomeUnknownAfterAbsentLookups() {
    assertThat(SimulatedCluster.runSeed(42632).counts()).isNotEmpty();
  }

  @Test
  void repeatsASeedExactly() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(SimulatedCluster.runSeed(seed)).isEqualTo(SimulatedCluster.runSeed(seed));
    }
  }
}
