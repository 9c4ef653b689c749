package dev.surety.core.dispatch;

import dev.surety.core.processor.Build;
import dev.surety.core.processor.Failures;
import dev.surety.core.processor.RegistrationBounds;
import dev.surety.core.processor.StateRebuilds;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.FailureReason;

/** The errors with which the node parks a stream. Each names its remedies. */
final class ParkErrors {
  private ParkErrors() {}

  static String createError(
      PartitionState state,
      StreamKeys keys,
      Checkpoint checkpoint,
      Build build,
      FailureReason reason) {
    int storedVersion = checkpoint.getStateVersion();
    int stateVersion = build.definition().getStateVersion();
    return switch (reason) {
      case FAILURE_REASON_UNDECLARED_TYPE ->
          Failures.UNDECLARED_TYPE_PREFIX
              + " declares the type of this event. Start that"
              + " version, skip the event, or deploy the running code under a still higher version";
      case FAILURE_REASON_UNDECLARED_TIMER ->
          Failures.UNDECLARED_TIMER_PREFIX
              + " \""
              + state.log.getStoredRecord(keys, checkpoint.getCursor()).getTimerFired().getName()
              + "\", and the running code does not declare it in timerNames. Deploy code that declares it, run"
              + " `surety processors deliver-timers` if the running code handles it, or skip it";
      case FAILURE_REASON_LOWER_STATE_VERSION ->
          ("The state has stateVersion %d, and the running code has %d without onStateVersionChange. Deploy"
                  + " code that declares MIGRATE or REBUILD")
              .formatted(storedVersion, stateVersion);
      case FAILURE_REASON_HIGHER_STATE_VERSION ->
          ("The state has stateVersion %d, and the running code has %d. Start code with that stateVersion again."
                  + " Or retry to discard the state and rebuild it, which needs onStateVersionChange = REBUILD")
              .formatted(storedVersion, stateVersion);
      case FAILURE_REASON_UNFINISHED_REBUILD ->
          "A rebuild of the state is unfinished, and the running code does not declare onStateVersionChange ="
              + " REBUILD. Start code that declares it. "
              + (StateRebuilds.isOnlyRequested(checkpoint)
                  ? "Or skip to cancel the rebuild, which has not begun. The event runs in both cases"
                  : "Or retry to rebuild with the running code, which is correct only if its state depends on nothing but the stream's events");
      case FAILURE_REASON_STATE_REBUILT ->
          (checkpoint.getHasStateFields()
                  ? "Another build has rebuilt the state without some of its keys or fields, and that may"
                  : "Rolled-back code has rebuilt the state, or one of several builds of a version has, and that may")
              + " have dropped what other code had stored. Retry to rebuild it with"
              + " the running code, which can mark an effect as done without causing it. Or skip the"
              + " rebuild to keep the state, which can repeat an effect. The event runs in both cases";
      case FAILURE_REASON_HISTORY_TRIMMED ->
          ("The processor needs the records before offset %d, which the retention has deleted. Skip to"
                  + " build its state from the remaining ones. %s")
              .formatted(
                  state.log.getFirstOffset(keys),
                  StateRebuilds.isOnlyRequested(checkpoint)
                      ? "Or retry to cancel the rebuild and keep the state"
                      : state.needsRebuild(checkpoint)
                          ? "To keep the state, roll back, or deploy code that declares MIGRATE"
                          : "Or remove the processor");
      case FAILURE_REASON_REGISTRATION_UNKNOWN -> RegistrationBounds.UNDECIDED_EVENT_ERROR;
      case FAILURE_REASON_RERUN_UNSUPPORTED ->
          Failures.RERUN_UNSUPPORTED_PREFIX + ". Upgrade the workers";
      case FAILURE_REASON_EVENT_FAILED, FAILURE_REASON_UNSPECIFIED, UNRECOGNIZED ->
          throw new IllegalArgumentException("reason: expected one of the node, actual " + reason);
    };
  }
}
