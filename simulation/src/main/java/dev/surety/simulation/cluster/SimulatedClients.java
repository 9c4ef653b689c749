package dev.surety.simulation.cluster;

import dev.surety.core.processor.Failures;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Event;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.GetObligationRequest;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamHash;
import dev.surety.protocol.WaitReason;
import dev.surety.simulation.cluster.SimulatedProcessors.Effect;
import dev.surety.simulation.cluster.SimulatedProcessors.Order;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Clients that append until they are acknowledged and read, and an operator. */
final class SimulatedClients {
  static final List<String> STREAMS = List.of("a", "b", "c", "d", "project/é");

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final Set<AppendRequest> unacknowledged = new HashSet<>();
  private final Map<AppendRequest, String> streamsByAppend = new LinkedHashMap<>();
  private int eventCount;

  SimulatedClients(SimulatedCluster cluster) {
    this.cluster = cluster;
    timeline = cluster.timeline;
    startRequests();
  }

  /** They continue until the faults end. */
  void startRequests() {
    long intervalMs = cluster.scenario.faultDurationMs() / 20;
    timeline.repeatWhile(cluster::hasFaults, intervalMs, this::appendEvents);
    timeline.repeatWhile(cluster::hasFaults, intervalMs, this::readStream);
    timeline.repeatWhile(cluster::hasFaults, intervalMs * 2, this::cancelObligation);
    cluster.startCourier(this);
    if (cluster.erasesStreams) {
      SimulatedErasures.startErasures(cluster, this);
    }
    if (cluster.rerunsEvents) {
      timeline.repeatWhile(
          cluster::hasFaults, intervalMs / 3, new SimulatedReruns(cluster, this)::runAction);
    }
    if (cluster.trimsHistory) {
      new SimulatedRetention(cluster, this).startChanges();
    }
  }

  void abandonAppends(Predicate<AppendRequest> filter) {
    unacknowledged.removeIf(filter);
  }

  void repeatLostAppends() {
    streamsByAppend.forEach(
        (append, stream) -> {
          if (!isStored(stream, append) && unacknowledged.add(append)) {
            timeline.schedule(0, () -> sendUntilAcknowledged(stream, append));
          }
        });
  }

  /** Repeats an append whose events are stored, which may be trimmed by now. */
  void repeatOldAppend() {
    if (streamsByAppend.isEmpty()) {
      return;
    }
    AppendRequest append = timeline.drawItem(List.copyOf(streamsByAppend.keySet()));
    String stream = Objects.requireNonNull(streamsByAppend.get(append));
    if (isStored(stream, append) && unacknowledged.add(append)) {
      sendUntilAcknowledged(stream, append);
    }
  }

  private boolean isStored(String stream, AppendRequest append) {
    String id = append.getEvents(0).getId();
    return cluster.checker.getRecords(stream).stream()
        .anyMatch(record -> record.getEvent().getId().equals(id));
  }

  boolean hasUnacknowledgedAppend() {
    return !unacknowledged.isEmpty();
  }

  void repinObligations() {
    for (String stream : STREAMS) {
      var state = cluster.checker.getState(stream);
      var keys = new StreamKeys(stream);
      for (int offset = 0; offset < state.getHead(keys).getNextOffset(); offset++) {
        var obligation = state.findOpenObligation(keys, offset);
        if (obligation != null && cluster.endpoints.shouldRepin(state, obligation)) {
          repinIfReported(stream, offset);
        }
      }
    }
  }

  /** An operator decides on each parked rebuild, and delivers each parked timer. */
  void decideParkedStreams() {
    for (String stream : STREAMS) {
      var head = cluster.checker.getState(stream).getHead(new StreamKeys(stream));
      for (var checkpoint : head.getCheckpointsList()) {
        ProcessorFailure failure = checkpoint.getFailure();
        FailureReason reason = Failures.getReason(failure);
        boolean isTimer = reason == FailureReason.FAILURE_REASON_UNDECLARED_TIMER;
        // Before the upgrade, a late decision could skip an event instead.
        if ((isTimer || Failures.decidesRebuild(reason))
            && cluster.checker.getState(stream).hasCommitted(Rule.FAILURE_IDS)) {
          var decision = OperatorRequest.newBuilder().setOperator("root");
          boolean skips = !isTimer && timeline.drawChance(0.5);
          (skips ? decision.getSkipBuilder() : decision.getRetryBuilder())
              .setProcessorId(checkpoint.getProcessorId())
              .setEventOffset(failure.getEventOffset())
              .setFailureId(Failures.getId(failure))
              .setDeliversTimer(isTimer);
          var request = PartitionRequest.newBuilder().setStream(stream).setOperator(decision);
          timeline.schedule(
              cluster.hasFaults() ? timeline.drawNs(2_000) : 0,
              () -> sendRequest(request, response -> {}));
        }
      }
    }
  }

  /** An operator learns that a repin is due only from the obligation's reason for waiting. */
  private void repinIfReported(String stream, long offset) {
    sendRequest(
        PartitionRequest.newBuilder()
            .setStream(stream)
            .setGetObligation(GetObligationRequest.newBuilder().setOffset(offset)),
        view -> {
          if (view.getObligation().getWaitReason() == WaitReason.WAIT_REASON_OUTDATED_SETTINGS) {
            var repin = OperatorRequest.newBuilder().setOperator("root").setRepinOffset(offset);
            sendRequest(
                PartitionRequest.newBuilder().setStream(stream).setOperator(repin), response -> {});
          }
        });
  }

