package dev.surety.harness.chaos;

import static dev.surety.harness.chaos.FaultInjector.sleepBetween;

import dev.surety.harness.check.Findings;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Readiness;
import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Faults of the nodes, their network and their disks. The promises cover a minority of damaged
 * disks at a time, so every node must be ready before and after a fault that damages one.
 */
final class NodeFaults implements FaultInjector {
  /** These take the majority from every group. No fault of one node at a time is an outage. */
  private static final Set<Fault> MAJORITY_FAULTS =
      Set.of(
          Fault.KILL_ALL_NODES,
          Fault.PAUSE_ALL_NODES,
          Fault.ISOLATE_ALL_NODES,
          Fault.WIPED_DISK_WITH_LAGGING_REPLICA,
          Fault.OLD_DISK_WITH_LAGGING_REPLICA);

  private static final int MAX_TABLE_ATTEMPT_COUNT = 5;

  private final LocalCluster cluster;
  private final ClusterShape shape;
  private final PeerLinks links;
  private final @Nullable DiskShim diskShim;
  private final Timeline timeline;
  private final Findings findings;
  private final ReplacementFault replacements;

  NodeFaults(
      LocalCluster cluster,
      ClusterShape shape,
      PeerLinks links,
      @Nullable DiskShim diskShim,
      Timeline timeline,
      Findings findings) {
    this.cluster = cluster;
    this.shape = shape;
    this.links = links;
    this.diskShim = diskShim;
    this.timeline = timeline;
    this.findings = findings;
    replacements = new ReplacementFault(cluster, timeline);
  }

  @Override
  public void injectFault(Fault fault, Random random, Outages outages) throws IOException {
    List<Integer> order =
        new ArrayList<>(IntStream.range(0, shape.getNodeCount()).boxed().toList());
    Collections.shuffle(order, random);
    int victim = order.getFirst();
    restartCrashedNodes();
    timeline.record(fault + ": order " + order.stream().map(LocalCluster::getNodeId).toList());
    boolean stopsTwo = fault == Fault.KILL_TWO_NODES || fault == Fault.PAUSE_TWO_NODES;
    if (MAJORITY_FAULTS.contains(fault) || (stopsTwo && shape.getToleratedCount() < 2)) {
      outages.startOutage(fault.track, System.currentTimeMillis());
    }
    switch (fault) {
      case KILL_NODE -> killNodes(order.subList(0, 1), random);
      case KILL_TWO_NODES -> killNodes(order.subList(0, 2), random);
      case KILL_ALL_NODES -> killNodes(order, random);
      case RESTART_NODE -> restartNode(victim);
      case RESTART_NODE_WHILE_ONE_IS_DOWN ->
          restartWhileOneIsDown(order, () -> restartNode(victim), random);
      case KILL_NODE_WHILE_ONE_IS_DOWN ->
          restartWhileOneIsDown(order, () -> killNodes(order.subList(0, 1), random), random);
      case PAUSE_NODE -> pauseNodes(order.subList(0, 1), random);
      case PAUSE_TWO_NODES -> pauseNodes(order.subList(0, 2), random);
      case STUTTER_NODE ->
          GrayFaults.pauseIntermittently(
              getNode(victim), Duration.ofSeconds(random.nextInt(4, 13)));
      case REPLACEMENT_DIES -> {
        waitForRecovery();
        replacements.replaceTwice(getNode(victim));
        waitForRecovery();
      }
      case LOSE_ZONE, LOSE_TWO_DISKS, CHANGE_REPLICA_COUNT ->
          new TopologyFaults(cluster, shape, this, links, timeline)
              .injectFault(fault, order, random);
      case LEADER_CHURN -> churnLeaders(order, random);
      case PAUSE_ALL_NODES -> pauseNodes(order, random);
      case ISOLATE_NODE, ISOLATE_NODE_ONE_WAY, CUT_LINK, ISOLATE_ALL_NODES ->
          partitionNetwork(fault, order, random);
      case SLOW_DISK -> slowDisks(selectDisks(order, random, outages), random);
      case FULL_DISK -> fillDisks(selectDisks(order, random, outages), random);
      default -> {
        waitForRecovery();
        damageDisk(fault, order, random);
        waitForRecovery();
      }
    }
    // Without a wait, the next fault hits a cluster that is still recovering.
    if (random.nextInt(3) > 0) {
      waitForRecovery();
      outages.endOutage(fault.track, System.currentTimeMillis());
    }
  }

