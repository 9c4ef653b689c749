package dev.surety.core.effect;

/**
 * What only a leader knows about an obligation, from its clocks and its own calls. {@link
 * StepRules} and {@link ReplyRules} get these as a predicate, and the exploration tries every
 * combination. It assumes only that EFFECT_RETAINED is false once the provider has forgotten.
 */
public enum Observation {
  // For a step.

  /** A lookup was answered since the last attempt or unanswered abort. */
  LOOKED_UP,
  LAST_CALL_WAS_ABORT,
  /** The reply to a lookup that starts now would report any effect. */
  LOOKUP_CAN_PROVE,
  /** The same for an abort. */
  ABORT_CAN_PROVE,
  /** Less than an eighth of the abort's retention is left. */
  ABORT_IS_URGENT,
  /** No lookup has shown yet that an abort would end no running work. */
  NEEDS_LOOKUP_BEFORE_ABORT,
  /** Leaders have watched the doubt for long enough on their monotonic clocks. */
  DOUBT_WATCHED,
  PAUSED_SINCE_LAST_REPLY,
  /**
   * The leader has known the last attempt for so long that its not-after time should have passed.
   * Only the provider's clock would prove that, but an abort is safe at any time.
   */
  DEADLINES_PASSED,
  /** The pinned settings fail, and no lookup has tried the current ones since. */
  HAS_UNTRIED_SETTINGS,
  /** The partition has committed Rule.UNCONFIRMED_RESENDS. */
  RESENDS_UNCONFIRMED,
  /** The partition has committed Rule.OVERDUE_FINAL_DOUBTS. */
  ENDS_OVERDUE_DOUBTS,

  // For a reply.

  /** The refusal has lasted for refusal_timeout, or has repeated while other work succeeded. */
  REFUSAL_IS_FINAL,
  /** Other work of the account has succeeded since the previous poll was rejected. */
  OTHER_WORK_SUCCEEDS,
  /** The provider must still remember any effect of the open attempts. */
  EFFECT_RETAINED,
  /** The retention has ended by every clock. */
  RETENTION_ENDED
}
