package dev.surety.harness.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import java.util.Optional;
import java.util.function.Predicate;

/** Replaces a dead node with a spare one, which dies for good while replicas move to it. */
final class ReplacementFault {
  private final LocalCluster cluster;
  private final Timeline timeline;
  private int spareCount;

  ReplacementFault(LocalCluster cluster, Timeline timeline) {
    this.cluster = cluster;
    this.timeline = timeline;
  }

  /** Throws ClusterException unless a second spare repairs every group. Then the victim returns. */
  void replaceTwice(ManagedProcess victim) {
    ManagedProcess first = startSpare();
    victim.kill();
    changeMember("POST", victim, "/drain");
    waitForCluster(
        "a move to " + first.getName(),
        status -> isDestination(status, first) || !holdsReplica(status, victim));
    first.kill();
    timeline.record(first.getName() + " dies");

    ManagedProcess second = startSpare();
    changeMember("POST", first, "/drain");
    removeMember(first);
    waitForCluster("the repair", status -> !holdsReplica(status, victim));

    victim.start();
    changeMember("POST", victim, "/activate");
    changeMember("POST", second, "/drain");
    removeMember(second);
  }

  private ManagedProcess startSpare() {
    spareCount++;
    ManagedProcess spare =
        cluster.addSpareNode("spare-" + spareCount, cluster.getNodes().size() + spareCount % 2);
    spare.start();
    waitForCluster(
        spare.getName() + " to join",
        status -> status.path("nodes").findValuesAsText("id").contains(spare.getName()));
    return spare;
  }

  private void removeMember(ManagedProcess node) {
    waitForCluster("the drain of " + node.getName(), status -> !holdsReplica(status, node));
    node.kill();
    // The metadata group's move may end last.
    RecoveryWait.waitForRecovery(() -> tryRemoval(node), System::nanoTime, timeline);
  }

  private Optional<String> tryRemoval(ManagedProcess node) {
    try {
      changeMember("DELETE", node, "");
      return Optional.empty();
    } catch (ClusterException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private void changeMember(String method, ManagedProcess node, String suffix) {
    cluster
        .getClient()
        .sendJson(method, "/v1/cluster/members/" + node.getName() + suffix, new byte[0]);
  }

  private void waitForCluster(String description, Predicate<JsonNode> condition) {
    RecoveryWait.waitForRecovery(
        () ->
            Optional.of("waiting for " + description)
                .filter(_ -> !condition.test(cluster.getClient().getJson("/v1/cluster"))),
        System::nanoTime,
        timeline);
  }

  private static boolean holdsReplica(JsonNode status, ManagedProcess node) {
    return isDestination(status, node)
        || status.path("partitions").findValuesAsText("node").contains(node.getName());
  }

  private static boolean isDestination(JsonNode status, ManagedProcess node) {
    return status.path("partitions").findValues("moving_to").stream()
        .flatMap(JsonNode::valueStream)
        .anyMatch(id -> id.asText().equals(node.getName()));
  }
}
