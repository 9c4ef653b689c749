package dev.surety.raft.consensus;

import java.util.List;

/**
 * A message between two replicas of one group. Any message may be lost, delayed, repeated or
 * reordered.
 *
 * <p>A {@code session} numbers the leader's attempts to find where a follower's log matches its
 * own. The follower repeats it, so that the leader can ignore the responses to earlier attempts.
 */
public sealed interface RaftMessage {
  /** Returns the sender's term, or for a pre-vote and its grant the proposed term. */
  long term();

  /** Whether this is a follower's answer to its leader. */
  default boolean isResponse() {
    return this instanceof AppendAccepted
        || this instanceof AppendRejected
        || this instanceof HeartbeatResponse;
  }

  record VoteRequest(long term, boolean isPreVote, long lastTerm, long lastIndex)
      implements RaftMessage {}

  record VoteGranted(long term, boolean isPreVote) implements RaftMessage {}

  /** Tells the sender of a request that its term is over. */
  record TermNotice(long term) implements RaftMessage {}

  /** Tells a follower that has the leader's whole log to campaign without a pre-vote. */
  record TimeoutNow(long term) implements RaftMessage {}

  record Append(
      long term,
      long session,
      long previousTerm,
      long previousIndex,
      long commitIndex,
      List<LogEntry> entries)
      implements RaftMessage {}

  /** The sender's disk has the leader's log up to {@code lastIndex}. */
  record AppendAccepted(long term, long session, long lastIndex) implements RaftMessage {}

  /** The hint is the sender's last entry that can still match the leader's log. */
  record AppendRejected(long term, long session, long hintTerm, long hintIndex)
      implements RaftMessage {}

  /**
   * Names a committed entry that the follower has acknowledged. Its term is included, because the
   * follower's disk may since have been replaced by an old copy.
   */
  record Heartbeat(long term, long session, long round, long commitTerm, long commitIndex)
      implements RaftMessage {}

  record HeartbeatResponse(long term, long round) implements RaftMessage {}

  /** Is repeated until the follower has downloaded the snapshot and sent {@link AppendAccepted}. */
  record SnapshotOffer(long term, long session, long snapshotTerm, long snapshotIndex)
      implements RaftMessage {}

  record ReadRequest(long term, long readId) implements RaftMessage {}

  /** Every entry that was committed before the request has at most {@code readIndex}. */
  record ReadResponse(long term, long readId, long readIndex) implements RaftMessage {}
}
