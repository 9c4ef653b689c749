package dev.surety.core.checkpoint;

import dev.surety.core.processor.DroppedFields;
import dev.surety.core.processor.Failures;
import dev.surety.core.processor.StateRebuilds;
import dev.surety.core.processor.TrimmedHistory;
import dev.surety.core.record.WireNames;
import dev.surety.core.rerun.RerunApplier;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.stream.EmitChains;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.Rollout;
import dev.surety.protocol.Rollouts;
import dev.surety.protocol.Rule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks and applies an operator's retry or skip of a parked stream. */
public final class FailureDecisions {
  private FailureDecisions() {}

  /** Returns why the checkpoint's failure does not permit the decision, or null. */
  public static @Nullable String findRefusal(
      PartitionState state, Checkpoint checkpoint, ParkedEvent event, boolean skips) {
    ProcessorFailure failure = checkpoint.getFailure();
    FailureReason reason = Failures.getReason(failure);
    String reasonName = WireNames.getName(reason);
    if (event.getFailureId() != 0 && event.getFailureId() != Failures.getId(failure)) {
      return "failure_id: the stream is now parked for another failure, with the reason %s. List it again"
          .formatted(reasonName);
    }
    if (event.getFailureId() == 0 && Failures.decidesRebuild(reason)) {
      return "failure_id: is required, because a decision on the reason %s is about a rebuild. Read the failure, and pass its id"
          .formatted(reasonName);
    }
    if (event.getFailureId() == 0 && skips && discardsState(state, checkpoint)) {
      return "failure_id: is required, because the event was already processed, and a skip leaves it out of the rebuilt state."
          + " That can repeat an effect which the state had recorded. Deploy a fix, or pass the failure's id";
    }
    if (event.getDeliversTimer()) {
      return reason == FailureReason.FAILURE_REASON_UNDECLARED_TIMER
          ? null
          : "reason: expected undeclared_timer, actual " + reasonName;
    }
    return switch (reason) {
      case FAILURE_REASON_LOWER_STATE_VERSION ->
          "The state has a lower stateVersion. Deploy code that declares onStateVersionChange";
      case FAILURE_REASON_HIGHER_STATE_VERSION,
          FAILURE_REASON_UNFINISHED_REBUILD,
          FAILURE_REASON_STATE_REBUILT ->
          findRebuildRefusal(state, checkpoint, skips);
      case FAILURE_REASON_HISTORY_TRIMMED ->
          skips || StateRebuilds.isOnlyRequested(checkpoint)
              ? null
              : "A retry cannot bring back trimmed records. " + failure.getError();
      default -> null;
    };
  }

  /** Whether a skip of the parked event removes it from a state that had included it. */
  public static boolean discardsState(PartitionState state, Checkpoint checkpoint) {
    return state.hasCommitted(Rule.REPLAY_SKIPS)
        && state.isApplying(Rule.REPLAY_SKIPS)
        && Failures.isReplay(checkpoint);
  }

  /** Requires that {@link #findRefusal} returns null. Returns the name of the action. */
  public static String applyDecision(
      StreamWriter stream, Checkpoint checkpoint, ParkedEvent event, boolean skips) {
    ProcessorFailure failure = checkpoint.getFailure();
    long offset = failure.getEventOffset();
    Checkpoint.Builder result = checkpoint.toBuilder().clearFailure();
    String action = skips ? "skip" : "retry";
    switch (Failures.getReason(failure)) {
      case FAILURE_REASON_HIGHER_STATE_VERSION,
          FAILURE_REASON_UNFINISHED_REBUILD,
          FAILURE_REASON_STATE_REBUILT -> {
        action += "_rebuild";
        if (failure.getReason() == FailureReason.FAILURE_REASON_STATE_REBUILT) {
          DroppedFields.clearFields(stream, result);
        }
        if (!skips) {
          requestRebuild(result, checkpoint);
        } else if (failure.getReason() == FailureReason.FAILURE_REASON_UNFINISHED_REBUILD) {
          RerunApplier.clearRerun(result).clearRebuildRequired();
        } else {
          StateRebuilds.keepState(result);
        }
      }
      case FAILURE_REASON_HISTORY_TRIMMED -> {
        action += "_trimmed";
        if (skips) {
          TrimmedHistory.acceptRemainder(stream, result);
        } else {
          RerunApplier.clearRerun(result).clearRebuildRequired();
        }
      }
      case FAILURE_REASON_REGISTRATION_UNKNOWN -> {
        if (skips) {
          result.setMinStartOffset(offset + 1);
        } else {
          result.setMaxStartOffset(offset);
        }
      }
      default -> {
        if (event.getDeliversTimer()) {
          action = "deliver_timer";
          releaseTimer(stream.state, result, failure);
        } else if (skips) {
          action = discardsState(stream.state, checkpoint) ? "skip_replay" : action;
          skipEvent(stream, checkpoint, result, offset);
        } else {
          new EmitChains(stream).resetCount(offset);
        }
      }
    }
    stream.setCheckpoint(result);
    return action;
  }

