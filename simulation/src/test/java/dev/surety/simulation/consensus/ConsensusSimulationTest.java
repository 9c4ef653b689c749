package dev.surety.simulation.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConsensusSimulationTest {
  @Test
  void keepsEveryInvariantAndRecovers() {
    Map<String, Long> totals =
        LongStream.range(0, 1_500)
            .parallel()
            .mapToObj(ConsensusSimulation::runSeed)
            .flatMap(counts -> counts.entrySet().stream())
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
    assertThat(totals).allSatisfy((name, count) -> assertThat(count).as(name).isGreaterThan(500));
  }

  @Test
  @ExpectedToFail(
      value = "A replaced process also has a disk id other than the stored one",
      withExceptions = AssertionError.class)
  void admitsLegacyProcessAfterMissingItsDiskReplacement() {
    assertThat(ConsensusSimulation.runSeed(47_736).get("entries")).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "A process that was replaced from an image also sends an earlier token",
      withExceptions = AssertionError.class)
  void admitsLegacyProcessThatRepeatsATokenAfterAMove() {
    assertThat(ConsensusSimulation.runSeed(42_257).get("entries")).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "A process that was replaced during its check sends the same requests",
      withExceptions = AssertionError.class)
  void admitsLegacyReplacementThatItsPredecessorSuperseded() {
    assertThat(ConsensusSimulation.runSeed(24_709).get("entries")).isPositive();
  }

  @Test
  void recoversFromDiscardingTwoEmptyLogs() {
    assertThat(ConsensusSimulation.runSeed(9_325).get("entries")).isPositive();
  }

  @Test
  void repeatsASeedExactly() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(ConsensusSimulation.runSeed(seed)).isEqualTo(ConsensusSimulation.runSeed(seed));
    }
  }
}
