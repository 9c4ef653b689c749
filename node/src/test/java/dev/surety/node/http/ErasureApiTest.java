package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import org.junit.jupiter.api.Test;

class ErasureApiTest extends NodeTestBase {
  @Test
  void erasedStreamIsGoneForEveryRequest() throws Exception {
    api.get("/v1/streams/erased/erasure").problem(404);
    eraseStream("?force=true").problem(404);
    api.append("erased", createEvent("a", "1")).json();
    JsonNode erasure;
    try (Socket tail =
        api.openSocket("GET /v1/streams/erased/events", "accept: text/event-stream")) {
      ApiCaller.readUntil(tail, "id: 0");
      eraseStream("?force=maybe").problem(400);
      erasure = eraseStream("?force=true").json();
      ApiCaller.readUntil(tail, "\r\n0\r\n\r\n");
    }

    assertThat(erasure.get("archive_state").asText()).isEqualTo("none");
    assertThat(eraseStream("").json().get("erased_at")).isEqualTo(erasure.get("erased_at"));
    assertThat(api.get("/v1/streams/erased/erasure").json().get("erasure_id"))
        .isEqualTo(erasure.get("erasure_id"));
    assertThat(api.get("/v1/erasures").json().findValues("erasure_id"))
        .containsExactly(erasure.get("erasure_id"));
    api.get("/v1/erasures?limit=0").problem(400);
    api.append("erased", createEvent("a", "1")).problem(410);
    api.get("/v1/streams/erased").problem(410);
    api.get("/v1/streams/erased/events").problem(410);
    api.get("/v1/streams/erased/obligations").problem(410);
    assertThat(api.get("/v1/streams?prefix=erased").json().get("streams")).isEmpty();
    assertThat(api.get("/v1/usage?prefix=erased").json().get("streams")).isEmpty();
  }

  private ApiCaller.Reply eraseStream(String query) throws Exception {
    return api.send("DELETE", "/v1/streams/erased" + query, BodyPublishers.noBody());
  }
}
