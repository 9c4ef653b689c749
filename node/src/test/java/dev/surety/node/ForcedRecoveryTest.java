package dev.surety.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.apply.StateMachine;
import dev.surety.core.metadata.Groups;
import dev.surety.core.state.StreamKeys;
import dev.surety.node.storage.RocksResources;
import dev.surety.node.storage.RocksStore;
import dev.surety.node.storage.StorageFiles;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.StreamHash;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Forced recoveries from survivors that lag, are damaged, or have another history. */
class ForcedRecoveryTest {
  private TestCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void keepsEveryEventIfOneOfTwoSurvivorsLags() throws IOException {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 12);
    cluster.stopNode("a");
    cluster.appendEvents("b", 60);
    cluster.stopAll();

    forceRecovery("a", "b");

    cluster.waitUntilReady();
    cluster.checkEvents("a");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    cluster.startCluster("a", "b");
    cluster.checkEvents("b");
  }

  @Test
  void keepsTheDatabaseOfASoleSurvivorThatLostItsLog() throws IOException {
    cluster.startNode("a");
    cluster.appendEvents("a", 60);
    cluster.stopNode("a");
    damageRaftFiles("a");

    forceRecovery("a");

    cluster.waitUntilReady();
    cluster.appendEvents("a", 12);
    cluster.stopNode("a");
    cluster.startNode("a");
    cluster.checkEvents("a");
  }

  @Test
  void keepsTheDatabaseOfASoleNodeWhoseLogIsCut() throws IOException {
    cluster.startNode("a");
    cluster.appendEvents("a", 12);
    cluster.stopNode("a");
    Path logDirectory = cluster.getDataDirectory("a").resolve("raft/wal");
    for (Path segment : DurableFiles.listDirectory(logDirectory).reversed()) {
      String content = Files.readString(segment, ISO_8859_1);
      if (content.contains("event-11")) {
        Files.writeString(segment, content.substring(0, content.indexOf("event-11")), ISO_8859_1);
        break;
      }
      Files.delete(segment);
    }

    cluster.startNodes("a");

    cluster.checkEvents("a");
    cluster.appendEvents("a", 12);
    cluster.stopNode("a");
    cluster.startNodes("a");
    cluster.checkEvents("a");
  }

  @Test
  void emptiedNodesAreReadyOnlyOnceTheyHaveTheirReplicas() throws IOException {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    StorageFiles.deleteDirectory(cluster.getDataDirectory("b"));
    StorageFiles.deleteDirectory(cluster.getDataDirectory("c"));
    forceRecovery("a");
    cluster.waitUntilReady();

    cluster.startNodes("b", "c");

    for (String id : List.of("b", "c")) {
      assertThat(cluster.getNode(id).metadata().getMetadata().getPartitionsList())
          .allMatch(placement -> placement.getReplicaIdsList().contains(id));
    }
  }

  @Test
  void refusesASurvivorThatMissedAnEarlierRecovery() throws IOException {
    cluster.startCluster("a", "b");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    forceRecovery("a");
    cluster.waitUntilReady();
    cluster.stopNode("a");
    cluster.startNode("a");
    cluster.stopNode("a");

    forceRecovery("a", "b");

    cluster.waitUntil("the node with the old history fails", () -> !cluster.failures.isEmpty());
    cluster.stopNode("b");
    assertThat(cluster.failures).allMatch(failure -> failure.contains("forced recovery without"));
    cluster.failures.clear();
    StorageFiles.deleteDirectory(cluster.getDataDirectory("b"));
    cluster.startNode("b", "--force-recovery=a,b");
    cluster.waitUntilReady();
    cluster.checkEvents("b");
  }

  @Test
  void rebuildsTheMetadataIfNoSurvivorHasItsFile() throws IOException {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    for (String id : List.of("a", "b")) {
      Files.writeString(cluster.getDataDirectory(id).resolve("metadata"), "garbage");
    }

    forceRecovery("a", "b");
    cluster.waitUntilReady();

    cluster.checkEvents("a");
  }

  @Test
  void keepsTheOneDatabaseThatIsAheadOfEveryLog() throws IOException {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 12);
    cluster.stopNode("a");
    // A follower defers its latest entries, so its database may lack them.
    long storedLength;
    while (true) {
      cluster.appendEvents("b", 60);
      cluster.stopNode("b");
      storedLength = readStoredLength("b", "stream-0");
      if (storedLength > 1) {
        break;
      }
      cluster.startNodes("b");
    }
    cluster.stopAll();
    damageRaftFiles("b");

    forceRecovery("a", "b");
    cluster.waitUntilReady();

    var read =
        PartitionRequest.newBuilder()
            .setStream("stream-0")
            .setRead(ReadRequest.newBuilder().setLimit(1000));
    assertThat(cluster.runRequest("a", read).getRead().getRecordsCount()).isEqualTo(storedLength);
    cluster.waitUntilReplicated("a", 2);
  }

  @Test
  void resumesTheRecoveryOfASurvivorThatWasKilledAfterItsCommit() throws Exception {
    cluster.startCluster("a", "b");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    forceRecovery("a", "b");
    cluster.waitUntilReady();
    cluster.stopNode("b");
    Files.writeString(cluster.getDataDirectory("b").resolve("recovery"), "started\n");

    cluster.startNode("b", "--force-recovery=a,b");
    cluster.waitUntilReady();

    assertThat(cluster.getNode("b").metadata().getMetadata().getConfiguration().getRecoveryCount())
        .isOne();
    cluster.checkEvents("b");
  }

  @Test
  void finishesTheRecoveryIfBothSurvivorsWereKilledBetweenTheirMarkers() throws Exception {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    forceRecovery("a", "b");
    cluster.waitUntilReady();
    cluster.stopAll();
    Files.writeString(cluster.getDataDirectory("b").resolve("recovery"), "started\n");

    cluster.startNode("a");
    cluster.startNode("b", "--force-recovery=a,b");
    cluster.waitUntilReady();

    cluster.appendEvents("b", 12);
    cluster.stopNode("b");
    cluster.startNodes("b");
    cluster.checkEvents("b");
  }

  private long readStoredLength(String id, String stream) {
    String name = Groups.getName(StreamHash.getPartition(stream, TestCluster.PARTITION_COUNT));
    try (var resources = new RocksResources(16 << 20);
        var store =
            new RocksStore(
                cluster.getDataDirectory(id).resolve("state").resolve(name), resources, _ -> {})) {
      return new StateMachine(store, /* hashSeed= */ 0)
          .getState()
          .getHead(new StreamKeys(stream))
          .getNextOffset();
    }
  }

  private void forceRecovery(String... survivorIds) throws IOException {
    for (String id : survivorIds) {
      cluster.startNode(id, "--force-recovery=" + String.join(",", survivorIds));
    }
  }

  /** Overwrites every segment of the write-ahead log and every snapshot's manifest. */
  private void damageRaftFiles(String id) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(id).resolve("raft"))) {
      files =
          paths
              .filter(path -> path.endsWith("manifest") || path.toString().endsWith(".wal"))
              .toList();
    }
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      Files.writeString(file, "garbage");
    }
  }
}
