package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SeedRanges;
import dev.surety.simulation.cluster.SimulatedCluster;
import dev.surety.simulation.explore.Explorer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatableSimulationTest {
  @ParameterizedTest
  @ValueSource(longs = {0, SeedRanges.FIRST_ARCHIVE_SEED})
  void keepsOrderAndTrueOutcomesWhileEffectsRepeat(long firstSeed) {
    long repeatCount =
        LongStream.range(0, 30)
            .parallel()
            .map(index -> firstSeed + SeedRanges.REPEATABLE_SEED_OFFSET + index)
            .map(
                seed -> SimulatedCluster.runSeed(seed).counts().getOrDefault("repeated_effect", 0L))
            .sum();

    assertThat(repeatCount).isGreaterThan(30);
  }

  /** The old cluster's request and its repeat are two messages. */
  @Test
  void explorationFindsNoViolationWhileALostRequestIsInFlight() {
    Explorer.Result result =
        new Explorer(LegalContracts.createRepeatable(5_000), new Explorer.Bounds(1, 2, 1))
            .explore();

    assertThat(result.violation()).isNull();
    assertThat(result.stateCount()).isGreaterThan(10_000);
  }

  @Test
  void explorationFindsNoViolationWithThreeAttempts() {
    Explorer.Result result =
        new Explorer(LegalContracts.createRepeatable(5_000), new Explorer.Bounds(3, 2)).explore();

    assertThat(result.violation()).isNull();
    assertThat(result.stateCount()).isGreaterThan(10_000);
  }
}
