package dev.surety.simulation.cluster;

import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.ProcessorContext;
import dev.surety.worker.host.LoadedProcessor;
import java.util.List;
import java.util.SplittableRandom;

/** A processor that sends events to other streams, where each causes an effect, and its client. */
final class SimulatedCourier {
  static final String ID = "courier";
  private static final String TYPE = "parcel";
  private static final int MAX_HOP_COUNT = 2;

  /**
   * @param path names the work in every history
   * @param nonce differs on each try
   */
  record Parcel(String path, int hopCount, int nonce) {}

  private final SimulatedCluster cluster;
  private int eventCount;

  SimulatedCourier(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** They continue until the faults end. */
  void startAppends(SimulatedClients clients) {
    cluster.timeline.repeatWhile(
        cluster::hasFaults,
        cluster.scenario.faultDurationMs() / 12,
        () -> {
          if (cluster.isUpgraded()) {
            AppendRequest.Builder request = AppendRequest.newBuilder();
            request.addEventsBuilder().setId(TYPE + "-" + eventCount++).setType(TYPE);
            clients.appendToAnyStream(request.build());
          }
        });
  }

  LoadedProcessor loadProcessor() {
    return new LoadedProcessor(
        ProcessorDefinition.newBuilder()
            .setId(ID)
            .setVersion(1)
            .setStateVersion(1)
            .setStartPosition(StartPosition.START_POSITION_EARLIEST)
            .addEventTypes(TYPE)
            .build(),
        this::processEvent);
  }

  /** Returns the streams to which the parcel with {@code path} is passed on. */
  static List<String> selectTargets(String path, int hopCount) {
    var random = new SplittableRandom(path.hashCode());
    return random
        .ints(hopCount < MAX_HOP_COUNT ? random.nextInt(4 - hopCount) : 0, 0, 3)
        .mapToObj(SimulatedClients.STREAMS::get)
        .toList();
  }

  private void processEvent(Event event, ProcessorContext context) {
    boolean isReceived = event.sourceStream().isPresent();
    Parcel parcel = isReceived ? event.dataAs(Parcel.class) : new Parcel(event.id(), 0, 0);
    if (isReceived) {
      String provider = cluster.scenario.providers().get(parcel.path().hashCode() & 1).getName();
      context.recordObligation(Obligation.of(provider, parcel.path(), 0).withTag(parcel.path()));
    }
    List<String> targets = selectTargets(parcel.path(), parcel.hopCount());
    for (int index = 0; index < targets.size(); index++) {
      int nonce = cluster.timeline.random.nextInt(2);
      context.sendEvent(
          targets.get(index),
          TYPE,
          new Parcel(parcel.path() + "/" + index, parcel.hopCount() + 1, nonce));
    }
  }
}
