package dev.surety.raft.consensus;

import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import org.jspecify.annotations.Nullable;

/** The state that all roles of one replica share. */
final class RaftState {
  private static final int STEPS_PER_WINDOW = 16;

  final String nodeId;
  final ConsensusPorts ports;
  final RaftLog log;

  /** Bounds the entries that are sent to one follower and not acknowledged. */
  final int windowBytes;

  Timeouts timeouts;

  /** The leader of the current term, while this replica considers it alive. */
  @Nullable String leaderId;

  /** Replace the log's voters while its last entry is older than {@link #assumedUntil}. */
  private Voters assumedVoters = Voters.getDefaultInstance();

  private @Nullable LogPosition assumedUntil;
  private long term;
  private String votedFor;

  RaftState(
      String nodeId,
      RecoveredState stored,
      ConsensusPorts ports,
      Timeouts timeouts,
      int windowBytes) {
    this.windowBytes = windowBytes;
    this.nodeId = nodeId;
    this.ports = ports;
    this.timeouts = timeouts;
    log = new RaftLog(ports.storage(), stored);
    // A snapshot is stored apart from the log, so it can be of a term whose write was lost.
    term = Math.max(stored.term(), log.getLastPosition().getTerm());
    votedFor = term == stored.term() ? stored.votedFor() : "";
  }

  long getTerm() {
    return term;
  }

  /** Returns the size at which a message, or one step of delivery, takes no further entry. */
  int getStepBytes() {
    return windowBytes / STEPS_PER_WINDOW;
  }

  Voters getVoters() {
    if (assumedUntil != null && !LogPositions.isOlder(log.getLastPosition(), assumedUntil)) {
      assumedUntil = null;
    }
    return assumedUntil == null ? log.getVoters() : assumedVoters;
  }

  void assumeVoters(Voters voters, LogPosition until) {
    assumedVoters = voters;
    assumedUntil = until;
  }

  boolean canVoteFor(String candidateId) {
    return votedFor.isEmpty() || votedFor.equals(candidateId);
  }

  /** {@code candidateId} is empty for a new term without a vote. */
  void setVote(long newTerm, String candidateId) {
    if (newTerm != term || !candidateId.equals(votedFor)) {
      term = newTerm;
      votedFor = candidateId;
      ports.storage().writeVote(term, votedFor);
    }
  }

  void sendMessage(String recipientId, RaftMessage message) {
    ports.network().sendMessage(recipientId, message);
  }

  void sendAfterWrites(String recipientId, RaftMessage message) {
    ports.storage().sendAfterWrites(recipientId, message);
  }
}