  /** Throws ClusterException unless every node becomes ready. */
  void waitForRecovery() {
    RecoveryWait.waitForRecovery(
        () -> findProblem(cluster.getClient().getNodeUrls()), System::nanoTime, timeline);
  }

  /** Waits only for the nodes with {@code indexes}, which have to serve every partition. */
  void waitForRecovery(List<Integer> indexes) {
    List<URI> urls = indexes.stream().map(cluster::getNodeUrl).toList();
    RecoveryWait.waitForRecovery(() -> findProblem(urls), System::nanoTime, timeline);
  }

  private Optional<String> findProblem(List<URI> nodeUrls) {
    restartCrashedNodes();
    return Readiness.findProblem(cluster.getClient(), nodeUrls, 0);
  }

  void restartCrashedNodes() {
    for (ManagedProcess node : cluster.getNodes()) {
      if (node.hasCrashed()) {
        findings.report(Kind.PROCESS_CRASH, node.describeExit());
        timeline.record(node.getName() + " crashed");
        Waits.sleep(Duration.ofSeconds(1));
        node.start();
      }
    }
  }

  private void killNodes(List<Integer> indexes, Random random) {
    List<ManagedProcess> nodes = indexes.stream().map(this::getNode).toList();
    ManagedProcess.killAll(nodes);
    for (ManagedProcess node : nodes) {
      sleepBetween(0, 4_000 / nodes.size(), random);
      node.start();
    }
  }

  private void restartNode(int index) {
    if (!getNode(index).terminate(Duration.ofMinutes(1))) {
      findings.report(Kind.NO_RECOVERY, getNode(index).getName() + " ignored SIGTERM for 60 s");
    }
    getNode(index).start();
  }

  /**
   * The last node of {@code order}, or two of five, stay down until the others serve every
   * partition again.
   */
  private void restartWhileOneIsDown(List<Integer> order, Runnable restart, Random random) {
    waitForRecovery();
    int runningCount = order.size() - shape.getToleratedCount();
    List<ManagedProcess> downNodes = order.stream().skip(runningCount).map(this::getNode).toList();
    ManagedProcess.killAll(downNodes);
    try {
      sleepBetween(0, 3_000, random);
      restart.run();
      waitForRecovery(order.subList(0, runningCount));
      sleepBetween(1_000, 3_000, random);
    } finally {
      downNodes.forEach(ManagedProcess::start);
    }
  }

  /** Each pause outlasts an election timeout, so no term lasts until an attempt has lapsed. */
  private void churnLeaders(List<Integer> order, Random random) {
    for (int count = 0; count < 4 * order.size(); count++) {
      ManagedProcess node = getNode(order.get(count % order.size()));
      node.pause();
      sleepBetween(1_000, 2_000, random);
      node.resume();
    }
  }

  private void pauseNodes(List<Integer> indexes, Random random) {
    indexes.forEach(index -> getNode(index).pause());
    for (int index : indexes) {
      sleepBetween(500, 9_000 / indexes.size(), random);
      getNode(index).resume();
    }
  }

  private void partitionNetwork(Fault fault, List<Integer> order, Random random)
      throws IOException {
    boolean outbound = random.nextBoolean();
    switch (fault) {
      case ISOLATE_NODE -> links.isolateNode(order.get(0), true, true);
      case ISOLATE_NODE_ONE_WAY -> links.isolateNode(order.get(0), outbound, !outbound);
      case CUT_LINK -> {
        links.blockLink(order.get(0), order.get(1));
        if (outbound) {
          links.blockLink(order.get(1), order.get(0));
        }
      }
      default -> order.forEach(index -> links.isolateNode(index, true, true));
    }
    sleepBetween(2_000, 8_000, random);
    links.healLinks(random.nextBoolean());
  }

