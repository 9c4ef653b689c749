package dev.surety.harness.provider;

import java.util.List;

/**
 * The settings of a mock that can change while it runs.
 *
 * @param requestsPerSecond the real limit, whose token bucket holds one second; zero for none
 * @param ambiguousShare the share of admitted calls whose ending is drawn from {@code endings}
 * @param declinedShare the share of keys that are declined
 * @param replyPaddingBytes the whitespace that follows the JSON of each complete reply
 */
public record Behavior(
    double requestsPerSecond,
    Outage outage,
    double ambiguousShare,
    List<Ending> endings,
    double declinedShare,
    double latencyMedianMs,
    double latencyP99Ms,
    int replyPaddingBytes) {

  /** The providers of the Balsa workload. */
  public static final Behavior BALSA =
      new Behavior(200, Outage.NONE, 0.01, Ending.AMBIGUOUS, 0.005, 50, 300);

  /** No limit, latency, ambiguity or decline. */
  public static final Behavior INSTANT = new Behavior(0, Outage.NONE, 0, Ending.AMBIGUOUS, 0, 0, 0);

  /** How a mock fails every request. No request has an effect during an outage. */
  public enum Outage {
    NONE,
    STATUS_503,
    CONNECTION_CLOSED,
    NO_REPLY,
    /** As after a rotation of the signing secret. */
    STATUS_400
  }

  /** How an admitted call ends. */
  public enum Ending {
    NORMAL,
    /** Applied; the connection is then closed or left silent. */
    APPLIED_WITHOUT_REPLY,
    /** Not applied; the connection is closed or left silent. */
    DROPPED,
    APPLIED_THEN_500,
    /** Applied seconds after the call timeout, as late as the contract allows. */
    APPLIED_LATE,
    /** Applied; the headers and part of the body are sent, and the rest never is. */
    STALLED_BODY;

    @SuppressWarnings("ImmutableEnumChecker")
    public static final List<Ending> AMBIGUOUS =
        List.of(APPLIED_WITHOUT_REPLY, DROPPED, APPLIED_THEN_500, APPLIED_LATE, STALLED_BODY);
  }

  public Behavior {
    endings = List.copyOf(endings);
    if (endings.isEmpty()) {
      throw new IllegalArgumentException("endings: expected at least one");
    }
    if (latencyP99Ms < latencyMedianMs) {
      throw new IllegalArgumentException(
          "latency_p99_ms: expected at least " + latencyMedianMs + ", actual " + latencyP99Ms);
    }
  }

  /** A behavior without padding. */
  public Behavior(
      double requestsPerSecond,
      Outage outage,
      double ambiguousShare,
      List<Ending> endings,
      double declinedShare,
      double latencyMedianMs,
      double latencyP99Ms) {
    this(
        requestsPerSecond,
        outage,
        ambiguousShare,
        endings,
        declinedShare,
        latencyMedianMs,
        latencyP99Ms,
        0);
  }

  public Behavior withReplyPadding(int byteCount) {
    return new Behavior(
        requestsPerSecond,
        outage,
        ambiguousShare,
        endings,
        declinedShare,
        latencyMedianMs,
        latencyP99Ms,
        byteCount);
  }

  public Behavior withRequestsPerSecond(double limit) {
    return new Behavior(
        limit,
        outage,
        ambiguousShare,
        endings,
        declinedShare,
        latencyMedianMs,
        latencyP99Ms,
        replyPaddingBytes);
  }

  public Behavior withOutage(Outage kind) {
    return new Behavior(
        requestsPerSecond,
        kind,
        ambiguousShare,
        endings,
        declinedShare,
        latencyMedianMs,
        latencyP99Ms,
        replyPaddingBytes);
  }

  public Behavior withAmbiguity(double share, List<Ending> kinds) {
    return new Behavior(
        requestsPerSecond,
        outage,
        share,
        kinds,
        declinedShare,
        latencyMedianMs,
        latencyP99Ms,
        replyPaddingBytes);
  }

  public Behavior withDeclinedShare(double share) {
    return new Behavior(
        requestsPerSecond,
        outage,
        ambiguousShare,
        endings,
        share,
        latencyMedianMs,
        latencyP99Ms,
        replyPaddingBytes);
  }
}
