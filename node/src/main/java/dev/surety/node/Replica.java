package dev.surety.node;

import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.LogListener;
import dev.surety.raft.ReplicatedLog;
import java.io.IOException;

/** The state machine of this node's replica of one group, from its opening to its closing. */
public interface Replica extends LogListener {
  /** What a replica reports to its owner, from any thread. */
  interface Observer {
    /** Leadership or the configuration has changed, so the other nodes should be told at once. */
    void onStatusChange();

    /** The replica cannot continue. */
    void onReplicaFailure(Throwable cause);
  }

  /** Opens the stored state, before the log is opened. Returns whether it includes any entry. */
  boolean openState() throws IOException;

  /** Reads all of the open state. Throws a {@code CorruptStateException} if a checksum fails. */
  void verifyState();

  void attachLog(ReplicatedLog log);

  /** Returns the fields that the state machine knows. Thread-safe. */
  ReplicaStatus.Builder getStatus();

  /** Tells the leader of {@code term} the values of its {@code ArchivedLog}. Thread-safe. */
  default void reportArchived(long term, long archivedIndex, long uploadStartNs) {}

  /** Returns whether the leader has asked for an upload since the last call. Thread-safe. */
  default boolean takeUploadRequest() {
    return false;
  }

  /** Closes the stored state, after the log is closed. */
  void closeState();

  /** Removes the closed state. A corrupt one is renamed, and any other is deleted. */
  void removeState(boolean corrupt) throws IOException;
}
