package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.node.storage.RocksResources;
import dev.surety.node.storage.RocksStore;
import dev.surety.protocol.OffsetValue;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage that no request touches is found and repaired. */
class ScrubTest {
  @TempDir Path directory;

  @Test
  void rebuildsADivergedReplicaAndTwoWithAFlippedBit() throws IOException {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster("a", "b", "c");
      cluster.appendEvents("a", 120);
      cluster.stopAll(); // Writes table files on every node.
      // A key that no entry wrote, under valid checksums.
      Key strayKey = Table.RECORDS.createKey(Long.MAX_VALUE, new byte[0]);
      Path divergedState = cluster.getDataDirectory("c").resolve("state/partition-0");
      useStore(
          divergedState,
          store -> {
            var buffer = new BufferedStore(store, 1);
            buffer.put(strayKey, OffsetValue.getDefaultInstance());
            buffer.flush();
          });
      for (String id : List.of("a", "b", "c")) {
        cluster.startNode(id);
      }
      cluster.waitUntilReady();
      flipBits(cluster, cluster.getDataDirectory("a").resolve("state/partition-1"));
      flipBits(cluster, cluster.getDataDirectory("b").resolve("state/partition-1"));

      for (String id : List.of("a", "b", "c")) {
        StatusService status = cluster.getNode(id).status();
        cluster.waitUntil(
            id + " has rebuilt a replica", () -> status.getLocalStatus().getRebuildCount() > 0);
      }
      cluster.appendEvents("a", 12);
      cluster.waitUntilReady();
      cluster.checkEvents("b");
      assertThat(cluster.getNode("c").status().getLocalStatus().getRebuildCount()).isEqualTo(1);
      cluster.stopAll();
      useStore(divergedState, store -> assertThat(store.get(strayKey.getBytes())).isNull());
    }
  }

  private static void useStore(Path stateDirectory, Consumer<RocksStore> action) {
    try (var resources = new RocksResources(16 << 20);
        var store = new RocksStore(stateDirectory, resources, _ -> {})) {
      action.accept(store);
    }
  }

  private static void flipBits(TestCluster cluster, Path stateDirectory) throws IOException {
    cluster.waitUntil(
        stateDirectory + " has a table file",
        () -> stateDirectory.toFile().list((_, name) -> name.endsWith(".sst")).length > 0);
    for (Path path : DurableFiles.listDirectory(stateDirectory)) {
      if (path.toString().endsWith(".sst")) {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          int firstByte = file.read();
          file.seek(0);
          file.write(firstByte ^ 1);
        }
      }
    }
  }
}
