package dev.surety.raft;

/**
 * The memory and descriptors that replication may use.
 *
 * @param groupBacklogBytes one group's entries in flight to a follower, and its committed entries
 *     that wait for the listener
 * @param sendBufferBytes the unsent bytes for one peer, above which requests fail. Also the
 *     received entries of all groups that wait for the disk, above which appends are dropped
 * @param handshakeCount accepted connections that have not proved the secret yet
 */
public record RaftLimits(long groupBacklogBytes, int sendBufferBytes, int handshakeCount) {
  public static final RaftLimits DEFAULT = new RaftLimits(16 << 20, 64 << 20, 256);
}
