package dev.surety.simulation;

import static dev.surety.simulation.cluster.SeedRanges.FIRST_ARCHIVE_SEED;
import static dev.surety.simulation.cluster.SeedRanges.FIRST_BILLING_SEED;
import static dev.surety.simulation.cluster.SeedRanges.FIRST_ERASURE_SEED;
import static dev.surety.simulation.cluster.SeedRanges.FIRST_RERUN_SEED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ErasureSimulationTest {
  private static final long[] RANGES = {
    0, FIRST_ARCHIVE_SEED, FIRST_BILLING_SEED, FIRST_BILLING_SEED + 1000, FIRST_RERUN_SEED
  };

  private static final int BATCH_SEED_COUNT = 40;
  private static final int MAX_SEED_COUNT = 400;
  private static final List<String> REQUIRED_CASES =
      List.of("erasure/forced", "erasure/unforced", "erasure/restored", "erasure/repeated");

  /** Only one seed in 60 repeats an erasure, and any change of a schedule changes which. */
  @Test
  void keepsEveryPromiseWhileErasingStreams() {
    Set<String> cases = new HashSet<>();
    for (int start = 0;
        start < MAX_SEED_COUNT && !cases.containsAll(REQUIRED_CASES);
        start += BATCH_SEED_COUNT) {
      IntStream.range(start, start + BATCH_SEED_COUNT)
          .parallel()
          .mapToObj(
              index ->
                  SimulatedCluster.runSeed(
                      FIRST_ERASURE_SEED + RANGES[index % RANGES.length] + index / RANGES.length))
          .toList()
          .forEach(result -> cases.addAll(result.counts().keySet()));
    }

    assertThat(cases).containsAll(REQUIRED_CASES);
  }
}
