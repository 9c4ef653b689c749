package dev.surety.core;

import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.port.WorkerLink;
import dev.surety.core.processor.Failures;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateChange;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerProtocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;

/** Connects builds of the processor "main", whose workers answer one event at a time. */
abstract class BuildTestBase extends OperatorTestBase {
  /** Stores the same entries for each event. It declares STATE_CHANGE_REBUILD and no timer. */
  final class Worker implements WorkerLink {
    final Deque<Delivery> deliveries = new ArrayDeque<>();

    /** The deliveries that it has answered, with success or not. */
    final List<Delivery> answeredDeliveries = new ArrayList<>();

    final List<Long> replayedOffsets = new ArrayList<>();
    final long buildId;
    final List<StateEntry> entries;
    ProcessorDefinition definition;

    /** If not empty, each appended event sets this timer, which is due after a minute. */
    String timerName = "";

    int featureVersion = WorkerProtocol.FEATURE_VERSION;
    Runnable afterAnswer = () -> {};
    boolean fails;
    boolean isEndangered;
    boolean silent;
    boolean recordsObligations;

    Worker(int version, int stateVersion, long buildId, List<StateEntry> entries) {
      this.buildId = buildId;
      this.entries = entries;
      definition =
          PartitionFixture.createProcessor("main", StartPosition.START_POSITION_EARLIEST)
              .toBuilder()
              .setVersion(version)
              .setStateVersion(stateVersion)
              .build();
    }

    Worker declareStateChange(StateChange change) {
      definition = definition.toBuilder().setOnStateVersionChange(change).build();
      return this;
    }

    Worker declareTimers(String... patterns) {
      definition = definition.toBuilder().addAllTimerNames(List.of(patterns)).build();
      return this;
    }

    Worker setTimer(String name) {
      timerName = name;
      return this;
    }

    /** Makes it a worker of release 0.3.0. */
    Worker removeDeclarations() {
      featureVersion = 0;
      return declareStateChange(StateChange.STATE_CHANGE_UNDECLARED);
    }

    long countTimers() {
      return answeredDeliveries.stream().filter(delivery -> isTimer(delivery.getEvents(0))).count();
    }

    @Override
    public WorkerHello getHello() {
      return WorkerHello.newBuilder()
          .setWorkerId("worker-" + buildId)
          .setSupportsRerun(true)
          .setFeatureVersion(featureVersion)
          .addProcessors(definition)
          .putBuildIds("main", buildId)
          .build();
    }

    @Override
    public boolean isSilent() {
      return silent;
    }

    @Override
    public void sendDeliveries(List<Delivery> batch) {
      deliveries.addAll(batch);
    }

    /** Processes one event, if it has a delivery. */
    void answerDelivery() {
      Delivery delivery = deliveries.pollFirst();
      if (delivery == null) {
        return;
      }
      answeredDeliveries.add(delivery);
      DeliveredEvent event = delivery.getEvents(0);
      if (event.getOffset() < delivery.getRebuildUntilOffset()) {
        replayedOffsets.add(event.getOffset());
      }
      DeliveryResult.Builder result = DeliveryResult.newBuilder().setEpoch(delivery.getEpoch());
      if (fails) {
        result.setError("failed").setEndangersWorker(isEndangered);
      } else {
        result.setProcessedCount(1).addAllStateChanges(entries);
        EventOutput.Builder output = EventOutput.newBuilder().setSourceOffset(event.getOffset());
        if (recordsObligations) {
          recordCharge(event.getEvent(), output);
        }
        if (!timerName.isEmpty() && !isTimer(event)) {
          output
              .addTimerChangesBuilder()
              .setName(timerName)
              .setDueAtMs(fixture.getWallMs() + 60_000);
        }
        if (output.getObligationsCount() + output.getTimerChangesCount() > 0) {
          result.addOutputs(output);
        }
      }
      fixture.partition.handleDeliveryResult(this, result.build());
      afterAnswer.run();
      fixture.advanceTime(Duration.ofSeconds(2));
    }

