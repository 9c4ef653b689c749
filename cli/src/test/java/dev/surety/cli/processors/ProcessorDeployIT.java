package dev.surety.cli.processors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deploys and restarts on three nodes, checked against the provider's own log. */
class ProcessorDeployIT {
  private static final Duration TIMER_DELAY =
      Duration.ofSeconds(ScriptedProcessor.TIMER_DELAY_SECONDS);
  private static final int MAX_SETUP_COUNT = 5;

  @TempDir Path directory;
  private ProcessorCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ProcessorCluster(directory, 3, ScriptedProcessor.Fixed.class);
    cluster.processes.start();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void timerWakesSilentStreamAfterEveryProcessWasKilled() {
    String stream = setTimerAndKillAll();
    assertThat(cluster.getEffectEventIds(stream)).containsExactly("warm-up0", "e0");
    // The timer falls due while no process runs.
    Waits.sleep(TIMER_DELAY);
    cluster.processes.getProcesses().forEach(ManagedProcess::start);

    assertTimerFiresOnce(stream);
  }

  private void assertTimerFiresOnce(String stream) {
    cluster.waitUntil("the timer", () -> cluster.getEffectEventIds(stream).size() > 2);
    cluster.awaitEffects(stream, List.of("warm-up0", "e0", "timer-of-e0"));
    assertThat(cluster.getCount(stream)).isEqualTo(3);
  }

  /** Returns a stream whose timer was not yet due at the kill. A stall repeats the setup. */
  private String setTimerAndKillAll() {
    for (int attempt = 0; attempt < MAX_SETUP_COUNT; attempt++) {
      String stream = "s" + attempt;
      cluster.append(stream, "warm-up", List.of("ok"), "");
      cluster.awaitEffects(stream, List.of("warm-up0"));
      long startNs = System.nanoTime();
      cluster.append(stream, "e", List.of("set-timer"), "");
      cluster.waitUntil(
          "the outcome of e0",
          () ->
              cluster.getEffectEventIds(stream).size() >= 2
                  && cluster.getJson(stream, "").path("open_obligation_count").asInt(-1) == 0);
      ManagedProcess.killAll(cluster.processes.getProcesses());
      if (System.nanoTime() - startNs < TIMER_DELAY.toNanos()) {
        return stream;
      }
      cluster.processes.getProcesses().forEach(ManagedProcess::start);
      cluster.processes.waitUntilReady();
      assertTimerFiresOnce(stream);
    }
    throw new AssertionError(
        "each of %d setups took over %s".formatted(MAX_SETUP_COUNT, TIMER_DELAY));
  }

  @Test
  void stateRebuildRecordsNoObligation() throws IOException {
    List<String> eventIds =
        new ArrayList<>(IntStream.range(0, 1000).mapToObj(i -> "e" + i).toList());
    cluster.append("s", "e", Collections.nCopies(1000, "ok"), "");
    cluster.awaitEffects("s", eventIds);
    long recordCount = cluster.getJson("s", "").path("next_offset").asLong();

    cluster.deploy(ScriptedProcessor.Rebuilt.class);
    cluster.waitUntil("the rebuild", () -> cluster.getCount("s") == 10_000);

    assertThat(cluster.getJson("s", "").path("next_offset").asLong()).isEqualTo(recordCount);
    cluster.append("s", "new", List.of("ok"), "");
    eventIds.add("new0");
    cluster.awaitEffects("s", eventIds);
    assertThat(cluster.getCount("s")).isEqualTo(10_010);
  }

  @Test
  void rollingRestartUnderTrafficLosesAndRepeatsNothing() {
    CompletableFuture<Void> restarts =
        CompletableFuture.runAsync(
            () -> {
              for (ManagedProcess worker : cluster.processes.getWorkers()) {
                assertThat(worker.terminate(Duration.ofMinutes(1))).isTrue();
                worker.start();
                cluster.processes.waitUntilReady();
              }
            });
    List<String> eventIds = new ArrayList<>();
    while (!restarts.isDone()) {
      String idPrefix = "batch-" + eventIds.size() + "-";
      IntStream.range(0, 8).forEach(i -> cluster.append("s" + i, idPrefix, List.of("ok"), ""));
      eventIds.add(idPrefix + 0);
    }
    restarts.join();

    assertThat(eventIds).isNotEmpty();
    IntStream.range(0, 8).forEach(i -> cluster.awaitEffects("s" + i, eventIds));
  }
}
