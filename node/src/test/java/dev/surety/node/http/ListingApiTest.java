package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.protocol.StreamHash;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams and outcomes across partitions. */
class ListingApiTest extends NodeTestBase {
  @Test
  void listsStreamsByTheLongerOfTheRequestsAndTheTokensPrefix() throws Exception {
    List<String> streams = IntStream.range(0, 25).mapToObj(index -> "acme/" + index).toList();
    for (String stream : streams) {
      api.append(stream, createEvent("a", "1")).json();
      api.append("other/" + stream, createEvent("a", "1")).json();
    }
    ApiCaller limited = createLimitedCaller("acme");

    assertThat(listStreams(api, "acme/")).containsExactlyInAnyOrderElementsOf(streams);
    assertThat(listStreams(api, ""))
        .doesNotHaveDuplicates()
        .containsAll(streams)
        .contains("other/acme/3");
    assertThat(listStreams(limited, "")).containsExactlyInAnyOrderElementsOf(streams);
    assertThat(listStreams(limited, "acme/7")).containsExactly("acme/7");
    limited.get("/v1/streams?prefix=other").problem(403);
  }

  @Test
  void resumesTheFeedWithoutGapsOrRepeats() throws Exception {
    ApiCaller limited = createLimitedCaller("feed");
    List<String> expected = new ArrayList<>();
    List<String> actual = new ArrayList<>();
    var cursor = new AtomicReference<>("");
    for (int round = 0; round < 3; round++) {
      for (int index = 0; index < 7; index++) {
        node.recordObligation("hidden/" + index, "applied");
        expected.add(node.recordObligation("feed/" + index, "applied"));
      }
      TestNode.waitUntil(
          "the feed has every outcome",
          () -> {
            JsonNode page = limited.get("/v1/outcomes?limit=2&cursor=" + cursor.get()).json();
            actual.addAll(page.findValuesAsText("obligation_id"));
            cursor.set(page.get("cursor").asText());
            return actual.size() >= expected.size() && page.get("caught_up").asBoolean();
          });
      assertThat(actual).containsExactlyInAnyOrderElementsOf(expected);
    }
    limited.get("/v1/outcomes?outcome=failed&cursor=" + cursor.get()).problem(400);
  }

  @Test
  void reportsCaughtUpOnlyAfterReadingEveryPartitionInOneRequest() throws Exception {
    String feed = "/v1/outcomes?prefix=resumed/&limit=";
    List<String> streams = IntStream.range(0, 100).mapToObj(index -> "resumed/" + index).toList();
    settleObligation(findStream(streams, 2));
    String cursor = api.get(feed + 1).json().get("cursor").asText();
    String expectedId = settleObligation(findStream(streams, 0));

    JsonNode page = api.get(feed + "100&cursor=" + cursor).json();

    assertThat(page.get("caught_up").asBoolean()).isTrue();
    assertThat(page.findValuesAsText("obligation_id")).containsExactly(expectedId);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "provider=aplied",
        "processor=x",
        "outcome=open",
        "outcome=expired&reason=declined",
        "since=today",
        "until=2027-02-30",
        "since=%2B999999999-01-01",
        "cursor=x",
        "cursor=AAAAAAAAAAAAAAAAAAAA"
      })
  void refusesAnInvalidFilter(String query) throws Exception {
    api.get("/v1/outcomes?" + query).problem(400);
  }

  private static String findStream(List<String> streams, int partition) {
    return streams.stream()
        .filter(stream -> StreamHash.getPartition(stream, 4) == partition)
        .findFirst()
        .orElseThrow();
  }

  private String settleObligation(String stream) throws Exception {
    String id = node.recordObligation(stream, "applied");
    TestNode.waitUntil(
        "the obligation is settled",
        () -> api.get("/v1/obligations/" + id).json().hasNonNull("outcome"));
    return id;
  }

  private ApiCaller createLimitedCaller(String name) throws Exception {
    String body =
        "{\"name\":\"%s\",\"scopes\":[\"read\"],\"stream_prefix\":\"%s/\"}".formatted(name, name);
    return api.withToken(api.post("/v1/tokens", body).json().get("token").asText());
  }

  private static List<String> listStreams(ApiCaller caller, String prefix) throws Exception {
    List<String> streams = new ArrayList<>();
    for (String token = ""; token != null; ) {
      JsonNode page =
          caller.get("/v1/streams?limit=3&prefix=" + prefix + "&page_token=" + token).json();
      streams.addAll(page.findValuesAsText("stream"));
      token = page.get("next_page_token").textValue();
    }
    return streams;
  }
}