  private static @Nullable String findRebuildRefusal(
      PartitionState state, Checkpoint checkpoint, boolean skips) {
    ProcessorDefinition processor = state.getProcessor(checkpoint.getProcessorId());
    ProcessorFailure failure = checkpoint.getFailure();
    FailureReason reason = Failures.getReason(failure);
    Rollout rollout = Rollouts.findRollout(state.getConfiguration(), processor.getId());
    boolean isCanary =
        state.isApplying(Rule.ROLLOUT_CHECKS)
            && rollout != null
            && rollout.getVersion() == failure.getProcessorVersion();
    if (failure.getProcessorVersion() != processor.getVersion() && !isCanary) {
      return "Version %d has replaced version %d, which parked the stream. Wait until it has run there"
          .formatted(processor.getVersion(), failure.getProcessorVersion());
    }
    boolean hasLostState =
        reason == FailureReason.FAILURE_REASON_UNFINISHED_REBUILD
            && !StateRebuilds.isOnlyRequested(checkpoint);
    if (skips) {
      return hasLostState || reason == FailureReason.FAILURE_REASON_HIGHER_STATE_VERSION
          ? "The running code cannot continue this state, so a skip is not possible. "
              + failure.getError()
          : null;
    }
    // Only its worker has a canary's declaration. Without REBUILD, it parks before any reset.
    return Declarations.allowsRebuild(processor) || hasLostState || isCanary
        ? null
        : ("A retry rebuilds the state, and version %d does not declare onStateVersionChange = REBUILD."
                + " Deploy a build that declares it, if the state depends only on the stream's events")
            .formatted(processor.getVersion());
  }

  private static void requestRebuild(Checkpoint.Builder result, Checkpoint previous) {
    ProcessorFailure failure = previous.getFailure();
    result.setRebuildRequired(true).setRebuildingVersion(failure.getProcessorVersion());
    if (failure.getReason() == FailureReason.FAILURE_REASON_UNFINISHED_REBUILD
        && !StateRebuilds.isOnlyRequested(previous)) {
      // No state is left to keep, so the build takes the rebuild over without a declaration.
      result.setRebuildingBuildId(failure.getFailedBuildIdsList().getLast());
      if (previous.getRebuildingBuildId() == 0 || previous.getRebuiltByBuildId() == 0) {
        result.clearRerunStateDifference(); // No field records the build that it is about.
      }
    }
  }

  private static void releaseTimer(
      PartitionState state, Checkpoint.Builder checkpoint, ProcessorFailure failure) {
    checkpoint
        .setReleasedTimerOffset(failure.getEventOffset())
        .clearReleasedTimerBuildIds()
        .addAllReleasedTimerBuildIds(
            failure.getFailedBuildIdsCount() > 0
                ? List.of(failure.getFailedBuildIdsList().getLast())
                : state.getDeployment(checkpoint.getProcessorId()).getUpgradeBuildIdsList());
  }

  private static void skipEvent(
      StreamWriter stream, Checkpoint checkpoint, Checkpoint.Builder result, long offset) {
    if (discardsState(stream.state, checkpoint)) {
      result.addSkippedReplayOffsets(offset).setOmissionCount(checkpoint.getOmissionCount() + 1);
    } else {
      result.addSkippedOffsets(offset);
    }
    if (checkpoint.hasRerunVersion()) {
      RerunApplier.unmarkEvent(stream, checkpoint.getProcessorId(), offset);
    }
    // Only a commit ends a rebuild. Records before the event can be of types that a deploy has
    // added.
    if (!StateRebuilds.isUnfinished(checkpoint)
        && checkpoint.getCursor() >= Math.min(offset, checkpoint.getHandoverEndOffset())) {
      result.setCursor(offset + 1);
    }
  }
}
