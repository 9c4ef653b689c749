package dev.surety.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** For a longer run, pass {@code -Dcontrol.seedCount=2000} to Maven. */
class ControlSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("control.seedCount", 150);

  @Test
  void recoversOnceFaultsStop() {
    List<ControlSimulation.Result> results =
        LongStream.range(0, SEED_COUNT).parallel().mapToObj(ControlSimulation::runSeed).toList();

    assertThat(results)
        .anyMatch(result -> result.replacementDeathCount() > 0)
        .anyMatch(result -> result.removedNodeCount() > 0);
  }

  @Test
  void recoversFromLostZonesAndChangesOfTheReplicaCount() {
    assertThat(
            LongStream.range(0, SEED_COUNT / 3)
                .parallel()
                .mapToObj(ControlSimulation::runZoneSeed)
                .toList())
        .anyMatch(result -> result.replacementDeathCount() > 0);
  }

  @ParameterizedTest
  @CsvSource({"6,12", "12,12", "12,24"})
  void grownClusterHasEquallyManyReplicasAndLeadersOnEachNode(int nodeCount, int partitionCount) {
    LongStream.range(0, Math.ceilDiv(SEED_COUNT, 40))
        .parallel()
        .forEach(
            seed -> {
              ModelCluster cluster = ControlSimulation.runGrowth(seed, partitionCount, nodeCount);

              assertThat(cluster.nodes.values())
                  .as("seed %d", seed)
                  .allSatisfy(
                      node -> {
                        assertThat(node.replicas.keySet())
                            .filteredOn(group -> group >= 0)
                            .hasSize(3 * partitionCount / nodeCount);
                        assertThat(cluster.countLedPartitions(node.id))
                            .isEqualTo(partitionCount / nodeCount);
                      });
            });
  }

  @Test
  void repeatsASeedExactly() {
    assertThat(ControlSimulation.runSeed(1)).isEqualTo(ControlSimulation.runSeed(1));
  }
}
