package dev.surety.core.dispatch;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.state.RolloutCounters;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ProcessorStatistics;
import dev.surety.protocol.RolloutCounts;
import java.util.Collection;
import java.util.stream.Stream;

/** Measures how far each processor is behind, when statistics are requested. */
final class ProcessorLag {
  /** Each sample costs the read of one record. */
  private static final int SAMPLE_COUNT = 4;

  private ProcessorLag() {}

  /** Both {@code deliveries} and the queue start with the hosts that have waited longest. */
  static ProcessorStatistics measureLag(
      LeaderContext context, ProcessorQueue queue, Collection<PendingDelivery> deliveries) {
    long lagMs =
        Stream.concat(
                queue.streamLiveHosts().filter(host -> !host.isRetrying()).limit(SAMPLE_COUNT),
                deliveries.stream()
                    .map(delivery -> delivery.host)
                    .filter(
                        host -> host.queue.equals(queue) && !host.background && !host.isRetrying())
                    .limit(SAMPLE_COUNT))
            .mapToLong(host -> getLagMs(context, host.id))
            .max()
            .orElse(0);
    RolloutCounts rollout = RolloutCounters.findCounts(context.state(), queue.processorId);
    ProcessorStatistics.Builder statistics = ProcessorStatistics.newBuilder();
    if (rollout != null) {
      statistics.setRollout(rollout);
    }
    return statistics
        .setBehindHostCount(queue.hostCount)
        .setParkedHostCount(queue.parkedHosts.getCount())
        .setLagMs(lagMs)
        .build();
  }

  private static long getLagMs(LeaderContext context, Host.Id host) {
    var keys = new StreamKeys(host.stream());
    Checkpoint checkpoint = context.state().findCheckpoint(keys, host.processorId());
    if (checkpoint == null) {
      return 0;
    }
    // The events that a rebuild replays were processed before.
    long offset = Math.max(checkpoint.getCursor(), checkpoint.getRebuildUntilOffset());
    return offset < checkpoint.getPendingEnd() && !context.state().log.isTrimmed(keys, offset)
        ? Math.max(0, context.getWallMs() - context.state().log.getRecord(keys, offset).getTimeMs())
        : 0;
  }
}
