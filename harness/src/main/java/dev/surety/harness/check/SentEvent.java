package dev.surety.harness.check;

/**
 * An event that a client sent, as the client saw it. Times are from WallClock.
 *
 * @param dataHash {@code Digests.hashJson} of the event's data
 * @param sentAtMicros no later than the first byte of the first try
 * @param acknowledgedAtMicros no earlier than the acknowledgement; unused without one
 * @param offset from the acknowledgement, or {@link #UNACKNOWLEDGED}
 */
public record SentEvent(
    String stream,
    String id,
    String type,
    long dataHash,
    long sentAtMicros,
    long acknowledgedAtMicros,
    long offset) {
  /** The offset of an event that the stream may or may not hold. */
  public static final long UNACKNOWLEDGED = -1;

  public boolean isAcknowledged() {
    return offset != UNACKNOWLEDGED;
  }
}
