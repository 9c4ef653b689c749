package dev.surety.raft;

import java.io.IOException;
import java.util.List;
import java.util.Set;

/** One node's replicas, their shared write-ahead log and the peer network. Thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class RaftNode implements AutoCloseable {
  private RaftNode() {}

  /** Locks and recovers the data directory, and starts to listen for peers. */
  public static RaftNode open(RaftNodeOptions options) throws IOException {
    throw new UnsupportedOperationException();
  }

  public PeerNetwork getNetwork() {
    throw new UnsupportedOperationException();
  }

  /**
   * Starts this node's replica of {@code groupId}. Calls {@link LogListener#loadSnapshot} before it
   * returns if there is a snapshot. Different groups may be opened in parallel.
   *
   * @param groupId a letter followed by letters, digits, underscores and hyphens
   * @param initialVoterIds the voters with which the group was created, the same on each of them
   *     and at every restart, with the preferred leader first; empty for a replica that joins
   *     through {@link ReplicatedLog#changeVoters}. Voters stored in the log take precedence.
   */
  public ReplicatedLog openLog(String groupId, List<String> initialVoterIds, LogListener listener)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  /**
   * Like {@link #openLog}, for an operator's forced recovery: skips the disk check and makes {@code
   * survivorIds} the only voters. Acknowledged entries may be lost. Every survivor must be opened
   * this way, once.
   */
  public ReplicatedLog openLogForced(String groupId, List<String> survivorIds, LogListener listener)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Returns the groups that have data on this node, open or not. */
  public Set<String> getStoredGroupIds() {
    throw new UnsupportedOperationException();
  }

  /** Deletes the log and snapshots of a closed replica that is no longer a voter. */
  public void deleteLog(String groupId) throws IOException {
    throw new UnsupportedOperationException();
  }

  /**
   * Gives up the log and snapshots of a closed replica whose state is corrupt. Opened again, with
   * an empty state machine, it catches up from the other replicas before it votes.
   */
  public void discardLog(String groupId) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Closes every open replica, the network and the write-ahead log. */
  @Override
  public void close() {}
}
