package dev.surety.testkit;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.partition.Partition;
import dev.surety.core.port.LeaderLog;
import dev.surety.core.port.LocalProcess;
import dev.surety.core.port.PartitionPorts;
import dev.surety.core.port.PeerGateway;
import dev.surety.core.port.PermitSource;
import dev.surety.core.port.ProviderGateway;
import dev.surety.core.port.WorkerLink;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.RecordFailure;
import dev.surety.protocol.Sender;
import dev.surety.protocol.WaitResponse;
import dev.surety.protocol.WorkerHello;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The production partition as the only replica, with one worker, on virtual time. */
final class MemoryNode implements LeaderLog, PeerGateway {
  /** Nothing is lost here, so periodic work would only make long advances of the clock slow. */
  private static final PartitionSettings SETTINGS =
      new PartitionSettings(Duration.ofDays(1), Duration.ofDays(1), () -> false)
          .withBackfillPace(new PartitionSettings.BackfillPace(1000, Duration.ZERO));

  /** A worker in any language: its declarations, and the function that runs a delivery. */
  record Worker(WorkerHello hello, Function<Delivery, DeliveryResult> runDelivery) {}

  private final VirtualTime time;
  private final Partition partition;
  private final List<ProcessorFailure> recordedFailures = new ArrayList<>();
  private @Nullable WorkerLink worker;

  MemoryNode(VirtualTime time, PermitSource permits, ProviderGateway providers) {
    this.time = time;
    var ports =
        new PartitionPorts(
            "test",
            new LocalProcess(1, sender -> false),
            time,
            new SplittableRandom(1),
            permits,
            providers,
            this);
    partition = new Partition(0, new MemoryStore(), ports, SETTINGS);
    partition.startLeading(1, this);
  }

  /** Replaces the worker and commits {@code configuration}, as a deploy does. */
  void deploy(ClusterConfiguration configuration, Worker newWorker) {
    stopWorker();
    partition.offerConfiguration(configuration);
    advanceTime(Duration.ZERO);
    worker = new MemoryWorker(newWorker);
    partition.addWorker(worker);
  }

  boolean hasWorker() {
    return worker != null;
  }

  void stopWorker() {
    if (worker != null) {
      partition.removeWorker(worker);
      worker = null;
    }
  }

  void advanceTime(Duration duration) {
    time.advance(duration, partition::runPending);
  }

  /** Returns the failures since the last call, including those that a retry has ended. */
  List<ProcessorFailure> takeRecordedFailures() {
    List<ProcessorFailure> failures = List.copyOf(recordedFailures);
    recordedFailures.clear();
    return failures;
  }

  /** Throws IllegalArgumentException if the request is refused. */
  PartitionResponse sendRequest(PartitionRequest.Builder request) {
    List<PartitionResponse> responses = new ArrayList<>();
    partition.handleRequest(request.build(), responses::add);
    advanceTime(Duration.ZERO);
    PartitionResponse response = responses.getFirst();
    if (response.hasError()) {
      throw new IllegalArgumentException(response.getError().getMessage());
    }
    return response;
  }

  /** Returns the default response unless the wait is answered without a passing of time. */
  WaitResponse sendWait(PartitionRequest request) {
    List<PartitionResponse> responses = new ArrayList<>();
    partition.handleRequest(request, responses::add);
    advanceTime(Duration.ZERO);
    return responses.isEmpty() ? WaitResponse.getDefaultInstance() : responses.getFirst().getWait();
  }

  @Override
  public void propose(CommandBatch batch, Object attachment) {
    for (Command command : batch.getCommandsList()) {
      if (command.hasRecordFailure()) {
        RecordFailure failure = command.getRecordFailure();
        recordedFailures.add(
            new ProcessorFailure(
                command.getStream(),
                failure.getCondition().getProcessorId(),
                failure.getEventOffset(),
                failure.getError(),
                failure.getPermanent()));
      }
    }
    runSoon(() -> partition.applyBatch(partition.getAppliedIndex() + 1, batch, attachment));
  }

  @Override
  public void sendChanges(FlushedChanges changes) {
    // There is no follower.
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed, Runnable onFailed) {
    runSoon(onConfirmed);
  }

  @Override
  public void probeSender(Sender sender, Runnable onStopped) {
    if (partition.hasStopped(sender)) {
      runSoon(onStopped);
    }
  }

  @Override
  public void sendToStream(PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    forwardToLeader(request, onResponse);
  }

  @Override
  public void forwardToLeader(PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    runSoon(() -> partition.handleRequest(request, onResponse));
  }

  private void runSoon(Runnable action) {
    time.schedule(Duration.ZERO, action);
  }

  private final class MemoryWorker implements WorkerLink {
    private final Worker code;

    MemoryWorker(Worker code) {
      this.code = code;
    }

    @Override
    public WorkerHello getHello() {
      return code.hello();
    }

    @Override
    public void sendDeliveries(List<Delivery> deliveries) {
      for (Delivery delivery : deliveries) {
        runSoon(() -> partition.handleDeliveryResult(this, code.runDelivery().apply(delivery)));
      }
    }
  }
}
