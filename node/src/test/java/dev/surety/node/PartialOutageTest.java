package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.protocol.Placement;
import dev.surety.protocol.StreamHash;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two of five nodes stop, which takes the quorum of only some partitions. */
class PartialOutageTest {
  private static final List<String> NODE_IDS = List.of("a", "b", "c", "d", "e");
  private static final int PARTITION_COUNT = TestCluster.PARTITION_COUNT;

  @Test
  void keepsServingAndRefusesOnlyTheStreamsWithoutAQuorum(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestCluster(directory);
        HttpClient client = HttpClient.newHttpClient()) {
      cluster.startCluster(NODE_IDS.toArray(String[]::new));
      List<Placement> placements =
          cluster.getNode("a").metadata().getMetadata().getPartitionsList();
      List<String> stoppedIds = chooseStoppedIds(placements);
      String nodeId = NODE_IDS.stream().filter(id -> !stoppedIds.contains(id)).toList().getFirst();
      URI url = URI.create("http://127.0.0.1:" + cluster.apiPorts.get(nodeId));
      RequestRouter router = cluster.getNode(nodeId).router();

      for (String id : stoppedIds) {
        cluster.stopNode(id);
      }
      cluster.waitUntil(
          "each partition has a running leader or is known to have no quorum",
          () ->
              IntStream.range(0, PARTITION_COUNT)
                  .allMatch(
                      index ->
                          losesQuorum(placements.get(index), stoppedIds)
                              ? router.lacksQuorum(index)
                              : router.getLeaderId(index) != null
                                  && !stoppedIds.contains(router.getLeaderId(index))));

      cluster.waitUntil(
          "the node serves", () -> cluster.getNode(nodeId).status().getNotServingReason() == null);
      assertThat(sendRequest(client, url, "/health/serving", "").statusCode()).isEqualTo(200);
      assertThat(sendRequest(client, url, "/health/ready", "").statusCode()).isEqualTo(503);
      String appends =
          IntStream.range(0, 20)
              .mapToObj(
                  "{\"stream\":\"s%d\",\"events\":[{\"id\":\"1\",\"type\":\"t\",\"data\":1}]}"
                      ::formatted)
              .collect(Collectors.joining(",", "[", "]"));
      JsonNode results =
          new ObjectMapper()
              .readTree(sendRequest(client, url, "/v1/appends", appends).body())
              .required("results");
      for (int index = 0; index < 20; index++) {
        Placement placement = placements.get(StreamHash.getPartition("s" + index, PARTITION_COUNT));
        if (losesQuorum(placement, stoppedIds)) {
          assertThat(results.get(index).path("status").asInt()).isEqualTo(503);
          assertThat(results.get(index).path("detail").asText()).contains("has no quorum");
        } else {
          assertThat(results.get(index).path("status").asInt()).isEqualTo(200);
        }
      }

      cluster.startNodes(stoppedIds.toArray(String[]::new));
      cluster.waitUntilReady();
      cluster.waitUntil(
          "no outage remains",
          () -> IntStream.range(0, PARTITION_COUNT).noneMatch(router::lacksQuorum));
      for (String id : NODE_IDS.stream().filter(id -> !id.equals(nodeId)).toList()) {
        cluster.stopNode(id);
      }
      cluster.waitUntil(
          "a node without any partition stops serving",
          () -> cluster.getNode(nodeId).status().getNotServingReason() != null);
    }
  }

  private static List<String> chooseStoppedIds(List<Placement> placements) {
    return NODE_IDS.stream()
        .flatMap(first -> NODE_IDS.stream().map(second -> List.of(first, second)))
        .filter(ids -> !ids.getFirst().equals(ids.getLast()))
        .filter(ids -> placements.stream().filter(each -> losesQuorum(each, ids)).count() == 1)
        .findFirst()
        .orElseThrow();
  }

  private static boolean losesQuorum(Placement placement, List<String> stoppedIds) {
    return placement.getReplicaIdsList().containsAll(stoppedIds);
  }

  private static HttpResponse<String> sendRequest(
      HttpClient client, URI nodeUrl, String path, String body)
      throws IOException, InterruptedException {
    return client.send(
        HttpRequest.newBuilder(nodeUrl.resolve(path))
            .header("authorization", "Bearer test-token")
            .header("content-type", "application/json")
            .method(body.isEmpty() ? "GET" : "POST", BodyPublishers.ofString(body))
            .build(),
        BodyHandlers.ofString());
  }
}
