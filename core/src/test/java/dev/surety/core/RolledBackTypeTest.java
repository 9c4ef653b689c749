package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.OperatorAction;
import dev.surety.protocol.PartitionRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Streams with an event that only a version without a worker declares. */
class RolledBackTypeTest extends OperatorTestBase {
  @BeforeEach
  void deployNewerVersion() {
    deployVersion(3, "usage", "invoice");
  }

  @Test
  void waitsInOrderUntilTheVersionReturns() {
    appendEvents("usage1", "invoice1");
    deployVersion(1, "usage");
    appendEvents("usage2", "invoice2");
    runWorker();
    assertThat(listCalledTargets()).containsExactly("usage1");
    assertThat(getFailure().getParked()).isTrue();
    assertThat(getFailure().getEventOffset()).isEqualTo(1);

    fixture.restart();
    deployVersion(3, "usage", "invoice");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("usage1", "invoice1", "usage2", "invoice2");
    assertThat(listActions("skip_undeclared")).isEmpty();
  }

  @Test
  void keepsWaitingWhenOnlyAnIntermediateVersionReturns() {
    deployVersion(1, "usage");
    deployVersion(2, "usage", "discount");
    appendEvents("invoice1");
    runWorker();
    deployVersion(3, "usage", "invoice");
    runWorker();

    assertThat(listCalledTargets()).containsExactly("invoice1");
  }

  @Test
  void continuesAfterASkip() {
    deployVersion(4, "usage", "invoice", "surety.operator.*", "surety.processor.*");
    deployVersion(1, "usage");
    appendEvents("invoice1", "usage1");
    runWorker();
    skipEvent(0);
    runWorker();

    assertThat(listCalledTargets()).containsExactly("usage1");
    assertThat(getFailure().getParked()).isFalse();
  }

  @Test
  void continuesWhenAHigherVersionIsRegisteredAfterItsWorkerConnects() {
    deployVersion(1, "usage");
    appendEvents("invoice1", "usage1");
    runWorker();
    var configuration = fixture.partition.getConfiguration().toBuilder();
    configuration.setVersion(configuration.getVersion() + 1).getProcessorsBuilder(0).setVersion(4);

    fixture.partition.offerConfiguration(configuration.build());
    runWorker();

    assertThat(listCalledTargets()).containsExactly("usage1");
    assertThat(listActions("skip_undeclared")).hasSize(1);
  }

  @Test
  void waitsAtAnOutcomeThatOnlyTheNewerVersionFollows() {
    code =
        (event, output) -> {
          if (event.getType().equals("usage")) {
            recordCharge(event, output);
          } else if (fixture.calls.size() == 1) {
            output.addObligations(PartitionFixture.createObligation("receipt"));
          }
        };
    deployVersion(4, "usage", OUTCOME_TYPE);
    deployVersion(1, "usage");
    appendEvents("usage1");
    runWorker();
    deployVersion(4, "usage", OUTCOME_TYPE);
    runWorker();

    assertThat(listCalledTargets()).containsExactly("usage1", "receipt");
  }

  @Test
  void reportsWhichPassedEventsWereImported() {
    deployVersion(1, "usage");
    fixture.send(
        PartitionRequest.newBuilder()
            .setStream(STREAM)
            .setAppend(
                AppendRequest.newBuilder()
                    .setImported(true)
                    .addEvents(PartitionFixture.createEvent("old", "invoice"))));
    appendEvents("invoice1");
    deployVersion(4, "usage");
    runWorker();

    assertThat(listActions("skip_undeclared"))
        .map(OperatorAction::getComment)
        .singleElement()
        .asString()
        .contains("declared: 2", "1 of them were imported");
  }

  @Test
  void commitsNoResultOfAnEventThatWasSkippedDuringItsDelivery() {
    failsEvent = event -> event.getId().equals("invoice2");
    appendEvents("invoice1", "comment1", "invoice2");
    runWorker();
    failsEvent = event -> false;
    deployVersion(4, "usage", "invoice", "refund");
    assertThat(fixture.deliveries).hasSize(1);

    skipEvent(2);
    runWorker();

    assertThat(listCalledTargets()).containsExactly("invoice1");
  }
}
