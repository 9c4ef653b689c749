package dev.surety.cli.processors;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.MockProviderServer;
import dev.surety.harness.provider.MockProviders;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.sdk.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Real nodes and workers that run a {@link ScriptedProcessor}, and a mock provider. */
final class ProcessorCluster implements AutoCloseable {
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);

  final LocalCluster processes;
  private final Path directory;
  private final MockProviderServer providerServer;
  private final MockProviders providers;

  ProcessorCluster(Path directory, int nodeCount, Class<?> version) throws IOException {
    this.directory = directory;
    providerServer =
        MockProviderServer.start(
            new MockProviderServer.Options("127.0.0.1", 0, directory.resolve("provider.log"), 1, 1),
            StandardMocks::createAll);
    providers = new MockProviders(providerServer.getUrl());
    Path configFile =
        Files.writeString(directory.resolve("providers.yaml"), providers.getConfigurationYaml());
    processes =
        new LocalCluster(
            new ClusterOptions(
                directory.resolve("cluster"),
                PortRange.findFreeRange(),
                nodeCount,
                2,
                configFile,
                buildJar(version)));
    for (ManagedProcess worker : processes.getWorkers()) {
      worker
          .getSpec()
          .setOption("--event-timeout", "3s")
          .setEnvironment("SURETY_JAVA_OPTS", "-Xmx192m")
          .setEnvironment("SURETY_CACHE_DIR", "");
    }
  }

  /** Kills every worker, and starts them with {@code version}. */
  void deploy(Class<?> version) throws IOException {
    Path jar = buildJar(version);
    ManagedProcess.killAll(processes.getWorkers());
    for (ManagedProcess worker : processes.getWorkers()) {
      worker.getSpec().setOption("--processors", jar);
      worker.start();
    }
  }

  /** Starts a worker with {@code version} beside the others. */
  ManagedProcess startWorker(Class<?> version) throws IOException {
    ManagedProcess worker = processes.addWorker();
    worker
        .getSpec()
        .setOption("--processors", buildJar(version))
        .setEnvironment("SURETY_CACHE_DIR", "");
    worker.start();
    return worker;
  }

  /** Appends one batch. Each event has its index, after {@code idPrefix}, as its id. */
  void append(String stream, String idPrefix, List<String> types, Object data) {
    List<Object> events = new ArrayList<>();
    for (String type : types) {
      events.add(Map.of("id", idPrefix + events.size(), "type", type, "data", data));
    }
    postJson(stream, "/events", events);
  }

  void postJson(String stream, String suffix, Object body) {
    processes
        .getClient()
        .sendJson("POST", ClusterClient.getStreamPath(stream) + suffix, Json.encode("body", body));
  }

  /** A paused processor retries no parked event, which could overtake an operator's decision. */
  void setPaused(String processorId, boolean paused) {
    String path = "/v1/processors/" + processorId + (paused ? "/pause" : "/resume");
    processes.getClient().sendJson("POST", path, Json.encode("body", Map.of()));
  }

  JsonNode getJson(String stream, String suffix) {
    return processes.getClient().getJson(ClusterClient.getStreamPath(stream) + suffix);
  }

  JsonNode getFailure(String stream) {
    return getJson(stream, "").at("/processors/0/failure");
  }

  long getCount(String stream) {
    return getJson(stream, "/processors/scripted/state").at("/state/count").asLong();
  }

  /** Returns the event ids of the stream's effects, from the provider's own log. */
  List<String> getEffectEventIds(String stream) {
    List<String> eventIds = new ArrayList<>();
    try {
      providers.readLog(
          0,
          (ProviderLogEntry entry) -> {
            if (entry.isEffect() && entry.effect().stream().equals(stream)) {
              eventIds.add(entry.effect().eventId());
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return eventIds;
  }

  /** Waits until the stream is processed and settled, then requires exactly these effects. */
  void awaitEffects(String stream, List<String> expectedEventIds) {
    waitUntil(
        "the effects of " + stream,
        () ->
            getEffectEventIds(stream).size() >= expectedEventIds.size()
                && getJson(stream, "").path("open_obligation_count").asInt(-1) == 0);
    assertThat(getEffectEventIds(stream)).as(stream).isEqualTo(expectedEventIds);
  }

  /** Meanwhile restarts each worker that has exited, as a supervisor would. */
  void waitUntil(String description, BooleanSupplier condition) {
    boolean reached =
        Waits.waitUntil(
            WAIT_TIMEOUT,
            () -> {
              processes.getWorkers().stream()
                  .filter(ManagedProcess::hasCrashed)
                  .forEach(ManagedProcess::start);
              return condition.getAsBoolean();
            });
    assertThat(reached).as("waiting for %s", description).isTrue();
  }

  /** Runs the CLI in the cluster's directory, and requires its output to have these texts. */
  void runCommand(String arguments, boolean succeeds, String... expectedTexts) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
    command.addFirst(ProcessSpec.getHome().resolve("bin/surety").toString());
    command.add("--nodes=" + processes.getNodeUrl(0));
    command.add("--token-file=" + processes.getTokenFile());
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor(120, TimeUnit.SECONDS)).as(arguments).isTrue();
    } finally {
      process.destroyForcibly();
    }
    assertThat(Files.readString(output)).as(arguments).contains(expectedTexts);
    assertThat(process.exitValue() == 0).as(arguments).isEqualTo(succeeds);
  }

  @Override
  public void close() throws IOException {
    try (providerServer) {
      processes.close();
    }
  }

  private Path buildJar(Class<?> version) throws IOException {
    Path jar = directory.resolve(version.getSimpleName() + ".jar");
    try (var output = new ZipOutputStream(Files.newOutputStream(jar))) {
      List<Class<?>> types = new ArrayList<>(List.of(version.getSuperclass(), version));
      Stream.of(version.getSuperclass().getDeclaredClasses())
          .filter(Class::isRecord)
          .forEach(types::add);
      for (Class<?> type : types) {
        String name = type.getName().replace('.', '/') + ".class";
        output.putNextEntry(new ZipEntry(name));
        try (InputStream input = type.getResourceAsStream('/' + name)) {
          input.transferTo(output);
        }
      }
    }
    return jar;
  }
}
