package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.client.NewEvent;
import dev.surety.client.ObligationStatus;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import dev.surety.client.WaitCondition;
import dev.surety.client.WaitResult;
import dev.surety.core.query.Responses;
import dev.surety.node.ProcessLimits;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionResponse;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitApiTest extends NodeTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(50);
  private static final String SETTLED = "/events?wait=settled&timeout=50s";

  @Test
  void settledReturnsTheOutcomesWithTheirSourceEventsAlsoForARepeat() throws Exception {
    String body = "[" + createEffect("a", "applied") + "," + createEffect("b", "declined") + "]";
    JsonNode first = api.post("/v1/streams/settled" + SETTLED, body).json();

    assertThat(first.get("wait_status").asText()).isEqualTo("settled");
    assertThat(first.get("outcomes").findValuesAsText("source_event_id")).containsExactly("a", "b");
    assertThat(first.get("outcomes").findValuesAsText("outcome"))
        .containsExactly("fulfilled", "failed");
    assertThat(api.post("/v1/streams/settled" + SETTLED, body).json()).isEqualTo(first);
    assertThat(api.get("/v1/outcomes?prefix=settled").json().findValuesAsText("source_event_id"))
        .containsExactlyInAnyOrder("a", "b");
    assertThat(api.getMetric("surety_http_tails")).isZero();
  }

  @Test
  void timeoutStillReportsTheOffsets() throws Exception {
    JsonNode result =
        api.post(
                "/v1/streams/failing/events?wait=processed&timeout=200ms",
                createEffect("a", "fail"))
            .json();

    assertThat(result)
        .hasToString(
            "{\"offsets\":[0],\"wait_status\":\"timed_out\",\"pending_processors\":[\"scripted\"]}");
    JsonNode problem =
        api.get("/v1/streams/failing/processors/scripted/state?min_offset=0&timeout=0s")
            .problem(412);
    assertThat(problem.get("next_offset").asLong(-1)).isZero();
  }

  @Test
  void stateIncludesEachAcknowledgedEvent() throws Exception {
    for (int index = 0; index < 50; index++) {
      long offset =
          api.append("state", createEffect("e" + index, "applied"))
              .json()
              .at("/offsets/0")
              .asLong();
      JsonNode read =
          api.get(
                  "/v1/streams/state/processors/scripted/state?key=last_offset&timeout=50s&min_offset="
                      + offset)
              .json();

      assertThat(read.at("/state/last_offset").asLong(-1)).isEqualTo(offset);
      assertThat(read.get("next_offset").asLong()).isGreaterThan(offset);
    }
    assertThat(
            api.get("/v1/streams/state/processors/scripted/state?key=absent").json().get("state"))
        .isEmpty();
  }

  @Test
  void stateOfARemovedProcessorLacksTheLaterEvents(@TempDir Path directory) throws Exception {
    try (var other = new TestNode(directory)) {
      other.api.post("/v1/streams/s" + SETTLED, createEffect("a", "applied")).json();
      other.getContext().workers().removeWorker(other);
      TestNode.waitUntil(
          "the processor is removed",
          () ->
              other.api.send("DELETE", "/v1/processors/scripted", BodyPublishers.noBody()).status()
                  == 200);
      long offset =
          other.api.append("s", createEffect("b", "applied")).json().at("/offsets/0").asLong();

      JsonNode problem =
          other
              .api
              .get("/v1/streams/s/processors/scripted/state?min_offset=" + offset)
              .problem(412);
      assertThat(problem.get("next_offset").asLong()).isEqualTo(1);
    }
  }

  @Test
  void stateKeepsItsOffsetUntilItsRebuildBegins(@TempDir Path directory) throws Exception {
    try (var other = new TestNode(directory)) {
      String path = "/v1/streams/s/processors/scripted/state";
      other.api.post("/v1/streams/s" + SETTLED, createEffect("a", "applied")).json();
      JsonNode before = other.api.get(path).json();
      other.api.post("/v1/processors/scripted/pause", "{}").json();

      other.raiseStateVersion();
      TestNode.waitUntil(
          "the rebuild is due",
          () -> other.api.get("/v1/streams/s").json().at("/processors/0/lag").asLong() > 0);

      assertThat(other.api.get(path).json()).isEqualTo(before);
      assertThat(other.api.get(path + "?min_offset=0&timeout=100ms").json()).isEqualTo(before);
    }
  }

  @Test
  void refusedRequestStoresNothing() throws Exception {
    for (String query :
        List.of(
            "wait=true",
            "wait=",
            "timeout=1s",
            "wait=settled&timeout=61s",
            "wait=settled&timeout=5",
            "keep_timers=true")) {
      api.post("/v1/streams/refused/events?" + query, createEffect("a", "applied")).problem(400);
    }
    String secret =
        api.post("/v1/tokens", "{\"name\":\"producer\",\"scopes\":[\"append\"]}")
            .json()
            .get("token")
            .asText();
    ApiCaller producer = api.withToken(secret);
    producer.post("/v1/streams/refused" + SETTLED, createEffect("a", "applied")).problem(403);
    api.post("/v1/streams/refused" + SETTLED + "&expected_offset=7", createEffect("a", "applied"))
        .problem(409);

    assertThat(api.get("/v1/streams/refused").json().get("next_offset").asLong()).isZero();
    assertThat(
            producer
                .post(
                    "/v1/streams/refused/events?wait=processed&timeout=50s",
                    createEffect("a", "applied"))
                .json()
                .get("wait_status")
                .asText())
        .isEqualTo("processed");
  }

  @Test
  void waitBeyondTheLimitIsRefusedBeforeItsAppendAndAFailedWaitKeepsItsOffsets() throws Exception {
    var held = new CompletableFuture<PartitionResponse>();
    var isWaiting = new AtomicBoolean();
    try (var server =
        node.startServer(
            new ApiOptions.Capacity(1 << 20, 1 << 20, 1, Duration.ofSeconds(60)),
            (request, route) ->
                request.hasWait() && isWaiting.compareAndSet(false, true) ? held : route.get())) {
      var caller = new ApiCaller(server.getPort(), TestNode.TOKEN);
      var first =
          new FutureTask<>(
              () -> caller.post("/v1/streams/limit" + SETTLED, createEvent("a", "1")).json());
      Thread.startVirtualThread(first);
      TestNode.waitUntil("the first request waits", isWaiting::get);
      caller.post("/v1/streams/limit" + SETTLED, createEvent("b", "1")).problem(429);
      assertThat(caller.append("limit", createEvent("c", "1")).json().at("/offsets/0").asLong())
          .isEqualTo(1);

      held.complete(Responses.createError(ErrorCode.ERROR_CODE_UNAVAILABLE, "no leader"));

      assertThat(first.get())
          .hasToString(
              "{\"offsets\":[0],\"wait_status\":\"unavailable\",\"wait_detail\":\"no leader\"}");
      assertThat(
              caller
                  .post("/v1/streams/limit" + SETTLED, createEvent("b", "1"))
                  .json()
                  .get("wait_status")
                  .asText())
          .isEqualTo("settled");
    }
  }

  @Test
  void clientKeepsTheOrderOfItsCallsAndGetsMoreOutcomesThanTheLeadersResponseHolds() {
    try (var client = SuretyClient.builder(api.getUrl()).token(TestNode.TOKEN).build()) {
      var earlier = client.appendAsync("client", NewEvent.of("earlier", "t", 1));
      List<NewEvent> events =
          IntStream.range(0, 60)
              .mapToObj(index -> NewEvent.of("e" + index, "effect.applied", 1))
              .toList();
      WaitResult result = client.appendAndWait("client", events, WaitCondition.SETTLED, TIMEOUT);

      assertThat(earlier.join()).isZero();
      assertThat(result.isComplete()).isTrue();
      assertThat(result.outcomes())
          .extracting(ObligationStatus::sourceOffset)
          .isEqualTo(result.offsets());
      assertThat(
              client
                  .readProcessorState("client", TestNode.PROCESSOR, null, 60, TIMEOUT)
                  .nextOffset())
          .isGreaterThan(60);
      assertThatThrownBy(
              () ->
                  client.readProcessorState(
                      "client", TestNode.PROCESSOR, null, 9999, Duration.ZERO))
          .isInstanceOfSatisfying(
              SuretyException.class, failure -> assertThat(failure.getStatus()).isEqualTo(412));
    }
  }

  @Test
  void waitEndsWithItsConnection() throws Exception {
    String body = createEffect("a", "fail");
    try (var socket =
        new Socket(
            InetAddress.getLoopbackAddress(), URI.create(api.getUrl().toString()).getPort())) {
      String request =
          "POST /v1/streams/abandoned/events?wait=processed&timeout=60s HTTP/1.1\r\n"
              + "Authorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s";
      socket
          .getOutputStream()
          .write(request.formatted(TestNode.TOKEN, body.length(), body).getBytes(UTF_8));
      TestNode.waitUntil(
          "the leader has the wait",
          () -> ProcessLimits.MEMORY.waits.getUsedByOwner().containsKey("leader"));
    }

    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos() / 2;
    TestNode.waitUntil(
        "the wait has ended",
        () -> api.getMetric("surety_http_tails") == 0 || System.nanoTime() - deadlineNs > 0);

    assertThat(api.getMetric("surety_http_tails")).isZero();
    assertThat(ProcessLimits.MEMORY.waits.getUsed()).isZero();
  }

  @Test
  void streamWithTheMostWaitsLosesOneToAnotherStream() throws Exception {
    var waitCount = new AtomicInteger();
    try (var server =
        node.startServer(
            new ApiOptions.Capacity(1 << 20, 1 << 20, 3, Duration.ofSeconds(60)),
            (request, route) -> {
              waitCount.addAndGet(request.hasWait() ? 1 : 0);
              return route.get();
            })) {
      var caller = new ApiCaller(server.getPort(), TestNode.TOKEN);
      var statuses = new LinkedBlockingQueue<String>();
      for (int index = 0; index < 3; index++) {
        Thread.startVirtualThread(
            new FutureTask<>(
                () ->
                    statuses.add(
                        caller
                            .post("/v1/streams/heavy" + SETTLED, createEffect("a", "fail"))
                            .json()
                            .get("wait_status")
                            .asText())));
      }
      TestNode.waitUntil("three requests wait", () -> waitCount.get() == 3);

      TestNode.waitUntil(
          "another stream may wait",
          () -> caller.post("/v1/streams/light" + SETTLED, createEvent("a", "1")).status() == 200);

      assertThat(statuses.take()).isEqualTo("unavailable");
    }
    TestNode.waitUntil("every wait has ended", () -> ProcessLimits.MEMORY.waits.getUsed() == 0);
  }

  private static String createEffect(String id, String provider) {
    return "{\"id\":\"%s\",\"type\":\"effect.%s\"}".formatted(id, provider);
  }
}
