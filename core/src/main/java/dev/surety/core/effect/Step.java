package dev.surety.core.effect;

/** What the effect rules call for next. */
public enum Step {
  /** R1: record the outcome of the withdrawal. */
  SETTLE_WITHDRAWN,
  /** R8: record outcome_unknown. */
  GIVE_UP,
  /** Create the inert object that every attempt uses. */
  PREPARE,
  /** R2, R3, R6: commit an attempt, then send it. */
  SEND,
  /** R5, R7, and the poll of an accepted obligation. */
  LOOKUP,
  /** R4. */
  ABORT,
  /** No call can help until time passes or the lane moves. */
  WAIT
}
