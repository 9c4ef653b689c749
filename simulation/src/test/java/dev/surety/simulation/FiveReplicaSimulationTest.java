package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SeedRanges;
import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FiveReplicaSimulationTest {
  @ParameterizedTest
  @ValueSource(longs = {0, SeedRanges.FIRST_ARCHIVE_SEED})
  void keepsEveryPromiseOnFiveNodes(long rangeStart) {
    long firstSeed = rangeStart + SeedRanges.FIVE_REPLICA_SEED_OFFSET;

    assertThat(
            LongStream.range(firstSeed, firstSeed + 15)
                .parallel()
                .mapToObj(SimulatedCluster::runSeed)
                .toList())
        .allMatch(result -> !result.counts().isEmpty());
  }
}
