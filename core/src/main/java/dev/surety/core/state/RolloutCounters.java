package dev.surety.core.state;

import dev.surety.core.store.Key;
import dev.surety.protocol.Cause;
import dev.surety.protocol.CountLostDeliveries;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.Rollout;
import dev.surety.protocol.RolloutCounts;
import dev.surety.protocol.Rollouts;
import dev.surety.protocol.VersionCounts;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts what each version of a processor does in one partition, while it has a rollout. */
public final class RolloutCounters {
  private RolloutCounters() {}

  /** Returns null unless the processor has a rollout that has counted something. */
  public static @Nullable RolloutCounts findCounts(PartitionState state, String processorId) {
    Rollout rollout = Rollouts.findRollout(state.getConfiguration(), processorId);
    if (rollout == null) {
      return null;
    }
    RolloutCounts stored = state.store.get(createKey(processorId), RolloutCounts.parser());
    return stored != null && stored.getRolloutId() == rollout.getId() ? stored : null;
  }

  public static void countEvents(
      StreamWriter stream, String processorId, int version, int eventCount) {
    if (eventCount > 0) {
      changeCounts(
          stream,
          processorId,
          version,
          counts -> counts.setEventCount(counts.getEventCount() + eventCount));
    }
  }

  public static void countFailure(
      StreamWriter stream, String processorId, int version, boolean parks) {
    changeCounts(
        stream,
        processorId,
        version,
        counts ->
            counts
                .setFailureCount(counts.getFailureCount() + 1)
                .setParkCount(counts.getParkCount() + (parks ? 1 : 0)));
  }

  public static void countLostDeliveries(StreamWriter stream, CountLostDeliveries command) {
    changeCounts(
        stream,
        command.getProcessorId(),
        command.getProcessorVersion(),
        counts -> counts.setLostDeliveryCount(counts.getLostDeliveryCount() + command.getCount()));
  }

  /** Omits an obligation from before the rollout, which only the registered version can have. */
  public static void countOutcome(
      StreamWriter stream, ObligationRecorded recorded, long recordedAtMs, Outcome outcome) {
    RolloutCounts current = findCounts(stream.state, recorded.getProcessorId());
    if (current == null || recordedAtMs < current.getStartedAtMs()) {
      return;
    }
    changeCounts(
        stream,
        recorded.getProcessorId(),
        recorded.getProcessorVersion(),
        counts -> {
          if (outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED) {
            counts.setFulfilledCount(counts.getFulfilledCount() + 1);
          } else if (outcome.getKind() == OutcomeKind.OUTCOME_KIND_EXPIRED) {
            counts.setExpiredCount(counts.getExpiredCount() + 1);
          } else if (outcome.getCause() == Cause.CAUSE_OUTCOME_UNKNOWN) {
            counts.setUnknownCount(counts.getUnknownCount() + 1);
          } else {
            counts.setFailedCount(counts.getFailedCount() + 1);
          }
        });
  }

  private static void changeCounts(
      StreamWriter stream,
      String processorId,
      int version,
      Consumer<VersionCounts.Builder> change) {
    Rollout rollout = Rollouts.findRollout(stream.state.getConfiguration(), processorId);
    if (rollout == null) {
      return;
    }
    RolloutCounts stored = findCounts(stream.state, processorId);
    RolloutCounts.Builder next =
        stored != null
            ? stored.toBuilder()
            : RolloutCounts.newBuilder().setRolloutId(rollout.getId()).setStartedAtMs(stream.nowMs);
    change.accept(
        version == rollout.getVersion() ? next.getCanaryBuilder() : next.getRegisteredBuilder());
    stream.store.put(createKey(processorId), next.build());
  }

  private static Key createKey(String processorId) {
    return Table.ROLLOUT_COUNTS.createKey(processorId);
  }
}
