package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.chaos.DiskDamage;
import dev.surety.harness.chaos.DiskShim;
import dev.surety.harness.chaos.IdleConnections;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.LoadGenerator;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.Behavior;
import dev.surety.harness.provider.StandardMocks;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Nodes with a heap of 256 MiB and 1,024 descriptors outlive whatever would exhaust them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ResourceBoundsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final int NODE_COUNT = 3;
  private static final int DESCRIPTOR_LIMIT = 1024;
  private static final int IDLE_CONNECTION_COUNT = 1100;
  private static final String PROVIDER = StandardMocks.PAYMENTS;
  private static final StreamSet STREAMS = StreamSet.createUniform("project", 100);

  private final List<LoadRun> runs = new ArrayList<>();
  private LocalCluster cluster;
  private DiskShim disks;
  private LoadGenerator generator;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = createCluster(ClusterOptions.of(directory, PortRange.findFreeRange(), null));
    disks = new DiskShim(directory, cluster);
    cluster.start();
    setBehavior(Behavior.INSTANT);
    generator = new LoadGenerator(cluster.getClient(), 1, 32);
  }

  @AfterAll
  void stopCluster() {
    generator.close();
    cluster.close();
  }

  @Test
  @Order(1)
  void rebuildsOneReplicaAfterAReadError() throws IOException {
    appendEvents(100);
    Path data = cluster.getDataDirectory(0);
    waitUntil("a table file exists", () -> DiskDamage.findNewestTable(data).isPresent());

    disks.setUnreadable(0, DiskDamage.findNewestTable(data).orElseThrow());

    waitUntil(
        "the replica is discarded", () -> getStatus().at("/nodes/0/rebuild_count").asInt() > 0);
    cluster.waitUntilReady();
    appendEvents(100);
    waitUntilFulfilled();
    disks.clearFault(0);
  }

  @Test
  @Order(2)
  void refusesOnlyAppendsWhileTheDisksAreFull() throws IOException {
    setBehavior(Behavior.INSTANT.withOutage(Behavior.Outage.STATUS_503));
    appendEvents(100);
    for (int index = 0; index < NODE_COUNT; index++) {
      disks.takeFreeSpace(index);
    }
    waitUntil(
        "every disk is full",
        () -> getStatus().findValues("disk_full").stream().allMatch(JsonNode::asBoolean));
    ManagedProcess.killAll(cluster.getNodes());
    cluster.getNodes().forEach(ManagedProcess::start);
    cluster.waitUntilReady();

    assertThat(sendAppend()).startsWith("503").contains("The disk is full");
    setBehavior(Behavior.INSTANT);
    waitUntilFulfilled();
    String path = ClusterClient.getStreamPath(runs.getLast().getEvent(0).stream()) + "/events";
    assertThat(cluster.getClient().getJson(path).path("records")).isNotEmpty();

    // Even the released reserve is taken, in the middle of appends and of a flush.
    clearDiskFaults();
    LoadRun run = generator.startRun(RelayWorkload.createSampled(2, STREAMS, PROVIDER, 2), 40, 400);
    runs.add(run);
    waitUntil("appends resume", () -> run.getAcknowledgedCount() > 20);
    for (int index = 0; index < NODE_COUNT; index++) {
      disks.setFull(index);
    }
    Waits.sleep(Duration.ofSeconds(11));
    clearDiskFaults();
    // More than the write buffers hold, so that the databases must have resumed too.
    runs.add(generator.startBurst(RelayWorkload.createLarge(2, STREAMS, PROVIDER), 48));
    waitUntilFulfilled();
  }

  @Test
  @Order(3)
  void servesClientsBesideIdleConnections() throws IOException {
    try (var idle = new IdleConnections(cluster, 0, IDLE_CONNECTION_COUNT);
        var newClient = new LoadGenerator(cluster.getClient(), 1, 8)) {
      assertThat(idle.countConnected()).isEqualTo(2 * IDLE_CONNECTION_COUNT);
      runs.add(newClient.startBurst(RelayWorkload.createSampled(3, STREAMS, PROVIDER, 2), 100));
      assertThat(requestOnNewConnection(cluster)).contains("200");
      waitUntilFulfilled();
    }
  }

  @Test
  @Order(4)
  void servesClientsBesideUnfinishedTlsHandshakes(@TempDir Path directory) throws IOException {
    var options = new ClusterOptions(directory, PortRange.findFreeRange(), 1, 0, null, null, true);
    try (LocalCluster secured = createCluster(options)) {
      secured.start();
      try (var idle = new IdleConnections(secured, 0, IDLE_CONNECTION_COUNT)) {
        assertThat(idle.countConnected()).isEqualTo(2 * IDLE_CONNECTION_COUNT);
        assertThat(requestOnNewConnection(secured)).contains("200");
      }
      assertThat(secured.getNodes().getFirst().getLogFile())
          .content()
          .doesNotContain("Too many open files");
    }
  }

  @Test
  @Order(5)
  void fulfilsMoreLargePayloadsAndRepliesThanFitInTheHeap() throws IOException {
    setBehavior(Behavior.INSTANT.withReplyPadding(4_000_000));
    cluster.getClient().sendJson("POST", "/v1/providers/" + PROVIDER + "/pause", new byte[0]);
    LoadRun run = generator.startBurst(RelayWorkload.createLarge(4, STREAMS, PROVIDER), 240);
    runs.add(run);
    waitUntil(
        "every obligation is recorded",
        () ->
            cluster.getClient().getProviderStatus(PROVIDER).path("open_count").asInt()
                == run.getEventCount());
    cluster.getClient().sendJson("POST", "/v1/providers/" + PROVIDER + "/resume", new byte[0]);
    waitUntilFulfilled();
  }

  private static LocalCluster createCluster(ClusterOptions options) {
    var created = new LocalCluster(options);
    for (ManagedProcess node : created.getNodes()) {
      node.getSpec()
          .setEnvironment("SURETY_JAVA_OPTS", "-Xmx256m")
          .setDescriptorLimit(DESCRIPTOR_LIMIT);
    }
    return created;
  }

  private void appendEvents(int count) {
    LoadRun run =
        generator.startBurst(RelayWorkload.createSampled(runs.size(), STREAMS, PROVIDER, 2), count);
    runs.add(run);
    waitUntil("every append is acknowledged", () -> run.getAcknowledgedCount() == count);
  }

  /** Returns the status and the body of a refused append. */
  private String sendAppend() throws IOException {
    var connection =
        (HttpURLConnection)
            cluster
                .getNodeUrl(0)
                .resolve("/v1/streams/s/events")
                .toURL()
                .openConnection(Proxy.NO_PROXY);
    connection.setRequestProperty("Authorization", "Bearer " + cluster.getClient().getToken());
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setDoOutput(true);
    connection.getOutputStream().write("{\"id\":\"1\",\"type\":\"t\"}".getBytes(UTF_8));
    int status = connection.getResponseCode();
    try (InputStream body = connection.getErrorStream()) {
      return status + (body == null ? "" : " " + new String(body.readAllBytes(), UTF_8));
    }
  }

  /** Returns the status line of the first node's response. */
  private static String requestOnNewConnection(LocalCluster target) throws IOException {
    try (Socket socket = target.getClient().openSocket(target.getNodeUrl(0))) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      String request = "GET /v1/cluster HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n";
      socket
          .getOutputStream()
          .write(request.formatted(target.getClient().getToken()).getBytes(UTF_8));
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    }
  }

  private JsonNode getStatus() {
    return cluster.getClient().getJson("/v1/cluster");
  }

  private void setBehavior(Behavior behavior) throws IOException {
    cluster.getMocks().getProviders().updateBehavior(PROVIDER, _ -> behavior);
  }

  private void clearDiskFaults() throws IOException {
    for (int index = 0; index < NODE_COUNT; index++) {
      disks.clearFault(index);
    }
  }

  private void waitUntilFulfilled() {
    int eventCount = runs.stream().mapToInt(LoadRun::getEventCount).sum();
    waitUntil(
        eventCount + " obligations are fulfilled",
        () ->
            cluster.getClient().getProviderStatus(PROVIDER).path("fulfilled_count").asInt()
                == eventCount);
  }

  /** Fails at once if a node exits. */
  private void waitUntil(String description, BooleanSupplier condition) {
    boolean reached =
        Waits.waitUntil(
            TIMEOUT,
            () -> {
              assertThat(
                      cluster.getNodes().stream()
                          .filter(ManagedProcess::hasCrashed)
                          .map(ManagedProcess::describeExit))
                  .isEmpty();
              return condition.getAsBoolean();
            });
    if (!reached) {
      fail("Timed out waiting until %s%n%s", description, describeCluster());
    }
  }

  private String describeCluster() {
    List<String> lines = new ArrayList<>();
    for (LoadRun run : runs) {
      lines.add(
          "Run %s: %d of %d acknowledged, refusals %s, rejections %s"
              .formatted(
                  run.getName(),
                  run.getAcknowledgedCount(),
                  run.getEventCount(),
                  run.getRefusalCounts(),
                  run.getRejections()));
    }
    for (String path : List.of("/v1/cluster", "/v1/providers", "/v1/processors")) {
      try {
        lines.add(path + ": " + cluster.getClient().getJson(path));
      } catch (ClusterException e) {
        lines.add(path + ": " + e);
      }
    }
    cluster.getProcesses().forEach(process -> lines.add(process.describeLog()));
    return String.join("\n", lines);
  }
}
