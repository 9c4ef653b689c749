package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SeedRanges;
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
            .mapToObj(index -> SimulatedCluster.runSeed(SeedRanges.FIRST_BILLING_SEED + index))
            .toList();

    assertThat(sumCounts(results, "restore/withheld/billing/failed")).isGreaterThan(300);
    assertThat(sumCounts(results, "restore/copy/fulfilled")).isGreaterThan(130);
    assertThat(sumCounts(results, "restore/dismiss")).isPositive();
    assertThat(sumCounts(results, "restore/confirm_timer")).isPositive();
  }

  private static long sumCounts(List<SimulatedCluster.Result> results, String name) {
    return results.stream().mapToLong(result -> result.counts().getOrDefault(name, 0L)).sum();
  }
}
