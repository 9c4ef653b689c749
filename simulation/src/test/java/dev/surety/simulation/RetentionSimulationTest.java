package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SeedRanges;
import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionSimulationTest {
  private static final int SEED_COUNT = 20;

  @ParameterizedTest
  @ValueSource(
      longs = {
        0,
        SeedRanges.FIRST_ARCHIVE_SEED,
        SeedRanges.FIRST_BILLING_SEED,
        SeedRanges.FIRST_RERUN_SEED
      })
  void trimsNothingThatIsNeededAndEverythingElse(long firstSeed) {
    Map<String, Long> counts = new TreeMap<>();
    for (int index = 0; index < SEED_COUNT; index++) {
      SimulatedCluster.runSeed(firstSeed + SeedRanges.FIRST_RETENTION_SEED + index)
          .counts()
          .forEach((name, count) -> counts.merge(name, count, Long::sum));
    }
    assertThat(counts).containsKeys("trim/stream", "trim/park", "trim/skip", "trim/refused_read");
  }
}
