package dev.surety.core.checkpoint;

import dev.surety.core.processor.Failures;
import dev.surety.core.processor.RegistrationBounds;
import dev.surety.core.processor.StateRebuilds;
import dev.surety.core.processor.TrimmedHistory;
import dev.surety.core.replay.command.UnnamedFailures;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.RolloutCounters;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.ProcessorParked;
import dev.surety.protocol.RecordFailure;
import dev.surety.protocol.Rollouts;
import dev.surety.protocol.Rule;
import java.util.ArrayList;
import java.util.List;

/** Records that a build has failed at an event, and parks the stream. */
public final class FailureApplier {
  /** A build gets this many tries at an event before its stream is parked. */
  private static final int MAX_FAILURE_COUNT = 4;

  /** An earlier build tries again if it returns. */
  private static final int MAX_BUILD_COUNT = 32;

  private FailureApplier() {}

  public static CommandResult applyFailure(StreamWriter stream, RecordFailure command) {
    if (!stream.state.isApplying(Rule.FAILURE_IDS)) {
      return UnnamedFailures.applyFailure(stream, command);
    }
    Checkpoint checkpoint = stream.findCheckpoint(command.getCondition());
    if (checkpoint == null
        || isBarred(stream.state, checkpoint, command.getProcessorVersion())
        || isDecided(stream, checkpoint, command)) {
      return CommandResult.STALE;
    }
    ProcessorFailure previous = checkpoint.getFailure();
    boolean isSameCause =
        checkpoint.hasFailure()
            && previous.getEventOffset() == command.getEventOffset()
            && Failures.getReason(previous) == command.getReason();
    boolean isRepeated =
        isSameCause
            && Failures.listsBuild(
                stream.state, checkpoint, command.getProcessorVersion(), command.getBuildId());
    int failureCount = isRepeated ? previous.getFailureCount() + 1 : 1;
    ProcessorFailure.Builder failure =
        ProcessorFailure.newBuilder()
            .setEventOffset(command.getEventOffset())
            .setReason(command.getReason())
            .setError(command.getError())
            .setTimeMs(stream.nowMs)
            .setFailureCount(failureCount)
            .setParked(failureCount >= MAX_FAILURE_COUNT || command.getPermanent())
            .setProcessorVersion(command.getProcessorVersion())
            .addAllFailedBuildIds(
                addBuildId(
                    isSameCause ? previous.getFailedBuildIdsList() : List.of(),
                    command.getBuildId()));
    if (stream.state.isApplying(Rule.PARKED_RETRIES)) {
      failure.setEndangersWorker(command.getEndangersWorker());
      if (failureCount > MAX_FAILURE_COUNT && !command.getPermanent()) {
        failure.setTimeMs(previous.getTimeMs()); // Bulk actions select by the time of the park.
      }
    }
    failure.setFailureId(
        isSameCause && previous.getProcessorVersion() == command.getProcessorVersion()
            ? Failures.getId(previous)
            : Failures.computeId(stream.keys.getStream(), failure.build()));
    failure.setReplay(
        FailureDecisions.discardsState(
            stream.state, checkpoint.toBuilder().setFailure(failure).build()));
    stream.setCheckpoint(checkpoint.toBuilder().setFailure(failure));
    boolean parks = failureCount == MAX_FAILURE_COUNT || command.getPermanent();
    RolloutCounters.countFailure(
        stream, checkpoint.getProcessorId(), command.getProcessorVersion(), parks);
    if (parks) {
      ProcessorParked.Builder parked =
          ProcessorParked.newBuilder()
              .setProcessorId(checkpoint.getProcessorId())
              .setEventOffset(command.getEventOffset())
              .setError(command.getError());
      stream.appendRecord(stream.createRecord().setProcessorParked(parked).build());
    }
    return CommandResult.APPLIED;
  }

  /** Whether an abort forbids {@code version} to record a failure or to reset the state. */
  static boolean isBarred(PartitionState state, Checkpoint checkpoint, int version) {
    return state.isApplying(Rule.ROLLOUT_CHECKS)
        && Rollouts.isBarred(state.getConfiguration(), checkpoint.getProcessorId(), version);
  }

  /**
   * An operator's decision can overtake the command, and changes nothing that its condition has.
   */
  private static boolean isDecided(
      StreamWriter stream, Checkpoint checkpoint, RecordFailure command) {
    return switch (command.getReason()) {
      case FAILURE_REASON_STATE_REBUILT ->
          !checkpoint.hasRebuildAtVersion() || checkpoint.getRebuildRequired();
      case FAILURE_REASON_HIGHER_STATE_VERSION ->
          checkpoint.getRebuildRequired()
              && checkpoint.hasRebuildingVersion()
              && checkpoint.getRebuildingVersion() == command.getProcessorVersion();
      case FAILURE_REASON_UNFINISHED_REBUILD ->
          checkpoint.getRebuildRequired()
              ? checkpoint.getRebuildingBuildId() == command.getBuildId()
              : !StateRebuilds.isUnfinished(checkpoint);
      case FAILURE_REASON_HISTORY_TRIMMED ->
          !TrimmedHistory.isRequired(stream.state, stream.keys, checkpoint);
      case FAILURE_REASON_REGISTRATION_UNKNOWN ->
          !RegistrationBounds.isCursorUndecided(stream.state, stream.keys, checkpoint);
      default -> false;
    };
  }

  private static List<Long> addBuildId(List<Long> buildIds, long buildId) {
    List<Long> result = new ArrayList<>(buildIds);
    result.remove(Long.valueOf(buildId));
    result.add(buildId);
    return result.subList(Math.max(0, result.size() - MAX_BUILD_COUNT), result.size());
  }
}
