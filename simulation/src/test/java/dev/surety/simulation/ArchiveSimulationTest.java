package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SeedRanges;
import dev.surety.simulation.cluster.SimulatedCluster;
import dev.surety.simulation.explore.Explorer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArchiveSimulationTest {
  @Test
  void keepsEveryPromiseThroughTheLossOfAllDisks() {
    Map<String, Long> totals = new ConcurrentHashMap<>();
    LongStream.range(0, 80)
        .parallel()
        .mapToObj(index -> SimulatedCluster.runSeed(SeedRanges.FIRST_ARCHIVE_SEED + index))
        .forEach(
            result ->
                result.counts().forEach((name, count) -> totals.merge(name, count, Long::sum)));

    assertThat(totals.get("archive/lost_outcome")).isGreaterThan(100);
    assertThat(totals.get("archive/doubt/none")).isGreaterThan(100);
    assertThat(totals.get("archive/doubt/deadline")).isPositive();
  }

  /** A lookup that began under faults reports pending work after them, and after its timeout. */
  @Test
  void justifiesAnAbortAfterALookupThatTimedOut() {
    assertThat(SimulatedCluster.runSeed(800_000_162).counts()).isNotEmpty();
  }

  /** One lane has eleven jobs, each of which waits for 343 s before an abort can report its end. */
  @Test
  void settlesALaneOfManyKeylessJobs() {
    assertThat(SimulatedCluster.runSeed(800_002_823).counts()).isNotEmpty();
  }

  /** The lane cache is full, and a job's provider is about to forget its effect. */
  @Test
  void resolvesUncachedJobsWithinTheRetention() {
    assertThat(SimulatedCluster.runSeed(800_026_513).counts()).isNotEmpty();
    assertThat(SimulatedCluster.runSeed(800_027_097).counts()).isNotEmpty();
    assertThat(SimulatedCluster.runSeed(800_033_027).counts()).isNotEmpty();
  }

  /** Lookups multiply the states, so bin/simulate explores most contracts that have one. */
  @Test
  void explorationFindsNoViolationAcrossARestore() {
    Explorer.listContracts().parallelStream()
        .filter(contract -> !contract.hasLookupLagMs() || contract.getAllFields().size() == 2)
        .forEach(
            contract -> {
              Explorer.Result result =
                  new Explorer(contract, new Explorer.Bounds(1, 1, 1)).explore();
              assertThat(result.violation()).as(contract.toString()).isNull();
              assertThat(result.stateCount()).isGreaterThan(10_000);
            });
  }
}
