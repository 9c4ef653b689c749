package dev.surety.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.Waits;
import dev.surety.protocol.StreamHash;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonObject;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the generator against two scripted nodes, each of which leads one partition. */
class LoadGeneratorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int EVENT_COUNT = 200;
  private static final Workload WORKLOAD =
      RelayWorkload.createSampled(1, StreamSet.createUniform("project", 50), "instant", 1);

  private record Request(int nodeIndex, String body) {}

  private final Vertx vertx = Vertx.vertx();
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<URI> nodeUrls = new CopyOnWriteArrayList<>();
  private final Map<Integer, List<Request>> requestsByEvent = new ConcurrentHashMap<>();
  private volatile BiConsumer<HttpServerRequest, Integer> responder =
      LoadGeneratorTest::acknowledge;
  private LoadGenerator generator;

  @BeforeEach
  void startNodes() {
    for (int nodeIndex : List.of(0, 1)) {
      HttpServer server =
          vertx
              .createHttpServer()
              .requestHandler(request -> handleRequest(nodeIndex, request))
              .listen(0, "127.0.0.1")
              .await();
      servers.add(server);
      nodeUrls.add(URI.create("http://127.0.0.1:" + server.actualPort()));
    }
    generator = new LoadGenerator(new ClusterClient(nodeUrls, "token"));
  }

  @AfterEach
  void stopNodes() {
    generator.close();
    vertx.close().await();
  }

  @Test
  void sendsEachEventOnceToItsLeader() {
    LoadRun run = runBurst();

    for (int index = 0; index < EVENT_COUNT; index++) {
      LoadEvent event = run.getEvent(index);
      assertThat(requestsByEvent.get(index))
          .containsExactly(
              new Request(
                  1 - StreamHash.getPartition(event.stream(), 2),
                  event.formatJson(run.getEventId(index))));
      assertThat(run.getOffset(index)).isEqualTo(1000 + index);
    }
    assertThat(run.getRefusedCount()).isZero();
  }

  @Test
  void repeatsTheSameBytesOnAnotherNode() {
    responder =
        (request, index) -> {
          if (requestsByEvent.get(index).size() > 1) {
            acknowledge(request, index);
          } else if (index % 2 == 0) {
            request.response().setStatusCode(503).end();
          } else {
            request.connection().close();
          }
        };

    LoadRun run = runBurst();

    assertThat(run.getAcknowledgedCount()).isEqualTo(EVENT_COUNT);
    assertThat(run.getRefusalCounts())
        .isEqualTo(Map.of("status 503", 100L, "connection closed", 100L));
    for (List<Request> requests : requestsByEvent.values()) {
      Request first = requests.getFirst();
      assertThat(requests).containsExactly(first, new Request(1 - first.nodeIndex(), first.body()));
    }
  }

  @Test
  void avoidsADeadNode() {
    servers.getFirst().close().await();

    assertThat(runBurst().getAcknowledgedCount()).isEqualTo(EVENT_COUNT);
  }

  @Test
  void recordsAFinalErrorWithoutRepeating() {
    responder = (request, _) -> request.response().setStatusCode(409).end("other content");

    LoadRun run = runBurst();

    assertThat(run.getRejections())
        .hasSize(EVENT_COUNT)
        .containsEntry(0, "status 409: other content");
    assertThat(run.getAcknowledgedMicros(0)).isEqualTo(LoadRun.NEVER);
    assertThat(requestsByEvent.get(0)).hasSize(1);
  }

  @Test
  void keepsItsScheduleWithoutReplies() {
    responder = (_, _) -> {};

    LoadRun run = generator.startRun(WORKLOAD, 1000, EVENT_COUNT);

    assertThat(Waits.waitUntil(TIMEOUT, () -> requestsByEvent.size() == EVENT_COUNT)).isTrue();
    assertThat(run.getScheduledMicros(150) - run.getScheduledMicros(0)).isEqualTo(150_000);
    assertThat(run.isComplete()).isFalse();
  }

  private LoadRun runBurst() {
    LoadRun run = generator.startBurst(WORKLOAD, EVENT_COUNT);
    assertThat(run.waitForCompletion(TIMEOUT)).isTrue();
    return run;
  }

  private void handleRequest(int nodeIndex, HttpServerRequest request) {
    if (request.path().equals("/v1/cluster/leaders")) {
      request
          .response()
          .end(
              "{\"urls\":{\"a\":\"%s\",\"b\":\"%s\"},\"leaders\":[\"b\",\"a\"]}"
                  .formatted(nodeUrls.get(0), nodeUrls.get(1)));
      return;
    }
    request.bodyHandler(
        body -> {
          String id = new JsonObject(body).getString("id");
          int index = Integer.parseInt(id.substring(id.lastIndexOf('-') + 1));
          requestsByEvent
              .computeIfAbsent(index, _ -> new CopyOnWriteArrayList<>())
              .add(new Request(nodeIndex, body.toString()));
          responder.accept(request, index);
        });
  }

  private static void acknowledge(HttpServerRequest request, int index) {
    request.response().end("{\"offsets\":[" + (1000 + index) + "]}");
  }
}
