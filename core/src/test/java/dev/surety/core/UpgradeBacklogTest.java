package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.FeatureVersions;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An event of a declared type waits for a worker. Version 2 drops the type but never runs, and
 * version 3 declares it again. The event must have its first run.
 */
class UpgradeBacklogTest extends OperatorTestBase {
  @ParameterizedTest
  @CsvSource({"3, 3", "4, 4"})
  void runsTheEventUnderOneFeatureVersion(int firstFeatureVersion, int lastFeatureVersion) {
    assertEventRuns(firstFeatureVersion, lastFeatureVersion);
  }

  /** Seed 9000000369 of the simulation has found this. */
  @Test
  void runsTheEventAcrossAnUpgrade() {
    assertEventRuns(3, FeatureVersions.LATEST);
  }

  private void assertEventRuns(int firstFeatureVersion, int lastFeatureVersion) {
    fixture.configure(next -> next.setFeatureVersion(firstFeatureVersion));
    fixture.clearStore();
    fixture.restart();
    deployVersion(1, "order", "renewal");
    fixture.partition.removeWorker(fixture);
    fixture.advanceTime(Duration.ofSeconds(1));
    appendEvents("renewal1");
    configureWithoutWorker(
        next ->
            next.getProcessorsBuilder(0).setVersion(2).clearEventTypes().addEventTypes("order"));
    configureWithoutWorker(next -> next.setFeatureVersion(lastFeatureVersion));

    configureWithoutWorker(
        next -> next.getProcessorsBuilder(0).setVersion(3).addEventTypes("renewal"));
    ClusterConfiguration latest = fixture.partition.getConfiguration();
    fixture.configure(next -> latest.toBuilder()); // The worker connects with its definitions.
    runWorker();

    assertThat(listCalledTargets()).containsExactly("renewal1");
  }

  private void configureWithoutWorker(Consumer<ClusterConfiguration.Builder> change) {
    ClusterConfiguration.Builder next = fixture.partition.getConfiguration().toBuilder();
    change.accept(next);
    fixture.partition.offerConfiguration(next.setVersion(next.getVersion() + 1).build());
    fixture.advanceTime(Duration.ofSeconds(1));
  }
}
