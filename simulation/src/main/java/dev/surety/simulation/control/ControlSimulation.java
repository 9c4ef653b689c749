package dev.surety.simulation.control;

import dev.surety.core.metadata.Groups;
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
import java.util.stream.Stream;

/**
 * Random faults, deaths, growth and drains, and then the liveness check: once faults stop, every
 * group has three live voters, and the leaders settle in a balanced state.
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

  private ControlSimulation(long seed) {
    random = new SplittableRandom(seed);
    cluster =
        new ModelCluster(
            random.nextLong(), random.nextInt(3, 7), random.nextInt(2) * 3, random.nextInt(3, 17));
  }

  /** Throws an AssertionError if the cluster does not recover. */
  static Result runSeed(long seed) {
    var simulation = new ControlSimulation(seed);
    simulation.injectFaults();
    simulation
        .findLivenessViolation()
        .ifPresent(
            violation -> {
              throw new AssertionError("seed " + seed + ": " + violation);
            });
    ModelCluster cluster = simulation.cluster;
    return new Result(
        cluster.transferCount,
        simulation.replacementDeathCount,
        cluster.metadata.getRemovedMemberIdsCount(),
        cluster.nowMs);
  }

  private void injectFaults() {
    cluster.onVoterAdded =
        node -> replacementDeathCount += random.nextInt(8) == 0 && destroyNode(node) ? 1 : 0;
    for (int index = 0; index < EVENT_COUNT; index++) {
      cluster.runFor(random.nextDouble(30) * random.nextDouble());
      List<ModelNode> survivors = listSurvivors();
      ModelNode node = survivors.get(random.nextInt(survivors.size()));
      switch (random.nextInt(10)) {
        case 0 -> cluster.addNode();
        case 1 -> destroyNode(node);
        case 2 -> drainNode(node);
        case 3 -> removeEmptyNodes();
        case 4, 5 -> survivors.forEach(each -> each.setFault(NodeFault.NONE));
        default -> node.setFault(FAULTS.get(random.nextInt(FAULTS.size())));
      }
    }
    cluster.onVoterAdded = _ -> {};
    listSurvivors().forEach(node -> node.setFault(NodeFault.NONE));
    while (listSurvivors().stream().filter(node -> !isDraining(node.id)).count() < 3) {
      cluster.addNode();
    }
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
          != 3) {
        defect = "lacks three live voters";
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
