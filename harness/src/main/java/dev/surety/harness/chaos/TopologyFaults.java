package dev.surety.harness.chaos;

import static dev.surety.harness.chaos.FaultInjector.sleepBetween;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;

/** Faults that only five replicas or zones survive. None of them is an outage. */
record TopologyFaults(
    LocalCluster cluster,
    ClusterShape shape,
    NodeFaults nodes,
    PeerLinks links,
    Timeline timeline) {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

  /** {@code order} has every node's index, in a random order. */
  void injectFault(Fault fault, List<Integer> order, Random random) throws IOException {
    waitForPlacement(shape.replicaCount());
    switch (fault) {
      case LOSE_ZONE -> loseZone(order.getFirst(), random);
      case LOSE_TWO_DISKS -> loseTwoDisks(order, random);
      case CHANGE_REPLICA_COUNT -> changeReplicaCount(order, random);
      default -> throw new IllegalArgumentException("fault: not a topology fault: " + fault);
    }
    waitForPlacement(shape.replicaCount());
  }

  /**
   * The zone stays away until the repair has begun, or ended. Then it returns as it was, or one of
   * its nodes has an empty disk and the other an old one.
   */
  private void loseZone(int nodeIndex, Random random) throws IOException {
    List<Integer> indexes =
        Topology.listZoneIndexes(nodeIndex, shape.getNodeCount(), ClusterShape.ZONE_COUNT);
    int survivorIndex = (nodeIndex + 1) % shape.getNodeCount();
    boolean losesDisks = random.nextBoolean();
    boolean endsRepair = random.nextBoolean();
    Path oldCopy = losesDisks ? nodes.copyDisk(indexes.getLast(), random.nextBoolean()) : null;
    waitForPlacement(shape.replicaCount());
    timeline.record(
        "%s is cut off until the repair has %s, and %s its disks"
            .formatted(
                Topology.getZone(nodeIndex, ClusterShape.ZONE_COUNT),
                endsRepair ? "ended" : "begun",
                losesDisks ? "loses" : "keeps"));
    links.isolateNodes(indexes);
    int voterCount = Math.min(shape.replicaCount(), shape.getNodeCount() - indexes.size());
    waitForStatus(survivorIndex, status -> findRepairProblem(status, voterCount, endsRepair));
    if (oldCopy != null) {
      replaceDisks(indexes.getFirst(), indexes.getLast(), oldCopy);
      indexes.forEach(index -> getNode(index).start());
    }
    links.healLinks(random.nextBoolean());
  }

  private static Optional<String> findRepairProblem(
      JsonNode status, int voterCount, boolean endsRepair) {
    List<JsonNode> groups = Topology.listGroups(status);
    boolean isDead = status.path("nodes").findValuesAsText("state").contains("dead");
    long pendingCount = groups.stream().filter(it -> Topology.countVoters(it) < voterCount).count();
    return isDead
            && (pendingCount == 0
                || (!endsRepair && groups.stream().anyMatch(it -> !it.path("moving_to").isEmpty())))
        ? Optional.empty()
        : Optional.of("%d groups lack %d voters".formatted(pendingCount, voterCount));
  }

  /** The others have to serve every partition before the two return, in either order. */
  private void loseTwoDisks(List<Integer> order, Random random) throws IOException {
    Path oldCopy = nodes.copyDisk(order.get(1), random.nextBoolean());
    sleepBetween(1_000, 3_000, random);
    waitForPlacement(shape.replicaCount());
    replaceDisks(order.get(0), order.get(1), oldCopy);
    nodes.waitForRecovery(order.subList(2, order.size()));
    int firstIndex = random.nextInt(2);
    getNode(order.get(firstIndex)).start();
    sleepBetween(0, 5_000, random);
    getNode(order.get(1 - firstIndex)).start();
  }

  private void replaceDisks(int emptiedIndex, int oldIndex, Path oldCopy) throws IOException {
    ManagedProcess.killAll(List.of(getNode(emptiedIndex), getNode(oldIndex)));
    Directories.deleteRecursively(cluster.getDataDirectory(emptiedIndex));
    DiskDamage.replaceDirectory(cluster.getDataDirectory(oldIndex), oldCopy);
  }

  /**
   * Goes to three replicas and back. During each change a node is killed, and may lose its disk.
   */
  private void changeReplicaCount(List<Integer> order, Random random) {
    for (int replicaCount : List.of(3, shape.replicaCount())) {
      RecoveryWait.waitForRecovery(() -> tryChange(replicaCount), System::nanoTime, timeline);
      sleepBetween(0, 2_000, random);
      int victim = order.get(random.nextInt(order.size()));
      boolean losesDisk = random.nextBoolean();
      timeline.record(
          "moving to %d replicas, while %s %s"
              .formatted(
                  replicaCount,
                  getNode(victim).getName(),
                  losesDisk ? "loses its disk" : "is killed"));
      if (losesDisk) {
        cluster.replaceNode(victim);
      } else {
        getNode(victim).restart();
      }
      waitForPlacement(replicaCount);
    }
  }

  /** The reply waits for the archive, which another track can make fail. */
  private Optional<String> tryChange(int replicaCount) {
    try {
      Topology.changeReplicaCount(cluster.getClient(), replicaCount);
      return Optional.empty();
    } catch (ClusterException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private void waitForPlacement(int replicaCount) {
    nodes.waitForRecovery();
    waitForStatus(0, status -> Topology.findPlacementProblem(status, replicaCount));
  }

  private void waitForStatus(int nodeIndex, Function<JsonNode, Optional<String>> findProblem) {
    RecoveryWait.waitForRecovery(
        () -> {
          nodes.restartCrashedNodes();
          try {
            return findProblem.apply(
                cluster
                    .getClient()
                    .getJson(cluster.getNodeUrl(nodeIndex), "/v1/cluster", STATUS_TIMEOUT));
          } catch (IOException e) {
            return Optional.of("GET /v1/cluster failed: " + e);
          }
        },
        System::nanoTime,
        timeline);
  }

  private ManagedProcess getNode(int index) {
    return cluster.getNodes().get(index);
  }
}
