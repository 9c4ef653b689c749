package dev.surety.core.time;

import dev.surety.core.port.Clock;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.RequestError;

/**
 * Keeps a delayed copy of an operator's command from acting on a newer state. A leader checks the
 * deadline right before it proposes the command, so no later command can precede it in the log.
 */
public final class CommandDeadlines {
  /** Is ambiguous, because a node may have forwarded an earlier copy in time. */
  public static final RequestError ERROR =
      RequestError.newBuilder()
          .setCode(ErrorCode.ERROR_CODE_UNAVAILABLE)
          .setMessage("surety-deadline: the command reached its leader after the deadline")
          .build();

  private CommandDeadlines() {}

  /**
   * Uses the time that has certainly been reached, so that disagreeing clocks lock no operator out.
   *
   * @param deadlineMs 0 if the command has none
   */
  public static boolean hasPassed(long deadlineMs, Clock clock) {
    return deadlineMs > 0 && clock.getTimeRange().earliestMs() > deadlineMs;
  }
}
