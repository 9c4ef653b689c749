package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.node.storage.StorageFiles;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.SetProviderPaused;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that come back with their own, an empty, a corrupt or a foreign disk. */
class NodeRestartTest {
  private static final String PROVIDERS =
      """
      providers:
        payments:
          connector: http
          success: {statuses: [200, 201, 204]}
          url: http://127.0.0.1:1/effects
          rate_limit: 10/s
          contract: {key_retention: 24h}
      """;

  @TempDir Path directory;
  private TestCluster cluster;
  private String configOption;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory);
    configOption = "--config=" + Files.writeString(directory.resolve("providers.yaml"), PROVIDERS);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void keepsEventsAndAnOperatorsPauseOnANodeThatRunsAlone() throws IOException {
    cluster.startNode("a", configOption);
    cluster.appendEvents("a", 60);
    MetadataCommand pause =
        MetadataCommand.newBuilder()
            .setSetProviderPaused(
                SetProviderPaused.newBuilder().setProvider("payments").setPaused(true))
            .build();
    assertThat(cluster.getNode("a").metadata().submitCommand(pause).join().hasError()).isFalse();
    cluster.stopNode("a");

    cluster.startNode("a", configOption);
    cluster.waitUntilReady();
    cluster.checkEvents("a");
    assertThat(getConfiguration("a").getProviders(0).getPaused()).isTrue();
  }

  @Test
  void servesThroughARollingRestartThatEmptiesEveryDisk() throws IOException {
    cluster.startCluster("a", "b", "c");
    for (String id : List.of("a", "b", "c")) {
      cluster.appendEvents(id, 40);
      cluster.stopNode(id);
      cluster.appendEvents(id.equals("a") ? "b" : "a", 12);
      StorageFiles.deleteDirectory(cluster.getDataDirectory(id));
      cluster.startNode(id);
      cluster.waitUntilReady();
    }
    cluster.checkEvents("c");
    cluster.waitUntil(
        "each node leads one partition",
        () -> Stream.of("a", "b", "c").allMatch(id -> countLeaderships(id) == 1));
  }

  @Test
  void rebuildsCorruptReplicasAfterAFullRestart() throws IOException {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 60);
    cluster.stopAll();
    for (String id : List.of("a", "b", "c")) {
      cluster.startNode(id);
    }
    cluster.waitUntilReady();
    cluster.stopNode("c");
    try (Stream<Path> files = Files.walk(cluster.getDataDirectory("c").resolve("state"))) {
      for (Path file : files.filter(each -> each.toString().endsWith(".sst")).toList()) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
    }
    Files.writeString(cluster.getDataDirectory("c").resolve("metadata"), "garbage");

    cluster.startNode("c");
    cluster.waitUntilReady();
    cluster.waitUntil("the rebuilt node leads a partition", () -> countLeaderships("c") > 0);
    cluster.checkEvents("c");
    assertThat(cluster.getDataDirectory("c").resolve("state/partition-0.corrupt")).exists();
  }

  @Test
  void catchesUpFromACopyOfWhenItRanAlone() throws IOException {
    growClusterAndRestoreOldCopy();
    cluster.stopNode("b");

    cluster.startNode("a");

    StatusService status = cluster.getNode("a").status();
    cluster.waitUntil(
        "the node has tried to join",
        () -> !"The node is starting".equals(status.getNotReadyReason()));
    assertThat(status.getNotReadyReason()).contains("old copy", "'b'");
    cluster.startNode("b");
    cluster.waitUntilReady();
    cluster.checkEvents("a");
    cluster.appendEvents("a", 12);
    cluster.checkEvents("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void opensNoReplicaOfSuchACopyUntilAnUnlistedPeerReturns(boolean isRebooted) throws IOException {
    growClusterAndRestoreOldCopy();
    cluster.selfListingIds.add("a");
    cluster.stopNode("b");
    if (isRebooted) {
      StorageFiles.deleteDirectory(cluster.getWitnessDirectory());
    }
    cluster.startNode("a");
    StatusService status = cluster.getNode("a").status();
    cluster.waitUntil(
        "the node has waited for peers to dial it",
        () -> String.valueOf(status.getNotReadyReason()).matches("null|.*--restore.*"));
    assertThat(status.getNotReadyReason()).contains("may have grown");
    assertThat(status.getLocalStatus().getReplicasList()).isEmpty();

    cluster.startNode("b");

    cluster.waitUntilReplicated("a", 2);
    cluster.waitUntil(
        "every replica knows both voters",
        () ->
            cluster.getNode("a").status().getLocalStatus().getReplicasList().stream()
                    .filter(replica -> replica.getVoterIdsCount() == 2)
                    .count()
                == TestCluster.PARTITION_COUNT);

    cluster.checkEvents("a");
    cluster.appendEvents("a", 12);
    cluster.checkEvents("b");
  }

  @Test
  void keepsBothHistoriesIfSuchACopyIsDeclaredToBeAlone() throws IOException {
    Runnable forgetEventsAfterCopy = growClusterAndRestoreOldCopy();
    Runnable expectEventsOfCluster = cluster.markAcknowledgedEvents();
    forgetEventsAfterCopy.run();
    cluster.selfListingIds.add("a");
    cluster.stopNode("b");
    cluster.startNode("a", "--restore");
    cluster.appendEvents("a", 12);

    cluster.startNode("b");
    cluster.waitUntil("the restored node fails", () -> !cluster.failures.isEmpty());
    cluster.stopNode("a");
    assertThat(getConfiguration("b").getRecoveryCount()).isZero();
    cluster.stopNode("b");
    assertThat(cluster.failures)
        .allMatch(failure -> failure.contains("ran alone from an old copy"));
    cluster.failures.clear();

    cluster.startNode("a");
    cluster.checkEvents("a");
    cluster.stopNode("a");
    StorageFiles.deleteDirectory(cluster.getDataDirectory("a"));
    cluster.selfListingIds.clear();
    cluster.startNode("a");
    cluster.startNode("b");
    expectEventsOfCluster.run();
    cluster.checkEvents("b");
  }

  @Test
  void doesNotStartAPartitionAgainAfterAllItsDisksAreLost() throws IOException {
    List<String> ids = List.of("a", "b", "c", "d");
    cluster.startCluster(ids.toArray(String[]::new));
    cluster.appendEvents("a", 12);
    cluster.waitUntil(
        "every node knows that the partitions have started",
        () ->
            ids.stream()
                .allMatch(
                    id -> cluster.getNode(id).metadata().getMetadata().getPartitionsStarted()));
    List<String> lostIds =
        cluster.getNode("a").metadata().getMetadata().getPartitions(0).getReplicaIdsList();
    cluster.stopAll();
    for (String id : lostIds) {
      StorageFiles.deleteDirectory(cluster.getDataDirectory(id));
    }

    for (String id : ids) {
      cluster.startNode(id);
    }

    cluster.waitUntil(
        "partition 0 reports the loss",
        () ->
            cluster.getNode(lostIds.getFirst()).status().getLocalStatus().getReplicasList().stream()
                .anyMatch(
                    replica ->
                        replica.getPartition() == 0
                            && replica.getQuarantineReason().contains("is missing or damaged")));
  }

  @Test
  void refusesTheDirectoryOfAnotherCluster() throws IOException {
    cluster.startNode("c");
    cluster.waitUntilReady();
    cluster.stopNode("c");
    Path foreign = Files.move(cluster.getDataDirectory("c"), directory.resolve("foreign"));
    cluster.startCluster("a", "b", "c");
    cluster.stopNode("c");
    StorageFiles.deleteDirectory(cluster.getDataDirectory("c"));
    Files.move(foreign, cluster.getDataDirectory("c"));

    cluster.startNode("c");
    cluster.waitUntil("the node fails", () -> !cluster.failures.isEmpty());
    assertThat(cluster.failures.removeFirst()).contains("The data directory belongs to cluster");
    assertThat(cluster.getNode("c").status().getLocalStatus().getReplicasList()).isEmpty();
  }

  @Test
  void recoversFromOneSurvivorWithEveryProviderPaused() throws IOException {
    cluster.addPeers("a", "b", "c");
    for (String id : List.of("a", "b", "c")) {
      cluster.startNode(id, configOption);
    }
    cluster.waitUntilReady();
    cluster.appendEvents("a", 60);
    cluster.stopNode("b");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    StorageFiles.deleteDirectory(cluster.getDataDirectory("c"));

    cluster.startNode("a", configOption, "--force-recovery=a");
    cluster.waitUntilReady();
    cluster.checkEvents("a");
    assertThat(getConfiguration("a").getRecoveryCount()).isEqualTo(1);
    assertThat(getConfiguration("a").getProviders(0).getPaused()).isTrue();

    cluster.startNode("b", configOption);
    cluster.waitUntil("the node with the old history fails", () -> !cluster.failures.isEmpty());
    cluster.stopNode("b");
    assertThat(cluster.failures).allMatch(failure -> failure.contains("forced recovery without"));
    cluster.failures.clear();

    cluster.stopNode("a");
    assertThatThrownBy(() -> cluster.startNode("a", "--force-recovery=a"))
        .hasMessageContaining("start without --force-recovery");
    StorageFiles.deleteDirectory(cluster.getDataDirectory("b"));
    for (String id : List.of("a", "b", "c")) {
      cluster.startNode(id, configOption);
    }
    cluster.waitUntilReplicated("a", 3);
    cluster.waitUntilReady();
    cluster.stopNode("a");
    cluster.checkEvents("b");
  }

  @Test
  void emptiedFirstNodeWaitsForAMemberThatItsPeersOmit() throws IOException {
    assertThat(restartEmptiedFirstNode(false)).contains("waits for the nodes [b, c]");
    cluster.startNodes("b", "c");
    cluster.waitUntilReady();
    cluster.checkEvents("a");
  }

  @Test
  void emptiedFirstNodeWithoutItsWitnessDirectoryCreatesNoSecondCluster() throws IOException {
    assertThat(restartEmptiedFirstNode(true)).contains("waits for the nodes [b, c]");
  }

  /**
   * Adds b and c to the cluster of a, whose --peers omits them, and then starts only a, with an
   * empty disk. Returns why it is not ready, or null if it has created a cluster.
   */
  private @Nullable String restartEmptiedFirstNode(boolean losesWitnessDirectory)
      throws IOException {
    try {
      cluster.startCluster("a");
      cluster.selfListingIds.add("a");
      cluster.addPeers("b", "c");
      cluster.startNodes("b", "c");
      cluster.waitUntilReplicated("a", 3);
      cluster.appendEvents("a", 12);
      cluster.stopAll();
      StorageFiles.deleteDirectory(cluster.getDataDirectory("a"));
      if (losesWitnessDirectory) {
        StorageFiles.deleteDirectory(cluster.getWitnessDirectory());
      }

      cluster.startNode("a");

      StatusService status = cluster.getNode("a").status();
      cluster.waitUntil(
          "the node has decided whether to create a cluster",
          () -> String.valueOf(status.getNotReadyReason()).matches("null|.*--restore-from.*"));
      return status.getNotReadyReason();
    } catch (AssertionError e) {
      throw new IllegalStateException("the setup failed", e);
    }
  }

  /**
   * Leaves b running, and a stopped with its disk from before b joined. Returns a task that forgets
   * the later events.
   */
  private Runnable growClusterAndRestoreOldCopy() throws IOException {
    cluster.startNode("a");
    cluster.appendEvents("a", 12);
    cluster.stopNode("a");
    Runnable forgetLaterEvents = cluster.markAcknowledgedEvents();
    Path data = cluster.getDataDirectory("a");
    Path copy = directory.resolve("copy");
    try (Stream<Path> paths = Files.walk(data)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(data.relativize(path)));
      }
    }
    cluster.startCluster("a", "b");
    cluster.waitUntilReplicated("a", 2);
    cluster.appendEvents("a", 12);
    cluster.stopNode("a");
    StorageFiles.deleteDirectory(data);
    Files.move(copy, data);
    return forgetLaterEvents;
  }

  private ClusterConfiguration getConfiguration(String id) {
    return cluster.getNode(id).metadata().getMetadata().getConfiguration();
  }

  private long countLeaderships(String id) {
    return cluster.getNode(id).status().getLocalStatus().getReplicasList().stream()
        .filter(ReplicaStatus::getLeading)
        .count();
  }
}
