package dev.surety.core.state;

import dev.surety.protocol.ErrorCode;
import java.util.List;

/** What the state machine made of a command. */
public sealed interface CommandResult {
  CommandResult APPLIED = new Applied(List.of());

  /** The state has moved on since the command was proposed. */
  CommandResult STALE = new Rejected(ErrorCode.ERROR_CODE_CONFLICT, "The command is out of date");

  Rejected ERASED =
      new Rejected(
          ErrorCode.ERROR_CODE_ERASED, "stream: it was erased, and its name cannot be used again");

  /** The term ended before the command was applied. It may still be. */
  CommandResult UNKNOWN =
      new Rejected(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "The partition's leader changed, so the request may or may not have taken effect");

  /**
   * @param offsets of the appended events, or of the obligation that the command was about
   */
  record Applied(List<Long> offsets) implements CommandResult {}

  /** The right to make one request. */
  record AttemptStarted(long offset, int attemptNumber) implements CommandResult {}

  /** The command changed nothing, unless {@code code} is ERROR_CODE_UNAVAILABLE. */
  record Rejected(ErrorCode code, String message) implements CommandResult {}
}
