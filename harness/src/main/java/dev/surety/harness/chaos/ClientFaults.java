package dev.surety.harness.chaos;

import static dev.surety.harness.chaos.FaultInjector.sleepBetween;

import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.StandardMocks;
import java.io.IOException;
import java.util.Random;

/** Clients that would exhaust a node's heap or its descriptors. */
final class ClientFaults implements FaultInjector {
  /** The limit that the nodes run with. */
  static final int DESCRIPTOR_LIMIT = 4096;

  private static final int LARGE_EVENT_COUNT = 60;

  private final LocalCluster cluster;
  private final Clients clients;
  private final Timeline timeline;

  ClientFaults(LocalCluster cluster, Clients clients, Timeline timeline) {
    this.cluster = cluster;
    this.clients = clients;
    this.timeline = timeline;
  }

  @Override
  public void injectFault(Fault fault, Random random, Outages outages) throws IOException {
    if (fault == Fault.LARGE_PAYLOADS) {
      timeline.record(fault + ": " + LARGE_EVENT_COUNT + " events");
      StreamSet streams =
          StreamSet.createUniform(clients.getStreamPrefix() + "-large", LARGE_EVENT_COUNT);
      clients.startBurst(
          RelayWorkload.createLarge(random.nextLong(), streams, StandardMocks.PAYMENTS),
          LARGE_EVENT_COUNT);
    } else {
      int index = random.nextInt(cluster.getNodes().size());
      try (var idle = new IdleConnections(cluster, index, DESCRIPTOR_LIMIT / 2)) {
        timeline.record(
            fault + ": " + idle.countConnected() + " to " + LocalCluster.getNodeId(index));
        sleepBetween(3_000, 7_000, random);
      }
    }
    sleepBetween(8_000, 16_000, random);
  }
}
