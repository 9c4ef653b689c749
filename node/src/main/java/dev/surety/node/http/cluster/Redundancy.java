package dev.surety.node.http.cluster;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.ReplicaCounts;
import dev.surety.core.metadata.Zones;
import dev.surety.node.http.Json;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ReplicaStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Which failures a cluster's placement does not survive. */
final class Redundancy {
  private final ClusterMetadata metadata;
  private final Zones zones;

  Redundancy(ClusterMetadata metadata) {
    this.metadata = metadata;
    zones = new Zones(metadata.getMembersList());
  }

  List<String> listZones() {
    return metadata.getMembersList().stream()
        .map(Member::getZone)
        .filter(zone -> !zone.isEmpty())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the zone that holds most replicas of {@code group}, or an empty string. */
  String getMajorityZone(int group) {
    return zones.findMajorityZone(listReplicaIds(group)).orElse("");
  }

  List<Integer> listMajorityGroups(String zone) {
    return listGroups(group -> getMajorityZone(group).equals(zone));
  }

  /** A dead member's replica does not count. A cluster of one or two nodes expects no more. */
  List<Integer> listUnderReplicatedGroups() {
    int replicaCount = ReplicaCounts.getCount(metadata);
    int expectedCount =
        replicaCount > ReplicaCounts.DEFAULT
            ? replicaCount
            : Math.min(replicaCount, metadata.getMembersCount());
    Set<String> liveIds =
        metadata.getMembersList().stream()
            .filter(member -> member.getState() != MemberState.MEMBER_STATE_DEAD)
            .map(Member::getId)
            .collect(Collectors.toSet());
    return listGroups(
        group -> listReplicaIds(group).stream().filter(liveIds::contains).count() < expectedCount);
  }

  List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    for (String zone : listZones()) {
      List<Integer> groups = listMajorityGroups(zone);
      if (!groups.isEmpty()) {
        warnings.add(
            "Zone '%s' holds most replicas of %s, which its loss would stop. Replicas spread once three zones have enough active nodes."
                .formatted(zone, describeGroups(groups)));
      }
    }
    List<Integer> groups = listUnderReplicatedGroups();
    if (!groups.isEmpty()) {
      warnings.add(
          "Fewer than %d live nodes hold %s. Replicas are added to active nodes that have the disk space."
              .formatted(ReplicaCounts.getCount(metadata), describeGroups(groups)));
    }
    return warnings;
  }

  void writeZone(JsonGenerator json, String zone, List<NodeStatus> statuses) throws IOException {
    List<String> ids =
        metadata.getMembersList().stream()
            .filter(member -> member.getZone().equals(zone))
            .map(Member::getId)
            .toList();
    List<NodeStatus> reachable =
        statuses.stream()
            .filter(status -> status.getReachable() && ids.contains(status.getNodeId()))
            .toList();
    json.writeStringField("name", zone);
    Json.writeStrings(json, "nodes", ids);
    json.writeNumberField("reachable_node_count", reachable.size());
    json.writeNumberField(
        "replica_count",
        metadata.getPartitionsList().stream()
            .flatMap(placement -> placement.getReplicaIdsList().stream())
            .filter(ids::contains)
            .count());
    Json.writeLowerBound(
        json,
        "leader_count",
        reachable.size() == ids.size(),
        reachable.stream()
            .flatMap(status -> status.getReplicasList().stream())
            .filter(ReplicaStatus::getLeading)
            .count());
    json.writeNumberField("majority_group_count", listMajorityGroups(zone).size());
  }

  private String describeGroups(List<Integer> groups) {
    long partitionCount = groups.stream().filter(group -> group != Groups.METADATA).count();
    String partitions = partitionCount + " of " + metadata.getPartitionsCount() + " partitions";
    if (partitionCount == groups.size()) {
      return partitions;
    }
    return partitionCount == 0 ? "the metadata group" : partitions + " and the metadata group";
  }

  private List<Integer> listGroups(Predicate<Integer> condition) {
    return metadata.getVersion() == 0
        ? List.of()
        : Groups.listGroups(metadata).stream().filter(condition).toList();
  }

  private List<String> listReplicaIds(int group) {
    return Groups.getPlacement(metadata, group).getReplicaIdsList();
  }
}
