package dev.surety.simulation.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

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
  void repeatsASeedExactly() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(ConsensusSimulation.runSeed(seed)).isEqualTo(ConsensusSimulation.runSeed(seed));
    }
  }
}
