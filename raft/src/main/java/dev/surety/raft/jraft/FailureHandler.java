package dev.surety.raft.jraft;

import java.io.IOException;

/** Stops a replica for good. JRaft's interfaces return only a boolean, which loses the cause. */
public interface FailureHandler {
  /** An action on the replica's storage or listener. */
  interface Action {
    void run() throws IOException;
  }

  /** The replica sends, acknowledges and delivers nothing once this returns. Does not block. */
  void failReplica(Throwable cause);

  /** Returns whether {@code action} succeeded; fails the replica if not. */
  default boolean tryRun(Action action) {
    try {
      action.run();
      return true;
    } catch (IOException | RuntimeException | Error e) {
      failReplica(e);
      return false;
    }
  }
}
