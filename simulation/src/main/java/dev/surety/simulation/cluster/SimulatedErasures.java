package dev.surety.simulation.cluster;

import dev.surety.protocol.EraseRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ReadRequest;
import java.util.List;

/** An operator who erases two of the streams while their clients go on. */
final class SimulatedErasures {
  private static final List<String> ERASED_STREAMS = List.of("d", "project/é");

  private final SimulatedCluster cluster;
  private final SimulatedClients clients;

  private SimulatedErasures(SimulatedCluster cluster, SimulatedClients clients) {
    this.cluster = cluster;
    this.clients = clients;
  }

  /** Each erasure is repeated from a random time until the faults end. */
  static void startErasures(SimulatedCluster cluster, SimulatedClients clients) {
    var operator = new SimulatedErasures(cluster, clients);
    Timeline timeline = cluster.timeline;
    long durationMs = cluster.scenario.faultDurationMs();
    for (String stream : ERASED_STREAMS) {
      boolean force = timeline.drawChance(0.6);
      timeline.schedule(
          timeline.drawNs(durationMs * 3 / 2),
          () ->
              timeline.repeatWhile(
                  cluster::hasFaults, durationMs / 40, () -> operator.eraseStream(stream, force)));
    }
  }

  private void eraseStream(String stream, boolean force) {
    // The archive has the erasure's entry only if its reply waited for the barrier.
    boolean isDurable = !cluster.archive.isUsed || cluster.checker.getState(stream).hasBarrier();
    PartitionRequest.Builder request = PartitionRequest.newBuilder().setStream(stream);
    clients.sendRequest(
        request.setErase(EraseRequest.newBuilder().setOperator("root").setForce(force)),
        response -> {
          if (response.hasErasure() && isDurable) {
            cluster.checker.erasures.recordAcknowledgement(stream, response.getErasure());
            clients.sendRequest(
                request.setRead(ReadRequest.newBuilder().setFromOffset(-1).setLimit(1)),
                read -> PromiseChecker.require(read.hasError(), "erased stream is read", stream));
          }
        });
  }
}
