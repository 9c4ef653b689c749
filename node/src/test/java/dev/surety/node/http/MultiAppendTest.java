package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.client.NewEvent;
import dev.surety.client.StreamRecord;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import dev.surety.node.server.ApiServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Appends to several streams in one request, over HTTP and through the Java client. */
class MultiAppendTest extends NodeTestBase {
  @Test
  void returnsAResultForEachStream() throws Exception {
    api.append("acme/conflict", createEvent("1", "0")).json();
    String token =
        api.post(
                "/v1/tokens",
                "{\"name\":\"acme\",\"scopes\":[\"append\"],\"stream_prefix\":\"acme/\"}")
            .json()
            .path("token")
            .asText();
    String body =
        List.of(
                createAppend("acme/a", createEvent("1", "1.0") + "," + createEvent("2", "2")),
                createAppend("acme/conflict", createEvent("0", "1") + "," + createEvent("1", "1")),
                createAppend("other", createEvent("1", "1")),
                createAppend("acme/invalid", "{\"id\":1}"),
                createAppend("acme/empty", ""),
                createAppend("", createEvent("1", "1")),
                "{\"expected_offset\":3,\"events\":["
                    + createEvent("1", "1")
                    + "],\"stream\":\"acme/b\"}")
            .toString();

    for (int count = 0; count < 2; count++) {
      JsonNode results = api.withToken(token).post("/v1/appends", body).json().path("results");
      assertThat(results.findValuesAsText("status"))
          .containsExactly("200", "409", "403", "400", "400", "400", "409");
      assertThat(results.at("/0/offsets")).hasToString("[0,1]");
    }
    assertThat(api.get("/v1/streams/acme%2Fa/events").body()).contains("\"data\":1.0");
    assertThat(api.get("/v1/streams/acme%2Fconflict/events").json().path("records")).hasSize(1);
    assertThat(api.get("/v1/streams/other/events").json().path("records")).isEmpty();
  }

  @Test
  void returnsTheAttributesOfEveryEventOfALargeAppend() throws Exception {
    String events =
        IntStream.range(0, 100)
            .mapToObj(id -> "{\"id\":\"%d\",\"type\":\"t\",\"index\":%d}".formatted(id, id))
            .collect(Collectors.joining(","));

    api.post("/v1/appends", "[" + createAppend("attributes", events) + "]").json();

    assertThat(api.get("/v1/streams/attributes/events").json().findValuesAsText("index"))
        .isEqualTo(IntStream.range(0, 100).mapToObj(String::valueOf).toList());
  }

  @Test
  void storesNothingOfAMalformedRequest() throws Exception {
    String valid = createAppend("untouched", createEvent("1", "1"));
    for (String second :
        List.of(
            valid,
            "1",
            "{}",
            "{",
            "{\"stream\":1}",
            "{\"stream\":\"a\",\"events\":[],\"expected\":1}",
            createAppend("\\ud800", ""))) {
      api.post("/v1/appends", List.of(valid, second).toString()).problem(400);
    }
    String tooMany =
        IntStream.range(0, 1001).mapToObj(i -> createAppend("s" + i, "")).toList().toString();
    assertThat(api.post("/v1/appends", tooMany).problem(413).path("limit").asInt()).isEqualTo(1000);
    assertThat(api.get("/v1/streams/untouched/events").json().path("records")).isEmpty();
  }

  @Test
  void clientSharesRequestsAndKeepsEachStreamsOrderWhileResultsAreLost() throws Exception {
    Set<String> seenStreams = ConcurrentHashMap.newKeySet();
    var submitted = new CompletableFuture<Void>();
    try (ApiServer server =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (request, real) -> {
                  var response = submitted.thenCompose(ignored -> real.get());
                  return request.getStream().endsWith("7") && seenStreams.add(request.getStream())
                      ? response.thenCompose(ignored -> FlowControlTest.UNAVAILABLE)
                      : response;
                });
        SuretyClient client =
            SuretyClient.builder("http://127.0.0.1:" + server.getPort())
                .token(TestNode.TOKEN)
                .requestTimeout(Duration.ofSeconds(60))
                .discoverLeaders(false)
                .build()) {
      List<CompletableFuture<Long>> offsets = new ArrayList<>();
      List<CompletableFuture<Long>> refused = new ArrayList<>();
      for (int index = 0; index < 900; index++) {
        offsets.add(
            client.appendAsync("s\"é" + index % 300, NewEvent.of("e" + index / 300, "t", index)));
        if (index % 100 == 50) {
          refused.add(
              client.appendAsync("refused" + index, NewEvent.of("1", "surety.reserved", 1)));
        }
      }
      submitted.complete(null);

      for (int index = 0; index < 900; index++) {
        assertThat(offsets.get(index).get()).isEqualTo(index / 300);
      }
      for (CompletableFuture<Long> result : refused) {
        var failure = (SuretyException) result.handle((value, error) -> error).get().getCause();
        assertThat(failure.getStatus()).isEqualTo(400);
      }
      for (int index = 0; index < 300; index++) {
        assertThat(client.read("s\"é" + index, 0, 10).records())
            .map(StreamRecord::dataJson)
            .containsExactly("" + index, "" + (index + 300), "" + (index + 600));
      }
      assertThat(new ApiCaller(server.getPort(), TestNode.TOKEN).get("/metrics").body())
          .containsPattern("/v1/appends\".*\"200\".*} [1-9]");
    }
  }

  private static String createAppend(String stream, String events) {
    return "{\"stream\":\"" + stream + "\",\"events\":[" + events + "]}";
  }
}
