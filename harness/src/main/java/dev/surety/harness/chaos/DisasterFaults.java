package dev.surety.harness.chaos;

import static dev.surety.harness.chaos.FaultInjector.sleepBetween;

import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Faults of every disk at once, which only the archive can repair. Each ends with the nodes of the
 * run serving again.
 */
final class DisasterFaults implements FaultInjector {

  private static final List<Integer> OTHER_NODE_COUNTS = List.of(1, 2, 3, 5);

  private final LocalCluster cluster;
  private final NodeFaults nodeFaults;
  private final RestoreProcedure procedure;
  private final Clients clients;
  private final Timeline timeline;

  DisasterFaults(
      LocalCluster cluster,
      NodeFaults nodeFaults,
      RestoreProcedure procedure,
      Clients clients,
      Timeline timeline) {
    this.cluster = cluster;
    this.nodeFaults = nodeFaults;
    this.procedure = procedure;
    this.clients = clients;
    this.timeline = timeline;
  }

  @Override
  public void injectFault(Fault fault, Random random, Outages outages) throws IOException {
    sleepBetween(0, 3_000, random);
    nodeFaults.restartCrashedNodes();
    timeline.record(fault.toString());
    outages.startOutage(fault.track, System.currentTimeMillis());
    switch (fault) {
      case LOSE_ALL_DISKS -> {
        stopCluster(cluster);
        restoreCluster();
      }
      case INTERRUPTED_RESTORE -> interruptRestore(random);
      case RESTORE_ON_OTHER_NODES -> restoreOnOtherNodes(random);
      case RESTORE_BESIDE_OLD_CLUSTER -> restoreBesideOldCluster(random);
      case OLD_IMAGES, RECENT_IMAGES -> startFromImages(fault == Fault.OLD_IMAGES, random);
      case REBOOT_ALL_NODES -> rebootNodes(random);
      case REENABLE_ARCHIVE -> procedure.reenableArchive();
      default -> throw new IllegalArgumentException("fault: not a disaster: " + fault);
    }
    outages.endOutage(fault.track, System.currentTimeMillis());
  }

  private void stopCluster(LocalCluster victim) {
    ManagedProcess.killAll(victim.getNodes());
    timeline.record("every node is killed, and its disk is lost");
    clients.stopClients();
  }

  private void restoreCluster() throws IOException {
    procedure.startRestore();
    nodeFaults.waitForRecovery();
    procedure.resumeWork(cluster);
  }

  /** Kills one node or all during the restore, twice, with or without the loss of their disks. */
  private void interruptRestore(Random random) throws IOException {
    stopCluster(cluster);
    procedure.startRestore();
    for (int count = 0; count < 2; count++) {
      boolean losesDisks = random.nextBoolean();
      for (int index : killStartingNodes(losesDisks ? "lost disk" : "SIGKILL", random)) {
        if (losesDisks) {
          Directories.deleteRecursively(cluster.getDataDirectory(index));
        }
        cluster.getNodes().get(index).start();
      }
    }
    nodeFaults.waitForRecovery();
    procedure.resumeWork(cluster);
  }

  /** The second restore comes while the first still has obligations in doubt. */
  private void restoreOnOtherNodes(Random random) throws IOException {
    stopCluster(cluster);
    try (LocalCluster other = restoreOtherCluster(random)) {
      procedure.resumeWork(other);
      sleepBetween(0, 6_000, random);
      requireNoCrash(other);
      stopCluster(other);
    }
    restoreCluster();
  }

  /** Each of two restores replaces a cluster that still has its clients and workers. */
  private void restoreBesideOldCluster(Random random) throws IOException {
    boolean isPaused = pauseAtRandom(cluster, random);
    try (LocalCluster other = restoreOtherCluster(random)) {
      replaceCluster(cluster, isPaused, other, random);
      requireNoCrash(other);
      isPaused = pauseAtRandom(other, random);
      procedure.startRestore();
      nodeFaults.waitForRecovery();
      replaceCluster(other, isPaused, cluster, random);
    }
  }

  private boolean pauseAtRandom(LocalCluster old, Random random) {
    boolean isPaused = random.nextBoolean();
    timeline.record("the old cluster " + (isPaused ? "is paused" : "keeps running"));
    if (isPaused) {
      old.getNodes().forEach(ManagedProcess::pause);
    }
    return isPaused;
  }

  private void replaceCluster(
      LocalCluster old, boolean isPaused, LocalCluster restored, Random random) throws IOException {
    clients.stopClients();
    procedure.resumeWork(restored);
    if (isPaused) {
      timeline.record("the old cluster continues");
      old.getNodes().forEach(ManagedProcess::resume);
    }
    waitForExit(old, "a node of the old cluster");
    sleepBetween(1_000, 4_000, random);
    timeline.record(
        "%d of %d old nodes have exited"
            .formatted(
                old.getNodes().stream().filter(ManagedProcess::hasCrashed).count(),
                old.getNodes().size()));
    ManagedProcess.killAll(old.getNodes());
  }

