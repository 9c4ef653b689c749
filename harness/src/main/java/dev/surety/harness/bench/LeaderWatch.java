package dev.surety.harness.bench;

import dev.surety.protocol.StreamHash;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Follows the leaders of the partitions until the cluster has stopped moving them. */
final class LeaderWatch {
  /** Longer than the balancer waits after a node's failure or return, and between two transfers. */
  private static final long MIN_STABLE_MICROS = 6_000_000;

  private final Set<Integer> movedPartitions = new HashSet<>();
  private List<String> leaderIds = List.of();
  private long lastChangeMicros;

  /** Returns whether every partition has a leader, and none has changed lately. */
  boolean recordLeaders(List<String> currentIds, long nowMicros) {
    if (!currentIds.equals(leaderIds)) {
      // A node that is starting lists no partition.
      IntStream.range(0, Math.min(leaderIds.size(), currentIds.size()))
          .filter(partition -> !leaderIds.get(partition).equals(currentIds.get(partition)))
          .forEach(movedPartitions::add);
      leaderIds = currentIds;
      lastChangeMicros = nowMicros;
    }
    return !leaderIds.contains("") && nowMicros - lastChangeMicros >= MIN_STABLE_MICROS;
  }

  int getMovedPartitionCount() {
    return movedPartitions.size();
  }

  boolean hasMoved(String stream) {
    return movedPartitions.contains(StreamHash.getPartition(stream, leaderIds.size()));
  }
}
