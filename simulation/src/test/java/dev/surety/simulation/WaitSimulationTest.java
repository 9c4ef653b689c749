package dev.surety.simulation;

import static dev.surety.simulation.cluster.SeedRanges.FIRST_ARCHIVE_SEED;
import static dev.surety.simulation.cluster.SeedRanges.FIRST_BILLING_SEED;
import static dev.surety.simulation.cluster.SeedRanges.FIRST_RERUN_SEED;
import static dev.surety.simulation.cluster.SeedRanges.FIRST_WAIT_SEED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WaitSimulationTest {
  @Test
  void waitsAreTrueAndKeptTimersFireOnceThroughFaultsAndRestores() {
    Map<String, Long> totals = new ConcurrentHashMap<>();
    LongStream.of(0, FIRST_ARCHIVE_SEED, FIRST_BILLING_SEED, FIRST_RERUN_SEED)
        .flatMap(first -> LongStream.range(first, first + 8))
        .boxed()
        .toList()
        .parallelStream()
        .map(seed -> SimulatedCluster.runSeed(FIRST_WAIT_SEED + seed))
        .forEach(
            result ->
                result.counts().forEach((name, count) -> totals.merge(name, count, Long::sum)));

    for (String name : List.of("complete", "timed_out", "span", "import_with_timers")) {
      assertThat(totals.get("wait/" + name)).as(name).isGreaterThan(10);
    }
  }
}
