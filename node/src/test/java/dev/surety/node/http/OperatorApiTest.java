package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperatorApiTest extends NodeTestBase {
  @Test
  void explainsAPausedProviderAndCancelsAnObligation() throws Exception {
    assertThat(api.post("/v1/providers/applied/pause", "").json().get("paused").asBoolean())
        .isTrue();
    String first = node.recordObligation("paused", "applied");
    String second = node.recordObligation("paused", "applied");
    waitForField(first, "waiting_reason", "paused");
    JsonNode open = api.get("/v1/streams/paused/obligations?state=open").json().get("obligations");
    assertThat(open.findValuesAsText("waiting_reason"))
        .containsExactly("paused", "behind_earlier_obligation");
    assertThat(open.at("/1/blocked_by").asText()).isEqualTo(first);
    assertThat(getProvider("applied").get("open_count").asInt()).isEqualTo(2);

    api.post("/v1/obligations/" + first + "/cancel", "{\"comment\":\"obsolete\"}").json();
    assertThat(waitForField(first, "outcome", "expired").get("cause").asText())
        .isEqualTo("cancelled");
    api.post("/v1/providers/applied/resume", "").json();
    JsonNode fulfilled = waitForField(second, "outcome", "fulfilled");
    assertThat(fulfilled.at("/evidence/0/kind").asText()).isEqualTo("applied");
    api.post("/v1/obligations/" + second + "/cancel", "").problem(409);
    api.post("/v1/obligations/" + second + "/resubmit", "").problem(409);

    JsonNode action = api.get("/v1/streams/paused/events").json().findParent("action");
    assertThat(action.get("operator").asText()).isEqualTo("root");
    assertThat(action.get("comment").asText()).isEqualTo("obsolete");
    assertThat(api.get("/v1/streams/paused/processors/scripted/state").body())
        .isEqualTo("{\"state\":{\"last_offset\":2},\"next_offset\":7}");
    api.get("/v1/streams/paused/processors/misspelled/state").problem(404);
  }

  @Test
  void resolvesADoubtAndThenItsUnknownOutcome() throws Exception {
    String id = node.recordObligation("doubt", "ambiguous");
    String path = "/v1/obligations/" + id + "/resolve";
    waitForField(id, "waiting_reason", "in_doubt");
    assertThat(listIds("state=in_doubt")).containsExactly(id);
    api.post(path, "{\"outcome\":\"failed\"}").problem(400);
    api.post(path, "{\"outcome\":\"expired\",\"result\":1}").problem(400);

    api.post(path, "{\"outcome\":\"failed\",\"reason\":\"outcome_unknown\"}").json();
    assertThat(listIds("state=outcome_unknown")).containsExactly(id);
    assertThat(api.getMetric("surety_provider_outcome_unknown{provider=\"ambiguous\"}"))
        .isEqualTo(1);

    String query = "/v1/outcomes?prefix=doubt&reason=outcome_unknown";
    String cursor = api.get(query).json().get("cursor").asText();
    api.post(path, "{\"outcome\":\"failed\",\"reason\":\"outcome_unknown\"}").problem(409);
    assertThat(listIds("state=outcome_unknown")).containsExactly(id);

    JsonNode noted = api.post(path, "{\"outcome\":\"fulfilled\",\"result\":{\"id\":1}}").json();
    assertThat(noted.at("/notes/0/result/id").asInt()).isEqualTo(1);
    assertThat(listIds("state=outcome_unknown")).isEmpty();
    JsonNode entries = api.get(query + "&cursor=" + cursor).json().get("outcomes");
    assertThat(entries).hasSize(1);
    assertThat(entries.at("/0/entry").asText()).isEqualTo("finding");
    assertThat(entries.at("/0/reason").asText()).isEqualTo("outcome_unknown");
    assertThat(entries.at("/0/finding/outcome").asText()).isEqualTo("fulfilled");
    assertThat(
            api.get("/v1/streams/doubt/obligations?state=settled")
                .json()
                .at("/obligations/0/finding/result/id")
                .asInt())
        .isEqualTo(1);
  }

  @Test
  void exportsAndPreviewsTheConfiguration() throws Exception {
    String exported = api.get("/v1/providers/export").body();
    assertThat(
            api.send("PUT", "/v1/providers?dry_run=true", BodyPublishers.ofString(exported))
                .json()
                .get("changes"))
        .isEmpty();

    String changed =
        exported.replaceFirst("rate_limit: 1000/s", "rate_limit: 7/s")
            + "  previewed: {connector: http, success: protocol, url: 'http://127.0.0.1:1/', contract: {key_retention: 1h}}\n";
    JsonNode changes =
        api.send("PUT", "/v1/providers?dry_run=true", BodyPublishers.ofString(changed))
            .json()
            .get("changes");

    assertThat(changes.findValuesAsText("change")).containsExactly("replace", "add");
    assertThat(changes.at("/0/to").asText()).isEqualTo("7/s");
    assertThat(api.get("/v1/providers/export").body()).isEqualTo(exported);
    api.send("PUT", "/v1/providers?dry_run=yes", BodyPublishers.ofString(changed)).problem(400);
    api.send("PUT", "/v1/providers?dry_run=true", BodyPublishers.ofString("providers: 1"))
        .problem(400);
  }

  @Test
  void dismissesAnUnknownOutcome() throws Exception {
    String id = node.recordObligation("dismissed", "ambiguous");
    String path = "/v1/obligations/" + id;
    waitForField(id, "waiting_reason", "in_doubt");
    api.post(path + "/dismiss", "").problem(409);
    api.post(path + "/resolve", "{\"outcome\":\"failed\",\"reason\":\"outcome_unknown\"}").json();

    JsonNode dismissed = api.post(path + "/dismiss", "{\"comment\":\"a test charge\"}").json();

    assertThat(dismissed.at("/decisions/1/action").asText()).isEqualTo("dismiss");
    assertThat(dismissed.get("finding").isNull()).isTrue();
    assertThat(listIds("state=outcome_unknown")).isEmpty();
  }

  @Test
  void resubmitsADeclinedObligation() throws Exception {
    String id = node.recordObligation("declined", "declined");
    JsonNode original = waitForField(id, "reason", "declined");
    JsonNode copy = api.post("/v1/obligations/" + id + "/resubmit", "").json();
    assertThat(copy.get("resubmitted_from").asText()).isEqualTo(id);
    assertThat(copy.get("idempotency_key")).isNotEqualTo(original.get("idempotency_key"));
    waitForField(copy.get("obligation_id").asText(), "reason", "declined");
    assertThat(api.get("/v1/streams/declined/obligations?state=all").json().get("obligations"))
        .hasSize(2);
  }

  @Test
  void pagesThroughEveryPartition() throws Exception {
    api.post("/v1/providers/declined/pause", "").json();
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 13; index++) {
      expected.add(node.recordObligation("page-" + index, "declined"));
    }
    assertThat(listIds("provider=declined&limit=2")).containsExactlyInAnyOrderElementsOf(expected);
    String token = api.get("/v1/obligations?limit=1").json().get("next_page_token").asText();
    api.get("/v1/streams/page-0/obligations?page_token=" + token).problem(400);
    for (String garbage : List.of("AAAA", "A".repeat(20), "A".repeat(80), "%21")) {
      api.get("/v1/obligations?page_token=" + garbage).problem(400);
    }
    api.post("/v1/providers/declined/resume", "").json();
    TestNode.waitUntil("they are settled", () -> listIds("provider=declined").isEmpty());
  }

  @Test
  void skipsAParkedEvent() throws Exception {
    String path = "/v1/streams/parked/processors/scripted/";
    api.append("parked", "{\"id\":\"a\",\"type\":\"effect.fail\"}").json();
    TestNode.waitUntil(
        "it is parked", () -> api.get("/v1/failures").json().at("/failures/0/parked").asBoolean());
    assertThat(api.get("/v1/streams/parked").json().at("/processors/0/failure/error").asText())
        .isEqualTo("scripted failure");
    api.post(path + "skip", "").problem(400);
    api.post(path + "retry", "{\"event_offset\":5}").problem(409);
    assertThat(
            api.post(path + "skip", "{\"event_offset\":0}")
                .json()
                .at("/processors/0/behind")
                .asBoolean())
        .isFalse();
    assertThat(api.get("/v1/failures").json().get("failures")).isEmpty();
  }

  @Test
  void changesLimitsAndConfiguration() throws Exception {
    String path = "/v1/providers/applied/limits";
    api.post(path, "{\"limit\":{\"concurrency\":7},\"target_limit\":{\"rate\":\"6000/m\"}}").json();
    JsonNode provider = getProvider("applied");
    assertThat(provider.get("limit").toString())
        .isEqualTo("{\"rate\":\"1000/s\",\"per_second\":1000.0,\"concurrency\":7}");
    assertThat(provider.at("/target_limit/per_second").asInt()).isEqualTo(100);
    assertThat(
            api.post(path, "{\"limit\":{\"rate\":\"unlimited\"}}")
                .json()
                .at("/limit/rate")
                .isNull())
        .isTrue();
    api.post(path, "{\"limit\":{\"rate\":\"fast\"}}").problem(400);
    api.post(path, "{\"rate\":\"1/s\"}").problem(400);
    api.post("/v1/providers/misspelled/pause", "").problem(404);

    String added =
        node.configuration
            + "  added: {connector: http, success: {statuses: [200, 201, 204]}, url: \"http://127.0.0.1:1/\", contract: {key_retention: 1h}}\n";
    assertThat(
            api.send("PUT", "/v1/providers", BodyPublishers.ofString(added))
                .json()
                .findValuesAsText("name"))
        .contains("added");
    JsonNode problem =
        api.send(
                "PUT",
                "/v1/providers",
                BodyPublishers.ofString(added.replace("contract", "contact")))
            .problem(400);
    assertThat(problem.get("detail").asText()).contains("contact");
  }

  @Test
  void removesAProviderOnlyOnceItHasNoOpenObligation() throws Exception {
    String added =
        node.configuration.replaceFirst(
            "(?s)providers:\n  applied:(.*?)(?=  declined:)", "$0  retired:$1");
    api.send("PUT", "/v1/providers", BodyPublishers.ofString(added)).json();
    api.post("/v1/providers/retired/pause", "").json();
    String id = node.recordObligation("retired", "retired");

    JsonNode problem =
        api.send("PUT", "/v1/providers", BodyPublishers.ofString(node.configuration)).problem(409);
    assertThat(problem.get("detail").asText()).contains("open obligations: [retired]");
    assertThat(getProvider("retired").get("removed").asBoolean()).isFalse();

    api.post("/v1/providers/retired/resume", "").json();
    waitForField(id, "outcome", "fulfilled");
    api.send("PUT", "/v1/providers", BodyPublishers.ofString(node.configuration)).json();
    assertThat(getProvider("retired").get("removed").asBoolean()).isTrue();
  }

  @Test
  void describesTheCluster() throws Exception {
    JsonNode cluster = api.get("/v1/cluster").json();
    assertThat(cluster.at("/nodes/0/url").asText()).isEqualTo(api.getUrl());
    assertThat(cluster.get("partitions").findValuesAsText("leader"))
        .hasSize(4)
        .containsOnly("node-1");
    assertThat(cluster.at("/processors/0/id").asText()).isEqualTo(TestNode.PROCESSOR);
    assertThat(api.get("/v1/cluster/leaders").json().get("leaders")).hasSize(4);
    assertThat(
            api.post("/v1/cluster/members/node-1/activate", "")
                .json()
                .at("/members/0/state")
                .asText())
        .isEqualTo("active");
    api.send("DELETE", "/v1/cluster/members/node-1", BodyPublishers.noBody()).problem(409);
  }

  @Test
  void answersAnyUnknownObligationIdWith404() throws Exception {
    for (String id :
        List.of("x", "YQ.7", "YQ.-1", "YQ.+1", "_w.0", "YQ.99999999999999999999", ".1")) {
      api.get("/v1/obligations/" + id).problem(404);
    }
  }

  @Test
  void keepsStreamNamesOutOfMetrics() throws Exception {
    api.append("private-name", createEvent("a", "1")).json();
    api.get("/private-name").problem(404);
    // Only these series have streams, and whether this one is among the heaviest depends on other
    // tests.
    assertThat(api.get("/metrics").body().replaceAll("(?m)^surety_top_stream_.*$", ""))
        .contains(
            "surety_http_requests_seconds_count{method=\"POST\",route=\"/v1/streams/{stream}/events\",status=\"200\"}")
        .doesNotContain("private-name");
  }

  private List<String> listIds(String query) throws Exception {
    List<String> ids = new ArrayList<>();
    String token = "";
    while (token != null) {
      JsonNode page = api.get("/v1/obligations?" + query + "&page_token=" + token).json();
      ids.addAll(page.findValuesAsText("obligation_id"));
      token = page.get("next_page_token").textValue();
    }
    return ids;
  }

  private JsonNode getProvider(String name) throws Exception {
    return api.get("/v1/providers")
        .json()
        .get("providers")
        .valueStream()
        .filter(p -> p.get("name").asText().equals(name))
        .findAny()
        .orElseThrow();
  }

  private JsonNode waitForField(String id, String field, String value) throws Exception {
    String path = "/v1/obligations/" + id;
    TestNode.waitUntil(
        field + " is " + value, () -> api.get(path).json().path(field).asText().equals(value));
    return api.get(path).json();
  }
}
