package dev.surety.harness.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The zones and the replica count of a local cluster. */
public final class Topology {
  private Topology() {}

  /** The nodes take turns through the zones. A {@code zoneCount} of zero sets none. */
  public static void assignZones(LocalCluster cluster, int zoneCount) {
    List<ManagedProcess> nodes = cluster.getNodes();
    for (int index = 0; zoneCount > 0 && index < nodes.size(); index++) {
      nodes.get(index).getSpec().setOption("--zone", getZone(index, zoneCount));
    }
  }

  public static String getZone(int nodeIndex, int zoneCount) {
    return "zone-" + (nodeIndex % zoneCount + 1);
  }

  public static List<Integer> listZoneIndexes(int nodeIndex, int nodeCount, int zoneCount) {
    return IntStream.range(0, nodeCount)
        .filter(index -> index % zoneCount == nodeIndex % zoneCount)
        .boxed()
        .toList();
  }

  /** Applies to a cluster that is created at its next start. */
  public static void setInitialReplicaCount(LocalCluster cluster, int replicaCount) {
    cluster.getNodes().forEach(node -> node.getSpec().setOption("--replicas", replicaCount));
  }

  public static void changeReplicaCount(ClusterClient client, int replicaCount) {
    String body = "{\"replica_count\":" + replicaCount + "}";
    client.sendJson("PUT", "/v1/cluster/replicas", body.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the metadata group and the partitions of a {@code GET /v1/cluster}. */
  public static List<JsonNode> listGroups(JsonNode status) {
    List<JsonNode> groups = new ArrayList<>(List.of(status.path("metadata_group")));
    status.path("partitions").forEach(groups::add);
    return groups;
  }

  public static long countVoters(JsonNode group) {
    return group
        .path("replicas")
        .valueStream()
        .filter(it -> it.path("reachable").asBoolean() && !it.hasNonNull("quarantine_reason"))
        .count();
  }

  /** Returns why the groups do not all have {@code replicaCount} voters, spread over the zones. */
  public static Optional<String> findPlacementProblem(JsonNode status, int replicaCount) {
    long unsettledCount =
        listGroups(status).stream()
            .filter(
                group ->
                    !group.path("moving_to").isEmpty()
                        || group.path("replicas").size() != replicaCount
                        || countVoters(group) != replicaCount)
            .count();
    return unsettledCount > 0
        ? Optional.of("%d groups lack exactly %d voters".formatted(unsettledCount, replicaCount))
        : status.path("warnings").valueStream().map(JsonNode::asText).findFirst();
  }

  /** Also requires that the nodes' counts of replicas and of leaders differ by at most one. */
  public static Optional<String> findBalanceProblem(JsonNode status, int replicaCount) {
    return findPlacementProblem(status, replicaCount)
        .or(() -> findImbalance(status, "replica_count"))
        .or(() -> findImbalance(status, "leader_count"));
  }

  private static Optional<String> findImbalance(JsonNode status, String field) {
    IntSummaryStatistics counts =
        status
            .path("nodes")
            .valueStream()
            .mapToInt(it -> it.path(field).asInt())
            .summaryStatistics();
    return counts.getMax() - counts.getMin() <= 1
        ? Optional.empty()
        : Optional.of("%s is %d to %d".formatted(field, counts.getMin(), counts.getMax()));
  }
}
