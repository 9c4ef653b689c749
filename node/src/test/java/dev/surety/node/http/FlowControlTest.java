package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.server.ApiServer;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.RequestError;
import io.vertx.core.internal.ContextInternal;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Live tails, slow clients, overload and outages. */
class FlowControlTest extends NodeTestBase {
  static final CompletableFuture<PartitionResponse> UNAVAILABLE =
      CompletableFuture.completedFuture(
          PartitionResponse.newBuilder()
              .setError(
                  RequestError.newBuilder()
                      .setCode(ErrorCode.ERROR_CODE_UNAVAILABLE)
                      .setMessage("No leader"))
              .build());

  private static final String ACCEPT = "accept: text/event-stream";
  private static final String JSON = "content-type: application/json";

  @Test
  void resumesATailAfterLastEventId() throws Exception {
    api.append("tail", "[" + createEvent("a", "0") + "," + createEvent("b", "1") + "]").json();
    try (Socket tail =
        api.openSocket("GET /v1/streams/tail/events?from=0", ACCEPT, "last-event-id: 0")) {
      assertThat(ApiCaller.readUntil(tail, "}\n\n"))
          .containsPattern("id: 1-[0-9a-f]{16}\ndata: \\{\"offset\":1,")
          .doesNotContain("id: 0");
      api.append("tail", createEvent("c", "2")).json();
      assertThat(ApiCaller.readUntil(tail, "}\n\n"))
          .containsPattern("id: 2-[0-9a-f]{16}\ndata: \\{\"offset\":2,");
    }
  }

  @Test
  void runsEachEventLoopOnItsOwnThread() {
    assertThat(node.getContext().eventLoops())
        .extracting(context -> ((ContextInternal) context).nettyEventLoop())
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void readsALargeRecordOfATailOutsideTheWaitingRead() throws Exception {
    var waitingReadBytes = new AtomicInteger();
    String data = '"' + "x".repeat(100_000) + '"';
    try (ApiServer server =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (request, real) ->
                    real.get()
                        .thenApply(
                            response -> {
                              if (request.getRead().getWaitMs() > 0) {
                                waitingReadBytes.addAndGet(response.getSerializedSize());
                              }
                              return response;
                            }));
        Socket tail = connect(server).openSocket("GET /v1/streams/large/events", ACCEPT)) {
      ApiCaller.readUntil(tail, ": connected");
      api.append("large", "[" + createEvent("a", "0") + "," + createEvent("b", data) + "]").json();

      assertThat(ApiCaller.readUntil(tail, "}\n\n")).contains("id: 0-");
      assertThat(ApiCaller.readUntil(tail, "}\n\n")).contains("id: 1-", data);
      assertThat(waitingReadBytes.get()).isLessThan(1000);
    }
  }

  @Test
  void keepsAProvidersMultilineResultOnOneLine() throws Exception {
    node.recordObligation("multiline", "applied");
    try (Socket tail = api.openSocket("GET /v1/streams/multiline/events?from=2", ACCEPT)) {
      ApiCaller.readUntil(tail, "data: ");
      assertThat(
              ApiCaller.MAPPER
                  .readTree(ApiCaller.readUntil(tail, "\n"))
                  .at("/event/data/result")
                  .findValue("id")
                  .asInt())
          .isEqualTo(7);
    }
  }

