package dev.surety.raft;

import java.io.IOException;

/**
 * A replica's log or snapshot cannot be used. Passed to {@link LogListener#onFailure}; the owner
 * closes the replica, calls {@code StoredLogs.discardLog}, empties its state and opens it again.
 */
public final class CorruptLogException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptLogException(String message) {
    super(message);
  }

  /** For a read that failed, and may succeed later. */
  public CorruptLogException(String message, IOException readFailure) {
    super(message + ": " + readFailure.getMessage(), readFailure);
  }

  /** Returns whether the stored bytes may be intact. */
  public boolean isReadFailure() {
    return getCause() != null;
  }
}
