package dev.surety.core.schedule;

/** The intervals of the exchange with the issuer, which depend on each other. */
final class Timing {
  static final long MICROSECOND_NS = 1_000;
  static final long MILLISECOND_NS = 1_000_000;
  static final long SECOND_NS = 1_000_000_000;

  /** Later than any time. */
  static final long NEVER = Long.MAX_VALUE;

  /** Earlier than any time, and safe in a sum or a difference. */
  static final long DISTANT_PAST = Long.MIN_VALUE / 4;

  /** Between the requests of a node that waits for tokens or has something to report. */
  static final long BUSY_SYNC_NS = 15 * MILLISECOND_NS;

  /** Between the requests of an idle node, and between confirmations of the issuer's leadership. */
  static final long IDLE_SYNC_NS = 100 * MILLISECOND_NS;

  /** Tokens are assigned this far ahead, so that a node fetches each before it is due. */
  static final long LOOKAHEAD_NS = 2 * BUSY_SYNC_NS;

  /** Is added to the wait for the end of another node's lease, for calls that start late. */
  static final long LEASE_MARGIN_NS = 100 * MILLISECOND_NS;

  /** The issuer keeps a session for at least this long after its last request. */
  static final long MIN_SESSION_TIMEOUT_NS = 500 * MILLISECOND_NS;

  /** The issuer keeps a silent node's slots this long: an election, a lease and its margin. */
  static final long CLAIM_RETENTION_NS = 2 * SECOND_NS;

  private Timing() {}
}
