package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Event;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ReadRequest;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ClockSkewTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** Exceeds the longest round trip of a status exchange. */
  private static final long TOLERANCE_MS = 3_000;

  @TempDir Path directory;
  @AutoClose private TestCluster cluster;
  private int streamCount;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory);
    cluster.wallOffsetsMs.put("a", 3 * DAY_MS);
    cluster.startCluster("a", "b", "c");
  }

  @Test
  void ignoresOneWrongClockAlsoWithAnotherNodeDown() {
    assertEventDates(0);
    stepFirstClock();
    cluster.stopNode("c");
    stepFirstClock();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void ignoresAWrongClockAfterItsNodeRestartsWithAnotherNodeDown() throws IOException {
    cluster.stopNode("c");
    cluster.stopNode("a");
    cluster.startNodes("a");

    assertEventDates(0);
  }

  @Test
  void followsAStepOfAllClocksAndItsCorrection() {
    for (long offsetMs : new long[] {DAY_MS, 0}) {
      List<String> ids = List.of("a", "b", "c");
      ids.forEach(id -> cluster.wallOffsetsMs.put(id, offsetMs));
      for (String id : ids) {
        cluster.waitUntil(
            id + " follows the step",
            () ->
                Math.abs(
                        cluster.getNode(id).clock().getWallMs()
                            - System.currentTimeMillis()
                            - offsetMs)
                    < TOLERANCE_MS);
      }
      assertEventDates(offsetMs);
    }
  }

  @Test
  void acceptsAnUnexpiredTokenOnAFastNodeAndShowsItsOffset() {
    String request = "{\"name\":\"t\",\"scopes\":[\"read\"],\"ttl_seconds\":3600}";
    String token =
        new JsonObject(sendRequest("b", "test-token", "/v1/tokens", request).body())
            .getString("token");
    cluster.waitUntil(
        "a accepts the token",
        () -> sendRequest("a", token, "/v1/cluster", "").statusCode() == 200);

    JsonObject node =
        new JsonObject(sendRequest("a", token, "/v1/cluster", "").body())
            .getJsonArray("nodes")
            .getJsonObject(0);
    assertThat(node.getBoolean("clock_outlier")).isTrue();
    assertThat(node.getLong("clock_offset_ms")).isCloseTo(3 * DAY_MS, within(TOLERANCE_MS));
    assertThat(sendRequest("a", token, "/metrics", "").body())
        .containsPattern("\\nsurety_node_clock_offset_seconds 259[12]");
  }

  @Test
  void acceptsAnUnexpiredTokenWhileOneOfTwoClocksIsAhead() throws Exception {
    String request = "{\"name\":\"t\",\"scopes\":[\"read\"],\"ttl_seconds\":3600}";
    String token =
        new JsonObject(sendRequest("b", "test-token", "/v1/tokens", request).body())
            .getString("token");
    cluster.stopNode("c");
    cluster.stopNode("a");
    cluster.runScript("rm -f '%s'/clock".formatted(cluster.getDataDirectory("a"))); // As a reboot.

    cluster.startNodes("a");

    cluster.waitUntil(
        "b has both bounds",
        () -> cluster.getNode("b").clock().getTimeRange().getUncertaintyMs() > DAY_MS);
    assertThat(sendRequest("b", token, "/v1/cluster", "").statusCode()).isEqualTo(200);
  }

  private HttpResponse<String> sendRequest(String nodeId, String token, String path, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + cluster.apiPorts.get(nodeId) + path))
            .headers("Authorization", "Bearer " + token, "Content-Type", "application/json")
            .method(body.isEmpty() ? "GET" : "POST", HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }
  }

  private void stepFirstClock() {
    for (long offsetMs : new long[] {-30_000, 30_000, -DAY_MS / 8, DAY_MS / 8, -3 * DAY_MS}) {
      cluster.wallOffsetsMs.put("a", offsetMs);
      assertEventDates(0);
      cluster.waitUntil(
          "a reports an offset of " + offsetMs,
          () -> {
            NodeStatus status = cluster.getNode("a").status().getLocalStatus();
            return status.getClockOutlier()
                && Math.abs(status.getClockOffsetMs() - offsetMs) < TOLERANCE_MS;
          });
      assertEventDates(0);
    }
  }

  private void assertEventDates(long expectedOffsetMs) {
    for (int index = 0; index < 4 * TestCluster.PARTITION_COUNT; index++) {
      PartitionRequest.Builder request =
          PartitionRequest.newBuilder().setStream("s" + streamCount++);
      Event event = Event.newBuilder().setId("e").setType("t").build();
      long startMs = System.currentTimeMillis();
      cluster.runRequest("a", request.setAppend(AppendRequest.newBuilder().addEvents(event)));
      request.setRead(ReadRequest.newBuilder().setLimit(1));
      long dateMs = cluster.runRequest("a", request).getRead().getRecords(0).getTimeMs();

      assertThat(dateMs - expectedOffsetMs)
          .isBetween(startMs - TOLERANCE_MS, System.currentTimeMillis() + TOLERANCE_MS);
    }
  }
}
