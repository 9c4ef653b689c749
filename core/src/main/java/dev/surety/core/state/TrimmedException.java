package dev.surety.core.state;

import dev.surety.protocol.ErrorCode;

/** A read of a record that retention has deleted. The command or request that made it fails. */
public final class TrimmedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TrimmedException(long offset, long firstOffset) {
    super(
        "The record at offset %d was trimmed by the retention. The stream now starts at offset %d"
            .formatted(offset, firstOffset));
  }

  public CommandResult.Rejected toRejection() {
    return new CommandResult.Rejected(ErrorCode.ERROR_CODE_TRIMMED, String.valueOf(getMessage()));
  }
}
