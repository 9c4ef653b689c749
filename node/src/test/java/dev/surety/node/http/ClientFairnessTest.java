package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.server.ApiServer;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionResponse;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The clients of one stream, which share a token with all others, fill what a node has. */
class ClientFairnessTest extends NodeTestBase {
  private static final String ACCEPT = "accept: text/event-stream";
  private static final String JSON = "content-type: application/json";
  private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(10);

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    while (!sockets.isEmpty()) {
      sockets.removeLast().close();
    }
  }

  @Test
  void evictsStalledUploadsForAnotherStream() throws Exception {
    try (ApiServer server = startServer(256 << 10, 1 << 20, 1)) {
      String status = "";
      while (!status.contains(" 429 ")) {
        Socket upload =
            openSocket(
                server,
                "POST /v1/streams/uploads/events",
                JSON,
                "content-length: 4000",
                "expect: 100-continue");
        status = ApiCaller.readUntil(upload, "\r\n");
      }

      connect(server).append("beside-uploads", createEvent("a", createText(50_000))).json();
    }
  }

  @Test
  void leavesRequestMemoryToSmallAppendsWhileLargeOnesWaitForTheirLeader() throws Exception {
    var answer = new CompletableFuture<Void>();
    var waitingCount = new AtomicInteger();
    var capacity = new ApiOptions.Capacity(1 << 20, 1 << 20, 1, TRANSFER_TIMEOUT);
    try (ApiServer server =
            node.startServer(
                capacity,
                (request, real) -> {
                  if (!request.getStream().equals("waiting")) {
                    return real.get();
                  }
                  waitingCount.incrementAndGet();
                  return answer.thenCompose(_ -> real.get());
                });
        var writers = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        // Ten of these requests would leave less than 10 kB.
        for (int index = 0; index < 10; index++) {
          String event = createEvent("e" + index, createText(102_000));
          Future<?> reply = writers.submit(() -> connect(server).append("waiting", event));
          int sentCount = index + 1;
          TestNode.waitUntil(
              "it waits or is refused", () -> waitingCount.get() == sentCount || reply.isDone());
        }

        connect(server).append("beside-waiting", createEvent("a", createText(10_000))).json();
      } finally {
        answer.complete(null);
      }
    }
  }

  @Test
  void storesOnlyTheAcknowledgedOfLargeAppendsThatEvictEachOther() throws Exception {
    String data = "[" + "{\"a\":1},".repeat(40_000) + "1]";
    try (ApiServer server = startServer(4 << 20, 1 << 20, 1);
        var writers = Executors.newFixedThreadPool(32)) {
      ApiCaller caller = connect(server);
      List<Future<ApiCaller.Reply>> replies = new ArrayList<>();
      for (int index = 0; index < 200; index++) {
        String stream = index % 10 == 0 ? "light-writer" : "heavy-writer";
        String event = createEvent("e" + index, data);
        replies.add(writers.submit(() -> caller.append(stream, event)));
      }
      long storedCount = 0;
      for (Future<ApiCaller.Reply> reply : replies) {
        assertThat(reply.get().status()).isIn(200, 429);
        storedCount += reply.get().status() == 200 ? 1 : 0;
      }

      assertThat(storedCount)
          .isPositive()
          .isEqualTo(getEndOffset("light-writer") + getEndOffset("heavy-writer"));
      TestNode.waitUntil(
          "only the scrape holds budget",
          () -> caller.getMetric("surety_http_request_bytes") == 2048);
    }
  }

  @Test
  void evictsAnUnreadPageForAnotherStream() throws Exception {
    // Each page has 4 MB, and is 24 MB as JSON, which is more than the kernel buffers.
    for (int index = 0; index < 4; index++) {
      api.send(
              "POST",
              "/v1/streams/unread/events",
              BodyPublishers.ofString("\1".repeat(1_000_000)),
              "content-type",
              "text/plain",
              "ce-specversion",
              "1.0",
              "ce-id",
              "e" + index,
              "ce-source",
              "s",
              "ce-type",
              "t")
          .json();
    }
    api.append("beside-unread", createEvent("a", createText(500_000))).json();
    try (ApiServer server = startServer(1 << 20, 1 << 20, 1)) {
      ApiCaller.readUntil(openSocket(server, "GET /v1/streams/unread/events"), "200 OK");

      TestNode.waitUntil(
          "the other stream is read",
          () -> connect(server).get("/v1/streams/beside-unread/events").status() == 200);
      TestNode.waitUntil(
          "both pages are released",
          () -> connect(server).getMetric("surety_http_response_bytes") == 0);
    }
  }

  @Test
  void evictsATailOfTheStreamThatHasTheMost() throws Exception {
    try (ApiServer server = startServer(1 << 20, 1 << 20, 2)) {
      ApiCaller.readUntil(
          openSocket(server, "GET /v1/streams/tails/events", ACCEPT), ": connected");
      Socket second = openSocket(server, "GET /v1/streams/tails/events", ACCEPT);
      ApiCaller.readUntil(second, ": connected");

      Socket other = openSocket(server, "GET /v1/streams/beside-tails/events", ACCEPT);

      assertThat(ApiCaller.readUntil(other, "\r\n")).startsWith("HTTP/1.1 200");
      assertThat(new String(second.getInputStream().readAllBytes(), UTF_8)).doesNotContain("id: ");
      assertThat(connect(server).getMetric("surety_http_tails")).isEqualTo(2);
    }
  }

  @Test
  void passesOnTheRetryAfterOfALeader() throws Exception {
    PartitionResponse.Builder refusal = PartitionResponse.newBuilder();
    refusal.getErrorBuilder().setCode(ErrorCode.ERROR_CODE_OVERLOADED).setRetryAfterMs(3200);
    String event = createEvent("a", "1");
    try (ApiServer server =
        node.startServer(
            ApiOptions.Capacity.DEFAULT,
            (_, _) -> CompletableFuture.completedFuture(refusal.build()))) {
      assertThat(connect(server).append("a", event).headers().firstValue("retry-after"))
          .contains("4");
      assertThat(
              connect(server)
                  .post("/v1/appends", "[{\"stream\":\"a\",\"events\":[" + event + "]}]")
                  .json()
                  .at("/results/0/retry_after")
                  .asInt())
          .isEqualTo(4);
    }
  }

  @Test
  void namesTheOwnersOfReservedMemoryInItsMetrics() throws Exception {
    assertThat(api.get("/metrics").body())
        .contains(
            "surety_memory_reserved_bytes{owner=\"request\",pool=\"requests\",stage=\"request_bodies\"}",
            "surety_memory_limit_bytes{pool=\"calls\",stage=\"large_replies\"}");
  }

  private long getEndOffset(String stream) throws Exception {
    return api.get("/v1/streams/" + stream).json().get("next_offset").asLong();
  }

  private ApiServer startServer(long requestBytes, long responseBytes, int tailCount)
      throws IOException {
    return node.startServer(
        new ApiOptions.Capacity(requestBytes, responseBytes, tailCount, TRANSFER_TIMEOUT),
        (_, real) -> real.get());
  }

  private Socket openSocket(ApiServer server, String requestLine, String... headers)
      throws IOException {
    sockets.add(connect(server).openSocket(requestLine, headers));
    return sockets.getLast();
  }

  private static String createText(int length) {
    return '"' + "x".repeat(length) + '"';
  }

  private static ApiCaller connect(ApiServer server) {
    return new ApiCaller(server.getPort(), TestNode.TOKEN);
  }
}
