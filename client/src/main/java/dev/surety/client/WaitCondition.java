package dev.surety.client;

/** What an append waits for. */
public enum WaitCondition {
  /** Every processor that declares the events has committed its result for them. */
  PROCESSED,
  /** Also, every obligation that they cause, except through timers, has an outcome. */
  SETTLED
}
