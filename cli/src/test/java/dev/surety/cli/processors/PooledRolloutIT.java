package dev.surety.cli.processors;

import static dev.surety.cli.processors.PoolProcessor.ORGANIZATION;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ManagedProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends events between streams while the CLI rolls a version out, and a node is killed. */
@Timeout(900)
class PooledRolloutIT {
  private static final int PROJECT_COUNT = 20;

  /** Those that each project has, in order. */
  private final List<String> eventIds = new ArrayList<>();

  @TempDir Path directory;
  @AutoClose private ProcessorCluster cluster;

  @Test
  void eachEventArrivesOnceAndInOrderAndTheFiguresAreTrue() throws Exception {
    cluster = new ProcessorCluster(directory, 3, PoolProcessor.First.class);
    cluster.processes.start();
    cluster.processes.enableArchive(directory.resolve("archive").toString(), Duration.ofHours(1));
    appendEvents("before", "usage");
    awaitEffects();

    cluster.runCommand("processors rollout pool --version 2 --percent 50", true, "has 50%");
    cluster.startWorker(PoolProcessor.Second.class);
    appendUntilCanaryRuns();
    appendEvents("killed", "usage");
    ManagedProcess node = cluster.processes.getNodes().get(2);
    node.kill();
    appendEvents("down", "usage");
    node.start();
    awaitEffects();
    cluster.processes.waitUntilReady();
    expectTrueFigures();

    cluster.waitUntil(
        "a lost delivery",
        () -> {
          appendEvents("crash" + eventIds.size(), "crash");
          awaitEffects();
          return getFigure(1, "lost_delivery_count") > 0;
        });
    cluster.runCommand("processors rollout pool", true, "LOST DELIVERIES");

    cluster.runCommand("processors abort pool", true, "Aborted");
    cluster.runCommand("processors abort pool", true, "Aborted");
    cluster.runCommand("processors rollout pool", true, "No rollout", "Version 2 was aborted");
    appendEvents("aborted", "crash");
    assertThat(awaitEffects()).noneMatch(id -> id.endsWith("/aborted0/2"));

    cluster.runCommand("processors rollout pool --version 2 --percent 0", true, "has 0%");
    cluster.runCommand("processors promote pool", true, "Promoted");
    cluster.waitUntil("the registration", () -> getProcessor().path("version").asInt() == 2);
    cluster.runCommand("processors abort pool", false, "is already promoted");
    cluster.waitUntil(
        "every stream on version 2",
        () -> {
          appendEvents("promoted" + eventIds.size(), "usage");
          String suffix = "/" + eventIds.getLast() + "/2";
          return awaitEffects().stream().filter(id -> id.endsWith(suffix)).count() == PROJECT_COUNT;
        });
  }

  private void appendUntilCanaryRuns() {
    cluster.waitUntil(
        "an event on the canary",
        () -> {
          appendEvents("early" + eventIds.size(), "usage");
          return awaitEffects().stream().anyMatch(id -> id.endsWith("/2"));
        });
  }

  private void appendEvents(String idPrefix, String type) {
    eventIds.add(idPrefix + 0);
    for (int index = 0; index < PROJECT_COUNT; index++) {
      cluster.append("project" + index, idPrefix, List.of(type), index);
    }
  }

  /** Each event of a project, and each one that it sends, has one obligation. */
  private void expectTrueFigures() {
    long eventCount = 2L * PROJECT_COUNT * (eventIds.size() - 1);
    for (String field : List.of("event_count", "fulfilled_count")) {
      cluster.waitUntil(
          field + " of " + eventCount,
          () -> getFigure(0, field) + getFigure(1, field) == eventCount);
    }
  }

  /** Returns the event ids of the effects, once they are exactly those of the appended events. */
  private List<String> awaitEffects() {
    int effectCount = PROJECT_COUNT * eventIds.size();
    cluster.waitUntil(
        "the effects", () -> cluster.getEffectEventIds(ORGANIZATION).size() >= effectCount);
    List<String> effectIds = cluster.getEffectEventIds(ORGANIZATION);
    for (int index = 0; index < PROJECT_COUNT; index++) {
      String prefix = "project" + index + "/";
      assertThat(
              effectIds.stream()
                  .filter(id -> id.startsWith(prefix))
                  .map(id -> id.split("/", -1)[1]))
          .as(prefix)
          .isEqualTo(eventIds);
    }
    return effectIds;
  }

  private long getFigure(int versionIndex, String field) {
    return getProcessor().at("/rollout/versions/" + versionIndex + "/" + field).asLong(-1);
  }

  private JsonNode getProcessor() {
    return cluster.processes.getClient().getJson("/v1/cluster").at("/processors/0");
  }
}
