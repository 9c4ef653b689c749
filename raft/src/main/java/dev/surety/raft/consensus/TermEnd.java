package dev.surety.raft.consensus;

/** Why a replica stopped leading. */
public enum TermEnd {
  HIGHER_TERM,
  QUORUM_LOST,
  TRANSFERRED,
  TRANSFER_TIMED_OUT,
  TOO_MANY_PROPOSALS,
  CLOSED
}