    private static boolean isTimer(DeliveredEvent event) {
      return event.getEvent().getType().equals("surety.timer.fired");
    }
  }

  private final List<Worker> connectedWorkers = new ArrayList<>();

  @BeforeEach
  void removeDefaultWorker() {
    fixture.partition.removeWorker(fixture);
  }

  /** Continues with an empty store and no worker. */
  void restartEmpty(int featureVersion) {
    fixture.configure(next -> next.setFeatureVersion(featureVersion));
    fixture.clearStore();
    connectedWorkers.clear();
    fixture.partition.removeWorker(fixture);
    fixture.connectsWorker = false;
    fixture.restart();
  }

  /** Retries or skips the stream's failure by its id. Returns the refusal, or an empty string. */
  String decideFailure(boolean skips) {
    OperatorRequest.Builder request = OperatorRequest.newBuilder();
    (skips ? request.getSkipBuilder() : request.getRetryBuilder())
        .setProcessorId("main")
        .setEventOffset(getFailure().getEventOffset())
        .setFailureId(Failures.getId(getFailure()));
    return fixture.operate(STREAM, request).getError().getMessage();
  }

  void fireTimers() {
    fixture.advanceTime(Duration.ofMinutes(1));
    runWorkers();
  }

  void assertStreamIsParked(FailureReason reason) {
    assertThat(getFailure().getParked()).isTrue();
    assertThat(Failures.getReason(getFailure())).isEqualTo(reason);
  }

  Worker deployWorker(Worker worker) {
    return deployWorker(worker, /* runsWorker= */ true);
  }

  Worker deployWorker(Worker worker, boolean runsWorker) {
    List.copyOf(connectedWorkers).forEach(this::disconnectWorker);
    registerDefinition(worker.definition);
    connectWorker(worker);
    if (runsWorker) {
      runWorkers();
    }
    return worker;
  }

  void registerDefinition(ProcessorDefinition definition) {
    changeConfiguration(next -> next.setProcessors(0, definition));
  }

  void changeConfiguration(UnaryOperator<ClusterConfiguration.Builder> change) {
    var configuration = fixture.partition.getConfiguration().toBuilder();
    fixture.partition.offerConfiguration(
        change.apply(configuration).setVersion(configuration.getVersion() + 1).build());
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  Worker connectWorker(Worker worker) {
    connectedWorkers.add(worker);
    fixture.partition.addWorker(worker);
    fixture.advanceTime(Duration.ofSeconds(1));
    return worker;
  }

  void disconnectWorker(Worker worker) {
    connectedWorkers.remove(worker);
    worker.deliveries.clear();
    fixture.partition.drainWorker(worker);
    fixture.partition.removeWorker(worker);
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  void processEvents(String... ids) {
    appendEvents(ids);
    runWorkers();
  }

  void rerunEvents(Worker worker) {
    worker.replayedOffsets.clear();
    runAction(BULK_ACTION_RERUN);
    runWorkers();
    assertThat(worker.replayedOffsets).isNotEmpty();
  }

  void runWorkers() {
    fixture.advanceTime(Duration.ofSeconds(1));
    for (int count = 0; count < 20; count++) {
      connectedWorkers.forEach(Worker::answerDelivery);
    }
  }

  void assertStreamIsProcessed() {
    assertThat(getCheckpoint().hasFailure()).isFalse();
    assertThat(fixture.partition.getState().isBehind(getCheckpoint())).isFalse();
  }

  static List<StateEntry> createCounter(int count) {
    return List.of(
        StateEntry.newBuilder()
            .setKey("count")
            .setValueJson(ByteString.copyFromUtf8(Integer.toString(count)))
            .build());
  }

  Checkpoint getCheckpoint() {
    return fixture.partition.getState().findCheckpoint(new StreamKeys(STREAM), "main");
  }
}
