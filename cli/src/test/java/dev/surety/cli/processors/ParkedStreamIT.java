package dev.surety.cli.processors;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows "Parked streams" in docs/guides/bad-deploys.md with the CLI, on one cluster. */
class ParkedStreamIT {
  @TempDir Path directory;
  @AutoClose private ProcessorCluster cluster;

  @Test
  void releasesStreamsAfterAMigrationAndItsRollback() throws Exception {
    cluster = new ProcessorCluster(directory, 1, SubscriptionProcessor.First.class);
    cluster.processes.start();
    cluster.append("idle", "i", List.of("usage"), "");
    cluster.awaitEffects("idle", List.of("i0:1"));
    cluster.append("a", "a", List.of("remind", "fail"), "");
    String failedEventId = awaitPark("event_failed").path("failure_id").asText();
    cluster.runCommand(
        "processors rerun billing --since 2020-01-01",
        /* succeeds= */ false,
        "onStateVersionChange = REBUILD");

    cluster.deploy(SubscriptionProcessor.Migrating.class);
    assertThat(awaitPark("undeclared_timer").path("failed_build_ids")).hasSize(1);
    cluster.awaitEffects("a", List.of("a0:1", "a1:102"));
    runCommand("processors deliver-timers billing --timer-name charge*", "Applied: 0.");
    runCommand("processors deliver-timers billing --timer-name remind*", "Applied: 1.");
    cluster.awaitEffects("a", List.of("a0:1", "a1:102", "reminder"));

    cluster.deploy(SubscriptionProcessor.First.class);
    cluster.append("idle", "j", List.of("usage"), "");
    cluster.append("a", "b", List.of("usage"), "");
    JsonNode failure = awaitPark("higher_state_version");
    cluster.awaitEffects("idle", List.of("i0:1", "j0:2"));
    String failureId = failure.path("failure_id").asText();
    String retry = "processors retry a billing --offset " + failure.path("event_offset").asLong();
    runCommand("processors failures", "higher_state_version", failureId);
    runCommand("processors retry-parked billing", "needs_reason", "Applied: 0.");
    cluster.runCommand(retry, /* succeeds= */ false, "failure_id: is required");
    cluster.runCommand(
        retry + " --failure-id " + failedEventId, /* succeeds= */ false, "another failure");
    cluster.runCommand(
        retry + " --failure-id " + failureId,
        /* succeeds= */ false,
        "onStateVersionChange = REBUILD");

    cluster.deploy(SubscriptionProcessor.FirstWithRebuild.class);
    cluster.waitUntil(
        "the declaration",
        () ->
            cluster
                .processes
                .getClient()
                .getJson("/v1/cluster")
                .at("/processors/0/on_state_version_change")
                .asText()
                .equals("rebuild"));
    runCommand("processors retry-parked billing --reason higher_state_version", "Applied: 1.");
    awaitPark("undeclared_timer");
    runCommand("processors deliver-timers billing --stream a", "Applied: 1.");
    cluster.awaitEffects("a", List.of("a0:1", "a1:102", "reminder", "b0:4"));
  }

  private JsonNode awaitPark(String reason) {
    cluster.waitUntil(
        reason,
        () -> {
          JsonNode failure = cluster.getFailure("a");
          return failure.path("parked").asBoolean()
              && failure.path("reason").asText().equals(reason);
        });
    return cluster.getFailure("a");
  }

  private void runCommand(String arguments, String... expectedTexts) throws Exception {
    cluster.runCommand(arguments, /* succeeds= */ true, expectedTexts);
  }
}
