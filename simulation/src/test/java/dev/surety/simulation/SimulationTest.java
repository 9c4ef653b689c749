package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  @Test
  void keepsEveryPromiseAndReachesEveryKindOfOutcome() {
    List<SimulatedCluster.Result> results =
        LongStream.range(0, 500).parallel().mapToObj(SimulatedCluster::runSeed).toList();

    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()).distinct())
        .contains(
            "fulfilled/none",
            "fulfilled/none/late",
            "expired/deadline",
            "expired/cancelled",
            "expired/superseded",
            "failed/declined",
            "failed/invalid",
            "failed/outcome_unknown",
            "restore/withheld/main/fulfilled",
            "restore/withheld/main/failed",
            "restore/withheld/chain/failed",
            "restore/copy/fulfilled",
            "restore/copy/failed",
            "restore/second",
            "deploy/rollback",
            "deploy/rebuild",
            "deploy/migration",
            "deploy/restarted_rebuild",
            "deploy/reproduced_state",
            "deploy/higher_state_version",
            "deploy/unfinished_rebuild",
            "deploy/foreign_timer",
            "deploy/released_timer",
            "deploy/omitted_timer",
            "deploy/kept_field",
            "deploy/dropped_field",
            "upgrade",
            "worker/outage",
            "worker/broken",
            "worker/saturated",
            "worker/background",
            "deploy/skip_rebuild",
            "deploy/inherited_event",
            "deploy/skip_undeclared",
            "surety.processor.parked",
            "surety.timer.fired");
  }

  /** A withheld head blocked its lane until the key windows behind it had closed. */
  @ParameterizedTest
  @ValueSource(longs = {42632, 55432, 65692, 68492})
  void justifiesOutcomeUnknownAfterAbsentLookups(long seed) {
    assertThat(SimulatedCluster.runSeed(seed).counts()).isNotEmpty();
  }

  /** The provider reports work under a shared key as pending for long, and then as applied. */
  @ParameterizedTest
  @ValueSource(longs = {17757, 64002, 98142})
  void justifiesOutcomeUnknownForASharedKey(long seed) {
    assertThat(SimulatedCluster.runSeed(seed).counts()).isNotEmpty();
  }

  /** A copy's send replays a lost decline, whose key is pruned before another send arrives. */
  @Test
  void reportsNoDeclineWhileAnAttemptOfACopyCanTakeEffect() {
    assertThat(SimulatedCluster.runSeed(7307).counts()).isNotEmpty();
  }

  @Test
  void justifiesAnAbortAfterAFailedLookupAndTheLateSendOfAPausedNode() {
    assertThat(SimulatedCluster.runSeed(19080).counts()).isNotEmpty();
  }

  @Test
  void justifiesAnAbortAfterTheKeyWindow() {
    assertThat(SimulatedCluster.runSeed(58465).counts()).isNotEmpty();
  }

  @Test
  void justifiesAnEarlyAbortWhileClocksDisagree() {
    assertThat(SimulatedCluster.runSeed(50022).counts()).isNotEmpty();
  }

  @Test
  void justifiesAnEarlyAbortAfterTheKeyWindowOpenedAgainWhileClocksDisagreed() {
    assertThat(SimulatedCluster.runSeed(900001113).counts()).isNotEmpty();
  }

  /** These seeds have reversed two builds or parked a stream without a cause. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        510, 10962, 11982, 25476, 34902, 53637, 55032, 55329, 62637, 64647, 67284, 67410, 70263,
        76065, 77901, 84066, 94875
      })
  void needsNoOrderOfBuilds(long seed) {
    assertThat(SimulatedCluster.runSeed(seed).counts()).isNotEmpty();
  }

  /**
   * Each had a needless park, a stale failure, a lost event or a foreign timer around a deploy or
   * the upgrade.
   */
  @ParameterizedTest
  @ValueSource(longs = {597, 3207, 7290, 8802, 9189, 17226, 18327, 21384, 900000147, 1000000698})
  void parksExactlyTheStreamsThatTheRunningCodeCannotContinue(long seed) {
    assertThat(SimulatedCluster.runSeed(seed).counts()).isNotEmpty();
  }

  /** A rerun of feature version 2, a rollback, and a retry that reproduces the state. */
  @Test
  void justifiesAParkAfterARetryTookOverARebuildFromBeforeTheUpgrade() {
    assertThat(SimulatedCluster.runSeed(975200019).counts()).containsKey("deploy/state_rebuilt");
  }

  /** A deploy only declares the rebuild, and the next one adds a type while that is parked. */
  @Test
  void givesNoPassedEventToCodeThatTakesOverARebuild() {
    assertThat(SimulatedCluster.runSeed(800028930).counts()).containsKey("deploy/rebuild");
  }

  /** One configuration declares the rebuild, and reports a version that the partition missed. */
  @Test
  void losesNoEventOfAMissedTypeWhenARebuildIsDeclared() {
    assertThat(SimulatedCluster.runSeed(76317).counts()).containsKey("deploy/inherited_event");
  }

  @Test
  void repeatsASeedExactly() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(SimulatedCluster.runSeed(seed)).isEqualTo(SimulatedCluster.runSeed(seed));
    }
  }
}
