package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.metadata.Groups;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.SetMemberState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Membership changes while events are appended. */
class ElasticClusterTest {
  @TempDir Path directory;

  @Test
  void replacesAMemberThroughJoinDrainAndRemoval() throws IOException {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster("b", "c", "d");
      cluster.appendEvents("b", 60);
      // Its id sorts first, as if it were one of the initial voters.
      cluster.addPeers("a");
      cluster.startNode("a");
      appendUntil(cluster, "a has replicas", () -> countReplicas(cluster, "a") >= 2);

      submitCommand(
          cluster,
          MetadataCommand.newBuilder()
              .setSetMemberState(
                  SetMemberState.newBuilder()
                      .setId("b")
                      .setState(MemberState.MEMBER_STATE_DRAINING)));
      appendUntil(cluster, "b has no replica", () -> countReplicas(cluster, "b") == 0);
      cluster.waitUntil(
          "b has deleted its replicas",
          () -> cluster.getDataDirectory("b").resolve("state").toFile().list().length == 0);
      cluster.checkEvents("b");
      cluster.stopNode("b");
      submitCommand(cluster, MetadataCommand.newBuilder().setRemoveMemberId("b"));

      cluster.waitUntilReady();
      cluster.stopNode("c");
      cluster.checkEvents("a");
    }
  }

  @Test
  void finishesAMoveOnlyOnceTheNewReplicaHasCaughtUp() throws IOException {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster("b", "c", "d");
      cluster.appendEvents("b", 120);
      // Few entries behind, but seconds away from having their snapshot.
      cluster.snapshotBytesPerSecond = 8 << 10;
      cluster.addPeers("a");
      cluster.startNode("a");

      cluster.waitUntil(
          "a partition has moved to a", () -> !listPartitions(cluster, "a").isEmpty());

      int partition = listPartitions(cluster, "a").getFirst();
      assertThat(cluster.getNode("a").status().getLocalStatus().getReplicasList())
          .filteredOn(replica -> replica.getPartition() == partition)
          .extracting(ReplicaStatus::getQuarantineReason)
          .containsExactly("");
      cluster.checkEvents("a");
    }
  }

  @Test
  void rebuildsTheReplicasOfANodeThatStaysDead() throws IOException {
    try (var cluster = new TestCluster(directory)) {
      cluster.addPeers("a", "b", "c", "d");
      for (String id : List.of("a", "b", "c", "d")) {
        cluster.startNode(id, "--replace-after=2s");
      }
      cluster.waitUntilReady();
      cluster.appendEvents("d", 60);

      cluster.stopNode("b");
      appendUntil(cluster, "b has no replica", () -> countReplicas(cluster, "b") == 0);

      cluster.waitUntilReady();
      cluster.stopNode("c");
      cluster.appendEvents("d", 12);
      cluster.checkEvents("d");
    }
  }

  private static void appendUntil(TestCluster cluster, String description, BooleanSupplier done) {
    cluster.waitUntil(
        description,
        () -> {
          cluster.appendEvents("c", 1);
          return done.getAsBoolean();
        });
  }

  private static void submitCommand(TestCluster cluster, MetadataCommand.Builder command) {
    assertThat(
            cluster
                .getNode("a")
                .metadata()
                .submitCommand(command.build())
                .join()
                .getError()
                .getMessage())
        .isEmpty();
  }

  private static List<Integer> listPartitions(TestCluster cluster, String id) {
    ClusterMetadata metadata = cluster.getNode("c").metadata().getMetadata();
    return IntStream.range(0, metadata.getPartitionsCount())
        .filter(index -> metadata.getPartitions(index).getReplicaIdsList().contains(id))
        .boxed()
        .toList();
  }

  private static long countReplicas(TestCluster cluster, String id) {
    ClusterMetadata metadata = cluster.getNode("c").metadata().getMetadata();
    return Groups.listGroups(metadata).stream()
        .filter(group -> Groups.getPlacement(metadata, group).getReplicaIdsList().contains(id))
        .count();
  }
}
