package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.FeatureVersions;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An event waits for a worker. Version 2 lacks its type but never runs, and version 3 declares it.
 * The event must have its first run, wherever the upgrade to feature version 4 falls.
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

  /** Seed 1000330257 of the simulation has found this. */
  @Test
  void runsTheEventIfOneConfigurationHasTheUpgradeAndADeploy() {
    deployFirstVersion(3, "order");
    removeWorker();
    appendEvents("renewal1");
    configureWithoutWorker(
        next -> addEventType(next.setFeatureVersion(FeatureVersions.LATEST), 2, "refund"));

    runThirdVersion(FeatureVersions.LATEST);

    assertThat(listCalledTargets()).containsExactly("renewal1");
  }

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "4, true", "4, false"})
  void runsTheEventAfterADeployHasMovedTheAbsenceOffset(int featureVersion, boolean changesTypes) {
    deployFirstVersion(featureVersion, "order");
    removeWorker();
    appendEvents("renewal1");
    configureWithoutWorker(
        next -> {
          if (changesTypes) {
            addEventType(next, 2, "refund");
          } else {
            next.getProcessorsBuilder(0).setVersion(2).setStateVersion(2);
          }
        });
    appendEvents("renewal2");
    configureWithoutWorker(next -> next.setFeatureVersion(FeatureVersions.LATEST));

    runThirdVersion(FeatureVersions.LATEST);

    assertThat(listCalledTargets()).containsExactly("renewal1", "renewal2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedTypeRunsNoEventOfTheBacklogThatHadAWorker(boolean upgradesSeparately) {
    deployFirstVersion(3, "order");
    appendEvents("order1", "renewal1");
    removeWorker();
    appendEvents("renewal2");
    if (upgradesSeparately) {
      configureWithoutWorker(next -> next.setFeatureVersion(FeatureVersions.LATEST));
    }

    runThirdVersion(FeatureVersions.LATEST);

    assertThat(listCalledTargets()).containsExactly("order1", "renewal2");
  }

  private void assertEventRuns(int firstFeatureVersion, int lastFeatureVersion) {
    deployFirstVersion(firstFeatureVersion, "order", "renewal");
    removeWorker();
    appendEvents("renewal1");
    configureWithoutWorker(
        next ->
            next.getProcessorsBuilder(0).setVersion(2).clearEventTypes().addEventTypes("order"));
    configureWithoutWorker(next -> next.setFeatureVersion(lastFeatureVersion));

    runThirdVersion(lastFeatureVersion);

    assertThat(listCalledTargets()).containsExactly("renewal1");
  }

  private void deployFirstVersion(int featureVersion, String... eventTypes) {
    deployVersion(1, eventTypes);
    fixture.configure(next -> next.setFeatureVersion(featureVersion));
    fixture.clearStore(); // Otherwise, the fixture's initial event types count as former ones.
    fixture.restart();
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  private void removeWorker() {
    fixture.partition.removeWorker(fixture);
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  private void runThirdVersion(int featureVersion) {
    configureWithoutWorker(
        next -> addEventType(next.setFeatureVersion(featureVersion), 3, "renewal"));
    ClusterConfiguration latest = fixture.partition.getConfiguration();
    fixture.configure(next -> latest.toBuilder()); // The worker connects with its definitions.
    runWorker();
  }

  private static void addEventType(ClusterConfiguration.Builder next, int version, String type) {
    next.getProcessorsBuilder(0).setVersion(version).addEventTypes(type);
  }

  private void configureWithoutWorker(Consumer<ClusterConfiguration.Builder> change) {
    ClusterConfiguration.Builder next = fixture.partition.getConfiguration().toBuilder();
    change.accept(next);
    fixture.partition.offerConfiguration(next.setVersion(next.getVersion() + 1).build());
    fixture.advanceTime(Duration.ofSeconds(1));
  }
}
