package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replies that cannot be committed, and obligations that wait for a correction, on three nodes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class EffectRecoveryIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String PROVIDERS =
      """
      providers:
        keyless: {connector: http, success: {statuses: [200, 201, 204]}, url: '%1$s/keyless', call_timeout: 1m, contract: {request_lifetime: 2s}}
        refusing: {connector: http, success: {statuses: [200, 201, 204]}, url: '%1$s/refusing', contract: {key_retention: 24h}}
        throttling: {connector: http, success: {statuses: [200, 201, 204]}, url: '%1$s/throttling', contract: {key_retention: 24h}}
        rotating: {connector: http, success: {statuses: [200, 201, 204]}, url: '%1$s/rotating', token: 'file:%2$s', contract: {key_retention: 24h}}
      """;

  private final Map<String, ToIntFunction<HttpExchange>> statusByProvider =
      new ConcurrentHashMap<>();
  private Path directory;
  private HttpServer server;
  private LocalCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            String provider = exchange.getRequestURI().getPath().substring(1);
            exchange.sendResponseHeaders(statusByProvider.get(provider).applyAsInt(exchange), -1);
          }
        });
    server.start();
    cluster =
        new LocalCluster(
            new ClusterOptions(
                directory.resolve("cluster"),
                PortRange.findFreeRange(),
                3,
                1,
                writeConfiguration("old-secret"),
                null));
    cluster.start();
  }

  @BeforeEach
  void waitUntilReady() {
    cluster.waitUntilReady();
  }

  @AfterAll
  void stopCluster() {
    server.stop(0);
    cluster.close();
  }

  @Test
  void commitsAReplyThatArrivedWithoutAQuorumBeforeAKill() {
    CompletableFuture<Integer> status = startKeylessCall("quorum");
    String senderId = getObligation("quorum").at("/attempts/0/node").asText();
    int senderIndex =
        cluster.getNodes().stream().map(ManagedProcess::getName).toList().indexOf(senderId);
    List<ManagedProcess> others = new ArrayList<>(cluster.getNodes());
    ManagedProcess sender = others.remove(senderIndex);
    Path evidenceFile = cluster.getDataDirectory(senderIndex).resolve("evidence");
    others.forEach(ManagedProcess::pause);
    // A read fails once the sender has stepped down, so the reply cannot enter its log.
    assertThatThrownBy(
            () ->
                cluster
                    .getClient()
                    .getJson(cluster.getNodeUrl(senderIndex), "/v1/streams/quorum/events", TIMEOUT))
        .hasMessageContaining("503");

    status.complete(200);
    waitUntil(() -> Files.exists(evidenceFile));
    sender.kill();
    sender.start();
    others.forEach(ManagedProcess::resume);

    cluster.waitUntilReady();
    assertThat(waitForOutcome("quorum")).isEqualTo("fulfilled");
    waitUntil(() -> !Files.exists(evidenceFile));
  }

  @Test
  void commitsAReplyThatArrivedWhileEveryNodeWasStopping() {
    CompletableFuture<Integer> status = startKeylessCall("shutdown");
    cluster.getNodes().forEach(ManagedProcess::sendTerminate);
    waitUntil(() -> cluster.getNodes().stream().filter(ManagedProcess::isAlive).count() <= 1);

    status.complete(200);
    waitUntil(() -> cluster.getNodes().stream().noneMatch(ManagedProcess::isAlive));
    cluster.getNodes().forEach(ManagedProcess::start);

    cluster.waitUntilReady();
    assertThat(waitForOutcome("shutdown")).isEqualTo("fulfilled");
  }

  @Test
  void showsARefusalAndSucceedsOnceItIsCorrected() throws Exception {
    statusByProvider.put("refusing", _ -> 400);
    requestEffect("refused", "refusing");
    waitUntil(() -> getObligation("refused").path("waiting_reason").asText().equals("refused"));
    assertThat(LocalCommands.runCommand(cluster, "providers", "list")).contains("refused: 1");

    statusByProvider.put("refusing", _ -> 200);

    assertThat(waitForOutcome("refused")).isEqualTo("fulfilled");
  }

  @Test
  void showsARetryAfterAndEndsItOnResume() throws Exception {
    statusByProvider.put(
        "throttling",
        exchange -> {
          exchange.getResponseHeaders().set("Retry-After", "3600");
          return 429;
        });
    requestEffect("throttled", "throttling");
    waitUntil(
        () ->
            cluster.getClient().getProviderStatus("throttling").path("retry_after_ms").asLong()
                > 0);
    statusByProvider.put("throttling", _ -> 200);

    LocalCommands.runCommand(cluster, "providers", "resume", "throttling");

    assertThat(waitForOutcome("throttled")).isEqualTo("fulfilled");
  }

  @Test
  void repinsADoubtAfterItsSecretIsRotated() throws Exception {
    statusByProvider.put("rotating", _ -> 500);
    requestEffect("rotated", "rotating");
    waitUntil(() -> getObligation("rotated").path("in_doubt").asBoolean());
    statusByProvider.put(
        "rotating",
        exchange ->
            exchange.getRequestHeaders().getFirst("Authorization").endsWith("new-secret")
                ? 200
                : 401);
    LocalCommands.runCommand(
        cluster, "providers", "apply", writeConfiguration("new-secret").toString());
    waitUntil(
        () -> getObligation("rotated").path("waiting_reason").asText().equals("outdated_settings"));

    assertThat(LocalCommands.runCommand(cluster, "providers", "repin", "rotating"))
        .contains("rotated");

    assertThat(waitForOutcome("rotated")).isEqualTo("fulfilled");
  }

  private Path writeConfiguration(String secret) throws IOException {
    Path secretFile = Files.writeString(directory.resolve(secret), secret);
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    return Files.writeString(
        directory.resolve(secret + ".yaml"), PROVIDERS.formatted(url, secretFile));
  }

  /** Returns once the provider has the request, which it answers with the returned status. */
  private CompletableFuture<Integer> startKeylessCall(String stream) {
    var received = new CompletableFuture<Boolean>();
    var status = new CompletableFuture<Integer>();
    statusByProvider.put(
        "keyless",
        _ -> {
          received.complete(true);
          return status.join();
        });
    requestEffect(stream, "keyless");
    waitUntil(received::isDone);
    return status;
  }

  private void requestEffect(String stream, String provider) {
    String event =
        """
        {"id":"1","type":"effect.requested","data":{"effects":[{"provider":"%s","target":"t","payload":{}}]}}
        """
            .formatted(provider);
    cluster
        .getClient()
        .sendJson("POST", "/v1/streams/" + stream + "/events", event.getBytes(UTF_8));
  }

  private JsonNode getObligation(String stream) {
    return cluster
        .getClient()
        .getJson("/v1/streams/" + stream + "/obligations?state=all")
        .at("/obligations/0");
  }

  private String waitForOutcome(String stream) {
    waitUntil(() -> getObligation(stream).hasNonNull("outcome"));
    return getObligation(stream).path("outcome").asText();
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertThat(Waits.waitUntil(TIMEOUT, condition)).isTrue();
  }
}
