package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BillingSimulationTest {
  @Test
  void restoreNeitherRepeatsNorFalselyFulfilsWorkOfRacingRecords() {
    List<SimulatedCluster.Result> results =
        LongStream.range(0, 60)
            .parallel()
            .mapToObj(
                index -> SimulatedCluster.runSeed(SimulatedCluster.FIRST_BILLING_SEED + index))
            .toList();

    assertThat(sumCounts(results, "restore/billing_outcome")).isGreaterThan(500);
    assertThat(sumCounts(results, "restore/billing_first_step/fulfilled")).isGreaterThan(70);
    assertThat(sumCounts(results, "restore/billing_later_step/fulfilled")).isGreaterThan(60);
  }

  private static long sumCounts(List<SimulatedCluster.Result> results, String name) {
    return results.stream().mapToLong(result -> result.counts().getOrDefault(name, 0L)).sum();
  }
}
