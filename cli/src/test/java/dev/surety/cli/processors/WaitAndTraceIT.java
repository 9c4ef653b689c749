package dev.surety.cli.processors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.client.NewEvent;
import dev.surety.client.ObligationStatus;
import dev.surety.client.SuretyClient;
import dev.surety.client.WaitCondition;
import dev.surety.client.WaitResult;
import dev.surety.harness.cluster.ManagedProcess;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(400)
class WaitAndTraceIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final NewEvent ORDER = NewEvent.of("order-1", "order", Map.of());

  @Test
  void oneTraceReachesTheLastProviderAndWaitsSurviveTheirLeader(@TempDir Path directory)
      throws Exception {
    try (var collector = new MockCollector();
        var cluster = new ProcessorCluster(directory, 3, CheckoutProcessor.First.class)) {
      listProcesses(cluster)
          .forEach(process -> process.getSpec().setOption("--otlp-endpoint", collector.getUrl()));
      cluster.processes.start();
      try (SuretyClient client = createClient(cluster)) {
        // A change of leader can lose a span, so the order is repeated in a new trace.
        String expectedPath =
            "00000000000000ff/append/process checkout/process checkout/obligation instant/process checkout/timer checkout"
                + "/process checkout/obligation surety.streams/process checkout";
        List<String> traceIds = new ArrayList<>();
        cluster.waitUntil(
            "a whole trace",
            () -> {
              String traceId = "%032x".formatted(traceIds.size() + 1);
              traceIds.add(traceId);
              client.appendAndWait(
                  traceId,
                  ORDER.withAttribute("traceparent", "00-" + traceId + "-00000000000000ff-01"),
                  WaitCondition.SETTLED,
                  TIMEOUT);
              return traceIds.stream()
                  .anyMatch(
                      id ->
                          collector
                              .listPaths(id)
                              .containsAll(
                                  List.of(
                                      expectedPath + "/execute checkout",
                                      expectedPath + "/obligation instant/send instant")));
            });

        cluster.setPaused("checkout", true);
        List<CompletableFuture<WaitResult>> waits =
            IntStream.range(0, 60)
                .mapToObj(
                    index ->
                        CompletableFuture.supplyAsync(
                            () ->
                                client.appendAndWait(
                                    "s" + index, ORDER, WaitCondition.SETTLED, TIMEOUT),
                            Thread::startVirtualThread))
                .toList();
        cluster.waitUntil(
            "every order is stored", () -> client.listStreams("s").count() == waits.size());
        assertThat(waits).noneMatch(CompletableFuture::isDone);
        cluster.processes.getNodes().getLast().kill();
        cluster.processes.getNodes().getLast().start();
        client.getAdmin().setProcessorPaused("checkout", false);

        assertThat(waits)
            .extracting(CompletableFuture::join)
            .allSatisfy(
                result -> {
                  assertThat(result.status()).as("%s", result).isEqualTo("settled");
                  assertThat(result.offsets()).containsExactly(0L);
                  assertThat(result.outcomes())
                      .extracting(ObligationStatus::target)
                      .containsExactly("reserved");
                });
      }
    }
  }

  @Test
  void commandsWorkWithoutOpenTelemetryAndBesideASilentCollector(@TempDir Path directory)
      throws Exception {
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var cluster = new ProcessorCluster(directory, 1, CheckoutProcessor.First.class)) {
      for (ManagedProcess process : listProcesses(cluster)) {
        process
            .getSpec()
            .setEnvironment(
                "SURETY_JAVA_OPTS",
                "-Xlog:class+load:file=" + directory.resolve(process.getName() + ".classes"));
      }
      cluster.processes.start();
      Files.writeString(
          directory.resolve("order.json"),
          ORDER
              .withAttribute("traceparent", "00-" + "1".repeat(32) + "-00000000000000ff-01")
              .toString());
      Files.writeString(
          directory.resolve("new.json"), NewEvent.of("1", "subscribed", Map.of()).toString());
      Files.writeString(
          directory.resolve("old.json"),
          NewEvent.of("1", "subscribed", Map.of())
              .withAttribute("time", "2020-01-01T00:00:00Z")
              .toString());

      cluster.runCommand(
          "append a order.json --wait settled --wait-timeout 60s",
          true,
          "at offset 0",
          "fulfilled");
      cluster.runCommand(
          "processors state a checkout --key last_id --min-offset 0",
          true,
          "{\"last_id\":\"order-1\"}");
      cluster.runCommand(
          "import kept new.json --keep-timers --wait-timeout 60s --json",
          true,
          "\"discarded_timer_count\":0");
      cluster.runCommand(
          "import lost new.json --wait-timeout 60s", true, "without --keep-timers: 1.");
      cluster.runCommand(
          "import late old.json --keep-timers --wait-timeout 60s", true, "already due: 1.");
      cluster.runCommand("timers restore --all", true, "overdue", "Applied: 1. Refused: 1");
      cluster.runCommand("timers list --timer-name inv*", true, "kept", "lost", "pending");
      cluster.runCommand("timers list --stream late --discarded", true, "2020-01-31T00:00:00Z");
      for (ManagedProcess process : listProcesses(cluster)) {
        assertThat(Files.readString(directory.resolve(process.getName() + ".classes")))
            .contains("dev.surety")
            .doesNotContain("io.opentelemetry");
      }

      for (ManagedProcess process : listProcesses(cluster)) {
        process.getSpec().setOption("--otlp-endpoint", "http://127.0.0.1:" + silent.getLocalPort());
        process.restart();
      }
      cluster.processes.waitUntilReady();
      cluster.runCommand(
          "append b order.json --wait settled --wait-timeout 60s", true, "fulfilled");
      cluster.setPaused("checkout", true);
      cluster.runCommand(
          "append c order.json --wait processed --wait-timeout 0s",
          false,
          "are stored",
          "[checkout]");
    }
  }

  private static List<ManagedProcess> listProcesses(ProcessorCluster cluster) {
    return Stream.concat(
            cluster.processes.getNodes().stream(), cluster.processes.getWorkers().stream())
        .toList();
  }

  /** Uses only the first node, which forwards most waits. */
  private static SuretyClient createClient(ProcessorCluster cluster) {
    return SuretyClient.builder(cluster.processes.getNodeUrl(0).toString())
        .tokenFile(cluster.processes.getTokenFile())
        .discoverLeaders(false)
        .build();
  }
}
