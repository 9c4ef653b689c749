package dev.surety.core.schedule;

import dev.surety.protocol.CallLimit;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rate;
import java.util.Random;

/** A cluster with the provider "p" and lanes that call it, in virtual time. */
class SchedulingFixture {
  final VirtualTime time = new VirtualTime();
  final Random random = new Random(1);
  SimulatedCluster cluster;
  SimulatedLanes lanes;

  static ProviderDefinition.Builder createProvider() {
    return ProviderDefinition.newBuilder().setName("p").setCallTimeoutMs(2000);
  }

  static ProviderDefinition.Builder createProvider(int ratePerSecond) {
    return createProvider().setLimit(createRateLimit(ratePerSecond, 1000));
  }

  static CallLimit.Builder createRateLimit(long requestCount, long periodMs) {
    return CallLimit.newBuilder()
        .setRate(Rate.newBuilder().setRequestCount(requestCount).setPeriodMs(periodMs));
  }

  static CallLimit.Builder createConcurrencyLimit(int concurrency) {
    return CallLimit.newBuilder().setConcurrency(concurrency);
  }

  /** Returns at second 2, when node 0 has been the issuer for a while. */
  void startCluster(int nodeCount, ProviderDefinition.Builder provider) {
    cluster = new SimulatedCluster(time, random, nodeCount, provider.build());
    lanes = new SimulatedLanes(time, random, cluster::getNode);
    time.runFor(2);
  }

  /** Returns the calls of the next {@code seconds}. */
  CallLog runFor(double seconds) {
    double start = time.getSeconds();
    time.runFor(seconds);
    return lanes.log.selectPeriod(start, time.getSeconds());
  }

  ProviderStatus getStatus(int nodeIndex) {
    return cluster.getNode(nodeIndex).permitNode.getStatus().getFirst();
  }
}
