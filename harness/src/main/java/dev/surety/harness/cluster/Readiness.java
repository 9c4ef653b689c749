package dev.surety.harness.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Decides from the public API whether a cluster serves requests. */
public final class Readiness {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private Readiness() {}

  /**
   * Returns why the nodes are not ready with {@code workerCount} workers, or nothing if they are.
   */
  public static Optional<String> findProblem(
      ClusterClient client, List<URI> nodeUrls, int workerCount) {
    for (URI nodeUrl : nodeUrls) {
      try {
        client.getJson(nodeUrl, "/health/ready", PROBE_TIMEOUT);
        JsonNode status = client.getJson(nodeUrl, "/v1/cluster", PROBE_TIMEOUT);
        if (!status
            .path("partitions")
            .valueStream()
            .allMatch(it -> it.path("available").asBoolean())) {
          return Optional.of(nodeUrl + " reports a partition without a leader");
        }
        long connectedCount =
            status
                .path("workers")
                .valueStream()
                .filter(worker -> worker.path("nodes").size() >= nodeUrls.size())
                .count();
        if (connectedCount < workerCount) {
          return Optional.of(
              "%d of %d workers are connected to every node"
                  .formatted(connectedCount, workerCount));
        }
        if (workerCount > 0 && status.path("processors").isEmpty()) {
          return Optional.of(nodeUrl + " reports no registered processor");
        }
      } catch (IOException e) {
        return Optional.of(nodeUrl + " is not ready: " + e);
      }
    }
    return Optional.empty();
  }
}
