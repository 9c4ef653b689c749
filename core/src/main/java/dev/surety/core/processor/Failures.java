package dev.surety.core.processor;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.state.DerivedIds;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.ProcessorFailure;
import java.nio.ByteBuffer;

/** Reads a stored failure, also one from before {@link Rule#FAILURE_IDS}. */
public final class Failures {
  /** Feature version 2 stores no reason, so the errors of these reasons keep their beginnings. */
  public static final String UNDECLARED_TYPE_PREFIX = "Only a higher version, which has no worker,";

  public static final String UNDECLARED_TIMER_PREFIX = "Another build has set the timer";
  public static final String RERUN_UNSUPPORTED_PREFIX =
      "A rerun is in progress, which no connected worker supports";

  private Failures() {}

  /** Returns {@code FAILURE_REASON_EVENT_FAILED} if {@code failure} is the default instance. */
  public static FailureReason getReason(ProcessorFailure failure) {
    String error = failure.getError();
    if (failure.getReason() != FailureReason.FAILURE_REASON_UNSPECIFIED) {
      return failure.getReason();
    } else if (failure.getAwaitsRebuildDecision()) {
      return FailureReason.FAILURE_REASON_STATE_REBUILT;
    } else if (error.equals(RegistrationBounds.UNDECIDED_EVENT_ERROR)) {
      return FailureReason.FAILURE_REASON_REGISTRATION_UNKNOWN;
    } else if (error.startsWith(UNDECLARED_TYPE_PREFIX)) {
      return FailureReason.FAILURE_REASON_UNDECLARED_TYPE;
    } else if (error.startsWith(UNDECLARED_TIMER_PREFIX)) {
      return FailureReason.FAILURE_REASON_UNDECLARED_TIMER;
    }
    return error.startsWith(RERUN_UNSUPPORTED_PREFIX)
        ? FailureReason.FAILURE_REASON_RERUN_UNSUPPORTED
        : FailureReason.FAILURE_REASON_EVENT_FAILED;
  }

  /**
   * Whether the leader keeps retrying a parked event. Release 0.3.0 stored no reason, and so did
   * not record whether the event had ended its worker.
   */
  public static boolean allowsRetries(ProcessorFailure failure) {
    return failure.getReason() == FailureReason.FAILURE_REASON_EVENT_FAILED
        && !failure.getEndangersWorker();
  }

  /** Never returns 0. */
  public static long getId(ProcessorFailure failure) {
    return failure.getFailureId() != 0 ? failure.getFailureId() : computeId("", failure);
  }

  /** Whether a retry or a skip decides about a rebuild, rather than about one event. */
  public static boolean decidesRebuild(FailureReason reason) {
    return switch (reason) {
      case FAILURE_REASON_HIGHER_STATE_VERSION,
          FAILURE_REASON_UNFINISHED_REBUILD,
          FAILURE_REASON_STATE_REBUILT,
          FAILURE_REASON_HISTORY_TRIMMED,
          FAILURE_REASON_REGISTRATION_UNKNOWN ->
          true;
      case FAILURE_REASON_UNSPECIFIED,
          FAILURE_REASON_EVENT_FAILED,
          FAILURE_REASON_UNDECLARED_TYPE,
          FAILURE_REASON_UNDECLARED_TIMER,
          FAILURE_REASON_LOWER_STATE_VERSION,
          FAILURE_REASON_RERUN_UNSUPPORTED,
          UNRECOGNIZED ->
          false;
    };
  }

  /** Whether the code has failed in a rebuild, at an event that the previous state included. */
  public static boolean isReplay(Checkpoint checkpoint) {
    long offset = checkpoint.getFailure().getEventOffset();
    return checkpoint.hasFailure()
        && !decidesRebuild(getReason(checkpoint.getFailure()))
        && offset < checkpoint.getRebuildUntilOffset()
        && !checkpoint.getSkippedOffsetsList().contains(offset);
  }

  /** Whether the checkpoint has a failure that lists the build. */
  public static boolean listsBuild(
      PartitionState state, Checkpoint checkpoint, int version, long buildId) {
    ProcessorFailure failure = checkpoint.getFailure();
    return failure.getFailedBuildIdsCount() > 0
        ? failure.getFailedBuildIdsList().contains(buildId)
        : checkpoint.hasFailure()
            && failure.getProcessorVersion() == version
            && UpgradeBuilds.isUpgradeBuild(state, checkpoint.getProcessorId(), buildId);
  }

  public static long computeId(String stream, ProcessorFailure failure) {
    String identity =
        String.join(
            "\0",
            stream,
            Long.toString(failure.getTimeMs()),
            Long.toString(failure.getEventOffset()),
            Integer.toString(failure.getProcessorVersion()),
            getReason(failure).name());
    return ByteBuffer.wrap(DerivedIds.createDigest().digest(identity.getBytes(UTF_8))).getLong()
        | 1;
  }
}