  /** Returns one to three nodes, and starts an outage if they are a majority. */
  private List<Integer> selectDisks(List<Integer> order, Random random, Outages outages) {
    List<Integer> indexes = order.subList(0, 1 + random.nextInt(3));
    if (indexes.size() > shape.getToleratedCount()) {
      outages.startOutage(Fault.Track.NODES, System.currentTimeMillis());
    }
    return indexes;
  }

  private void slowDisks(List<Integer> indexes, Random random) throws IOException {
    DiskShim shim = Objects.requireNonNull(diskShim);
    for (int index : indexes) {
      shim.setSyncDelay(index, Duration.ofMillis(20L << random.nextInt(8)));
    }
    sleepBetween(3_000, 7_000, random);
    for (int index : indexes) {
      shim.clearFault(index);
    }
  }

  private void fillDisks(List<Integer> indexes, Random random) throws IOException {
    DiskShim shim = Objects.requireNonNull(diskShim);
    for (int index : indexes) {
      if (random.nextBoolean()) {
        shim.setFull(index);
      } else {
        shim.takeFreeSpace(index);
      }
    }
    sleepBetween(2_000, 5_000, random);
    for (int index : indexes) {
      shim.clearFault(index);
    }
  }

  private void damageDisk(Fault fault, List<Integer> order, Random random) throws IOException {
    int victim = order.getFirst();
    Path data = cluster.getDataDirectory(victim);
    switch (fault) {
      case TORN_LOG_TAIL, CORRUPT_FILE -> {
        getNode(victim).kill();
        timeline.record(
            fault
                + ": "
                + (fault == Fault.TORN_LOG_TAIL
                    ? DiskDamage.tearLogTail(data, random)
                    : DiskDamage.corruptFile(data, random)));
        getNode(victim).start();
      }
      case READ_ERROR, FLIPPED_BIT -> damageTable(fault, victim, random);
      case WIPED_DISK -> cluster.replaceNode(victim);
      case OLD_DISK, OLD_DISK_FROM_LAST_RUN -> {
        Path copy = copyDisk(victim, fault == Fault.OLD_DISK);
        sleepBetween(1_000, 3_000, random);
        getNode(victim).kill();
        DiskDamage.replaceDirectory(data, copy);
        getNode(victim).start();
      }
      case WIPED_DISK_WITH_LAGGING_REPLICA -> loseWritesOfQuorumMember(order, null, random);
      case OLD_DISK_WITH_LAGGING_REPLICA ->
          loseWritesOfQuorumMember(order, copyDisk(victim, random.nextBoolean()), random);
      default -> throw new IllegalArgumentException("fault: not a node fault: " + fault);
    }
  }

  /** Damages table files of a running node until it has discarded a replica. */
  private void damageTable(Fault fault, int index, Random random) throws IOException {
    for (int attempt = 0; attempt < MAX_TABLE_ATTEMPT_COUNT; attempt++) {
      Path table = waitForTable(index);
      long rebuildCount = readRebuildCount(index);
      damageTableFile(fault, index, table, random);
      // A compaction can delete the file without another read.
      if (Waits.waitUntil(Duration.ofSeconds(10), () -> readRebuildCount(index) > rebuildCount)) {
        return;
      }
    }
    throw new ClusterException(
        "%s: %s rebuilt no replica after %d damaged table files"
            .formatted(fault, getNode(index).getName(), MAX_TABLE_ATTEMPT_COUNT));
  }

  /** A node without a table file is restarted, because a clean stop flushes its databases. */
  private Path waitForTable(int index) {
    Path data = cluster.getDataDirectory(index);
    if (DiskDamage.findNewestTable(data).isEmpty()) {
      timeline.record(getNode(index).getName() + " restarts to write a table file");
      restartNode(index);
      waitForRecovery();
      Waits.waitUntil(RecoveryWait.TIMEOUT, () -> DiskDamage.findNewestTable(data).isPresent());
    }
    return DiskDamage.findNewestTable(data)
        .orElseThrow(() -> new ClusterException("no table file (*.sst) in " + data));
  }

