package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.SetProviderPaused;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reboot loses the witness, after which a disk looks like an old image of itself. */
class UnprovedStartTest {
  private static final String PROVIDERS =
      """
      providers:
        payments:
          connector: http
          success: {statuses: [200]}
          url: http://127.0.0.1:1/effects
          contract: {request_lifetime: 1s}
      """;

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory);
    Files.writeString(directory.resolve("providers.yaml"), PROVIDERS);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a,b,c"})
  void pausesTheProvidersAfterARebootOfAllNodesUntilAResume(String nodeIds) throws Exception {
    String[] ids = nodeIds.split(",", -1);
    createNodes(ids);
    cluster.stopAll();
    startNodes(ids);
    assertThat(isPaused()).as("after a restart").isFalse();

    cluster.stopAll();
    cluster.runScript("rm -r witnesses");
    startNodes(ids);
    assertThat(isPaused()).as("after a reboot").isTrue();
    cluster.appendEvents("a", 12);

    cluster.stopAll();
    startNodes(ids);
    assertThat(isPaused()).as("after a later restart").isTrue();
    assertThat(getConfiguration().getRecoveryCount()).isZero();

    var resume = SetProviderPaused.newBuilder().setProvider("payments");
    cluster
        .getNode("a")
        .metadata()
        .submitCommand(MetadataCommand.newBuilder().setSetProviderPaused(resume).build())
        .join();
    cluster.stopAll();
    startNodes(ids);
    assertThat(isPaused()).as("after the resume").isFalse();
    cluster.checkEvents("a");
  }

  @Test
  void pausesTheFirstProviderThatFollowsAReboot() throws Exception {
    cluster.startNodes("a");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    cluster.runScript("rm -r witnesses");
    cluster.startNodes("a");
    cluster.stopAll();

    startNodes("a");

    assertThat(isPaused()).isTrue();
  }

  @Test
  void pausesNothingForRebootsOfOneNodeAtATime() throws Exception {
    createNodes("a", "b", "c");
    for (String id : List.of("a", "b", "c")) {
      cluster.stopNode(id);
      cluster.runScript("rm -r witnesses");
      startNodes(id);
      cluster.appendEvents(id, 12);
    }

    assertThat(isPaused()).isFalse();
  }

  private void createNodes(String... ids) throws IOException {
    if (ids.length > 1) {
      cluster.addPeers(ids);
    }
    startNodes(ids);
    cluster.appendEvents("a", 12);
  }

  private void startNodes(String... ids) throws IOException {
    for (String id : ids) {
      cluster.startNode(id, "--config=" + directory.resolve("providers.yaml"));
    }
    cluster.waitUntilReady();
  }

  private boolean isPaused() {
    ClusterConfiguration configuration = getConfiguration();
    assertThat(configuration.getProviders(0).getPaused())
        .isEqualTo(configuration.getAwaitsDiskConfirmation());
    return configuration.getAwaitsDiskConfirmation();
  }

  private ClusterConfiguration getConfiguration() {
    return cluster.getNode("a").metadata().getMetadata().getConfiguration();
  }
}
