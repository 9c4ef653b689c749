package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.snapshot.SnapshotStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A single node repairs what its other files can rebuild. */
class SoleReplicaRepairTest {
  @TempDir Path directory;

  @Test
  void replacesADamagedSnapshotOfReleasedEntriesWithItsState() throws IOException {
    try (var cluster = new TestCluster(directory)) {
      cluster.startNode("a");
      cluster.appendEvents("a", 240);
      Path raftDirectory = cluster.getDataDirectory("a").resolve("raft");
      cluster.waitUntil(
          "the first entries are released",
          () -> {
            return !Files.exists(raftDirectory.resolve("wal/0000000001.wal"));
          });
      cluster.stopAll();
      for (int partition = 0; partition < TestCluster.PARTITION_COUNT; partition++) {
        Path snapshots = raftDirectory.resolve("snapshots/partition-" + partition);
        Files.delete(
            SnapshotStore.getPath(snapshots, SnapshotStore.findNewestIndex(snapshots))
                .resolve("manifest"));
      }

      cluster.startNode("a");

      cluster.waitUntil(
          "the node is ready or fails",
          () ->
              !cluster.failures.isEmpty()
                  || cluster.getNode("a").status().getNotReadyReason() == null);
      assertThat(cluster.failures).isEmpty();
      cluster.appendEvents("a", 12);
      cluster.checkEvents("a");
    }
  }
}
