package dev.surety.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReturningNodeTest {
  @Test
  void getsNoLeaderWhileItReplaysEntries() {
    var cluster = new ModelCluster(1, 3, 0, 12);
    cluster.runFor(60);
    ModelNode node = cluster.getNode("n0");
    node.setFault(NodeFault.KILLED);
    cluster.runFor(10);
    node.setFault(NodeFault.NONE);
    cluster.runFor(1);
    node.replicas.get(0).setReplayBytes(12 << 20);
    cluster.runFor(30);
    assertThat(cluster.countLedPartitions("n0")).isZero();

    node.replicas.get(0).clearReplayBytes();
    cluster.runFor(10);
    assertThat(cluster.countLedPartitions("n0")).isEqualTo(4);
  }
}
