package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.surety.simulation.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BuildOrderSimulationTest {
  @Test
  @ExpectedToFail(
      value = "See journal/bugs/long-simulation-reverses-builds.md",
      withExceptions = AssertionError.class)
  void ordersTheBuildsOfSeed25476AsTheyWereDeployed() {
    assertThatNoException().isThrownBy(() -> SimulatedCluster.runSeed(25476));
  }
}
