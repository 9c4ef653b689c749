package dev.surety.harness.check;

/** One broken promise. */
public record Violation(Kind kind, String detail) {
  /** The rules that the checker applies. */
  public enum Kind {
    // Promise 1: an acknowledged event is never lost, and a stream has one total order.
    LOST_EVENT,
    DUPLICATE_EVENT,
    /** The stream has an event that no client sent. */
    UNSENT_EVENT,
    CHANGED_EVENT,
    WRONG_OFFSET,
    OFFSET_GAP,
    /** The offsets contradict the real-time order of appends. */
    EVENT_ORDER,
    /** A read lacks what was acknowledged or read before it began. */
    STALE_READ,
    /** Two reads or tails differ at one offset. */
    DIVERGENT_READ,
    UNREADABLE_STREAM,
    // Promise 1: every processor sees every event exactly once.
    MISSING_OBLIGATION,
    UNEXPECTED_OBLIGATION,
    WRONG_OBLIGATION,
    /** A processor's final state does not count each event once. */
    WRONG_STATE,
    PROCESSOR_PARKED,
    // Promise 2: every obligation has exactly one outcome, and it is justified.
    OPEN_OBLIGATION,
    UNEXPECTED_OUTCOME,
    OUTCOME_UNKNOWN,
    /** The provider's log has no such rejection. */
    UNJUSTIFIED_FAILURE,
    EARLY_EXPIRY,
    /** Over 5% expired, not counting the obligations that were recorded near an outage. */
    TOO_MANY_EXPIRED,
    // Promise 3: the provider observes a fulfilled effect exactly once, and no other.
    MISSING_EFFECT,
    DUPLICATE_EFFECT,
    /** An expired or failed obligation took effect. */
    FORBIDDEN_EFFECT,
    /** A request was sent without an obligation. */
    UNRECORDED_EFFECT,
    REUSED_KEY,
    /** An attempt differs from the recorded content or from an earlier attempt. */
    CHANGED_REQUEST,
    // Promise 4: the effects of a lane are issued in order.
    EFFECT_ORDER,
    RATE_LIMIT,
    // A run without an acknowledged event, or a fault run without a read, shows nothing.
    EMPTY_RUN,

    // Found by a fault run.
    ERASED_DATA,
    /** A provider has received the payload of an event that a restore lost. */
    LOST_EVENT_HAD_EFFECT,
    /** A restore lost an expiry that a client had read. */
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
