package dev.surety.core.metadata;

import dev.surety.protocol.Member;
import dev.surety.protocol.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Places the replicas of a new cluster. Stored logs replay it, so its results must not change. */
final class PlacementPolicy {
  private final Zones zones;
  private final Map<String, Integer> partitionCounts = new HashMap<>();

  private PlacementPolicy(List<Member> members) {
    zones = new Zones(members);
  }

  /** The members take turns as the first replica, which is the preferred leader. */
  static List<Placement> placePartitions(
      List<Member> members, int partitionCount, int replicaCount) {
    var policy = new PlacementPolicy(members);
    List<String> ids = members.stream().map(Member::getId).toList();
    IntStream.range(0, partitionCount)
        .forEach(index -> policy.addLoad(List.of(ids.get(index % ids.size()))));
    List<Placement> placements = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      // Each round starts further away, so that a node's followers are on many nodes.
      int start = index + 1 + index / ids.size();
      List<String> rotated =
          IntStream.range(start, start + ids.size())
              .mapToObj(position -> ids.get(position % ids.size()))
              .toList();
      List<String> replicaIds =
          policy.completeReplicas(ids.get(index % ids.size()), rotated, replicaCount);
      policy.addLoad(replicaIds.subList(1, replicaIds.size()));
      placements.add(Placement.newBuilder().addAllReplicaIds(replicaIds).build());
    }
    return placements;
  }

  /** Prefers the zone with the fewest replicas, then the lower load, then the earlier candidate. */
  private List<String> completeReplicas(
      String leaderId, List<String> candidateIds, int replicaCount) {
    List<String> replicaIds = new ArrayList<>(List.of(leaderId));
    while (replicaIds.size() < Math.min(replicaCount, candidateIds.size())) {
      replicaIds.add(
          candidateIds.stream()
              .filter(id -> !replicaIds.contains(id))
              .min(
                  Comparator.<String>comparingInt(
                          id ->
                              zones.countSharedPairs(
                                  Stream.concat(replicaIds.stream(), Stream.of(id)).toList()))
                      .thenComparingInt(id -> partitionCounts.getOrDefault(id, 0)))
              .orElseThrow());
    }
    return replicaIds;
  }

  private void addLoad(List<String> ids) {
    ids.forEach(id -> partitionCounts.merge(id, 1, Integer::sum));
  }
}