  @Test
  void continuesATailThroughAnOutage() throws Exception {
    var failuresLeft = new AtomicInteger();
    try (ApiServer server =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (request, real) -> failuresLeft.getAndDecrement() > 0 ? UNAVAILABLE : real.get());
        Socket tail = connect(server).openSocket("GET /v1/streams/outage/events", ACCEPT)) {
      ApiCaller.readUntil(tail, ": connected");
      for (int index = 0; index < 3; index++) {
        failuresLeft.set(2);
        api.append("outage", createEvent("e" + index, "1")).json();
        assertThat(ApiCaller.readUntil(tail, "}\n\n"))
            .containsOnlyOnce("id: ")
            .contains("id: " + index + "-");
      }
    }
  }

  @Test
  void holdsOnePageForASlowReaderAndThenDisconnectsIt() throws Exception {
    for (int index = 0; index < 40; index++) {
      api.append("slow", createEvent("e" + index, '"' + "x".repeat(1_000_000) + '"')).json();
    }
    var readCount = new AtomicInteger();
    var capacity = new ApiOptions.Capacity(1 << 20, 64 << 20, 1, Duration.ofSeconds(2));
    try (ApiServer server =
            node.startServer(
                capacity,
                (request, real) -> {
                  readCount.addAndGet(request.hasRead() ? 1 : 0);
                  return real.get();
                });
        Socket tail = connect(server).openSocket("GET /v1/streams/slow/events?limit=1", ACCEPT)) {
      ApiCaller.readUntil(tail, ": connected");
      TestNode.waitUntil(
          "it is disconnected", () -> connect(server).getMetric("surety_http_tails") == 0);
      // The kernel's send buffer takes a few of the 40 pages.
      assertThat(readCount.get()).isBetween(2, 20);
      TestNode.waitUntil(
          "its page is released",
          () -> connect(server).getMetric("surety_http_response_bytes") == 0);
    }
  }

  @Test
  void sendsSmallPagesWhileASlowReaderHoldsTheBudget() throws Exception {
    for (int index = 0; index < 20; index++) {
      api.append("held", createEvent("e" + index, '"' + "x".repeat(1_000_000) + '"')).json();
    }
    api.append("refused", createEvent("a", '"' + "x".repeat(100_000) + '"')).json();
    var capacity = new ApiOptions.Capacity(1 << 20, 1 << 20, 3, Duration.ofSeconds(60));
    try (ApiServer server = node.startServer(capacity, (request, real) -> real.get());
        Socket slow = connect(server).openSocket("GET /v1/streams/held/events", ACCEPT)) {
      ApiCaller.readUntil(slow, "id: 0");
      try (Socket large = connect(server).openSocket("GET /v1/streams/refused/events", ACCEPT);
          Socket small = connect(server).openSocket("GET /v1/streams/small/events", ACCEPT)) {
        api.append("small", createEvent("a", "0")).json();
        assertThat(ApiCaller.readUntil(small, "}\n\n")).contains("id: 0-");

        slow.close();
        assertThat(ApiCaller.readUntil(large, "}\n\n")).contains("id: 0-");
      }
    }
  }

  @Test
  void answersASmallReadWhileLargeReadsOfItsStreamWait() throws Exception {
    api.append("queued", createEvent("a", '"' + "x".repeat(100_000) + '"')).json();
    api.append("queued", createEvent("b", "0")).json();
    var resumed = new CompletableFuture<Void>();
    var largeReadCount = new AtomicInteger();
    String read = "GET /v1/streams/queued/events";
    try (ApiServer server =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (request, real) -> {
                  if (!request.hasRead() || request.getRead().getMaxBytes() > 0) {
                    return real.get();
                  }
                  largeReadCount.incrementAndGet();
                  return resumed.thenCompose(ignored -> real.get());
                });
        Socket first = connect(server).openSocket(read);
        Socket second = connect(server).openSocket(read);
        Socket third = connect(server).openSocket(read)) {
      TestNode.waitUntil("two large reads run", () -> largeReadCount.get() >= 2);

      assertThat(
              connect(server).get("/v1/streams/queued/events?from=1").json().findValuesAsText("id"))
          .containsExactly("b");
      assertThat(largeReadCount).hasValue(2);

      resumed.complete(null);
      for (Socket socket : List.of(first, second, third)) {
        assertThat(ApiCaller.readUntil(socket, "xxx")).startsWith("HTTP/1.1 200");
      }
    }
  }

  @Test
  void refusesATailPastTheLimit() throws Exception {
    var capacity = new ApiOptions.Capacity(1 << 20, 1 << 20, 1, Duration.ofSeconds(60));
    try (ApiServer server = node.startServer(capacity, (request, real) -> real.get());
        Socket first = connect(server).openSocket("GET /v1/streams/a/events", ACCEPT)) {
      ApiCaller.readUntil(first, ": connected");
      try (Socket second = connect(server).openSocket("GET /v1/streams/a/events", ACCEPT)) {
        assertThat(ApiCaller.readUntil(second, "}"))
            .startsWith("HTTP/1.1 429")
            .contains("retry-after: 1");
      }
    }
  }

  @Test
  void refusesBytesPastTheBudgetAndReleasesThoseOfALostClient() throws Exception {
    var capacity = new ApiOptions.Capacity(1 << 20, 1 << 20, 1, Duration.ofSeconds(60));
    String event = createEvent("a", '"' + "x".repeat(600_000) + '"');
    try (ApiServer server = node.startServer(capacity, (request, real) -> real.get())) {
      ApiCaller limited = connect(server);
      try (Socket stalled =
          limited.openSocket(
              "POST /v1/streams/a/events",
              JSON,
              "content-length: 600000",
              "expect: 100-continue")) {
        ApiCaller.readUntil(stalled, "100 Continue");
        ApiCaller.Reply refusal = limited.append("budget", event);
        assertThat(refusal.problem(429).get("limit").asInt()).isEqualTo(1 << 20);
        assertThat(refusal.headers().firstValue("retry-after")).contains("1");
      }
      TestNode.waitUntil(
          "the append is accepted", () -> limited.append("budget", event).status() == 200);
      TestNode.waitUntil(
          "only the scrape holds budget",
          () -> limited.getMetric("surety_http_request_bytes") == 2048);
    }
  }

  @Test
  void timesOutAStalledBody() throws Exception {
    var capacity = new ApiOptions.Capacity(1 << 20, 1 << 20, 1, Duration.ofMillis(200));
    try (ApiServer server = node.startServer(capacity, (request, real) -> real.get());
        Socket stalled =
            connect(server)
                .openSocket("POST /v1/streams/a/events", JSON, "content-length: 600000")) {
      assertThat(new String(stalled.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 408");
    }
  }

  @Test
  void reportsAnOutageInsteadOfAPartialAnswer() throws Exception {
    try (ApiServer server =
        node.startServer(ApiOptions.Capacity.DEFAULT, (request, real) -> UNAVAILABLE)) {
      ApiCaller failing = connect(server);
      ApiCaller.Reply reply = failing.append("a", createEvent("a", "1"));
      reply.problem(503);
      assertThat(reply.headers().firstValue("retry-after")).contains("1");
      failing.get("/v1/obligations").problem(503);
      failing.get("/v1/providers").problem(503);
      assertThat(failing.get("/v1/providers?partial=true").json().get("complete").asBoolean())
          .isFalse();
      assertThat(failing.get("/v1/cluster").json().findValuesAsText("available"))
          .containsOnly("false");
      assertThat(failing.getMetric("surety_unavailable_partitions")).isEqualTo(4);
    }
  }

  private static ApiCaller connect(ApiServer server) {
    return new ApiCaller(server.getPort(), TestNode.TOKEN);
  }
}
