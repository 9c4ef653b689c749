package dev.surety.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.core.port.WorkerLink;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerProtocol;
import dev.surety.worker.host.HostRunner;
import dev.surety.worker.host.LoadedProcessor;
import dev.surety.worker.host.StateCache;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** One worker process: the production host logic, with a connection to each node. */
final class SimulatedWorker {
  /** Selects the deliveries that fail before their first event, as a missing file makes them. */
  Predicate<Delivery> failsDelivery = delivery -> false;

  /** The worker starts nothing, and declines each delivery at once or at its start timeout. */
  boolean saturated;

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
    WorkerHello.Builder builder =
        runner.createHello("worker-" + timeline.random.nextLong()).toBuilder()
            .setFeatureVersion(cluster.isUpgraded() ? WorkerProtocol.FEATURE_VERSION : 0);
    if (cluster.workerFaults.isUsed && cluster.isUpgraded()) {
      processors.forEach(each -> builder.putMaxConcurrency(each.definition().getId(), 1));
    }
    hello = builder.build();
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
        boolean declines = saturated && delivery.getStartTimeoutMs() > 0;
        long queueTimeNs =
            declines && timeline.drawChance(0.5)
                ? MILLISECONDS.toNanos(delivery.getStartTimeoutMs())
                : delayNs;
        cluster.workerFaults.checkDelivery(delivery);
        cluster.rollouts.checkDelivery(
            process.getPartition(delivery.getPartition()).getConfiguration(), hello, delivery);
        timeline.schedule(queueTimeNs, () -> runDelivery(delivery, queueTimeNs, declines));
      }
    }

    void close() {
      connections.remove(this);
      process.post(
          timeline.drawLatencyNs(),
          () -> process.getPartitions().forEach(each -> each.removeWorker(this)));
    }

    private void runDelivery(Delivery delivery, long queueTimeNs, boolean declines) {
      if (!alive) {
        return;
      }
      var partition = process.getPartition(delivery.getPartition());
      if (delivery.getIsolation() != Isolation.ISOLATION_UNSPECIFIED) {
        process.post(
            0,
            () ->
                partition.handleDeliveryStarted(
                    this, DeliveryStarted.newBuilder().setEpoch(delivery.getEpoch()).build()));
      }
      DeliveryResult.Builder builder = DeliveryResult.newBuilder().setEpoch(delivery.getEpoch());
      if (declines) {
        builder.setDeclined(true);
      } else if (failsDelivery.test(delivery)) {
        builder.setError("A dependency is unavailable");
      } else {
        builder = runner.runDelivery(delivery).toBuilder();
        cluster.stateChecker.checkDelivery(delivery, builder.build());
      }
      DeliveryResult result =
          builder.setQueueTimeMs((int) NANOSECONDS.toMillis(queueTimeNs)).build();
      process.post(timeline.drawLatencyNs(), () -> partition.handleDeliveryResult(this, result));
    }
  }
}
