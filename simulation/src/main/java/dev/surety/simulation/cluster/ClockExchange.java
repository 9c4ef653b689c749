package dev.surety.simulation.cluster;

import dev.surety.protocol.ClockReading;

/** The part of the nodes' status exchange that feeds one process's cluster clock. */
record ClockExchange(SimulatedCluster cluster, NodeProcess process) {
  static final long REPLY_TIMEOUT_MS = 1_000;

  private static final long INTERVAL_MS = 200;

  /** Saves steps in the long wait for the last doubts. */
  private static final long FAULTLESS_INTERVAL_MS = 1_000;

  void exchangeReadings() {
    process.clock.setMemberCount(cluster.nodes.size());
    process.clock.updateEstimate(/* isSoleVoter= */ false);
    for (SimulatedNode peer : cluster.nodes) {
      if (!peer.equals(process.node)) {
        requestReading(peer.getProcess());
      }
    }
    long intervalMs = cluster.hasFaults() ? INTERVAL_MS : FAULTLESS_INTERVAL_MS;
    process.post(intervalMs * Timeline.NS_PER_MS, this::exchangeReadings);
  }

  private void requestReading(NodeProcess peer) {
    long sentNs = process.getMonotonicNs();
    peer.receiveFrom(
        process,
        () -> {
          ClockReading reading = peer.clock.readLocalClocks();
          process.receiveFrom(
              peer,
              () -> {
                if (process.getMonotonicNs() - sentNs < REPLY_TIMEOUT_MS * Timeline.NS_PER_MS) {
                  process.clock.recordReading(peer.node.id, sentNs, reading);
                }
              });
        });
  }
}