  private void appendEvents() {
    AppendRequest.Builder builder = AppendRequest.newBuilder();
    for (int count = timeline.drawChance(0.2) ? 3 : 1; count > 0; count--) {
      builder.addEvents(
          Event.newBuilder()
              .setId("event-" + eventCount++)
              .setType(SimulatedProcessors.ORDER_TYPE)
              .setData(drawOrder().encode()));
    }
    builder.setImported(cluster.rerunsEvents && timeline.drawChance(0.15));
    appendToAnyStream(
        builder
            .setKeepsTimers(
                builder.getImported() && cluster.waits != null && timeline.drawChance(0.7))
            .build());
  }

  void appendToAnyStream(AppendRequest request) {
    unacknowledged.add(request);
    String stream = timeline.drawItem(STREAMS);
    streamsByAppend.put(request, stream);
    if (cluster.waits != null) {
      cluster.waits.recordAppend(stream, request);
    }
    sendUntilAcknowledged(stream, request);
  }

  private void sendUntilAcknowledged(String stream, AppendRequest append) {
    if (!unacknowledged.contains(append)) {
      return;
    }
    sendRequest(
        PartitionRequest.newBuilder().setStream(stream).setAppend(append),
        response -> {
          if (response.hasAppend() && !cluster.drawFault(0.1)) {
            cluster.checker.responses.checkAcknowledgement(stream, append, response.getAppend());
            if (cluster.waits != null) {
              cluster.waits.startWaits(this, stream, append, response.getAppend().getOffsets(0));
            }
            unacknowledged.remove(append);
          } else if (response.getError().getCode() == ErrorCode.ERROR_CODE_ERASED) {
            PromiseChecker.require(
                cluster.checker.isErased(stream), "append is refused as erased", stream);
            unacknowledged.remove(append);
          }
        });
    timeline.schedule(timeline.drawNs(400), () -> sendUntilAcknowledged(stream, append));
  }

  private void readStream() {
    String stream = timeline.drawItem(STREAMS);
    long minEndOffset = cluster.checker.responses.getAcknowledgedEndOffset(stream);
    ReadRequest.Builder read =
        ReadRequest.newBuilder()
            .setFromOffset(timeline.random.nextLong(minEndOffset + 2))
            .setLimit(5)
            .setWaitMs(timeline.drawChance(0.5) ? 1_000 : 0);
    sendRequest(
        PartitionRequest.newBuilder().setStream(stream).setRead(read),
        response -> {
          if (response.hasRead()) {
            cluster.checker.responses.checkRead(stream, minEndOffset, response.getRead());
          } else if (response.getError().getCode() == ErrorCode.ERROR_CODE_TRIMMED) {
            cluster.checker.trims.checkRefusedRead(stream, read.getFromOffset());
          }
        });
  }

  private void cancelObligation() {
    String stream = timeline.drawItem(STREAMS);
    long offset =
        cluster.checker.responses.getAcknowledgedEndOffset(stream) + timeline.random.nextInt(3);
    sendRequest(
        PartitionRequest.newBuilder()
            .setStream(stream)
            .setOperator(OperatorRequest.newBuilder().setOperator("root").setCancelOffset(offset)),
        response -> {
          if (response.getObligation().hasSettled()) {
            cluster.checker.archive.recordReport(
                stream, response.getObligation().getRecorded().getSettledOffset());
          }
        });
  }

  /** Asks every node, so that a deposed leader is asked too. */
  void sendRequest(PartitionRequest.Builder builder, Consumer<PartitionResponse> onResponse) {
    PartitionRequest request = builder.build();
    int index = StreamHash.getPartition(request.getStream(), Scenario.PARTITION_COUNT);
    for (SimulatedNode node : cluster.nodes) {
      NodeProcess process = node.getProcess();
      process.post(
          timeline.drawLatencyNs(),
          () -> process.getPartition(index).handleRequest(request, onResponse));
    }
  }

  private Order drawOrder() {
    List<Effect> effects = new ArrayList<>();
    for (int count = timeline.random.nextInt(3); count > 0; count--) {
      effects.add(
          new Effect(
              timeline.drawItem(cluster.scenario.providers()).getName(),
              "target-" + timeline.random.nextInt(2),
              drawDurationMs(0.3),
              drawDurationMs(0.05),
              drawKey(0.15)));
    }
    return new Order(
        effects,
        drawKey(0.1),
        timeline.drawItem(List.of(0, 0, 100, 1_000, 3_000)),
        drawDurationMs(0.1),
        timeline.drawChance(0.1),
        timeline.drawChance(0.02));
  }

  private long drawDurationMs(double probability) {
    return timeline.drawChance(probability) ? timeline.random.nextLong(4_000) : -1;
  }

  private String drawKey(double probability) {
    return timeline.drawChance(probability) ? "key-" + timeline.random.nextInt(2) : "";
  }
}
