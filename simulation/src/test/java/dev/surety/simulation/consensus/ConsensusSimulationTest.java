package dev.surety.simulation.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConsensusSimulationTest {
  @ParameterizedTest
  @ValueSource(longs = {0, ConsensusSimulation.FIRST_STOPPED_CLOCK_SEED})
  void keepsEveryInvariantAndRecovers(long firstSeed) {
    Map<String, Long> totals =
        LongStream.range(firstSeed, firstSeed + 1_500)
            .parallel()
            .mapToObj(ConsensusSimulation::runSeed)
            .flatMap(counts -> counts.entrySet().stream())
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
    assertThat(totals).allSatisfy((name, count) -> assertThat(count).as(name).isGreaterThan(500));
  }

  @Test
  void fiveVotersSurviveTwoFaultyDisks() {
    long firstSeed = ConsensusSimulation.FIRST_FIVE_VOTER_SEED;
    long faultCount =
        LongStream.range(firstSeed, firstSeed + 500)
            .parallel()
            .map(seed -> ConsensusSimulation.runSeed(seed).get("double disk faults"))
            .sum();
    assertThat(faultCount).isGreaterThan(200);
  }

  @ParameterizedTest
  @ValueSource(longs = {200_001_407, 200_001_452})
  void fiveVotersGoOnWithoutAnUncommittedEntryThatAStoredFloorNames(long seed) {
    assertThat(ConsensusSimulation.runSeed(seed).get("double disk faults")).isPositive();
  }

  @Test
  void recoversFromDiscardingTwoEmptyLogs() {
    assertThat(ConsensusSimulation.runSeed(4_075).get("entries")).isPositive();
  }

  @Test
  void recoversIfAPeerStopsBeforeItReportsTheRecordOfAnUnprovedStart() {
    assertThat(ConsensusSimulation.runSeed(84_719).get("unproved starts")).isOne();
  }

  @Test
  void repeatsASeedExactly() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(ConsensusSimulation.runSeed(seed)).isEqualTo(ConsensusSimulation.runSeed(seed));
    }
  }
}
