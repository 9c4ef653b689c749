package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** SIGKILL of every worker, and optionally of every node, followed by the start of new JVMs. */
final class Deploy {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(2);

  private final Testbed testbed;
  private final BenchOptions options;
  private final List<ManagedProcess> processes = new ArrayList<>();
  private final Set<String> oldWorkerIds;

  private final boolean includesNodes;
  private long killMicros;

  Deploy(Testbed testbed, BenchOptions options, boolean includesNodes) {
    this.testbed = testbed;
    this.options = options;
    this.includesNodes = includesNodes;
    if (!options.usesExistingCluster()) {
      processes.addAll(includesNodes ? testbed.getCluster().getNodes() : List.of());
      processes.addAll(testbed.getCluster().getWorkers());
    }
    oldWorkerIds =
        testbed
            .getClient()
            .getJson("/v1/cluster")
            .path("workers")
            .valueStream()
            .map(worker -> worker.path("id").asText())
            .collect(Collectors.toSet());
  }

  /** Returns, once the signals are sent, the time just before the first. */
  long sendKill() {
    testbed
        .getProgress()
        .printLine("Killing every %s", includesNodes ? "worker and node" : "worker");
    killMicros = WallClock.getEpochMicros();
    processes.forEach(ManagedProcess::sendKill);
    runCommand(options.killCommand);
    return killMicros;
  }

  /** Starts new JVMs once all the old ones are gone, and waits until the workers are connected. */
  void startProcesses(ObjectNode timeline) {
    ManagedProcess.killAll(processes);
    timeline.put("processes_gone_ms", getElapsedMs());
    processes.forEach(ManagedProcess::start);
    runCommand(options.startCommand);
    timeline.put("processes_started_ms", getElapsedMs());
    if (!testbed.waitUntil(CONNECT_TIMEOUT, this::areWorkersReplaced)) {
      throw new ClusterException(
          "The %d workers were not replaced within %d s of the kill"
              .formatted(oldWorkerIds.size(), CONNECT_TIMEOUT.toSeconds()));
    }
    timeline.put("workers_connected_ms", getElapsedMs());
  }

  private boolean areWorkersReplaced() {

    ClusterClient client = testbed.getClient();
    try {
      JsonNode status =
          client.getJson(client.getNodeUrls().getFirst(), "/v1/cluster", STATUS_TIMEOUT);
      return status
              .path("workers")
              .valueStream()
              .filter(worker -> !oldWorkerIds.contains(worker.path("id").asText()))
              .filter(worker -> worker.path("nodes").size() >= client.getNodeUrls().size())
              .count()
          >= oldWorkerIds.size();
    } catch (IOException e) {
      return false;
    }
  }

  private void runCommand(@Nullable String command) {
    if (command != null && options.usesExistingCluster()) {
      Commands.run("sh", "-c", command);
    }
  }

  private double getElapsedMs() {
    return Latencies.toMillis(WallClock.getEpochMicros() - killMicros);
  }
}
