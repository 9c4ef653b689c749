package dev.surety.raft;

import java.io.IOException;

/**
 * A replica's log or snapshot cannot be used. Passed to {@link LogListener#onFailure}; the owner
 * closes the replica, calls {@link RaftNode#discardLog}, empties its state and opens it again.
 */
public final class CorruptLogException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptLogException(String message) {
    super(message);
  }
}
