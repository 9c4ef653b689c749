package dev.surety.cli.processors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.cluster.Waits;
import dev.surety.protocol.FeatureVersions;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades node by node, under load, to a copy of this build with the next feature version. */
class RollingUpgradeIT {
  private static final int NEXT_VERSION = FeatureVersions.LATEST + 1;
  private static final int STREAM_COUNT = 24;

  @TempDir Path directory;
  private ProcessorCluster cluster;
  private volatile boolean isLoading = true;

  @AfterEach
  void stopCluster() throws IOException {
    isLoading = false;
    cluster.close();
  }

  @Test
  void raisesTheVersionAfterTheLastNodeAndThenRefusesTheOldRelease() throws IOException {
    cluster = new ProcessorCluster(directory, 3, ScriptedProcessor.Fixed.class);
    Path nextHome = buildNextRelease();
    List<ManagedProcess> nodes = cluster.processes.getNodes();
    cluster.processes.start();
    var roundCount = CompletableFuture.supplyAsync(this::appendRounds, Thread::startVirtualThread);

    restartNode(nodes.get(0), nextHome);
    restartNode(nodes.get(1), nextHome);
    restartNode(nodes.get(0), ProcessSpec.getHome());
    restartNode(nodes.get(2), nextHome);
    assertThat(getFeatureVersion()).isEqualTo(FeatureVersions.LATEST);
    restartNode(nodes.get(0), nextHome);
    cluster.waitUntil("the next feature version", () -> getFeatureVersion() == NEXT_VERSION);

    assertOldReleaseStops(nodes.get(1));
    restartNode(nodes.get(1), nextHome);
    nodes.get(2).kill();
    Directories.deleteRecursively(cluster.processes.getDataDirectory(2));
    assertOldReleaseStops(nodes.get(2));
    assertThat(cluster.processes.getDataDirectory(2).resolve("metadata")).doesNotExist();
    restartNode(nodes.get(2), nextHome);

    isLoading = false;
    List<String> eventIds =
        IntStream.range(0, roundCount.join()).mapToObj(round -> round + "-0").toList();
    IntStream.range(0, STREAM_COUNT).forEach(index -> cluster.awaitEffects("s" + index, eventIds));
  }

  private int appendRounds() {
    int round = 0;
    for (; isLoading; round++) {
      for (int index = 0; index < STREAM_COUNT; index++) {
        cluster.append("s" + index, round + "-", List.of("ok"), "");
      }
      Waits.sleep(Duration.ofMillis(100));
    }
    return round;
  }

  private void restartNode(ManagedProcess node, Path home) {
    node.terminate(Duration.ofMinutes(1));
    node.getSpec().setHome(home);
    node.start();
    cluster.processes.waitUntilReady();
  }

  private void assertOldReleaseStops(ManagedProcess node) {
    node.getSpec().setHome(ProcessSpec.getHome());
    node.restart();
    assertThat(node.waitForExit(Duration.ofMinutes(2))).isTrue();
    assertThat(node.describeExit()).contains("status 1");
    assertThat(node.getLogFile())
        .content()
        .contains("has feature version " + NEXT_VERSION, "upgrade this node");
  }

  private int getFeatureVersion() {
    return cluster.processes.getClient().getJson("/v1/cluster").required("feature_version").asInt();
  }

  private Path buildNextRelease() throws IOException {
    Path home = directory.resolve("next-release");
    Commands.run("cp", "-R", ProcessSpec.getHome().toString(), home.toString());
    Files.deleteIfExists(home.resolve("lib/node.aot"));
    Path source =
        Files.writeString(
            directory.resolve("Release.java"),
            "package dev.surety.protocol; class Release { static int getFeatureVersion() { return %d; } }"
                .formatted(NEXT_VERSION));
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
        .isZero();
    try (FileSystem jar = FileSystems.newFileSystem(home.resolve("lib/surety-protocol.jar"))) {
      Files.copy(
          directory.resolve("Release.class"),
          jar.getPath("dev/surety/protocol/Release.class"),
          StandardCopyOption.REPLACE_EXISTING);
    }
    return home;
  }
}
