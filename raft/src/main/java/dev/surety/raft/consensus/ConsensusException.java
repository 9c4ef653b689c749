package dev.surety.raft.consensus;

import java.io.IOException;

/** A read or a change of voters cannot be completed now, and may be tried again. */
public final class ConsensusException extends IOException {
  private static final long serialVersionUID = 1;

  public ConsensusException(String message) {
    super(message);
  }
}
