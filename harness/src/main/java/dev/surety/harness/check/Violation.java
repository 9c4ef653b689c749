package dev.surety.harness.check;

/** One broken promise. */
public record Violation(Kind kind, String detail) {
  /** The rules that the checker applies. */
  public enum Kind {
    // Promise 1: an acknowledged event is never lost, and a stream has one total order.
    LOST_EVENT,
    DUPLICATE_EVENT,
    UNSENT_EVENT,
    CHANGED_EVENT,
    WRONG_OFFSET,
    OFFSET_GAP,
    EVENT_ORDER,
    STALE_READ,
    DIVERGENT_READ,
    UNREADABLE_STREAM,
    // Promise 1: every processor sees every event exactly once.
    MISSING_OBLIGATION,
    UNEXPECTED_OBLIGATION,
    WRONG_OBLIGATION,
    WRONG_STATE,
    PROCESSOR_PARKED,
    // Promise 2: every obligation has exactly one outcome, and it is justified.
    OPEN_OBLIGATION,
    UNEXPECTED_OUTCOME,
    OUTCOME_UNKNOWN,
    UNJUSTIFIED_FAILURE,
    EARLY_EXPIRY,
    TOO_MANY_EXPIRED,
    // Promise 3: the provider observes a fulfilled effect exactly once, and no other.
    MISSING_EFFECT,
    DUPLICATE_EFFECT,
    FORBIDDEN_EFFECT,
    UNRECORDED_EFFECT,
    REUSED_KEY,
    CHANGED_REQUEST,
    // Promise 4: the effects of a lane are issued in order.
    EFFECT_ORDER,
    RATE_LIMIT,
    // A run without an acknowledged event, or a fault run without a read, shows nothing.
    EMPTY_RUN,

    // Found by a fault run.
    ERASED_DATA,
    LOST_EVENT_HAD_EFFECT,
    LOST_OUTCOME,
    NO_RECOVERY,
    PROCESS_CRASH,
    UNEXPECTED_REPLY,
    WRONG_RESULT
  }

  @Override
  public String toString() {
    return kind + ": " + detail;
  }
}
