package dev.surety.raft.net;

/** Two nodes have one connection for each lane, so that no heartbeat waits behind entries. */
public enum Lane {
  /** Small messages on which timeouts depend. */
  CONTROL,
  /** Entries, snapshots and forwarded requests. */
  BULK
}
