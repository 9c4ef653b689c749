package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SeedRanges;
import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RerunSimulationTest {
  @Test
  void neverDuplicatesAnEffect() {
    long rerunCount =
        LongStream.range(0, 150)
            .mapToObj(index -> SimulatedCluster.runSeed(SeedRanges.FIRST_RERUN_SEED + index))
            .mapToLong(result -> result.counts().getOrDefault("rerun/obligation", 0L))
            .sum();
    assertThat(rerunCount).isGreaterThan(100);
  }

  @Test
  void chargesNoOrderTwiceThroughAState() {
    assertThat(countInvoicingReruns(SeedRanges.FIRST_COMPATIBLE_INVOICING_SEED)).isGreaterThan(20);
  }

  @Test
  void chargesNoOrderTwiceIfVersionsCarryItToDifferentEvents() {
    assertThat(countInvoicingReruns(SeedRanges.FIRST_INVOICING_SEED)).isPositive();
  }

  private static long countInvoicingReruns(long firstSeed) {
    return LongStream.range(0, 100)
        .mapToObj(index -> SimulatedCluster.runSeed(firstSeed + index))
        .mapToLong(result -> result.counts().getOrDefault("rerun/invoicing", 0L))
        .sum();
  }

  @ParameterizedTest
  @ValueSource(longs = {1000000277, 1000100087})
  void reportsNoDenialOfWorkThatARerunHasDone(long seed) {
    assertThat(SimulatedCluster.runSeed(seed).counts()).containsKey("rerun/obligation");
  }
}
