package dev.surety.simulation.control;

import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.ReplicaCounts;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.Placement;
import dev.surety.protocol.SetMemberState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random faults, deaths, growth and drains, and then the liveness check: once faults stop, every
 * group has its number of live voters, spread over the zones, and the leaders settle in a balanced
 * state.
 */
final class ControlSimulation {
  private static final List<NodeFault> FAULTS = List.of(NodeFault.values());
  private static final int EVENT_COUNT = 14;
  private static final int RECOVERY_SECONDS = 600;

  /** The cluster has settled after this long without a transfer or a change of the metadata. */
  private static final int QUIET_SECONDS = 30;

  private final ModelCluster cluster;
  private final SplittableRandom random;

  /** These nodes never return. */
  private final Set<String> destroyedIds = new TreeSet<>();

  private int replacementDeathCount;

  /** What a run reached. */
  record Result(int transferCount, int replacementDeathCount, int removedNodeCount, long endMs) {}

  private ControlSimulation(long seed, Function<SplittableRandom, ModelCluster> createCluster) {
    random = new SplittableRandom(seed);
    cluster = createCluster.apply(random);
  }

  /** Throws an AssertionError if the cluster does not recover. */
  static Result runSeed(long seed) {
    var simulation =
        new ControlSimulation(
            seed,
            random ->
                new ModelCluster(
                    random.nextLong(),
                    random.nextInt(3, 7),
                    random.nextInt(2) * 3,
                    random.nextInt(3, 17)));
    simulation.injectFaults(/* changesTopology= */ false);
    return simulation.checkLiveness(seed);
  }

  /**
   * Like {@link #runSeed} in three zones, which also fail whole while the replica count changes.
   */
  static Result runZoneSeed(long seed) {
    var simulation =
        new ControlSimulation(
            seed,
            random ->
                new ModelCluster(
                    random.nextLong(),
                    random.nextInt(5, 8),
                    3,
                    random.nextInt(3, 13),
                    random.nextBoolean() ? 3 : 5));
    simulation.injectFaults(/* changesTopology= */ true);
    return simulation.checkLiveness(seed);
  }

  /**
   * Grows a cluster from 3 nodes to {@code nodeCount}, in random steps and under random faults.
   * Throws an AssertionError if it does not settle.
   */
  static ModelCluster runGrowth(long seed, int partitionCount, int nodeCount) {
    var simulation =
        new ControlSimulation(
            seed,
            random -> new ModelCluster(random.nextLong(), 3, (int) (seed % 2) * 3, partitionCount));
    simulation.growCluster(nodeCount);
    simulation.checkLiveness(seed);
    return simulation.cluster;
  }

  private void growCluster(int nodeCount) {
    while (cluster.nodes.size() < nodeCount) {
      int addedCount = random.nextInt(nodeCount - cluster.nodes.size()) + 1;
      IntStream.range(0, addedCount).forEach(_ -> cluster.addNode());
      cluster.runFor(random.nextDouble(10));
      ModelNode node = listSurvivors().get(random.nextInt(cluster.nodes.size()));
      node.setFault(FAULTS.get(random.nextInt(FAULTS.size())));
      cluster.runFor(random.nextDouble(30));
      node.setFault(NodeFault.NONE);
    }
  }

  private Result checkLiveness(long seed) {
    findLivenessViolation()
        .ifPresent(
            violation -> {
              throw new AssertionError("seed " + seed + ": " + violation);
            });
    return new Result(
        cluster.transferCount,
        replacementDeathCount,
        cluster.metadata.getRemovedMemberIdsCount(),
        cluster.nowMs);
  }

  private void injectFaults(boolean changesTopology) {
    cluster.onVoterAdded =
        node -> replacementDeathCount += random.nextInt(8) == 0 && destroyNode(node) ? 1 : 0;
    for (int index = 0; index < EVENT_COUNT; index++) {
      cluster.runFor(random.nextDouble(30) * random.nextDouble());
      List<ModelNode> survivors = listSurvivors();
      ModelNode node = survivors.get(random.nextInt(survivors.size()));
      switch (random.nextInt(changesTopology ? 14 : 10)) {
        case 0 -> cluster.addNode();
        case 1 -> destroyNode(node);
        case 2 -> drainNode(node);
        case 3 -> removeEmptyNodes();
        case 4, 5 -> survivors.forEach(each -> each.setFault(NodeFault.NONE));
        case 10, 11 -> cluster.setReplicaCount(random.nextBoolean() ? 3 : 5);
        case 12, 13 -> silenceZone("z" + random.nextInt(3));
        default -> node.setFault(FAULTS.get(random.nextInt(FAULTS.size())));
      }
    }
    cluster.onVoterAdded = _ -> {};
    listSurvivors().forEach(node -> node.setFault(NodeFault.NONE));
    while (listSurvivors().stream().filter(node -> !isDraining(node.id)).count()
        < getReplicaCount()) {
      cluster.addNode();
    }
  }

