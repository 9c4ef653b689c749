package dev.surety.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.LoadGenerator;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.MockProviderServer;
import dev.surety.harness.provider.MockProviders;
import dev.surety.harness.provider.StandardMocks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How the node's process ends: on a signal, and on a bad configuration. */
class NodeProcessIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;
  private MockProviderServer mocks;
  private Path configFile;

  @BeforeEach
  void startMocks() throws IOException {
    var options = new MockProviderServer.Options("127.0.0.1", 0, directory.resolve("log"), 1, 1);
    mocks = MockProviderServer.start(options, StandardMocks::createAll);
    String yaml = new MockProviders(mocks.getUrl()).getConfigurationYaml();
    configFile = Files.writeString(directory.resolve("providers.yaml"), yaml);
  }

  @AfterEach
  void stopMocks() throws IOException {
    mocks.close();
  }

  @Test
  void fulfilsEveryEventThroughARollingRestart() {
    try (LocalCluster cluster = createCluster()) {
      cluster.start();
      try (var generator = new LoadGenerator(cluster.getClient(), 1, 16)) {
        LoadRun run = startLoad(generator);
        for (ManagedProcess node : cluster.getNodes()) {
          assertThat(node.terminate(TIMEOUT)).isTrue();
          assertThat(node.describeExit()).contains("status 0", "Stopped").doesNotContain("ERROR");
          node.start();
          cluster.waitUntilReady();
        }
        checkAllFulfilled(cluster, run);
      }
    }
  }

  @Test
  void exitsWithTheCauseOnABadConfiguration() throws IOException {
    Files.writeString(configFile, "providers:\n  chat:\n    connector: http\n    rate_limt: 1/s\n");
    try (LocalCluster cluster = createCluster()) {
      ManagedProcess node = cluster.getNodes().getFirst();
      node.start();
      assertThat(node.waitForExit(TIMEOUT)).isTrue();
      assertThat(node.describeExit()).contains("status 1", "rate_limt").doesNotContain("\tat ");
    }
  }

  private LocalCluster createCluster() {
    return new LocalCluster(
        ClusterOptions.of(directory.resolve("cluster"), PortRange.findFreeRange(), configFile));
  }

  private static LoadRun startLoad(LoadGenerator generator) {
    StreamSet streams = StreamSet.createUniform("project", 100);
    return generator.startRun(
        RelayWorkload.createSampled(1, streams, StandardMocks.INSTANT, 2), 50, Duration.ofHours(1));
  }

  private static void checkAllFulfilled(LocalCluster cluster, LoadRun run) {
    run.stop();
    assertThat(run.waitForCompletion(TIMEOUT)).isTrue();
    assertThat(run.getAcknowledgedCount()).isPositive().isEqualTo(run.getSentCount());
    Waits.waitUntil(TIMEOUT, () -> countFulfilled(cluster) >= run.getSentCount());
    assertThat(countFulfilled(cluster)).isEqualTo(run.getSentCount());
  }

  private static long countFulfilled(LocalCluster cluster) {
    List<JsonNode> counts =
        cluster.getClient().getJson("/v1/providers").findValues("fulfilled_count");
    return counts.stream().mapToLong(JsonNode::asLong).sum();
  }
}
