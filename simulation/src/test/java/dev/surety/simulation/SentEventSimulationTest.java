package dev.surety.simulation;

import static dev.surety.simulation.cluster.SeedRanges.FIRST_ARCHIVE_SEED;
import static dev.surety.simulation.cluster.SeedRanges.FIRST_BILLING_SEED;
import static dev.surety.simulation.cluster.SeedRanges.FIRST_RERUN_SEED;
import static dev.surety.simulation.cluster.SeedRanges.SENT_EVENT_SEED_OFFSET;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SeedRanges;
import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SentEventSimulationTest {
  @Test
  void deliversEachEventOnceAndInOrderThroughFaultsAndRestores() {
    Map<String, Long> totals = new ConcurrentHashMap<>();
    LongStream.of(0, FIRST_ARCHIVE_SEED, FIRST_BILLING_SEED, FIRST_RERUN_SEED)
        .flatMap(first -> LongStream.range(first, first + 12))
        .boxed()
        .toList()
        .parallelStream()
        .map(seed -> SimulatedCluster.runSeed(seed + SENT_EVENT_SEED_OFFSET))
        .forEach(
            result ->
                result.counts().forEach((name, count) -> totals.merge(name, count, Long::sum)));

    assertThat(totals.get("sent/fulfilled")).isGreaterThan(1_000);
    assertThat(totals.get("sent/old")).isGreaterThan(20);
    assertThat(totals.get("rollout/canary_delivery")).isGreaterThan(20);
  }

  @Test
  void repeatsNoWorkAfterBulkDenialsOfListedWork() {
    long firstSeed = FIRST_BILLING_SEED + SeedRanges.BULK_DENIAL_SEED_OFFSET;
    Map<String, Long> totals = new ConcurrentHashMap<>();
    LongStream.range(firstSeed, firstSeed + 12)
        .parallel()
        .mapToObj(SimulatedCluster::runSeed)
        .forEach(
            result ->
                result.counts().forEach((name, count) -> totals.merge(name, count, Long::sum)));

    assertThat(totals.get("sent/old")).isPositive();
    assertThat(totals.get("sent/bulk_denial/accepted")).isGreaterThan(100);
    assertThat(totals.get("sent/bulk_denial/not_listed")).isGreaterThan(100);
  }
}
