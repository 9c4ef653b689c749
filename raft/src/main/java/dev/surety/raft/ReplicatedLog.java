package dev.surety.raft;

import dev.surety.raft.proto.LogPosition;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This node's replica of one Raft group. Every method is thread-safe and does not block. */
public interface ReplicatedLog extends AutoCloseable {
  /**
   * Appends {@code data} if this replica leads in {@code term}. The entries of one term commit in
   * the order of their calls, also across threads unless the calls overlap. A committed entry
   * implies that all earlier ones committed.
   *
   * <p>The entry arrives at {@link LogListener#onCommitted} with {@code attachment}. If it cannot,
   * {@link LogListener#onLeaderStop} is called for {@code term}, and the entry may still commit,
   * without its attachment.
   */
  void propose(long term, byte[] data, Object attachment);

  /**
   * Completes once every entry that committed before this call was passed to {@link
   * LogListener#onCommitted}. Fails if leadership cannot be confirmed by a quorum.
   */
  CompletableFuture<Void> awaitReadBarrier();

  /**
   * Reads the delivered entries from {@code firstIndex}, or from the first that the log still has,
   * until they exceed {@code maxBytes}.
   */
  CompletableFuture<DeliveredEntries> readDelivered(long firstIndex, long maxBytes);

  /** Calls {@link LogListener#saveSnapshot} for a snapshot that the caller owns. */
  CompletableFuture<Long> exportSnapshot(Path directory);

  /** Returns the node id of the leader as far as this replica knows, or null. */
  @Nullable String getLeaderId();

  /** Returns the node ids of the group's voters as far as this replica knows. */
  Set<String> getVoterIds();

  /** Returns the voters, and the nodes that a running {@link #changeVoters} catches up. */
  Set<String> getReplicaIds();

  /** Returns why this replica may not vote yet, in words for an operator, or null if it may. */
  @Nullable String getQuarantineReason();

  /**
   * Asks the voter {@code nodeId} to take over leadership. Does nothing on a follower, or if that
   * voter is silent or far behind.
   */
  void transferLeadership(String nodeId);

  /** Campaigns without a pre-vote, to replace a leader that responds but cannot hand over. */
  void takeLeadership();

  /**
   * On the leader: catches new voters up, then commits {@code nodeIds} as the group's voters.
   * Completes with a committed entry at which they are the voters. It replaces a change to other
   * voters that are still catching up.
   */
  CompletableFuture<LogPosition> changeVoters(Set<String> nodeIds);

  /** Blocks until the listener gets no more calls, so the replica's thread must not call it. */
  @Override
  void close();
}
