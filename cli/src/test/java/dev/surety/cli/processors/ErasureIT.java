package dev.surety.cli.processors;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.FileSearch;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/guides/erasure.md with the CLI, and searches every file of every node and the
 * archive.
 */
@Timeout(900)
class ErasureIT {
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(2);

  private final Random random = new Random(1);

  /** The erased stream's name, and a part of its events' ids and data. */
  private final String erased = FileSearch.createMarker(random);

  private final String kept = FileSearch.createMarker(random);

  @TempDir Path directory;
  @AutoClose private ProcessorCluster cluster;

  @Test
  void erasedBytesLeaveEveryNodeAndTheArchiveAndNoRestoreBringsThemBack() throws Exception {
    cluster = new ProcessorCluster(directory, 3, ScriptedProcessor.Fixed.class);
    Path archive = directory.resolve("archive");
    cluster.processes.start();
    cluster.append(kept, "old", List.of("ok"), kept);
    List<String> eventIds = appendEvents();
    cluster.processes.enableArchive(archive.toString(), Duration.ofHours(1));
    Instant beforeErasure = openObligation();
    eventIds.add("open0");
    cluster.runCommand("providers resume instant", true, "instant");
    cluster.awaitEffects(erased, eventIds);
    setFilesAside();
    assertThat(findFiles(erased))
        .anyMatch(file -> file.matches(".*/state/[^.]*/\\d+\\.sst"))
        .anyMatch(file -> file.matches(".*/state/[^.]*/MANIFEST.*"))
        .anyMatch(file -> file.contains("/raft/snapshots/"))
        .anyMatch(file -> file.contains("/raft/wal/"))
        .anyMatch(file -> file.contains("/raft/damaged/"))
        .anyMatch(file -> file.contains(".corrupt/"));

    eraseWhileNodeIsDown();
    expectErased();
    assertThat(FileSearch.findFiles(archive, erased)).isNotEmpty();

    restoreCluster(archive, beforeErasure, /* isTestCopy= */ true);
    expectErased();
    restoreCluster(archive, beforeErasure, /* isTestCopy= */ false);
    expectErased();
    cluster.runCommand("recovery confirm --history-lost", true, "");
    cluster.runCommand("providers resume instant", true, "instant");
    cluster.append(kept, "new", List.of("ok"), kept);
    cluster.awaitEffects(kept, List.of("old0", "new0"));

    cluster.runCommand("streams erasure " + erased, true, "retained", "Leaves the archive by");
    // A node that is killed in an upload leaves such a file.
    Files.writeString(archive.resolve("tmp").resolve(UUID.randomUUID().toString()), erased);
    cluster.processes.enableArchive(archive.toString(), Duration.ofSeconds(1));
    cluster.waitUntil(
        "the archive's deletion",
        () -> getErasure().path("archive_state").asText().equals("removed"));
    assertThat(FileSearch.findFiles(archive, erased)).isEmpty();
    assertThat(FileSearch.findFiles(archive, kept)).isNotEmpty();
    cluster.runCommand("archive verify", true, "");
    cluster.runCommand("streams erasures", true, "complete", "removed");
    assertThat(cluster.getEffectEventIds(erased)).isEqualTo(eventIds);
  }

  /** Appends enough for a snapshot, and returns the event ids. */
  private List<String> appendEvents() {
    List<String> eventIds = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      cluster.append(erased, erased + index, List.of("ok"), (erased + " ").repeat(27_000));
      eventIds.add(erased + index + 0);
    }
    cluster.awaitEffects(erased, eventIds);
    return eventIds;
  }

  /** Returns a time at which the archive has an open obligation of the stream. */
  private Instant openObligation() throws Exception {
    cluster.runCommand("providers pause instant", true, "instant");
    cluster.append(erased, "open", List.of("ok"), erased);
    cluster.waitUntil(
        "an open obligation",
        () -> cluster.getJson(erased, "").path("open_obligation_count").asInt() == 1);
    cluster.runCommand("streams erase --yes --force " + erased, false, "1 open obligations");
    cluster.runCommand("streams erase " + erased, false, "cannot be undone", "--yes");
    // The reply to an operator's change waits for the archive, and each partition has one.
    cluster.runCommand("processors retry-parked scripted", true, "");
    return Instant.now();
  }

  /** Damages one node's log and database, which it then rebuilds. */
  private void setFilesAside() throws IOException {
    cluster.waitUntil(
        "a snapshot",
        () -> findFiles(erased).stream().anyMatch(file -> file.contains("/snapshots/")));
    ManagedProcess node = cluster.processes.getNodes().get(2);
    assertThat(node.terminate(STOP_TIMEOUT)).isTrue();
    for (Path file : FileSearch.findFiles(cluster.processes.getDataDirectory(2), erased)) {
      if (file.toString().matches(".*\\.wal|.*/state/.*/MANIFEST.*")) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[new String(bytes, ISO_8859_1).indexOf(erased)] ^= 1;
        Files.write(file, bytes);
      }
    }
    node.start();
    cluster.processes.waitUntilReady();
  }

  private void eraseWhileNodeIsDown() throws Exception {
    ManagedProcess absentNode = cluster.processes.getNodes().get(1);
    absentNode.kill();
    cluster.runCommand("streams erase --yes --timeout=1m " + erased, true, "Erased at", "retained");
    cluster.waitUntil("the running nodes", () -> getErasure().path("pending_nodes").size() == 1);
    cluster.runCommand("streams erasure " + erased, true, "purging", LocalCluster.getNodeId(1));
    assertThat(FileSearch.findFiles(cluster.processes.getDataDirectory(1), erased)).isNotEmpty();
    absentNode.start();
  }

  private void restoreCluster(Path archive, Instant until, boolean isTestCopy) {
    List<ManagedProcess> nodes = cluster.processes.getNodes();
    ManagedProcess.killAll(nodes);
    for (int index = 0; index < nodes.size(); index++) {
      Directories.deleteRecursively(cluster.processes.getDataDirectory(index));
      nodes
          .get(index)
          .getSpec()
          .setOption("--restore-from", archive)
          .setOption("--restore-until", until)
          .setFlag("--test-copy", isTestCopy);
    }
    nodes.forEach(ManagedProcess::start);
    cluster.processes.waitUntilReady();
  }

  private void expectErased() throws Exception {
    assertThatThrownBy(() -> cluster.append(erased, erased + 0, List.of("ok"), erased))
        .isInstanceOf(ClusterException.class)
        .hasMessageContaining("410");
    cluster.runCommand("streams erasure --wait " + erased, true, "complete");
    assertThat(findFiles(erased)).isEmpty();
    assertThat(findFiles(kept)).anyMatch(file -> file.endsWith(".sst"));
    assertThat(cluster.processes.getClient().getJson("/v1/outcomes").findValuesAsText("stream"))
        .containsExactly(kept);
  }

  private JsonNode getErasure() {
    return cluster.getJson(erased, "/erasure");
  }

  private List<String> findFiles(String marker) {
    return IntStream.range(0, 3)
        .mapToObj(cluster.processes::getDataDirectory)
        .flatMap(root -> FileSearch.findFiles(root, marker).stream())
        .map(Path::toString)
        .toList();
  }
}
