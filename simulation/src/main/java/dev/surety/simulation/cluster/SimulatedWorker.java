package dev.surety.simulation.cluster;

import dev.surety.core.port.WorkerLink;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerProtocol;
import dev.surety.worker.host.HostRunner;
import dev.surety.worker.host.LoadedProcessor;
import dev.surety.worker.host.StateCache;
import java.util.ArrayList;
import java.util.List;

/** One worker process: the production host logic, with a connection to each node. */
final class SimulatedWorker {
  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final HostRunner runner;
  private final WorkerHello hello;
  private final List<Connection> connections = new ArrayList<>();
  private boolean alive = true;

  SimulatedWorker(SimulatedCluster cluster, List<LoadedProcessor> processors) {
    this.cluster = cluster;
    timeline = cluster.timeline;
    runner = new HostRunner(processors, new StateCache(timeline.drawChance(0.3) ? 4096 : 1 << 20));
    hello =
        runner.createHello("worker-" + timeline.random.nextLong()).toBuilder()
            .setFeatureVersion(cluster.isUpgraded() ? WorkerProtocol.FEATURE_VERSION : 0)
            .build();
    timeline.repeatWhile(() -> alive, 1_000, this::connectToNodes);
  }

  void kill() {
    alive = false;
    List.copyOf(connections).forEach(Connection::close);
  }

  boolean isConnected() {
    return connections.stream().anyMatch(connection -> connection.process.isAlive());
  }

  void evictHosts() {
    runner.getCache().evictAllHosts();
  }

  /** A node gives up on the worker, which goes on running the hosts that it was given. */
  void timeOutConnection() {
    if (!connections.isEmpty()) {
      timeline.drawItem(connections).close();
    }
  }

  private void connectToNodes() {
    connections.removeIf(connection -> !connection.process.isAlive());
    for (SimulatedNode node : cluster.nodes) {
      NodeProcess process = node.getProcess();
      if (process.isAlive()
          && connections.stream().noneMatch(each -> each.process.equals(process))) {
        var connection = new Connection(process);
        connections.add(connection);
        process.post(0, () -> process.getPartitions().forEach(each -> each.addWorker(connection)));
      }
    }
  }

  private final class Connection implements WorkerLink {
    private final NodeProcess process;

    Connection(NodeProcess process) {
      this.process = process;
    }

    @Override
    public WorkerHello getHello() {
      return hello;
    }

    @Override
    public void sendDeliveries(List<Delivery> deliveries) {
      for (Delivery delivery : deliveries) {
        long delayNs = cluster.drawFault(0.02) ? timeline.drawNs(3_000) : timeline.drawLatencyNs();
        timeline.schedule(delayNs, () -> runDelivery(delivery));
      }
    }

    void close() {
      connections.remove(this);
      process.post(
          timeline.drawLatencyNs(),
          () -> process.getPartitions().forEach(each -> each.removeWorker(this)));
    }

    private void runDelivery(Delivery delivery) {
      if (!alive) {
        return;
      }
      var partition = process.getPartition(delivery.getPartition());
      if (delivery.getTraced()) {
        process.post(
            0,
            () ->
                partition.handleDeliveryStarted(
                    this, DeliveryStarted.newBuilder().setEpoch(delivery.getEpoch()).build()));
      }
      DeliveryResult result = runner.runDelivery(delivery);
      cluster.stateChecker.checkDelivery(delivery, result);
      process.post(timeline.drawLatencyNs(), () -> partition.handleDeliveryResult(this, result));
    }
  }
}
