package dev.surety.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.cluster.Seeds;
import dev.surety.harness.cluster.Waits;
import dev.surety.protocol.FeatureVersions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Upgrades the real builds of the releases to this one, under the load and the checker of {@code
 * surety chaos}. The workers keep the release's processor jar. bin/test-upgrades runs it.
 */
class ReleaseUpgradeCheck {
  private static final Duration STEP_DURATION = Duration.ofSeconds(8);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private LocalCluster cluster;
  private ManagedProcess chaos;
  private Instant loadDeadline;

  @AfterEach
  void stopProcesses() {
    if (chaos != null) {
      chaos.kill();
    }
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"a5a306fe, 2", "2db8089e, 3"})
  void upgradesNodeByNodeUnderLoad(String release, int featureVersion) throws IOException {
    startRelease(release, Duration.ofSeconds(150));

    for (ManagedProcess node : cluster.getNodes()) {
      assertThat(getFeatureVersion()).isEqualTo(featureVersion);
      assertThat(node.terminate(TIMEOUT)).isTrue();
      upgradeNode(node);
      node.start();
      cluster.waitUntilReady();
      Waits.sleep(STEP_DURATION);
    }
    waitForLatestFeatureVersion();
    // The release's workers run against the new feature version, and then beside new workers.
    for (ManagedProcess worker : cluster.getWorkers()) {
      Waits.sleep(STEP_DURATION);
      assertThat(worker.terminate(TIMEOUT)).isTrue();
      worker.getSpec().setHome(ProcessSpec.getHome());
      worker.start();
      cluster.waitUntilReady();
    }

    assertNoViolation();
  }

  @ParameterizedTest
  @ValueSource(strings = {"f51b94a", "c278b74", "a5a306fe", "2db8089e"})
  void opensAllDataAfterSigkillWithWorkInFlight(String release) throws IOException {
    startRelease(release, Duration.ofSeconds(75));
    Waits.sleep(STEP_DURATION);
    assertThat(Waits.waitUntil(TIMEOUT, () -> countObligations("in_doubt_count") > 0))
        .as("an obligation is in doubt")
        .isTrue();

    ManagedProcess.killAll(cluster.getNodes());
    ManagedProcess.killAll(cluster.getWorkers());
    cluster.getNodes().forEach(this::upgradeNode);
    cluster.getWorkers().forEach(worker -> worker.getSpec().setHome(ProcessSpec.getHome()));
    cluster.getNodes().forEach(ManagedProcess::start);
    cluster.getWorkers().forEach(ManagedProcess::start);
    cluster.waitUntilReady();
    waitForLatestFeatureVersion();
    if (release.equals("f51b94a")) {
      // That release has no witness, so its directories could be images.
      for (JsonNode provider : cluster.getClient().getJson("/v1/providers").required("providers")) {
        String path = "/v1/providers/" + provider.required("name").asText() + "/resume";
        cluster.getClient().sendJson("POST", path, new byte[0]);
      }
    }

    assertNoViolation();
  }

  /** Returns once the release has open obligations, with a load that lasts {@code duration}. */
  private void startRelease(String release, Duration duration) throws IOException {
    Path home = Path.of(System.getProperty("surety.releases"), release, "cli/target/surety");
    Path jar = home.resolve("examples/surety-examples.jar");
    cluster =
        new LocalCluster(
            new ClusterOptions(
                directory.resolve("cluster"), PortRange.findFreeRange(), 3, 2, null, jar));
    cluster.getNodes().forEach(node -> node.getSpec().setHome(home));
    cluster.getWorkers().forEach(worker -> worker.getSpec().setHome(home));
    cluster.limitCompilersOnFewCores();
    if (release.equals("2db8089e")) {
      cluster.start(directory.resolve("archive").toString());
    } else {
      cluster
          .getMocks()
          .setConfigurationEditor(
              yaml -> yaml.replaceAll("(?m)^ +(success|lookup_retention): .*\n", ""));
      cluster.start();
    }
    Files.writeString(
        getUpgradedProvidersFile(), cluster.getMocks().getProviders().getConfigurationYaml());

    List<URI> nodeUrls = cluster.getClient().getNodeUrls();
    var spec =
        new ProcessSpec("chaos")
            .setOption("--nodes", nodeUrls.stream().map(URI::toString).collect(joining(",")))
            .setOption("--token-file", cluster.getTokenFile())
            .setOption("--mocks", cluster.getMocks().getUrl())
            .setOption("--seed", Seeds.createGenerator().nextInt(1_000_000))
            .setOption("--faults", "ambiguous_calls")
            .setOption("--rate", 200)
            .setOption("--duration", duration.toSeconds() + "s")
            .setOption("--data", directory)
            .setOption("--report", directory.resolve("report.json"));
    chaos = new ManagedProcess("chaos", spec, directory.resolve("chaos.log"));
    loadDeadline = Instant.now().plus(duration);
    chaos.start();
    assertThat(Waits.waitUntil(TIMEOUT, () -> countObligations("open_count") > 0))
        .as(chaos.describeLog())
        .isTrue();
    Waits.sleep(STEP_DURATION);
  }

  /** The upgrade step of 0.4.0 adds the two keys that the release's file lacks. */
  private void upgradeNode(ManagedProcess node) {
    node.getSpec().setHome(ProcessSpec.getHome()).setOption("--config", getUpgradedProvidersFile());
  }

  private Path getUpgradedProvidersFile() {
    return directory.resolve("upgraded-providers.yaml");
  }

  private long countObligations(String field) {
    return cluster.getClient().getJson("/v1/providers").findValues(field).stream()
        .mapToLong(JsonNode::asLong)
        .sum();
  }

  private int getFeatureVersion() {
    return cluster.getClient().getJson("/v1/cluster").required("feature_version").asInt();
  }

  private void waitForLatestFeatureVersion() {
    Waits.waitUntil(TIMEOUT, () -> getFeatureVersion() == FeatureVersions.LATEST);
    assertThat(getFeatureVersion()).isEqualTo(FeatureVersions.LATEST);
  }

  private void assertNoViolation() throws IOException {
    assertThat(Instant.now()).as("the end of the upgrade, under load").isBefore(loadDeadline);
    chaos.waitForExit(Duration.ofMinutes(15));
    assertThat(chaos.describeExit())
        .as("%s%nThe logs are in %s", Files.readString(chaos.getLogFile()), directory)
        .contains("exited with status 0.");
    assertThat(cluster.getProcesses()).allMatch(ManagedProcess::isAlive);
    JsonNode checked =
        new ObjectMapper().readTree(directory.resolve("report.json").toFile()).required("checked");
    assertThat(checked.required("fulfilled_count").asLong()).isGreaterThan(3_000);
    System.out.println("Checked: " + checked);
  }
}
