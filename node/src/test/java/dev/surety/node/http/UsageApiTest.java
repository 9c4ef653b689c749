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
  void refusesAnUnknownFigureAndALimitOutOfRange() throws Exception {
    assertThat(api.get("/v1/usage?by=size").problem(400).get("field").asText()).isEqualTo("by");
    assertThat(api.get("/v1/usage?limit=51").problem(400).get("field").asText()).isEqualTo("limit");
  }

  private void appendEvent(String stream, int id, String data) throws Exception {
    api.post(
            "/v1/streams/" + stream + "/events",
            "{\"id\":\"" + id + "\",\"type\":\"noted\",\"data\":" + data + "}")
        .json();
  }
}
