package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SeedRanges;
import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RemovalSimulationTest {
  @Test
  void keepsEveryPromiseThroughARollbackAndARemoval() {
    assertThat(
            LongStream.range(0, 60)
                .parallel()
                .mapToObj(index -> SimulatedCluster.runSeed(SeedRanges.FIRST_REMOVAL_SEED + index))
                .flatMap(result -> result.counts().keySet().stream())
                .distinct())
        .contains("retired.created", "retired.voided");
  }
}
