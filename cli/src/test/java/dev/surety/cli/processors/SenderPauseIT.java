package dev.surety.cli.processors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.ManagedProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node gets SIGSTOP between its lease check and its write, until another node has resent. */
@EnabledOnOs(OS.LINUX)
class SenderPauseIT {
  private static final String CONFIGURATION =
      "providers: {instant: {connector: http, success: {statuses: [200, 201, 204]}, url: 'http://127.0.0.1:%d/effects', %s}}";

  @TempDir Path directory;
  private final List<Long> effectTimesNs = new CopyOnWriteArrayList<>();
  private volatile Duration keyRetention = Duration.ZERO;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0 | call_timeout: 3s, max_sender_pause: 3s, contract: {lookup_lag: 0s, lookup_retention: 30d, request_lifetime: 2s}",
        "16 | contract: {key_retention: 16s}"
      })
  void causesNoDuplicate(int keyRetentionSeconds, String settings) throws Exception {
    assumeTrue(new ProcessBuilder("sh", "-c", "command -v gcc").start().waitFor() == 0, "No gcc");
    keyRetention = Duration.ofSeconds(keyRetentionSeconds);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer provider = HttpServer.create(address, 0, "/effects", this::answerRequest);
    provider.start();
    try (var cluster = new ProcessorCluster(directory, 3, ScriptedProcessor.Fixed.class)) {
      Files.writeString(
          directory.resolve("providers.yaml"),
          CONFIGURATION.formatted(provider.getAddress().getPort(), settings));
      ManagedProcess sender = stopSender(cluster);
      cluster.waitUntil(
          "another node's effect, and the end of its key's retention",
          () -> !effectTimesNs.isEmpty() && !isKeyRetained());

      sender.resume();
      cluster.waitUntil(
          "the exit or the write", () -> !sender.isAlive() || effectTimesNs.size() > 1);
      assertThat(effectTimesNs).hasSize(1);

      sender.start();
      cluster.processes.waitUntilReady();
      cluster.waitUntil(
          "the outcome", () -> cluster.getJson("s", "").path("open_obligation_count").asInt() == 0);
      assertThat(cluster.getJson("s", "/events?from=0").toString()).contains("\"fulfilled\"");
      assertThat(effectTimesNs).hasSize(1);
    } finally {
      provider.stop(0);
    }
  }

  private ManagedProcess stopSender(ProcessorCluster cluster) throws Exception {
    String source = Path.of(getClass().getResource("stop_before_send.c").toURI()).toString();
    String library = directory.resolve("stop_before_send.so").toString();
    Path pidFile = directory.resolve("stopped.pid");
    Commands.run("gcc", "-shared", "-fPIC", "-o", library, source);
    for (ManagedProcess node : cluster.processes.getNodes()) {
      node.getSpec()
          .setEnvironment("LD_PRELOAD", library)
          .setEnvironment("STOPPED_PID_FILE", pidFile.toString());
    }
    cluster.processes.start();
    // Without workers, no node can stop before it has answered the append.
    ManagedProcess.killAll(cluster.processes.getWorkers());
    cluster.append("s", "e", List.of("order"), 0);
    cluster.processes.getWorkers().getFirst().start();
    cluster.waitUntil("a node to stop", () -> pidFile.toFile().length() > 0);
    long pid = Long.parseLong(Files.readString(pidFile));
    return cluster.processes.getNodes().stream()
        .filter(node -> node.getPid() == pid)
        .findAny()
        .orElseThrow();
  }

  private boolean isKeyRetained() {
    return !effectTimesNs.isEmpty()
        && System.nanoTime() - effectTimesNs.getLast() < keyRetention.toNanos();
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (exchange.getRequestMethod().equals("POST") && !isKeyRetained()) {
        effectTimesNs.add(System.nanoTime());
      }
      String state = effectTimesNs.isEmpty() ? "absent" : "applied";
      byte[] body =
          "{\"state\":\"%s\",\"now_ms\":%d}"
              .formatted(state, System.currentTimeMillis())
              .getBytes(UTF_8);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
