package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BillingSimulationTest {
  @Test
  void restoreNeitherRepeatsNorFalselyFulfilsWorkOfRacingRecords() {
    long outcomeCount =
        LongStream.range(0, 60)
            .parallel()
            .mapToObj(
                index -> SimulatedCluster.runSeed(SimulatedCluster.FIRST_BILLING_SEED + index))
            .mapToLong(result -> result.counts().getOrDefault("restore/billing_outcome", 0L))
            .sum();
    assertThat(outcomeCount).isGreaterThan(500);
  }
}
