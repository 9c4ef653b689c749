package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.client.AdminClient;
import dev.surety.client.SuretyClient;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What no node or partition has reported is null, and never zero. */
class UnknownFiguresTest {
  @Test
  void reportsNoZeroForStoppedNodesAndUnavailablePartitions(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster("a", "b", "c");
      try (SuretyClient client =
          SuretyClient.builder("http://127.0.0.1:" + cluster.apiPorts.get("a"))
              .token("test-token")
              .build()) {
        AdminClient admin = client.getAdmin();
        admin.applyConfiguration(
            "providers: {chat: {connector: slack, url: 'http://127.0.0.1:1', token: 'env:TOKEN', contract: {request_lifetime: 1m, lookup_lag: 1s}}}");
        cluster.waitUntil(
            "the counts are complete",
            () -> admin.listProviders().at("/providers/0/open_count").isNumber());

        cluster.stopNode("c");
        cluster.waitUntil(
            "c is unreachable", () -> !admin.getCluster().at("/nodes/2/reachable").asBoolean());

        JsonNode status = admin.getCluster();
        assertUnknown(
            status.at("/nodes/2"), "leader_count", "stored_bytes", "rebuild_count", "disk_full");
        assertThat(status.at("/nodes/2/replica_count").asInt())
            .isEqualTo(status.get("partitions").size());
        assertThat(status.at("/nodes/0/stored_bytes").isNumber()).isTrue();
        assertThat(status.get("workers_complete").asBoolean()).isFalse();

        cluster.stopNode("b");
        cluster.waitUntil(
            "no partition is available",
            () ->
                admin
                    .getCluster()
                    .get("partitions")
                    .valueStream()
                    .noneMatch(partition -> partition.get("available").asBoolean()));
        cluster.waitUntil(
            "the scheduler has no issuer",
            () -> admin.listProviders().at("/providers/0/breaker_state").isNull());

        assertUnknown(admin.getCluster(), "behind_host_count", "parked_host_count");
        assertUnknown(
            admin.listProviders().at("/providers/0"),
            "open_count",
            "fulfilled_count",
            "outcome_unknown_count",
            "oldest_open_age_ms",
            "calls_per_second",
            "drain_seconds");
      }
    }
  }

  private static void assertUnknown(JsonNode item, String... fields) {
    assertThat(List.of(fields)).allMatch(field -> item.get(field).isNull());
  }
}
