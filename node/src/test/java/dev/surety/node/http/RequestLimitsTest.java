package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.node.ProcessLimits;
import dev.surety.node.http.event.JsonInput;
import dev.surety.node.server.ApiServer;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ListFailuresRequest;
import dev.surety.protocol.OutcomeCursor;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadOutcomesRequest;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a request may hold or do while it is incomplete, unread or no longer authorized. */
class RequestLimitsTest extends NodeTestBase {
  private static final String JSON = "content-type: application/json";
  private static final String ACCEPT = "accept: text/event-stream";
  private static final String CONTINUE = "expect: 100-continue";

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    while (!sockets.isEmpty()) {
      sockets.removeLast().close();
    }
  }

  @Test
  void boundsTheHeadersOfAllConnectionsByTheirCount() throws Exception {
    List<String> headers = new ArrayList<>(Collections.nCopies(20_000, "a:b"));
    headers.add("content-length: 1"); // The body never arrives, so the headers stay in memory.
    String[] lines = headers.toArray(String[]::new);
    long maxCount = ProcessLimits.HEAP_BYTES / 4 / 8_000_000;
    String response = "";
    while (!response.contains(" 429 ") && sockets.size() <= maxCount) {
      Socket socket = openSocket(api.withToken("none"), "POST /v1/tokens", lines);
      response = ApiCaller.readUntil(socket, "\r\n");
    }
    assertThat(response).startsWith("HTTP/1.1 429");
    api.append("headers", createEvent("a", "1")).json();

    closeSockets();
    TestNode.waitUntil(
        "the headers are released",
        () -> {
          try (Socket socket = api.openSocket("GET /health/live", lines)) {
            return ApiCaller.readUntil(socket, "\r\n").startsWith("HTTP/1.1 200");
          }
        });
  }

  @Test
  void refusesABodyThatEndsAfterItsTokenWasRevoked() throws Exception {
    String body = createEvent("a", "1");
    Socket socket =
        openSocket(
            api.withToken(createToken("leaked", "")),
            "POST /v1/streams/revoked/events",
            JSON,
            CONTINUE,
            "content-length: " + body.length());
    ApiCaller.readUntil(socket, "100 Continue\r\n\r\n");
    api.send("DELETE", "/v1/tokens/leaked", BodyPublishers.noBody()).json();

    socket.getOutputStream().write(body.getBytes(UTF_8));

    assertThat(ApiCaller.readUntil(socket, "}")).startsWith("HTTP/1.1 401");
    assertThat(api.get("/v1/streams/revoked").json().get("next_offset").asInt()).isZero();
  }

  @Test
  void timesOutASmallBody() throws Exception {
    try (ApiServer server = startServer(1 << 20, Duration.ofMillis(200))) {
      Socket socket =
          openSocket(connect(server), "POST /v1/streams/a/events", JSON, "content-length: 9");
      assertThat(ApiCaller.readUntil(socket, "}")).startsWith("HTTP/1.1 408");
    }
  }

  @Test
  void answersAnAppendWhoseClientClosesItsOutput() throws Exception {
    var answer = new CompletableFuture<Void>();
    try (ApiServer server =
        node.startServer(
            ApiOptions.Capacity.DEFAULT, (_, real) -> answer.thenCompose(_ -> real.get()))) {
      String body = createEvent("a", "1");
      for (int count = 0; count < 20; count++) {
        Socket socket =
            openSocket(
                connect(server),
                "POST /v1/streams/half/events",
                JSON,
                "content-length: " + body.length());
        socket
            .getOutputStream()
            .write((body + "GET /health/live HTTP/1.1\r\n\r\n").getBytes(UTF_8));
        socket.shutdownOutput();
      }
      answer.complete(null);
      for (Socket socket : sockets) {
        assertThat(socket.getInputStream().readAllBytes())
            .asString()
            .containsSubsequence("{\"offsets\":[0]}", "live");
      }
    }
  }

  @Test
  void leavesOtherTokensAShareOfTheRequestsAndTails() throws Exception {
    String token = createToken("tenant", "tenant-");
    try (ApiServer server = startServer(1 << 20, Duration.ofSeconds(60))) {
      ApiCaller tenant = connect(server).withToken(token);
      List<String> responses = new ArrayList<>();
      for (int count = 0; count < 4; count++) {
        Socket tail = openSocket(tenant, "GET /v1/streams/tenant-1/events", ACCEPT);
        responses.add(ApiCaller.readUntil(tail, "\r\n").substring(9, 12));
      }
      for (int count = 0; count < 4; count++) {
        Socket upload =
            openSocket(
                tenant,
                "POST /v1/streams/tenant-1/events",
                JSON,
                CONTINUE,
                "content-length: 250000");
        responses.add(ApiCaller.readUntil(upload, "\r\n").substring(9, 12));
      }
      assertThat(responses).containsExactly("200", "200", "200", "429", "100", "100", "100", "429");

      connect(server).append("other", createEvent("a", '"' + "x".repeat(200_000) + '"')).json();
      ApiCaller.readUntil(
          openSocket(connect(server), "GET /v1/streams/a/events", ACCEPT), ": connected");
    }
  }

  @Test
  void boundsUnreadResponsesByTheirRenderedSize() throws Exception {
    appendEscapedEvents("escaped");
    try (ApiServer server = startServer(8 << 20, Duration.ofSeconds(60))) {
      ApiCaller.readUntil(openSocket(connect(server), "GET /v1/streams/escaped/events"), "200 OK");

      connect(server).get("/v1/streams/escaped/events").problem(429);
      closeSockets();
      TestNode.waitUntil(
          "the response is released",
          () -> connect(server).get("/v1/streams/escaped/events").status() == 200);
    }
  }

  @Test
  void refusesALargePagePastItsPrefixsShareBeforeItsFirstByte() throws Exception {
    appendEscapedEvents("share-1");
    String token = createToken("share", "share-");
    try (ApiServer server = startServer(28 << 20, Duration.ofSeconds(60))) {
      ApiCaller tenant = connect(server).withToken(token);
      String request = "GET /v1/streams/share-1/events";
      ApiCaller.readUntil(openSocket(tenant, request), "200 OK");

      assertThat(ApiCaller.readUntil(openSocket(tenant, request), "\r\n")).contains(" 429 ");
      closeSockets();
      TestNode.waitUntil(
          "the share is released", () -> tenant.get("/v1/streams/share-1/events").status() == 200);
    }
  }

  private void appendEscapedEvents(String stream) throws Exception {
    // Each control character takes 6 bytes in JSON, and the kernel buffers less than 12 MB.
    for (String id : List.of("a", "b")) {
      api.send(
              "POST",
              "/v1/streams/" + stream + "/events",
              BodyPublishers.ofString("\1".repeat(1_000_000)),
              "content-type",
              "text/plain",
              "ce-specversion",
              "1.0",
              "ce-id",
              id,
              "ce-source",
              "s",
              "ce-type",
              "t")
          .json();
    }
  }

  @Test
  void keepsNoKeyBeyond32KibOfParsedDocuments() throws Exception {
    String first = readKey();
    for (int parsedBytes = 0; parsedBytes < 32 << 10; parsedBytes += "{\"key\":1}".length()) {
      readKey();
    }
    assertThat(readKey()).isEqualTo(first).isNotSameAs(first);
  }

  @Test
  void refusesOversizedDataBeforeItComparesKeys() throws Exception {
    api.append("oversized", createEvent("a", "{\"a\":1,\"a\":\"" + "x".repeat(1 << 20) + "\"}"))
        .problem(413);
  }

  @Test
  void refusesAPageTokenOfAnUnknownPartition() throws Exception {
    String clusterId = api.get("/v1/cluster").json().get("cluster_id").asText();
    String query =
        PartitionRequest.newBuilder()
            .setListFailures(ListFailuresRequest.newBuilder().setLimit(1))
            .toString();
    String key = String.join("\n", clusterId, query, "");

    api.get("/v1/failures?page_token=" + new PageToken(1, ByteString.EMPTY).encodeToken(key))
        .json();
    api.get("/v1/failures?page_token=" + new PageToken(-2, ByteString.EMPTY).encodeToken(key))
        .problem(400);
  }

  @Test
  void refusesToReadAStateThatIsBeingRebuilt() throws Exception {
    Checkpoint.Builder rebuilding =
        Checkpoint.newBuilder().setProcessorId(TestNode.PROCESSOR).setRebuildUntilOffset(5);
    try (ApiServer server =
        node.startServer(
            ApiOptions.Capacity.DEFAULT,
            (_, _) -> {
              PartitionResponse.Builder response = PartitionResponse.newBuilder();
              response.getStreamBuilder().getHeadBuilder().addCheckpoints(rebuilding);
              return CompletableFuture.completedFuture(response.build());
            })) {
      String path = "/v1/streams/a/processors/scripted/state";
      rebuilding.setCursor(4);
      connect(server).get(path).problem(503);
      rebuilding.setCursor(5);
      connect(server).get(path).json();
    }
  }

  @Test
  void countsARefusedWorkerAndARefusedItemByTheirStatus() throws Exception {
    ApiCaller.readUntil(openSocket(api, "GET /v1/worker"), " 426 ");
    String append = "{\"stream\":\"items\",\"expected_offset\":7,\"events\":[%s]}";
    api.post("/v1/appends", "[" + append.formatted(createEvent("a", "1")) + "]").json();

    TestNode.waitUntil(
        "both are counted",
        () -> api.get("/metrics").body().contains("route=\"/v1/appends\",status="));
    assertThat(api.get("/metrics").body())
        .contains("route=\"/v1/worker\",status=\"426\"", "route=\"/v1/appends\",status=\"409\"");
  }

  @Test
  void sendsALineWhileATailHasNoLeader() throws Exception {
    try (ApiServer server =
        node.startServer(
            ApiOptions.Capacity.DEFAULT,
            (request, real) ->
                request.getRead().getLimit() == 0 ? real.get() : new CompletableFuture<>())) {
      Socket tail = openSocket(connect(server), "GET /v1/streams/silent/events", ACCEPT);
      assertThat(ApiCaller.readUntil(tail, ": idle\n\n")).contains(": connected");
    }
  }

  @Test
  void keepsTheGraceOfASecretThroughASecondRotation() throws Exception {
    ApiCaller holder = api.withToken(createToken("rotated", ""));
    api.post("/v1/tokens/rotated/rotate", "{}").json();
    api.post("/v1/tokens/rotated/rotate", "{}").json();
    holder.get("/v1/streams/a").json();

    api.post("/v1/tokens/rotated/rotate", "{\"grace_seconds\":0}").json();
    holder.get("/v1/streams/a").problem(401);
  }

  @Test
  void refusesAFeedCursorWithAnInvalidPosition() throws Exception {
    String text = api.get("/v1/outcomes?outcome=fulfilled").json().get("cursor").asText();
    var filter =
        ReadOutcomesRequest.newBuilder()
            .addCauses(Cause.CAUSE_NONE)
            .setUntilMs(Long.MAX_VALUE)
            .build();
    String key =
        api.get("/v1/cluster").json().get("cluster_id").asText()
            + HexFormat.of().formatHex(filter.toByteArray());
    PageToken token = PageToken.parseToken(key, text);
    OutcomeCursor cursor = OutcomeCursor.parseFrom(token.key());

    for (PageToken forged :
        List.of(
            new PageToken(-1, token.key()),
            new PageToken(0, cursor.toBuilder().setPositions(0, -1).build().toByteString()),
            new PageToken(0, cursor.toBuilder().addPositions(0).build().toByteString()))) {
      api.get("/v1/outcomes?outcome=fulfilled&cursor=" + forged.encodeToken(key)).problem(400);
    }
  }

  private static String readKey() {
    return JsonInput.readDocument(
        "body",
        "{\"key\":1}".getBytes(UTF_8),
        input -> {
          String name = input.getParser().nextFieldName();
          input.getParser().nextToken();
          input.getParser().nextToken();
          return name;
        });
  }

  private String createToken(String name, String prefix) throws Exception {
    String fields = prefix.isEmpty() ? "" : ",\"stream_prefix\":\"" + prefix + "\"";
    return api.post(
            "/v1/tokens",
            "{\"name\":\"" + name + "\",\"scopes\":[\"append\",\"read\"]" + fields + "}")
        .json()
        .get("token")
        .asText();
  }

  private ApiServer startServer(long budgetBytes, Duration timeout) throws IOException {
    return node.startServer(
        new ApiOptions.Capacity(budgetBytes, budgetBytes, 4, timeout), (_, real) -> real.get());
  }

  private Socket openSocket(ApiCaller caller, String requestLine, String... headers)
      throws IOException {
    sockets.add(caller.openSocket(requestLine, headers));
    sockets.getLast().setSoTimeout(20_000);
    return sockets.getLast();
  }

  private static ApiCaller connect(ApiServer server) {
    return new ApiCaller(server.getPort(), TestNode.TOKEN);
  }
}
