package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.Readiness;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.Behavior;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.StandardMocks;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes tell a copy of their data directory from the current one. */
class DiskCopyIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration KEY_RETENTION = Duration.ofSeconds(10);
  private static final List<String> PROVIDERS =
      List.of(StandardMocks.CHAT, StandardMocks.PAYMENTS, StandardMocks.REVIEWS);

  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        new LocalCluster(
            new ClusterOptions(directory, PortRange.findFreeRange(), 3, 1, null, null));
    cluster
        .getMocks()
        .setConfigurationEditor(
            yaml ->
                yaml.replace(
                        "key_retention: 600000ms",
                        "key_retention: " + KEY_RETENTION.toMillis() + "ms")
                    .replaceAll("( +)url: .*/reviews/.*", "$0\n$1doubt_timeout: 11s"));
    cluster.start();
    for (String provider : PROVIDERS) {
      cluster.getMocks().getProviders().updateBehavior(provider, _ -> Behavior.INSTANT);
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void copiesOfAllNodesRepeatNoEffect() throws IOException {
    for (String provider : PROVIDERS) {
      postJson("/v1/providers/" + provider + "/pause", "");
      requestEffect(provider, provider);
    }
    long requestedNs = System.nanoTime();
    stopNodes();
    for (int index = 0; index < 3; index++) {
      copyFiles(cluster.getDataDirectory(index), directory.resolve("copy-" + index));
    }
    startNodes();
    assertThat(getRecoveryCount()).isZero();
    assertThat(resumeAndReadOutcomes()).containsOnly("fulfilled");
    stopNodes();
    // A send that times out may be repeated under its key until here, but not by the copies.
    long logPosition = cluster.getMocks().getProviders().readLog(0, _ -> {});

    Waits.sleep(KEY_RETENTION.minusNanos(System.nanoTime() - requestedNs));
    // The other two copies overwrite the old files.
    Directories.deleteRecursively(cluster.getDataDirectory(0));
    for (int index = 0; index < 3; index++) {
      Directories.deleteRecursively(cluster.getDataDirectory(index).resolve("raft/wal"));
      copyFiles(directory.resolve("copy-" + index), cluster.getDataDirectory(index));
    }
    startNodes();
    assertThat(getRecoveryCount()).isOne();
    assertThat(
            cluster
                .getClient()
                .getProviderStatus(StandardMocks.INSTANT)
                .required("paused")
                .asBoolean())
        .isTrue();
    assertThat(resumeAndReadOutcomes()).containsExactly("fulfilled", "fulfilled", "failed");

    assertThat(readProviderLog(logPosition))
        .noneMatch(entry -> entry.call() == ProviderLogEntry.Call.SEND);
    assertThat(readProviderLog(0))
        .filteredOn(ProviderLogEntry::isEffect)
        .extracting(ProviderLogEntry::provider)
        .containsExactlyInAnyOrderElementsOf(PROVIDERS);
    requestEffect("new", StandardMocks.REVIEWS);
    assertThat(waitForOutcome("new")).isEqualTo("fulfilled");
  }

  /** The lost history sent one of two reviews, whose provider has no lookup. */
  @Test
  void operatorSettlesWithheldWorkWithTheBulkCommands() throws Exception {
    String provider = StandardMocks.REVIEWS;
    postJson("/v1/providers/" + provider + "/pause", "");
    requestEffect("sent", provider);
    requestEffect("unsent", provider);
    stopNodes();
    for (int index = 0; index < 3; index++) {
      copyFiles(cluster.getDataDirectory(index), directory.resolve("copy-" + index));
    }
    startNodes();
    assertThat(Waits.waitUntil(TIMEOUT, () -> listIds("open").size() == 2)).isTrue();
    runCommand("processors", "cancel-obligations", "relay", "--stream", "unsent");
    runCommand("providers", "resume", provider);
    assertThat(waitForOutcome("sent")).isEqualTo("fulfilled");
    stopNodes();
    for (int index = 0; index < 3; index++) {
      Directories.deleteRecursively(cluster.getDataDirectory(index));
      Files.move(directory.resolve("copy-" + index), cluster.getDataDirectory(index));
    }
    startNodes();
    runCommand("providers", "resume", provider);
    assertThat(Waits.waitUntil(TIMEOUT, () -> listIds("withheld").size() == 2)).isTrue();
    assertThat(runCommand("cluster", "status")).containsPattern("without a finding: +2");
    assertThat(runCommand("obligations", "resubmit", "--all")).contains("Applied: 0. Refused: 2");

    assertThat(runCommand("obligations", "resolve", "--all", "--expired", "--listed-at=2020-01-01"))
        .contains("not_listed", "Applied: 0. Refused: 2");
    String listedAt = "--listed-at=" + runCommand("cluster", "time").strip();
    runCommand("obligations", "resolve", "--stream", "sent", "--fulfilled", listedAt);
    assertThat(runCommand("obligations", "resolve", "--all", "--expired", listedAt, "--dry-run"))
        .contains("unsent", "Would apply: 1");
    assertThat(listIds("denied")).isEmpty();
    runCommand("obligations", "resolve", "--provider", provider, "--expired", listedAt);
    assertThat(runCommand("obligations", "resubmit", "--all")).contains("Applied: 1. Refused: 0");

    assertThat(Waits.waitUntil(TIMEOUT, () -> readOutcomes("unsent").contains("fulfilled")))
        .isTrue();
    assertThat(readProviderLog(0)).filteredOn(ProviderLogEntry::isEffect).hasSize(2);
    assertThat(listIds("outcome_unknown")).isEmpty();
    assertThat(runCommand("recovery", "confirm-timers", "--all")).contains("Applied: 0");
  }

  @Test
  void nodeRestartsWhileAnotherIsDead() {
    cluster.getNodes().get(2).kill();
    List<URI> urls = cluster.getClient().getNodeUrls().subList(0, 2);
    for (int round = 0; round < 3; round++) {
      ManagedProcess node = cluster.getNodes().get(round / 2);
      if (round == 0) {
        assertThat(node.terminate(TIMEOUT)).isTrue();
      } else {
        node.kill();
      }
      node.start();
      assertThat(
              Waits.waitUntil(
                  TIMEOUT, () -> Readiness.findProblem(cluster.getClient(), urls, 1).isEmpty()))
          .as(() -> Readiness.findProblem(cluster.getClient(), urls, 1).toString())
          .isTrue();
    }
    cluster.getNodes().get(2).start();
    cluster.waitUntilReady();
    assertThat(getRecoveryCount()).isZero();
  }

  private List<String> listIds(String state) {
    return cluster
        .getClient()
        .getJson("/v1/obligations?state=" + state)
        .findValuesAsText("obligation_id");
  }

  private String runCommand(String... arguments) throws Exception {
    return LocalCommands.runCommand(cluster, arguments);
  }

  private List<ProviderLogEntry> readProviderLog(long position) throws IOException {
    List<ProviderLogEntry> entries = new ArrayList<>();
    cluster.getMocks().getProviders().readLog(position, entries::add);
    return entries;
  }

  private void stopNodes() {
    cluster.getNodes().forEach(ManagedProcess::sendTerminate);
    assertThat(cluster.getNodes()).allMatch(node -> node.waitForExit(TIMEOUT));
  }

  private void startNodes() {
    cluster.getNodes().forEach(ManagedProcess::start);
    cluster.waitUntilReady();
  }

  private static void copyFiles(Path source, Path target) {
    Commands.run("cp", "-a", source + "/.", target.toString());
  }

  private int getRecoveryCount() {
    return cluster.getClient().getJson("/v1/cluster").required("recovery_count").asInt();
  }

  private void requestEffect(String stream, String provider) {
    postJson(
        "/v1/streams/" + stream + "/events",
        """
        {"id":"1","type":"effect.requested",
         "data":{"effects":[{"provider":"%s","target":"customer","payload":{}}]}}
        """
            .formatted(provider));
  }

  private List<String> resumeAndReadOutcomes() {
    PROVIDERS.forEach(provider -> postJson("/v1/providers/" + provider + "/resume", ""));
    return PROVIDERS.stream().map(this::waitForOutcome).toList();
  }

  private String waitForOutcome(String stream) {
    assertThat(Waits.waitUntil(TIMEOUT, () -> !readOutcomes(stream).isEmpty())).as(stream).isTrue();
    return readOutcomes(stream).getFirst();
  }

  private List<String> readOutcomes(String stream) {
    return cluster
        .getClient()
        .getJson("/v1/streams/" + stream + "/events")
        .findValuesAsText("outcome");
  }

  private void postJson(String path, String body) {
    cluster.getClient().sendJson("POST", path, body.getBytes(UTF_8));
  }
}
