package dev.surety.cli.processors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import dev.surety.sdk.StartPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Deploys and rollbacks that change event types and state versions, with real processes. */
class DeclarationChangeIT {
  private static final String USAGE = "usage.recorded";
  private static final String DISCOUNT = "discount";
  private static final List<String> BOTH_USAGE_TYPES = List.of("usage.estimated", USAGE);

  @TempDir Path directory;
  @AutoClose private ProcessorCluster cluster;

  @Test
  void codeGetsTheTypesThatItDeclares() throws IOException {
    startCluster(3, UsageProcessor.Earliest1.class);
    deployAndWait(UsageProcessor.Renamed2.class);
    // The status lists killed workers for a moment, so readiness does not show the registration.
    assertThat(Waits.waitUntil(Duration.ofMinutes(3), () -> getRegisteredVersion() == 2)).isTrue();
    cluster.deploy(UsageProcessor.Earliest1.class);
    cluster.append("rollback", "e", BOTH_USAGE_TYPES, "");
    skipFirstEvent("rollback");
    cluster.awaitEffects("rollback", List.of("e1:100"));
    assertThat(cluster.processes.getWorkers())
        .anyMatch(
            worker -> contentOf(worker.getLogFile().toFile()).contains("version 2 is registered"));

    ManagedProcess canary = cluster.startWorker(UsageProcessor.Widened2.class);
    cluster.processes.waitUntilReady();
    cluster.append("overlap", "e", BOTH_USAGE_TYPES, "");
    cluster.awaitEffects("overlap", List.of("e0:100", "e1:100"));

    canary.kill();
    cluster.processes.waitUntilReady();
    cluster.append("aborted", "e", BOTH_USAGE_TYPES, "");
    skipFirstEvent("aborted");
    cluster.awaitEffects("aborted", List.of("e1:100"));

    ManagedProcess conflicting = cluster.startWorker(UsageProcessor.Conflicting1.class);
    assertThat(conflicting.waitForExit(Duration.ofMinutes(3))).isTrue();
    assertThat(conflicting.getLogFile()).content().contains("raise its version");
  }

  @ParameterizedTest
  @EnumSource
  void stateFollowsTheStateVersionUpAndDown(StartPosition start) throws IOException {
    boolean latest = start == StartPosition.LATEST;
    Class<?> firstVersion = latest ? UsageProcessor.Latest1.class : UsageProcessor.Earliest1.class;
    startCluster(1, firstVersion);
    cluster.append("a", "e", List.of(USAGE, DISCOUNT), "");
    cluster.append("b", "e", List.of(DISCOUNT, USAGE), "");
    cluster.append("c", "e", List.of(DISCOUNT), "");
    cluster.awaitEffects("a", List.of("e0:100"));
    cluster.awaitEffects("b", List.of("e1:100"));

    cluster.deploy(latest ? UsageProcessor.Latest2.class : UsageProcessor.Earliest2.class);
    List.of("a", "b", "c").forEach(stream -> cluster.append(stream, "up", List.of(USAGE), ""));
    cluster.awaitEffects("a", List.of("e0:100", "up0:50"));
    cluster.awaitEffects("b", List.of("e1:100", "up0:50"));
    cluster.awaitEffects("c", List.of("up0:50"));

    deployAndWait(firstVersion);
    List.of("a", "b", "c").forEach(stream -> cluster.append(stream, "down", List.of(USAGE), ""));
    List.of("a", "b", "c").forEach(this::discardHigherState);
    cluster.awaitEffects("a", List.of("e0:100", "up0:50", "down0:100"));
    cluster.awaitEffects("b", List.of("e1:100", "up0:50", "down0:100"));
    cluster.awaitEffects("c", List.of("up0:50", "down0:100"));
  }

  /** The stream waits at that event, because only the rolled-back version declares it. */
  private void skipFirstEvent(String stream) {
    cluster.waitUntil(stream, () -> cluster.getFailure(stream).path("parked").asBoolean());
    String id = cluster.getJson(stream, "").at("/processors/0/id").asText();
    cluster.postJson(stream, "/processors/" + id + "/skip", Map.of("event_offset", 0));
  }

  /** A state of a higher state version is rebuilt only after an operator's retry. */
  private void discardHigherState(String stream) {
    cluster.waitUntil(stream, () -> cluster.getFailure(stream).path("parked").asBoolean());
    JsonNode failure = cluster.getFailure(stream);
    assertThat(failure.path("reason").asText()).isEqualTo("higher_state_version");
    cluster.postJson(
        stream,
        "/processors/billing/retry",
        Map.of(
            "event_offset",
            failure.path("event_offset"),
            "failure_id",
            failure.path("failure_id")));
  }

  private int getRegisteredVersion() {
    return cluster.processes.getClient().getJson("/v1/cluster").at("/processors/0/version").asInt();
  }

  private void startCluster(int nodeCount, Class<?> version) throws IOException {
    cluster = new ProcessorCluster(directory, nodeCount, version);
    cluster.processes.start();
  }

  private void deployAndWait(Class<?> version) throws IOException {
    cluster.deploy(version);
    cluster.processes.waitUntilReady();
  }
}
