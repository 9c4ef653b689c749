package dev.surety.harness.chaos;

import dev.surety.harness.check.RecordCopies;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.load.AppendHistory;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** What docs/guides/archive.md tells an operator and the producers to do. */
final class RestoreProcedure {
  /** So short that deletions run beside every restore. */
  static final Duration RETENTION = Duration.ofSeconds(5);

  /** The other nodes' ports follow those of the run's nodes and spare nodes. */
  private static final int OTHER_PORT_OFFSET = 10;

  private final LocalCluster cluster;
  private final String archiveUrl;
  private final Clients clients;
  private final RecordCopies copies;
  private final Timeline timeline;
  private long imageStartMicros = Long.MAX_VALUE;
  private long providerLogPosition;
  private int changeCount;

  RestoreProcedure(
      LocalCluster cluster,
      String archiveUrl,
      Clients clients,
      RecordCopies copies,
      Timeline timeline) {
    this.copies = copies;
    this.cluster = cluster;
    this.archiveUrl = archiveUrl;
    this.clients = clients;
    this.timeline = timeline;
  }

  static Path getWitnessDirectory(LocalCluster owner, int nodeIndex) {
    return owner.getOptions().directory().resolve("witness-" + LocalCluster.getNodeId(nodeIndex));
  }

  /** Gives each node a witness directory of its own, so that emptying it is a reboot. */
  static void createWitnessDirectories(LocalCluster owner) throws IOException {
    for (int index = 0; index < owner.getNodes().size(); index++) {
      Path directory = Files.createDirectories(getWitnessDirectory(owner, index));
      owner.getNodes().get(index).getSpec().setOption("--witness-directory", directory);
    }
  }

  void startRestore() {
    cluster.startRestore(archiveUrl);
  }

  /** Returns a ready cluster with other ports, one worker, and the same token and providers. */
  LocalCluster restoreOnOtherNodes(int nodeCount) throws IOException {
    Path directory = Directories.createUnique(cluster.getOptions().directory(), "other-");
    Files.copy(cluster.getTokenFile(), directory.resolve(cluster.getTokenFile().getFileName()));
    var ports = new PortRange(cluster.getOptions().ports().basePort() + OTHER_PORT_OFFSET);
    var other =
        new LocalCluster(
            new ClusterOptions(
                directory, ports, nodeCount, 1, cluster.getMocks().getConfigFile(), null));
    other.addProcessors(cluster.getAddedProcessors());
    createWitnessDirectories(other);
    other.getNodes().forEach(node -> node.getSpec().setOption("--restore-from", archiveUrl));
    other.start();
    return other;
  }

  /** Takes a ready, restored cluster through the remaining steps, and starts the clients on it. */
  void resumeWork(LocalCluster restored) throws IOException {
    ClusterClient client = restored.getClient();
    copies.attachClient(client);
    Instant endTime = restored.getArchiveEndTime();
    AppendHistory appends = clients.getAppends();
    appends.findLostEvents(client::getJson, endTime, imageStartMicros);
    imageStartMicros = Long.MAX_VALUE;
    timeline.record("the archive ends at " + endTime + ", and " + appends.describeLoss());
    providerLogPosition =
        cluster.getMocks().getProviders().readLog(providerLogPosition, appends::checkProviderEntry);

    clients.checkRestoredOutcomes(client);

    appends.repeatAppends(client);
    timeline.record("the producers have repeated their appends");
    restored.confirmRestore();
    clients.startClients(client);
  }

  /** Call this before nodes start from images, whose acknowledgements the next restore voids. */
  void recordImageStart() {
    imageStartMicros = WallClock.getEpochMicros();
  }

  /** Returns once the archive has a new entry, because the reply to a change waits for that. */
  void archiveMetadataChange() {
    enableArchive(RETENTION.plusSeconds(++changeCount));
  }

  /** Starts a history with new base snapshots, after which the earlier ones are deleted. */
  void reenableArchive() {
    cluster.getClient().sendJson("DELETE", "/v1/archive?without_store=true", new byte[0]);
    enableArchive(RETENTION);
  }

  /** The cluster refuses a store that fails its probe, as one does during a fault. */
  private void enableArchive(Duration retention) {
    RecoveryWait.waitForRecovery(
        () -> {
          try {
            cluster.enableArchive(archiveUrl, retention);
            return Optional.empty();
          } catch (ClusterException e) {
            return Optional.of(String.valueOf(e.getMessage()));
          }
        },
        System::nanoTime,
        timeline);
  }
}
