package dev.surety.core.port;

/**
 * Asks for one call to a provider, on behalf of one lane.
 *
 * @param account empty if the obligation names none
 * @param expiresAtMs the deadline of the lane's head, or Long.MAX_VALUE
 * @param waitingMs how long ago the lane's head was recorded
 * @param streamOpenCount the stream's open obligations at all providers
 * @param attemptCount the attempts that the lane's head has had
 */
public record PermitRequest(
    String provider,
    String account,
    String stream,
    String target,
    Purpose purpose,
    long expiresAtMs,
    long waitingMs,
    long streamOpenCount,
    int attemptCount) {
  /** What the call is for. */
  public enum Purpose {
    /** A prepare or send with no open attempt. */
    SEND,
    /** A resend, lookup or abort that resolves a doubt. */
    DOUBT,
    /** A lookup of an accepted obligation. */
    POLL
  }
}
