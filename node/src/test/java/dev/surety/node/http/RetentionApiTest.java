package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionApiTest extends NodeTestBase {
  private static final String SSE = "accept: text/event-stream";

  @Test
  void readersOfTrimmedRecordsGet410AndATailResumesAtTheFirstOffset() throws Exception {
    String path = "/v1/streams/log-1";
    String cursor = api.get("/v1/outcomes?prefix=log-").json().get("cursor").asText();
    String obligationId = node.recordObligation("log-1", "applied");
    TestNode.waitUntil("it settles", () -> api.get(path).json().get("next_offset").asInt() == 3);
    String lastEventId;
    try (Socket tail = api.openSocket("GET " + path + "/events?from=2", SSE)) {
      ApiCaller.readUntil(tail, "\nid: ");
      lastEventId = ApiCaller.readUntil(tail, "\n").strip();
    }

    setRule("{\"prefix\":\"log-\",\"retention_seconds\":1}").json();
    TestNode.waitUntil("the trim", () -> api.get(path).json().get("first_offset").asInt() == 3);
    JsonNode status =
        api.send("DELETE", "/v1/retention?prefix=log-", BodyPublishers.noBody()).json();

    assertThat(status.get("trimmed_record_count").asInt()).isEqualTo(3);
    assertThat(api.get(path + "/events?from=0").problem(410).get("detail").asText())
        .contains("starts at offset 3");
    api.get("/v1/obligations/" + obligationId).problem(410);
    api.get("/v1/outcomes?prefix=log-&cursor=" + cursor).problem(410);
    api.get("/v1/outcomes?prefix=log-&since=2020-01-01").problem(410);
    api.get("/v1/outcomes?prefix=log-&since=1970-01-01").problem(410);
    assertThat(api.get("/v1/outcomes?prefix=log-").json().get("outcomes")).isEmpty();
    assertThat(api.append("log-1", "[]").json().get("offsets")).isEmpty();
    assertThat(api.append("log-1", "{\"id\":\"e0\",\"type\":\"effect.applied\"}").json().toString())
        .isEqualTo("{\"offsets\":[0]}");
    api.append("log-1", createEvent("new", "1")).json();
    assertThat(api.get(path + "/events").json().at("/records/0/offset").asInt()).isEqualTo(3);
    assertThat(resumeTail(path, lastEventId)).contains("200");
    assertThat(resumeTail(path, "2-0000000000000000")).contains("409");
    assertThat(resumeTail(path, "1")).contains("410");
  }

  @Test
  void storageHasEachPrefixWithItsRule() throws Exception {
    api.append("doc/1", createEvent("1", "\"" + "x".repeat(100_000) + "\"")).json();
    api.append("doc/2", createEvent("1", "1")).json();
    setRule("{\"prefix\":\"doc\",\"retention_seconds\":86400,\"deduplication_seconds\":90000}")
        .json();

    JsonNode largest = api.get("/v1/storage").json().at("/prefixes/0");

    assertThat(largest.get("prefix").asText()).isEqualTo("doc/");
    assertThat(largest.get("stream_count").asInt()).isEqualTo(2);
    assertThat(largest.get("estimated_bytes").asInt()).isBetween(100_000, 101_000);
    assertThat(largest.get("deduplication_seconds").asInt()).isEqualTo(90_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"prefix":"bad","retention_seconds":0}                             | retention_seconds
          {"prefix":"bad","retention_seconds":"1d"}                          | retention_seconds
          {"prefix":"bad","retention_seconds":9999999999999}                 | retention_seconds
          {"prefix":"bad","retention_seconds":60,"deduplication_seconds":59} | at least the retention
          {"prefix":"bad","deduplication_seconds":60}                        | at least the retention
          {"prefx":"bad","retention_seconds":60}                             | only the fields
          {"prefix":"bad*"}                                                  | not a pattern
          {"prefix":"\\ud800","retention_seconds":60}                       | unpaired surrogate
          {"prefix":7,"retention_seconds":60}                                | prefix
          """)
  void refusesAnInvalidRule(String body, String expectedText) throws Exception {
    assertThat(setRule(body).problem(400).get("detail").asText()).contains(expectedText);
    api.send("DELETE", "/v1/retention?prefix=bad", BodyPublishers.noBody()).problem(404);
    assertThat(api.get("/v1/retention").json().findValuesAsText("prefix")).doesNotContain("");
  }

  private String resumeTail(String path, String lastEventId) throws Exception {
    try (Socket tail =
        api.openSocket("GET " + path + "/events", SSE, "last-event-id: " + lastEventId)) {
      return ApiCaller.readUntil(tail, "\n");
    }
  }

  private ApiCaller.Reply setRule(String body) throws Exception {
    return api.send(
        "PUT", "/v1/retention", BodyPublishers.ofString(body), "content-type", "application/json");
  }
}
