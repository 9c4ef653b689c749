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
    String token = createToken(3600);

    rebootFirstNodeWithThirdNodeDown(3 * DAY_MS);

    assertThat(sendRequest("b", token, "/v1/cluster", "").statusCode()).isEqualTo(200);
  }

  @Test
  void refusesAnExpiredTokenWhileOneOfTwoClocksIsBehind() throws Exception {
    String token = createToken(1);

    rebootFirstNodeWithThirdNodeDown(-3 * DAY_MS);

    assertThat(sendRequest("b", token, "/v1/token", "").statusCode()).isEqualTo(401);
    HttpResponse<String> response = sendRequest("a", token, "/v1/token", "");
    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("clocks disagree");
  }

  @Test
  void extendsNoTtlOrGracePeriodWhileOneOfTwoClocksIsAhead() throws Exception {
    rebootFirstNodeWithThirdNodeDown(3 * DAY_MS);
    String rotationPath = "/v1/tokens/t/rotate";
    cluster.waitUntil(
        "the metadata group has a leader",
        () -> sendRequest("b", "test-token", "/v1/tokens", "").statusCode() == 200);

    createToken(3600);

    assertThat(cluster.getNode("b").metadata().getMetadata().getTokens(0).getExpiresAtMs())
        .isLessThan(System.currentTimeMillis() + 3_600_000 + TOLERANCE_MS);
    assertThat(sendRequest("a", "test-token", rotationPath, "{\"grace_seconds\":1}").body())
        .contains("clocks disagree");
    assertThat(sendRequest("a", "test-token", rotationPath, "{\"grace_seconds\":0}").statusCode())
        .isEqualTo(200);
  }

  private String createToken(long ttlSeconds) {
    String request = "{\"name\":\"t\",\"scopes\":[\"read\"],\"ttl_seconds\":" + ttlSeconds + "}";
    return new JsonObject(sendRequest("b", "test-token", "/v1/tokens", request).body())
        .getString("token");
  }

  private void rebootFirstNodeWithThirdNodeDown(long offsetMs) throws Exception {
    cluster.waitUntil(
        "b has a confirmed time",
        () -> cluster.getNode("b").clock().getTimeRange().getUncertaintyMs() == 0);
    cluster.stopNode("c");
    cluster.stopNode("a");
    cluster.runScript("rm -f '%s'/clock".formatted(cluster.getDataDirectory("a"))); // As a reboot.
    cluster.wallOffsetsMs.put("a", offsetMs);
    cluster.startNodes("a");
    for (String id : List.of("a", "b")) {
      cluster.waitUntil(
          id + " has both bounds",
          () -> cluster.getNode(id).clock().getTimeRange().getUncertaintyMs() > DAY_MS);
    }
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
