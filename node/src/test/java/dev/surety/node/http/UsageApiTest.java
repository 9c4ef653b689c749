package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

class UsageApiTest extends NodeTestBase {
  @Test
  void ranksStreamsWithinTheTokensPrefix() throws Exception {
    for (int index = 0; index < 20; index++) {
      appendEvent("rank.frequent", index, "1");
      appendEvent("other", index, "1");
    }
    appendEvent("rank.large", 0, '"' + "x".repeat(100_000) + '"');
    String token =
        api.post("/v1/tokens", "{\"name\":\"r\",\"scopes\":[\"read\"],\"stream_prefix\":\"rank.\"}")
            .json()
            .get("token")
            .asText();
    ApiCaller tenant = api.withToken(token);

    JsonNode usage = tenant.get("/v1/usage").json();
    assertThat(usage.findValuesAsText("stream"))
        .containsExactlyInAnyOrder("rank.frequent", "rank.large");
    assertThat(usage.get("total").isNull()).isTrue();
    assertThat(usage.get("complete").asBoolean()).isTrue();
    assertThat(tenant.get("/v1/usage?by=bytes&limit=1").json().findValuesAsText("stream"))
        .containsExactly("rank.large");
    tenant.get("/v1/usage?prefix=other").problem(403);
    assertThat(api.get("/v1/usage").json().at("/total/events_per_second").asDouble()).isPositive();
  }

  @Test
  void countsProcessingAndCalls() throws Exception {
    node.recordObligation("effects", "applied");
    TestNode.waitUntil(
        "the call is counted",
        () -> api.get("/v1/usage?by=calls").json().findValuesAsText("stream").contains("effects"));

    JsonNode usage = api.get("/v1/usage?by=processing&prefix=effects").json();
    assertThat(usage.at("/streams/0/processing_seconds_per_second").asDouble()).isPositive();
  }

  @Test
  void metricsNameOnlyHeavyStreamsAndEscapeTheirNames() throws Exception {
    for (int index = 0; index < 10; index++) {
      appendEvent("light-" + index, 0, "1");
    }
    appendEvent("a%22%7D%5Cb", 0, '"' + "x".repeat(500_000) + '"');

    assertThat(
            api.get("/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith("surety_top_stream_bytes")))
        .anyMatch(line -> line.contains("_per_second{stream=\"a\\\"}\\\\b\"} "))
        .noneMatch(line -> line.contains("light-"));
  }

  @Test
  void refusesAnUnknownFigureAndALimitOutOfRange() throws Exception {
    assertThat(api.get("/v1/usage?by=size").problem(400).get("field").asText()).isEqualTo("by");
    assertThat(api.get("/v1/usage?limit=51").problem(400).get("field").asText()).isEqualTo("limit");
  }

  private void appendEvent(String stream, int id, String data) throws Exception {
    api.post("/v1/streams/" + stream + "/events", createEvent("e" + id, data)).json();
  }
}
