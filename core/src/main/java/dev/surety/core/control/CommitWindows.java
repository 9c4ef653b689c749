package dev.surety.core.control;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ReplicaStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Measures each node's commit time with the leaders that it has now. A change of leader restarts
 * the measurement on all replicas of the partition, so those nodes take part in no other transfer
 * for balance until the effect of the change is known.
 */
final class CommitWindows {
  private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

  private record Counters(long timeNs, long commitNs, long commitCount) {}

  private final Map<String, Counters> windowStarts = new HashMap<>();
  private final Map<String, Double> meanCommitsNs = new HashMap<>();
  private Map<Integer, String> leaderIds = Map.of();

  void recordStatus(ClusterMetadata metadata, ObservedStatus observed, long nowNs) {
    for (int partition = 0; partition < metadata.getPartitionsCount(); partition++) {
      if (!Objects.equals(leaderIds.get(partition), observed.leaderIds().get(partition))) {
        metadata.getPartitions(partition).getReplicaIdsList().forEach(this::restartWindow);
      }
    }
    leaderIds = observed.leaderIds();
    observed
        .nodes()
        .forEach(
            (id, node) -> {
              Counters start = windowStarts.get(id);
              if (start != null && nowNs - start.timeNs() < WINDOW_NS) {
                return;
              }
              var end =
                  new Counters(
                      nowNs,
                      node.getReplicasList().stream().mapToLong(ReplicaStatus::getCommitNs).sum(),
                      node.getReplicasList().stream()
                          .mapToLong(ReplicaStatus::getCommitCount)
                          .sum());
              windowStarts.put(id, end);
              if (start != null) {
                meanCommitsNs.put(
                    id,
                    (double) (end.commitNs() - start.commitNs())
                        / Math.max(1, end.commitCount() - start.commitCount()));
              }
            });
  }

  /** Returns 0 until a window with commits has ended. */
  int getMeanCommitMs(String nodeId) {
    return (int) (meanCommitsNs.getOrDefault(nodeId, 0.0) / 1e6);
  }

  void restartWindow(String nodeId) {
    windowStarts.remove(nodeId);
    meanCommitsNs.remove(nodeId);
  }

  /** Whether {@code targetId} has shown that it serves its leaders about as well as the source. */
  boolean allowsTransfer(String sourceId, String targetId) {
    Double sourceNs = meanCommitsNs.get(sourceId);
    Double targetNs = meanCommitsNs.get(targetId);
    return sourceNs != null && targetNs != null && !LeaderLoad.isSaturated(targetNs, sourceNs);
  }
}
