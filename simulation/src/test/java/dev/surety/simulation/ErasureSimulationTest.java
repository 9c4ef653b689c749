package dev.surety.simulation;

import static dev.surety.simulation.cluster.SeedRanges.FIRST_ARCHIVE_SEED;
import static dev.surety.simulation.cluster.SeedRanges.FIRST_BILLING_SEED;
import static dev.surety.simulation.cluster.SeedRanges.FIRST_ERASURE_SEED;
import static dev.surety.simulation.cluster.SeedRanges.FIRST_RERUN_SEED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ErasureSimulationTest {
  private static final long[] RANGES = {
    0, FIRST_ARCHIVE_SEED, FIRST_BILLING_SEED, FIRST_BILLING_SEED + 1000, FIRST_RERUN_SEED
  };

  @Test
  void keepsEveryPromiseWhileErasingStreams() {
    List<SimulatedCluster.Result> results =
        IntStream.range(0, 40)
            .parallel()
            .mapToObj(
                index ->
                    SimulatedCluster.runSeed(
                        FIRST_ERASURE_SEED + RANGES[index % RANGES.length] + index / RANGES.length))
            .toList();

    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()).distinct())
        .contains("erasure/forced", "erasure/unforced", "erasure/restored", "erasure/repeated");
  }
}
