package dev.surety.core.replay.command;

import dev.surety.core.processor.RegistrationBounds;
import dev.surety.core.rerun.RerunApplier;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.stream.EmitChains;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.ProcessorParked;
import dev.surety.protocol.RecordFailure;
import dev.surety.protocol.Rule;

/** Records and releases failures before {@link Rule#FAILURE_IDS}. */
public final class UnnamedFailures {
  /** One version of a processor gets this many tries at an event before its stream is parked. */
  private static final int MAX_FAILURE_COUNT = 4;

  private UnnamedFailures() {}

  public static CommandResult applyFailure(StreamWriter stream, RecordFailure command) {
    Checkpoint checkpoint = stream.findCheckpoint(command.getCondition());
    if (checkpoint == null) {
      return CommandResult.STALE;
    }
    // An operator's decision changes nothing that the condition has.
    if (command.getAwaitsRebuildDecision()
        && (!checkpoint.hasRebuildAtVersion() || stream.state.needsRebuild(checkpoint))) {
      return CommandResult.STALE;
    }
    if (command.getError().equals(RegistrationBounds.UNDECIDED_EVENT_ERROR)
        && !RegistrationBounds.isCursorUndecided(stream.state, stream.keys, checkpoint)) {
      return CommandResult.STALE;
    }
    ProcessorFailure previous = checkpoint.getFailure();
    boolean repeated =
        !previous.getAwaitsRebuildDecision()
            && previous.getEventOffset() == command.getEventOffset()
            && previous.getProcessorVersion() == command.getProcessorVersion();
    int failureCount = repeated ? previous.getFailureCount() + 1 : 1;
    stream.setCheckpoint(
        checkpoint.toBuilder()
            .setFailure(
                ProcessorFailure.newBuilder()
                    .setEventOffset(command.getEventOffset())
                    .setFailureCount(failureCount)
                    .setError(command.getError())
                    .setTimeMs(stream.nowMs)
                    .setBuildNumber(command.getBuildNumber())
                    .setAwaitsRebuildDecision(command.getAwaitsRebuildDecision())
                    .setParked(failureCount >= MAX_FAILURE_COUNT || command.getPermanent())
                    .setProcessorVersion(command.getProcessorVersion())));
    if (failureCount == MAX_FAILURE_COUNT || command.getPermanent()) {
      ProcessorParked.Builder parked =
          ProcessorParked.newBuilder()
              .setProcessorId(checkpoint.getProcessorId())
              .setEventOffset(command.getEventOffset())
              .setError(command.getError());
      stream.appendRecord(stream.createRecord().setProcessorParked(parked).build());
    }
    return CommandResult.APPLIED;
  }

  /** Returns the name of the action. */
  public static String applyDecision(
      StreamWriter stream, Checkpoint checkpoint, ParkedEvent event, boolean skip) {
    long offset = event.getEventOffset();
    Checkpoint.Builder result = checkpoint.toBuilder().clearFailure();
    String action = skip ? "skip" : "retry";
    if (checkpoint.getFailure().getAwaitsRebuildDecision()) {
      action += "_rebuild";
      if (skip) {
        result.clearRebuildAtVersion().clearRebuildAtBuildNumber();
      } else {
        result.setRebuildRequired(true);
      }
    } else if (checkpoint
        .getFailure()
        .getError()
        .equals(RegistrationBounds.UNDECIDED_EVENT_ERROR)) {
      if (skip) {
        result.setMinStartOffset(offset + 1);
      } else {
        result.setMaxStartOffset(offset);
      }
    } else if (skip) {
      result.addSkippedOffsets(offset);
      if (checkpoint.hasRerunVersion() && stream.state.isApplying(Rule.RERUN_TRACKING)) {
        // The cursor stays, because only a commit ends a phase of the rerun.
        RerunApplier.unmarkEvent(stream, event.getProcessorId(), offset);
      } else if (checkpoint.getCursor() >= Math.min(offset, checkpoint.getHandoverEndOffset())) {
        // Otherwise, the records before the failed event can be of types that a deploy has added.
        result.setCursor(offset + 1);
      }
    } else {
      new EmitChains(stream).resetCount(offset);
    }
    stream.setCheckpoint(result);
    return action;
  }
}
