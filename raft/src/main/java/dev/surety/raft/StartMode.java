package dev.surety.raft;

/** How a replica comes to trust its disk. */
public enum StartMode {
  CHECKED,
  FORCED,

  /** This process closed the replica for a moment, after it had passed the check and caught up. */
  RESUMED,

  /** Loses acknowledged entries; exists so that tests can show that the check is needed. */
  UNCHECKED
}
