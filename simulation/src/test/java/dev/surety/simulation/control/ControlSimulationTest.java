package dev.surety.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ControlSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("control.seedCount", 150);

  @Test
  void recoversOnceFaultsStop() {
    List<ControlSimulation.Result> results =
        LongStream.range(0, SEED_COUNT).parallel().mapToObj(ControlSimulation::runSeed).toList();

    assertThat(results)
        .anyMatch(result -> result.replacementDeathCount() > 0)
        .anyMatch(result -> result.removedNodeCount() > 0);
  }

  @Test
  void repeatsASeedExactly() {
    assertThat(ControlSimulation.runSeed(1)).isEqualTo(ControlSimulation.runSeed(1));
  }
}