  private void silenceZone(String zone) {
    NodeFault fault = random.nextBoolean() ? NodeFault.KILLED : NodeFault.ISOLATED;
    cluster.listZoneNodes(zone).stream()
        .filter(node -> !destroyedIds.contains(node.id))
        .forEach(node -> node.setFault(fault));
  }

  private int getReplicaCount() {
    return ReplicaCounts.getCount(cluster.metadata);
  }

  /** Whether an active node in an emptier zone could replace one of {@code voterIds}. */
  private boolean canSpreadFurther(Set<String> voterIds) {
    int maxCount = 0;
    int minOpenCount = Integer.MAX_VALUE;
    for (String zone : List.of("z0", "z1", "z2")) {
      List<String> ids =
          cluster.listZoneNodes(zone).stream()
              .map(node -> node.id)
              .filter(id -> !destroyedIds.contains(id) && !isDraining(id))
              .toList();
      int count = (int) ids.stream().filter(voterIds::contains).count();
      maxCount = Math.max(maxCount, count);
      minOpenCount = count < ids.size() ? Math.min(minOpenCount, count) : minOpenCount;
    }
    return maxCount - 1 > minOpenCount;
  }

  /** Destroys no node that a group needs for its quorum. */
  private boolean destroyNode(ModelNode node) {
    boolean isNeeded =
        cluster.groups.stream()
            .flatMap(group -> Stream.of(group.voterIds, group.nextVoterIds))
            .anyMatch(
                ids ->
                    2
                            * ids.stream()
                                .filter(id -> !id.equals(node.id) && !destroyedIds.contains(id))
                                .count()
                        <= ids.size());
    if (!isNeeded) {
      destroyedIds.add(node.id);
      node.setFault(NodeFault.KILLED);
    }
    return !isNeeded;
  }

  private void drainNode(ModelNode node) {
    cluster.applyCommand(
        MetadataCommand.newBuilder()
            .setSetMemberState(
                SetMemberState.newBuilder()
                    .setId(node.id)
                    .setState(MemberState.MEMBER_STATE_DRAINING)));
  }

  private void removeEmptyNodes() {
    for (Member member : cluster.metadata.getMembersList()) {
      boolean isEmpty =
          cluster.groups.stream()
              .noneMatch(
                  group ->
                      Groups.includes(
                          Groups.getPlacement(cluster.metadata, group.index), member.getId()));
      if (member.getState() != MemberState.MEMBER_STATE_ACTIVE
          && isEmpty
          && destroyNode(cluster.getNode(member.getId()))) {
        cluster.applyCommand(MetadataCommand.newBuilder().setRemoveMemberId(member.getId()));
      }
    }
  }

  private Optional<String> findLivenessViolation() {
    long deadlineMs = cluster.nowMs + 1000L * RECOVERY_SECONDS;
    while (cluster.nowMs < deadlineMs) {
      int transferCount = cluster.transferCount;
      long version = cluster.metadata.getVersion();
      boolean hasChanged =
          cluster.runUntil(
              QUIET_SECONDS,
              () ->
                  cluster.transferCount != transferCount
                      || cluster.metadata.getVersion() != version);
      if (!hasChanged && findDefect().isEmpty()) {
        return Optional.empty();
      }
    }
    return findDefect().or(() -> Optional.of("leaders or replicas never settle"));
  }

  private Optional<String> findDefect() {
    for (ModelGroup group : cluster.groups) {
      Placement placement = Groups.getPlacement(cluster.metadata, group.index);
      String leaderId = group.leaderId;
      String defect;
      if (leaderId == null) {
        defect = "has no leader";
      } else if (group.voterIds.stream()
                  .filter(id -> !destroyedIds.contains(id) && !isDraining(id))
                  .count()
              != getReplicaCount()
          || group.voterIds.size() != getReplicaCount()) {
        defect = "lacks exactly " + getReplicaCount() + " live voters";
      } else if (canSpreadFurther(group.voterIds)) {
        defect = "is not spread over the zones";
      } else if (Groups.isMoving(placement)
          || !group.voterIds.equals(Set.copyOf(placement.getReplicaIdsList()))) {
        defect = "differs from its placement";
      } else if (group.index != Groups.METADATA
          && group.voterIds.stream()
              .anyMatch(
                  id ->
                      cluster.countLedPartitions(leaderId) - cluster.countLedPartitions(id) > 1)) {
        defect = "has an unbalanced leader";
      } else {
        continue;
      }
      return Optional.of(
          "%s %s: voters %s, replica_ids %s, target_ids %s, destroyed %s"
              .formatted(
                  Groups.getName(group.index),
                  defect,
                  group.voterIds,
                  placement.getReplicaIdsList(),
                  placement.getTargetIdsList(),
                  destroyedIds));
    }
    return Optional.empty();
  }

  private boolean isDraining(String id) {
    return cluster.metadata.getMembersList().stream()
        .anyMatch(
            member ->
                member.getId().equals(id)
                    && member.getState() == MemberState.MEMBER_STATE_DRAINING);
  }

  private List<ModelNode> listSurvivors() {
    return cluster.nodes.values().stream().filter(node -> !destroyedIds.contains(node.id)).toList();
  }
}
