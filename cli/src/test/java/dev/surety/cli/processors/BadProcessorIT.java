package dev.surety.cli.processors;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bad event parks its own stream and no other, visibly, and nothing is skipped unasked. */
class BadProcessorIT {
  private static final List<String> ALL_EVENT_IDS = List.of("e0", "e1", "e2");

  @TempDir Path directory;
  private ProcessorCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ProcessorCluster(directory, 1, ScriptedProcessor.Faulty.class);
    cluster.processes.start();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "throw, malformed event",
    "hang, timed out",
    "exhaust-heap, OutOfMemoryError",
    "leak-heap, The worker exited",
    "halt, The worker exited",
    "exit, The worker exited"
  })
  void parksOnlyTheStreamOfTheBadEventUntilANewVersion(String fault, String expectedError)
      throws IOException {
    cluster.append("bad", "e", List.of("ok", fault, "ok"), "");
    List<String> healthyStreams = new ArrayList<>();
    cluster.waitUntil(
        "the stream to be parked",
        () -> {
          String stream = "healthy-" + healthyStreams.size();
          healthyStreams.add(stream);
          cluster.append(stream, "e", List.of("ok", "ok", "ok"), "");
          return cluster.getFailure("bad").path("parked").asBoolean();
        });

    JsonNode failure = cluster.getFailure("bad");
    assertThat(failure.path("event_offset").asLong()).isEqualTo(1);
    assertThat(failure.path("error").asText()).contains(expectedError);
    if (fault.equals("exhaust-heap")) { // It first has to do that beside no other event.
      cluster.waitUntil(
          "the retries to end", () -> !cluster.getFailure("bad").path("auto_retry").asBoolean());
    } else if (!fault.equals("hang")) { // That depends on which workers have a hung call.
      assertThat(failure.path("auto_retry").asBoolean()).isEqualTo(fault.equals("throw"));
    }
    assertThat(cluster.getJson("bad", "/events").findValuesAsText("type"))
        .containsOnlyOnce("surety.processor.parked");
    healthyStreams.forEach(stream -> cluster.awaitEffects(stream, ALL_EVENT_IDS));
    cluster.awaitEffects("bad", List.of("e0"));

    cluster.deploy(ScriptedProcessor.Fixed.class);

    cluster.awaitEffects("bad", ALL_EVENT_IDS);
    assertThat(cluster.getCount("bad")).isEqualTo(3);
  }

  @Test
  void operatorRetriesOneEventAndSkipsAnother() throws IOException {
    Path file = directory.resolve("required");
    cluster.append("retried", "e", List.of("ok", "require-file", "ok"), file.toString());
    cluster.append("skipped", "e", List.of("ok", "throw", "ok"), "");
    for (String stream : List.of("retried", "skipped")) {
      cluster.waitUntil(stream, () -> cluster.getFailure(stream).path("parked").asBoolean());
    }

    cluster.setPaused("scripted", true);
    Files.createFile(file);
    cluster.postJson("retried", "/processors/scripted/retry", Map.of("event_offset", 1));
    assertThat(cluster.getFailure("retried").isObject()).isFalse();
    cluster.setPaused("scripted", false);
    cluster.postJson("skipped", "/processors/scripted/skip", Map.of("event_offset", 1));

    cluster.awaitEffects("retried", ALL_EVENT_IDS);
    cluster.awaitEffects("skipped", List.of("e0", "e2"));
    assertThat(cluster.getCount("skipped")).isEqualTo(2);
    assertThat(cluster.getJson("skipped", "/events").findValuesAsText("action"))
        .containsExactly("skip");
  }

  @Test
  void parkedStreamsContinueWithoutAnOperatorOnceTheirFailureHasPassed() throws IOException {
    Path file = directory.resolve("required");
    List<String> streams = IntStream.range(0, 20).mapToObj(index -> "s" + index).toList();
    for (String stream : streams) {
      cluster.append(stream, "e", List.of("ok", "require-file", "ok"), file.toString());
    }
    for (String stream : streams) {
      cluster.waitUntil(stream, () -> cluster.getFailure(stream).path("parked").asBoolean());
      assertThat(cluster.getFailure(stream).path("auto_retry").asBoolean()).isTrue();
    }

    Files.createFile(file);

    streams.forEach(stream -> cluster.awaitEffects(stream, ALL_EVENT_IDS));
  }

  @Test
  void absentWorkersDelayEventsButSkipNone() {
    // The events go to workers that are connected but silent, and then there is no worker at all.
    cluster.processes.getWorkers().forEach(ManagedProcess::pause);
    cluster.append("waiting", "e", List.of("ok", "ok", "ok"), "");

    boolean failed =
        Waits.waitUntil(Duration.ofSeconds(30), () -> cluster.getFailure("waiting").isObject());
    assertThat(failed).isFalse();
    assertThat(cluster.getEffectEventIds("waiting")).isEmpty();
    cluster.processes.getWorkers().forEach(ManagedProcess::resume);

    cluster.awaitEffects("waiting", ALL_EVENT_IDS);
    assertThat(cluster.getCount("waiting")).isEqualTo(3);
  }
}
