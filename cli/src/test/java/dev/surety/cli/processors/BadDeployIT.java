package dev.surety.cli.processors;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/guides/importing.md and docs/guides/bad-deploys.md with the CLI, on one cluster. */
class BadDeployIT {
  @TempDir Path directory;
  @AutoClose private ProcessorCluster cluster;

  @Test
  void importsHistoryAndUndoesABadDeploy() throws Exception {
    cluster = new ProcessorCluster(directory, 1, ScriptedProcessor.Faulty.class);
    cluster.processes.start();
    Files.writeString(
        directory.resolve("history.jsonl"), "{\"id\":\"2024\",\"type\":\"set-timer\"}");
    runCommand("import a history.jsonl", "Stored 1 event");
    cluster.append("a", "sent", List.of("ok"), "");
    cluster.awaitEffects("a", List.of("sent0"));
    assertThat(cluster.getCount("a")).isEqualTo(2);

    runCommand("providers pause instant", "instant");
    cluster.append("a", "bad", List.of("ok", "throw"), "");
    Path requiredFile = directory.resolve("required");
    cluster.append("b", "late", List.of("require-file"), requiredFile.toString());
    for (String stream : List.of("a", "b")) {
      cluster.waitUntil(stream, () -> cluster.getFailure(stream).path("parked").asBoolean());
    }
    runCommand("processors pause scripted", "paused");
    cluster.append("c", "held", List.of("ok"), "");
    runCommand("obligations list --processor scripted --processor-version 1 --json", "bad0");
    String cancel =
        "processors cancel-obligations scripted --processor-version 1 --provider instant";
    runCommand(cancel + " --dry-run", "Would apply: 1. Refused: 0");
    runCommand(cancel, "Applied: 1. Refused: 0");
    runCommand("processors skip-parked scripted --stream a", "Applied: 1.");
    runCommand("processors retry-parked scripted", "Applied: 1.");
    cluster.deploy(ScriptedProcessor.Fixed.class);
    cluster.waitUntil("version 2", () -> getProcessor().path("version").asInt() == 2);
    String override = "processors rerun scripted --since 2020-01-01 --override ";
    runCommand(
        "processors rerun scripted --since 2020-01-01 --dry-run",
        "earlier_output",
        "Would apply: 0. Refused: 3");
    runCommand(override + "earlier_output", "fulfilled", "Applied: 2. Refused: 1");
    assertThat(cluster.getCount("c")).isZero();
    runCommand("processors resume scripted", "active");
    runCommand("providers resume instant", "instant");
    cluster.awaitEffects("a", List.of("sent0", "bad0", "bad1"));
    cluster.awaitEffects("b", List.of("late0"));
    cluster.awaitEffects("c", List.of("held0"));
    assertThat(cluster.getCount("a")).isEqualTo(4);
    runCommand("processors rerun scripted --since 2020-01-01", "Applied: 0. Refused: 5");
    runCommand(override + "earlier_output,later_output,predates_upgrade", "Applied: 0. Refused: 5");
    cluster.runCommand(override + "fulfilled", /* succeeds= */ false, "override: expected");

    runCommand("processors remove scripted", "removed");
    cluster.append("d", "never", List.of("ok"), "");
    cluster.startWorker(ScriptedProcessor.Rebuilt.class);
    cluster.waitUntil("the third worker", () -> getProcessor().path("worker_count").asInt() == 3);
    runCommand("processors list", "removed");
    assertThat(getProcessor().path("version").asInt()).isEqualTo(2);
    assertThat(cluster.getJson("d", "").path("processors")).isEmpty();
    assertThat(cluster.getEffectEventIds("d")).isEmpty();
  }

  private JsonNode getProcessor() {
    return cluster.processes.getClient().getJson("/v1/cluster").at("/processors/0");
  }

  private void runCommand(String arguments, String... expectedTexts) throws Exception {
    cluster.runCommand(arguments, /* succeeds= */ true, expectedTexts);
  }
}