  /** Asks the node itself, because its peers may still have the count of its previous process. */
  private long readRebuildCount(int index) {
    try {
      return cluster
          .getClient()
          .getJson(cluster.getNodeUrl(index), "/v1/cluster", RecoveryWait.TIMEOUT)
          .path("nodes")
          .valueStream()
          .filter(node -> node.path("id").asText().equals(LocalCluster.getNodeId(index)))
          .mapToLong(node -> node.path("rebuild_count").asLong())
          .sum();
    } catch (IOException e) {
      throw new ClusterException(getNode(index).getName() + ": GET /v1/cluster failed: " + e);
    }
  }

  /** Returns once {@code table} has been deleted or replaced. */
  private void damageTableFile(Fault fault, int index, Path table, Random random)
      throws IOException {
    Path data = cluster.getDataDirectory(index);
    long writtenAtMs;
    try {
      if (fault == Fault.READ_ERROR) {
        Objects.requireNonNull(diskShim).setUnreadable(index, table);
      } else {
        DiskDamage.flipBit(table, random);
      }
      writtenAtMs = Files.getLastModifiedTime(table).toMillis();
    } catch (NoSuchFileException e) {
      timeline.record(fault + ": a compaction has deleted " + data.relativize(table));
      return;
    }
    timeline.record(fault + ": " + data.relativize(table));
    RecoveryWait.waitForRecovery(
        () ->
            table.toFile().lastModified() == writtenAtMs
                ? findProblem(cluster.getClient().getNodeUrls())
                    .or(() -> Optional.of(table + " is damaged and still in use"))
                : Optional.empty(),
        System::nanoTime,
        timeline);
  }

  /** Copies a node's disk, either between two runs of its process or during one. */
  Path copyDisk(int index, boolean restart) {
    Path copy = cluster.getOptions().directory().resolve("old-disk");
    if (restart) {
      getNode(index).kill();
      DiskDamage.copyDirectory(cluster.getDataDirectory(index), copy);
      getNode(index).start();
    } else {
      getNode(index).pause();
      Waits.sleep(Duration.ofMillis(200)); // System calls that were under way complete.
      DiskDamage.copyDirectory(cluster.getDataDirectory(index), copy);
      getNode(index).resume();
    }
    waitForRecovery();
    return copy;
  }

  /**
   * Two nodes acknowledge writes that the third misses. One of the two then forgets them while the
   * other is down, so the forgetful node and the lagging one are a majority without those writes.
   * With five replicas, two nodes lag, and a second one forgets everything.
   *
   * @param oldCopy the disk that the forgetful node returns with; null for an empty one
   */
  private void loseWritesOfQuorumMember(List<Integer> order, @Nullable Path oldCopy, Random random)
      throws IOException {
    int faultyCount = shape.getToleratedCount();
    int currentCount = order.size() - faultyCount;
    List<ManagedProcess> current = order.stream().limit(currentCount).map(this::getNode).toList();
    List<ManagedProcess> witnesses = current.subList(faultyCount, currentCount);
    order.stream().skip(currentCount).forEach(index -> links.isolateNode(index, true, true));
    sleepBetween(4_000, 6_000, random);
    ManagedProcess.killAll(current);
    for (int index : order.subList(0, faultyCount)) {
      if (oldCopy == null || index != order.getFirst()) {
        Directories.deleteRecursively(cluster.getDataDirectory(index));
      } else {
        DiskDamage.replaceDirectory(cluster.getDataDirectory(index), oldCopy);
      }
    }
    links.healLinks(true);
    current.subList(0, faultyCount).forEach(ManagedProcess::start);
    timeline.record(
        "the forgetful nodes start; every write is only on "
            + witnesses.stream().map(ManagedProcess::getName).toList());
    // The running nodes get time to elect a leader, however long a process takes to start.
    order.subList(0, faultyCount).forEach(this::waitUntilLive);
    sleepBetween(6_000, 9_000, random);
    witnesses.forEach(ManagedProcess::start);
  }

  /** Also returns if the node has exited, and after the recovery timeout. */
  void waitUntilLive(int index) {
    Waits.waitUntil(RecoveryWait.TIMEOUT, () -> !getNode(index).isAlive() || isLive(index));
  }

  private boolean isLive(int index) {
    try {
      cluster.getClient().getJson(cluster.getNodeUrl(index), "/health/live", Duration.ofSeconds(5));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private ManagedProcess getNode(int index) {
    return cluster.getNodes().get(index);
  }
}
