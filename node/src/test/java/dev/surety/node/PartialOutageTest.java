package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.protocol.Placement;
import dev.surety.protocol.StreamHash;
import java.io.IOException;
import java.io.UncheckedIOException;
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
  private static final int STREAM_COUNT = 20;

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
          "the node serves",
          () -> sendRequest(client, url, "/health/serving", "").statusCode() == 200);
      assertThat(sendRequest(client, url, "/health/ready", "").statusCode()).isEqualTo(503);
      List<Integer> expectedStatuses =
          IntStream.range(0, STREAM_COUNT)
              .mapToObj(
                  index -> placements.get(StreamHash.getPartition("s" + index, PARTITION_COUNT)))
              .map(placement -> losesQuorum(placement, stoppedIds) ? 503 : 200)
              .toList();
      assertThat(expectedStatuses).contains(200, 503);
      cluster.waitUntil(
          "only the streams without a quorum are refused",
          () ->
              appendToStreams(client, url).findValues("status").stream()
                  .map(JsonNode::asInt)
                  .toList()
                  .equals(expectedStatuses));
      assertThat(
              appendToStreams(client, url)
                  .get(expectedStatuses.indexOf(503))
                  .path("detail")
                  .asText())
          .contains("has no quorum");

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

  private static JsonNode appendToStreams(HttpClient client, URI nodeUrl) {
    String appends =
        IntStream.range(0, STREAM_COUNT)
            .mapToObj(
                "{\"stream\":\"s%d\",\"events\":[{\"id\":\"1\",\"type\":\"t\",\"data\":1}]}"
                    ::formatted)
            .collect(Collectors.joining(",", "[", "]"));
    try {
      return new ObjectMapper()
          .readTree(sendRequest(client, nodeUrl, "/v1/appends", appends).body())
          .required("results");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HttpResponse<String> sendRequest(
      HttpClient client, URI nodeUrl, String path, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(nodeUrl.resolve(path))
            .header("authorization", "Bearer test-token")
            .header("content-type", "application/json")
            .method(body.isEmpty() ? "GET" : "POST", BodyPublishers.ofString(body))
            .build();
    return client.sendAsync(request, BodyHandlers.ofString()).join();
  }
}
