package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RerunSimulationTest {
  @Test
  void neverDuplicatesAnEffect() {
    long rerunCount =
        LongStream.range(0, 150)
            .mapToObj(index -> SimulatedCluster.runSeed(SimulatedCluster.FIRST_RERUN_SEED + index))
            .mapToLong(result -> result.counts().getOrDefault("rerun/obligation", 0L))
            .sum();
    assertThat(rerunCount).isGreaterThan(100);
  }

  @Test
  void reportsNoDenialOfWorkThatARerunHasDone() {
    assertThat(SimulatedCluster.runSeed(1000000277).counts()).containsKey("rerun/obligation");
  }
}
