package dev.surety.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.cluster.Readiness;
import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses {@code surety cluster up} and its cluster.json as a script would. */
class ClusterUpIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String EVENTS_PATH = "/v1/streams/orders/events";

  @TempDir Path directory;
  private final PortRange ports = PortRange.findFreeRange();
  private final List<ManagedProcess> launchers = new ArrayList<>();

  @AfterEach
  void stopLaunchers() {
    launchers.forEach(launcher -> launcher.terminate(TIMEOUT));
  }

  @Test
  void keepsEventsThroughAnEmptiedNodeAndARestart() throws IOException {
    ManagedProcess launcher = startLauncher();
    JsonNode manifest = waitForManifest(launcher);
    List<URI> nodeUrls =
        manifest.path("nodes").findValuesAsText("url").stream().map(URI::create).toList();
    var client = new ClusterClient(nodeUrls, manifest.path("token").asText());
    assertThat(appendEvent(client, "first")).isZero();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(getManifestFile())))
        .isEqualTo("rw-------");
    assertThat(waitForFailure(startLauncher())).contains("Another cluster is running");

    JsonNode node = manifest.at("/nodes/0");
    ProcessHandle oldProcess = ProcessHandle.of(node.path("pid").asLong()).orElseThrow();
    oldProcess.destroyForcibly();
    oldProcess.onExit().join();
    Directories.deleteRecursively(Path.of(node.path("data_directory").asText()));
    Process newProcess =
        new ProcessBuilder(node.path("command").valueStream().map(JsonNode::asText).toList())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("new-node.log").toFile())
            .start();
    try {
      assertThat(
              Waits.waitUntil(TIMEOUT, () -> Readiness.findProblem(client, nodeUrls, 2).isEmpty()))
          .isTrue();
      assertThat(appendEvent(client, "second")).isEqualTo(1);
    } finally {
      newProcess.destroyForcibly().onExit().join();
    }

    assertThat(launcher.terminate(TIMEOUT)).isTrue();
    assertThat(manifest.findValues("pid"))
        .hasSize(6)
        .allMatch(pid -> ProcessHandle.of(pid.asLong()).isEmpty());
    assertThat(getManifestFile()).doesNotExist();
    waitForManifest(startLauncher());
    assertThat(client.getJson(EVENTS_PATH).findValuesAsText("id"))
        .containsExactly("first", "second");
  }

  @Test
  void restoresFromItsDefaultArchiveOnAnotherNumberOfNodes() throws IOException {
    ManagedProcess launcher = startLauncher("--nodes=1", "--workers=0");
    ClusterClient client = connectToFirstNode(launcher);
    String archiveUrl = client.getJson("/v1/archive").path("url").asText();
    appendEvent(client, "first");
    assertThat(Waits.waitUntil(TIMEOUT, () -> hasArchivedText(Path.of(archiveUrl), "order.placed")))
        .isTrue();
    assertThat(launcher.terminate(TIMEOUT)).isTrue();
    Directories.deleteRecursively(getManifestFile().resolveSibling("node-1"));

    assertThat(waitForFailure(startLauncher())).contains("Add --restore-from " + archiveUrl);
    waitForManifest(startLauncher("--nodes=2", "--workers=0", "--restore-from", archiveUrl));

    assertThat(client.getJson(EVENTS_PATH).findValuesAsText("id")).containsExactly("first");
  }

  @Test
  void archivesNoSecret() throws IOException {
    String secret = "provider-secret-7f3a9c51e2b84d06";
    Path secretFile = Files.writeString(directory.resolve("secret"), secret);
    var authorization = new AtomicReference<>("");
    HttpServer provider =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral(PortRange.HOST), ports.getSparePort(0)), 0);
    provider.createContext(
        "/",
        exchange -> {
          authorization.set(exchange.getRequestHeaders().getFirst("Authorization"));
          exchange.close();
        });
    String configuration =
        """
        providers:
          payments:
            connector: http
            url: http://127.0.0.1:%d/effects
            success: protocol
            token: file:%s
            contract: {key_retention: 1h}
        """
            .formatted(ports.getSparePort(0), secretFile);
    Path configFile = Files.writeString(directory.resolve("providers.yaml"), configuration);
    provider.start();
    try {
      ClusterClient client =
          connectToFirstNode(startLauncher("--nodes=1", "--workers=1", "--config=" + configFile));
      String event =
          """
          {"id":"1","type":"charge.requested","data":{"target":"a","amount_cents":1,"currency":"usd"}}
          """;
      client.sendJson("POST", EVENTS_PATH, event.getBytes(UTF_8));

      // The send follows the upload of its reservation, which identifies the secret.
      assertThat(Waits.waitUntil(TIMEOUT, () -> authorization.get().contains(secret))).isTrue();
      Path archiveDirectory = Path.of(client.getJson("/v1/archive").path("url").asText());
      assertThat(hasArchivedText(archiveDirectory, secretFile.toString())).isTrue();
      assertThat(hasArchivedText(archiveDirectory, secret)).isFalse();
      assertThat(hasArchivedText(archiveDirectory, client.getToken())).isFalse();
    } finally {
      provider.stop(0);
    }
  }

  @Test
  void namesAPortThatIsInUse() throws IOException {
    try (var socket =
        new ServerSocket(ports.getPeerPort(1), 1, InetAddress.ofLiteral(PortRange.HOST))) {
      assertThat(waitForFailure(startLauncher()))
          .contains("Port " + socket.getLocalPort() + " is in use");
    }
  }

  @Test
  void showsWhyANodeFailedToStart() throws IOException {
    Path configFile = Files.writeString(directory.resolve("providers.yaml"), "provdiers: {}\n");

    assertThat(waitForFailure(startLauncher("--config", configFile.toString())))
        .contains("node-", "provdiers");
    assertThat(getManifestFile()).doesNotExist();
  }

  @Test
  void passesConnectorsToTheNodes() {
    assertThat(waitForFailure(startLauncher("--connectors", "missing.jar")))
        .contains("cannot read connector jar", "missing.jar");
  }

  @Test
  void operatorCommandsTrustTheAuthorityOfATlsCluster() throws IOException {
    waitForManifest(startLauncher("--tls", "--nodes=1", "--workers=1"));
    var status = new ProcessSpec("cluster").addArguments(List.of("status"));
    status.setOption("--cluster", getManifestFile().getParent());

    assertThat(Commands.run(status.buildCommand().toArray(String[]::new)))
        .contains("https://127.0.0.1:" + ports.basePort());
  }

  @Test
  void reportsNoCrashAfterASignalToItsProcessGroup() throws IOException {
    ManagedProcess launcher = startLauncher();
    waitForManifest(launcher);
    ProcessHandle parent = ProcessHandle.of(launcher.getPid()).orElseThrow();
    List<ProcessHandle> children = parent.children().toList();
    parent.destroy();
    children.forEach(ProcessHandle::destroy);

    assertThat(Waits.waitUntil(TIMEOUT, () -> !launcher.isAlive())).isTrue();
    assertThat(Files.readString(launcher.getLogFile())).doesNotContain("exited with status");
  }

  private ManagedProcess startLauncher(String... arguments) {
    var spec =
        new ProcessSpec("cluster").addArguments(List.of("up")).addArguments(List.of(arguments));
    spec.setOption("--data", getManifestFile().getParent()).setOption("--port", ports.basePort());
    var launcher =
        new ManagedProcess("launcher", spec, directory.resolve(launchers.size() + ".log"));
    launchers.add(launcher);
    launcher.start();
    return launcher;
  }

  private Path getManifestFile() {
    return directory.resolve("my cluster/cluster.json");
  }

  private JsonNode waitForManifest(ManagedProcess launcher) throws IOException {
    Waits.waitUntil(TIMEOUT, () -> Files.exists(getManifestFile()) || !launcher.isAlive());
    assertThat(getManifestFile()).as(Files.readString(launcher.getLogFile())).exists();
    return new ObjectMapper().readTree(getManifestFile().toFile());
  }

  private ClusterClient connectToFirstNode(ManagedProcess launcher) throws IOException {
    JsonNode manifest = waitForManifest(launcher);
    return new ClusterClient(
        List.of(URI.create(manifest.at("/nodes/0/url").asText())), manifest.path("token").asText());
  }

  private static String waitForFailure(ManagedProcess launcher) {
    assertThat(launcher.waitForExit(TIMEOUT)).isTrue();
    assertThat(launcher.describeExit()).startsWith("launcher exited with status 1.");
    return launcher.describeExit();
  }

  private static boolean hasArchivedText(Path archiveDirectory, String text) {
    try (Stream<Path> paths = Files.walk(archiveDirectory.resolve("000001"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long appendEvent(ClusterClient client, String id) {
    String event = "{\"id\":\"" + id + "\",\"type\":\"order.placed\",\"data\":{}}";
    return client
        .sendJson("POST", EVENTS_PATH, event.getBytes(UTF_8))
        .requiredAt("/offsets/0")
        .asLong();
  }
}