  private LocalCluster restoreOtherCluster(Random random) throws IOException {
    int nodeCount = OTHER_NODE_COUNTS.get(random.nextInt(OTHER_NODE_COUNTS.size()));
    timeline.record("restoring on " + nodeCount + " other nodes");
    return procedure.restoreOnOtherNodes(nodeCount);
  }

  /**
   * Starts every node from an image without {@code --restore}, under the same load.
   *
   * @param isOld whether the images certainly lack an archived entry. Of recent images, some groups
   *     may pass the comparison with the archive while others fail it
   */
  private void startFromImages(boolean isOld, Random random) throws IOException {
    nodeFaults.waitForRecovery();
    List<ManagedProcess> nodes = cluster.getNodes();
    nodes.forEach(ManagedProcess::pause);
    Waits.sleep(Duration.ofMillis(200)); // System calls that were under way complete.
    for (int index = 0; index < nodes.size(); index++) {
      DiskDamage.createImage(cluster.getDataDirectory(index), getImageDirectory(index));
    }
    nodes.forEach(ManagedProcess::resume);
    if (isOld) {
      sleepBetween(1_000, 5_000, random);
      procedure.archiveMetadataChange();
    } else {
      sleepBetween(0, 1_500, random);
    }
    ManagedProcess.killAll(nodes);
    clients.stopProbes();
    for (int index = 0; index < nodes.size(); index++) {
      DiskDamage.loadImage(cluster.getDataDirectory(index), getImageDirectory(index));
    }
    procedure.recordImageStart();
    timeline.record("every node starts from its image");
    startAfterReboot(listIndexes());
    if (isOld) {
      waitForExit(cluster, "a node on an old image");
    } else {
      nodeFaults.waitUntilLive(0);
    }
    // As under a supervisor, nodes that exit start again, and the others take their groups.
    for (int count = random.nextInt(3, 9); count > 0; count--) {
      Waits.sleep(Duration.ofSeconds(1));
      for (ManagedProcess node : nodes) {
        if (node.hasCrashed()) {
          requireRestoreAdvice(node);
          node.start();
        }
      }
    }
    stopCluster(cluster);
    restoreCluster();
  }

  /** The disks are current, so effects must resume without an operator. */
  private void rebootNodes(Random random) throws IOException {
    nodeFaults.waitForRecovery();
    ManagedProcess.killAll(cluster.getNodes());
    startAfterReboot(listIndexes());
    for (int count = random.nextInt(3); count > 0; count--) {
      if (random.nextBoolean()) {
        startAfterReboot(killStartingNodes("reboot", random));
      } else {
        killStartingNodes("SIGKILL", random).forEach(it -> cluster.getNodes().get(it).start());
      }
    }
    nodeFaults.waitForRecovery();
  }

  /**
   * Kills one node or all, up to 3 s after the first has begun to answer. Returns their indexes.
   */
  private List<Integer> killStartingNodes(String description, Random random) {
    List<Integer> indexes =
        random.nextBoolean() ? listIndexes() : List.of(random.nextInt(cluster.getNodes().size()));
    nodeFaults.waitUntilLive(indexes.getFirst());
    sleepBetween(0, 3_000, random);
    nodeFaults.restartCrashedNodes();
    ManagedProcess.killAll(indexes.stream().map(cluster.getNodes()::get).toList());
    timeline.record(
        description
            + " during the start: "
            + indexes.stream().map(LocalCluster::getNodeId).toList());
    return indexes;
  }

  private void startAfterReboot(List<Integer> indexes) throws IOException {
    for (int index : indexes) {
      Path witnessDirectory = RestoreProcedure.getWitnessDirectory(cluster, index);
      Directories.deleteRecursively(witnessDirectory);
      Files.createDirectory(witnessDirectory);
      cluster.getNodes().get(index).start();
    }
  }

  private List<Integer> listIndexes() {
    return IntStream.range(0, cluster.getNodes().size()).boxed().toList();
  }

  private Path getImageDirectory(int index) {
    return cluster.getOptions().directory().resolve("image-" + LocalCluster.getNodeId(index));
  }

  private void waitForExit(LocalCluster victim, String description) {
    if (!Waits.waitUntil(
        RecoveryWait.TIMEOUT,
        () -> victim.getNodes().stream().anyMatch(ManagedProcess::hasCrashed))) {
      throw new ClusterException(
          "expected %s to exit within %d s"
              .formatted(description, RecoveryWait.TIMEOUT.toSeconds()));
    }
    timeline.record(description + " has exited");
  }

  private static void requireRestoreAdvice(ManagedProcess node) {
    if (!node.readLogTail().contains("--restore-from")) {
      throw new ClusterException("expected advice to use --restore-from: " + node.describeExit());
    }
  }

  private static void requireNoCrash(LocalCluster other) {
    for (ManagedProcess process : other.getProcesses()) {
      if (process.hasCrashed()) {
        throw new ClusterException(process.describeExit());
      }
    }
  }
}
