package dev.surety.node.http;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.PartitionStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Waits until the partitions have applied a change that the metadata group has committed. */
public final class ConfigurationBarrier {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final Executor POLL_DELAY =
      CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS);

  private ConfigurationBarrier() {}

  /**
   * Completes with {@code committed}, or fails with status 503 after the timeout or once only
   * partitions without a quorum remain.
   */
  public static CompletableFuture<ClusterMetadata> awaitPartitions(
      ApiContext api, ClusterMetadata committed) {
    long version = committed.getConfiguration().getVersion();
    return pollPartitions(api, version, System.nanoTime() + TIMEOUT_NS).thenApply(_ -> committed);
  }

  private static CompletableFuture<Void> pollPartitions(
      ApiContext api, long version, long deadlineNs) {
    return ClusterStatistics.collectStatistics(api)
        .thenComposeAsync(
            statistics -> {
              List<Integer> lagging = listLaggingPartitions(statistics, version);
              if (lagging.isEmpty()) {
                return CompletableFuture.allOf();
              }
              if (System.nanoTime() - deadlineNs > 0
                  || lagging.stream().allMatch(api.backend().router()::lacksQuorum)) {
                throw new ApiException(
                    503,
                    "The change is stored, but partitions %s have not applied it yet"
                        .formatted(lagging));
              }
              return pollPartitions(api, version, deadlineNs);
            },
            POLL_DELAY);
  }

  private static List<Integer> listLaggingPartitions(ClusterStatistics statistics, long version) {
    return IntStream.range(0, statistics.partitionCount())
        .filter(
            index -> {
              PartitionStatistics partition = statistics.partitions().get(index);
              return partition == null || partition.getConfigurationVersion() < version;
            })
        .boxed()
        .toList();
  }
}
