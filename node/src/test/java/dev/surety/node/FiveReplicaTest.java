package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.client.AdminClient;
import dev.surety.client.SuretyClient;
import dev.surety.core.metadata.Groups;
import dev.surety.protocol.ClusterMetadata;
import java.io.IOException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FiveReplicaTest {
  private static final String[] NODE_IDS = {"a", "b", "c", "d", "e"};

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void servesWithoutTwoNodesAndRepairsAnEmptyAndAnOldDisk() throws Exception {
    startFive("--replicas=5");
    assertThat(hasReplicas(5)).isTrue();
    cluster.appendEvents("a", 24);
    cluster.stopNode("e");
    cluster.runScript("cp -a e old");
    cluster.startNodes("e");
    cluster.appendEvents("a", 24);

    cluster.stopNode("d");
    cluster.stopNode("e");
    cluster.runScript("rm -r d e && mv old e");
    cluster.appendEvents("a", 24);
    cluster.stopNode("c");
    cluster.runScript("rm -r witnesses");
    cluster.startNodes("c");
    cluster.appendEvents("a", 24);
    cluster.startNodes("d", "e");

    cluster.stopNode("b");
    cluster.stopNode("c");
    cluster.checkEvents("e");
    assertThat(getMetadata().getConfiguration().getRecoveryCount()).isZero();
  }

  @Test
  void changesTheReplicaCountAndWarnsOfAZoneWithAMajority() throws Exception {
    cluster.addPeers("a", "b", "c");
    cluster.startNode("a", "--zone=east");
    cluster.startNode("b", "--zone=east");
    cluster.startNode("c", "--zone=west");
    cluster.waitUntilReady();
    cluster.appendEvents("a", 24);
    JsonNode status = callAdmin(AdminClient::getCluster);
    assertThat(status.findValuesAsText("majority_zone")).hasSize(4).containsOnly("east");
    assertThat(status.at("/zones/0/majority_group_count").asInt()).isEqualTo(4);
    assertThat(status.at("/warnings/0").asText())
        .contains("'east'", "3 of 3 partitions and the metadata group");
    assertThat(readMetrics())
        .contains(
            "surety_zone_majority_groups{zone=\"east\"} 4",
            "surety_node_zone{zone=\"east\"} 1",
            "surety_under_replicated_groups 0");
    assertThatThrownBy(() -> callAdmin(admin -> admin.setReplicaCount(5)))
        .hasMessageContaining("add nodes first");
    assertThatThrownBy(() -> callAdmin(admin -> admin.setReplicaCount(4)))
        .hasMessageContaining("must be 3 or 5");

    cluster.addPeers("d", "e");
    cluster.startNode("d", "--zone=west");
    cluster.startNode("e", "--zone=north");
    cluster.waitUntil("five members", () -> getMetadata().getMembersCount() == 5);
    for (int replicaCount : List.of(5, 3)) {
      assertThat(
              callAdmin(admin -> admin.setReplicaCount(replicaCount)).get("replica_count").asInt())
          .isEqualTo(replicaCount);
      cluster.appendEvents("a", 24);
      cluster.waitUntil(
          replicaCount + " replicas without a warning",
          () ->
              hasReplicas(replicaCount)
                  && callAdmin(AdminClient::getCluster).get("warnings").isEmpty());
      if (replicaCount == 5) {
        assertThatThrownBy(() -> callAdmin(admin -> admin.drainMember("e")))
            .hasMessageContaining("set-replicas 3");
      }
    }
    cluster.checkEvents("a");
  }

  @Test
  void createsNoClusterWhileTheNodesDisagreeAboutTheReplicaCount() throws IOException {
    cluster.addPeers(NODE_IDS);
    for (String id : List.of("a", "b", "c", "d")) {
      cluster.startNode(id, "--replicas=5");
    }
    cluster.startNode("e");
    cluster.waitUntil(
        "a names the difference",
        () ->
            String.valueOf(cluster.getNode("a").status().getNotReadyReason())
                .contains("'e' has another --replicas"));

    cluster.stopNode("e");
    cluster.startNode("e", "--replicas=5");

    cluster.waitUntilReady();
    assertThat(hasReplicas(5)).isTrue();
  }

  @Test
  void forcedRecoveryOfTwoSurvivorsKeepsTheNewerLog() throws IOException {
    startFive("--replicas=5");
    cluster.stopNode("a");
    cluster.appendEvents("e", 24);
    cluster.stopAll();

    cluster.startNode("a", "--force-recovery=a,e");
    cluster.startNode("e", "--force-recovery=a,e");

    cluster.waitUntilReady();
    cluster.checkEvents("a");
    assertThat(callAdmin(AdminClient::getCluster).at("/warnings/0").asText())
        .contains("Fewer than 5");
  }

  @Test
  void copiesOfThreeDisksAreARestore() throws Exception {
    startFive("--replicas=5");
    cluster.appendEvents("a", 24);
    cluster.stopAll();
    cluster.runScript(
        "for id in a b c; do cp -a $id copy && rm -r $id && mv copy $id; done; rm -r d e");

    cluster.startNodes(NODE_IDS);

    cluster.checkEvents("e");
    assertThat(getMetadata().getConfiguration().getRecoveryCount()).isOne();
  }

  private void startFive(String argument) throws IOException {
    cluster.addPeers(NODE_IDS);
    for (String id : NODE_IDS) {
      cluster.startNode(id, argument);
    }
    cluster.waitUntilReady();
    cluster.waitUntil("the partitions have started", () -> getMetadata().getPartitionsStarted());
  }

  private boolean hasReplicas(int replicaCount) {
    ClusterMetadata metadata = getMetadata();
    return Groups.listGroups(metadata).stream()
        .map(group -> Groups.getPlacement(metadata, group))
        .allMatch(it -> it.getReplicaIdsCount() == replicaCount && !Groups.isMoving(it));
  }

  private ClusterMetadata getMetadata() {
    return cluster.getNode("a").metadata().getMetadata();
  }

  private String getUrl() {
    return "http://127.0.0.1:" + cluster.apiPorts.get("a");
  }

  private String readMetrics() throws IOException {
    URLConnection connection = URI.create(getUrl() + "/metrics").toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer test-token");
    try (var input = connection.getInputStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private JsonNode callAdmin(Function<AdminClient, JsonNode> call) {
    try (SuretyClient client = SuretyClient.builder(getUrl()).token("test-token").build()) {
      return call.apply(client.getAdmin());
    }
  }
}
