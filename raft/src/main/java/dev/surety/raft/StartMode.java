package dev.surety.raft;

/** How a replica comes to trust its disk. */
public enum StartMode {
  CHECKED,
  FORCED,
  /** Loses acknowledged entries; exists so that tests can show that the check is needed. */
  UNCHECKED
}
