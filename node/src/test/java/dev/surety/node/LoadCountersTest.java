package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.control.LeaderLoad;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadCountersTest {
  @Test
  void statusCountsTheWorkOfEachLeader(@TempDir Path directory) throws IOException {
    try (var cluster = new TestCluster(directory)) {
      cluster.startNode("a");
      cluster.waitUntilReady();
      long startNs = System.nanoTime();
      NodeStatus before = cluster.getNode("a").status().getLocalStatus();
      cluster.appendEvents("a", 24);
      cluster.checkEvents("a");
      NodeStatus after = cluster.getNode("a").status().getLocalStatus();

      LeaderLoad load =
          LeaderLoad.measureInterval(before, after, System.nanoTime() - startNs, _ -> 1);
      assertThat(load.leaderCount()).isEqualTo(TestCluster.PARTITION_COUNT);
      assertThat(after.getReplicasList())
          .allMatch(replica -> replica.getCommandCount() >= replica.getCommitCount());
      assertThat(load.busyShare()).isPositive();
      assertThat(load.commitNs()).isPositive();
      assertThat(countCommits(after) - countCommits(before)).isGreaterThanOrEqualTo(24);
    }
  }

  private static long countCommits(NodeStatus status) {
    return status.getReplicasList().stream().mapToLong(ReplicaStatus::getCommitCount).sum();
  }
}
