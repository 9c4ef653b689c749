package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.TrimBlocker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A LATEST processor whose registration a recovery has lost. Only it declares the type "order". */
class LostDeployTest extends RetentionTestBase {
  private final List<String> processedIds = new ArrayList<>();

  @BeforeEach
  void restoreBackupWithOneEvent() {
    code = (event, output) -> processedIds.add(event.getId());
    deployVersion(1, "other");
    appendEvents("order1");
    recordRecovery();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void getsTheEventsSinceTheRecoveryOnAnIdleStream(boolean restartsFirst) {
    appendEvents("order2", "order3");
    if (restartsFirst) {
      fixture.restart();
    }

    fixture.configure(next -> addBilling(next).addRecoveredProcessorIds("billing"));
    runWorker();

    assertThat(processedIds).containsExactly("order2", "order3");
    assertThat(getStartOffset()).isEqualTo(1);
  }

  @Test
  void getsEveryEventOfAStreamFromAfterTheRecovery() {
    fixture.append("new", PartitionFixture.createEvent("order2", "order"));

    fixture.configure(next -> addBilling(next).addRecoveredProcessorIds("billing"));
    appendEvents("order3");
    runWorker();

    assertThat(processedIds).containsExactlyInAnyOrder("order2", "order3");
  }

  @Test
  void startsAtTheFirstOfTwoUnconfirmedRecoveries() {
    appendEvents("order2");
    recordRecovery();
    appendEvents("order3");

    fixture.configure(next -> addBilling(next).addRecoveredProcessorIds("billing"));
    runWorker();

    assertThat(processedIds).containsExactly("order2", "order3");
  }

  @Test
  void doesNotStartAtARecoveryThatWasConfirmed() {
    appendEvents("order2");
    fixture.configure(ClusterConfiguration.Builder::clearAwaitsDeployConfirmation);
    recordRecovery();
    appendEvents("order3");

    fixture.configure(next -> addBilling(next).addRecoveredProcessorIds("billing"));
    runWorker();

    assertThat(processedIds).containsExactly("order3");
  }

  @Test
  void newProcessorGetsNoEarlierEvent() {
    appendEvents("order2");

    fixture.configure(LostDeployTest::addBilling);
    appendEvents("order3");
    runWorker();

    assertThat(processedIds).containsExactly("order3");
    assertThat(getStartOffset()).isEqualTo(2);
  }

  @Test
  void recordsSinceTheRecoveryStayUntilTheConfirmation() {
    appendEvents("order2");
    setRules(createRule("", RETENTION, Duration.ZERO));
    passRetention();

    assertThat(getFirstOffset()).isEqualTo(1);
    assertThat(getHead(STREAM).getTrim().getBlocker())
        .isEqualTo(TrimBlocker.TRIM_BLOCKER_PROCESSOR);

    fixture.configure(ClusterConfiguration.Builder::clearAwaitsDeployConfirmation);
    passRetention();
    assertThat(getFirstOffset()).isEqualTo(2);
  }

  private void recordRecovery() {
    fixture.configure(
        next ->
            next.setRecoveryCount(next.getRecoveryCount() + 1).setAwaitsDeployConfirmation(true));
  }

  private static ClusterConfiguration.Builder addBilling(ClusterConfiguration.Builder next) {
    return next.clearAwaitsDeployConfirmation()
        .addProcessors(
            PartitionFixture.createProcessor("billing", StartPosition.START_POSITION_LATEST)
                .toBuilder()
                .addEventTypes("order"));
  }

  private long getStartOffset() {
    return fixture
        .partition
        .getState()
        .findCheckpoint(new StreamKeys(STREAM), "billing")
        .getStartOffset();
  }
}
