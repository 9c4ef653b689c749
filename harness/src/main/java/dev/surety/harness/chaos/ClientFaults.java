package dev.surety.harness.chaos;

import static dev.surety.harness.chaos.FaultInjector.sleepBetween;

import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.load.LoadGenerator;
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
  private final LoadGenerator generator;
  private final String streamPrefix;
  private final Timeline timeline;

  ClientFaults(
      LocalCluster cluster, LoadGenerator generator, String streamPrefix, Timeline timeline) {
    this.cluster = cluster;
    this.generator = generator;
    this.streamPrefix = streamPrefix;
    this.timeline = timeline;
  }

  @Override
  public void injectFault(Fault fault, Random random, Outages outages) throws IOException {
    if (fault == Fault.LARGE_PAYLOADS) {
      timeline.record(fault + ": " + LARGE_EVENT_COUNT + " events");
      StreamSet streams = StreamSet.createUniform(streamPrefix + "-large", LARGE_EVENT_COUNT);
      generator.startBurst(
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
