package dev.surety.raft.consensus;

import dev.surety.raft.proto.LogPosition;

/**
 * What a replica's disk may have forgotten: a vote in any term up to {@code term}, and the
 * acknowledgement of any log up to {@code log}.
 */
public record VoteFloor(long term, LogPosition log) {
  public static final VoteFloor NONE = new VoteFloor(0, LogPosition.getDefaultInstance());

  /** Whether a candidate, the replica itself included, may get the replica's vote. */
  boolean allowsVote(long candidateTerm, LogPosition candidateLog) {
    return candidateTerm > term && !LogPositions.isOlder(candidateLog, log);
  }
}
