package dev.surety.core.schedule;

import dev.surety.protocol.Member;
import java.util.List;

/**
 * How long one issuer's tokens stay valid after the start of a confirmation of its leadership.
 *
 * <p>The duration follows the measured round trips. One above the minimum is committed to the
 * cluster's lease record before it is used, and stays there while a token of this issuer or of a
 * predecessor depends on it. Every later issuer therefore reads how long it has to wait.
 */
public final class IssuerLease {
  /** Every issuer waits for a lease of this duration, so it needs no record. */
  public static final int MIN_DURATION_MS = 400;

  static final long MIN_DURATION_NS = MIN_DURATION_MS * Timing.MILLISECOND_NS;
  private static final long MAX_DURATION_NS = 8 * Timing.SECOND_NS;

  /** A lease spans two confirmations and two requests until its renewal. The third is a margin. */
  private static final int ROUND_TRIP_COUNT = 3;

  /** The duration falls only after this long without need. */
  private static final long RETENTION_NS = 10 * Timing.SECOND_NS;

  private final PermitTransport transport;
  private final long term;
  private final long fenceDurationNs;
  private final long fenceEndNs;
  private long targetNs = MIN_DURATION_NS;
  private long targetExpiryNs;

  /** The minimum of the last acknowledged write and all later ones: a lower bound of the record. */
  private long committedNs = MIN_DURATION_NS;

  private boolean writing;
  private long nextWriteNs;
  private long endNs = Timing.DISTANT_PAST;

  /** A confirmation of this node's leadership in {@code term} has ended at {@code nowNs}. */
  IssuerLease(PermitTransport transport, long term, long nowNs) {
    this.transport = transport;
    this.term = term;
    fenceDurationNs = getRecordedNs() + Timing.LEASE_MARGIN_NS;
    fenceEndNs = nowNs + fenceDurationNs;
  }

  /** Returns the lease record: the longest duration of any member, and at least the minimum. */
  public static int getRecordedMs(List<Member> members) {
    return members.stream().mapToInt(Member::getPermitLeaseMs).reduce(MIN_DURATION_MS, Math::max);
  }

  /** {@code roundTripsNs} is the sum of a confirmation's and the slowest node's round trip. */
  void updateTarget(long roundTripsNs, long nowNs) {
    long stepCount = Math.ceilDiv(ROUND_TRIP_COUNT * roundTripsNs, MIN_DURATION_NS);
    long requiredNs = Math.clamp(stepCount * MIN_DURATION_NS, MIN_DURATION_NS, MAX_DURATION_NS);
    if (requiredNs >= targetNs || nowNs >= targetExpiryNs) {
      targetNs = requiredNs;
      targetExpiryNs = nowNs + RETENTION_NS;
    }
    if (!writing && nowNs >= nextWriteNs) {
      nextWriteNs = nowNs + Timing.IDLE_SYNC_NS;
      updateRecord(targetNs, nowNs);
    }
  }

  /** Returns the duration for a confirmation that starts now. */
  long getDurationNs() {
    return Math.min(committedNs, targetNs);
  }

  boolean isExtended() {
    return getDurationNs() > MIN_DURATION_NS;
  }

  /**
   * @param startDurationNs the duration at {@code startNs}; a successor may miss a later increase
   */
  void renewLease(long startNs, long startDurationNs) {
    endNs = Math.max(endNs, startNs + Math.min(startDurationNs, getDurationNs()));
  }

  long getEndNs() {
    return endNs;
  }

  /** Returns the time before which no token is due, because a predecessor's may still be valid. */
  long getFenceEndNs() {
    return fenceEndNs;
  }

  long getTerm() {
    return term;
  }

  /** Whether the predecessor keeps the slots of a claim with {@code ageNs} until its lease ends. */
  boolean isClaimValid(long ageNs) {
    return ageNs + fenceDurationNs <= Timing.CLAIM_RETENTION_NS;
  }

  private long getRecordedNs() {
    return getRecordedMs(transport.getMembers()) * Timing.MILLISECOND_NS;
  }

  private void updateRecord(long durationNs, long nowNs) {
    long recordedNs = getRecordedNs();
    long nextNs = nowNs < fenceEndNs ? Math.max(durationNs, recordedNs) : durationNs;
    if ((nextNs == recordedNs && committedNs >= durationNs) || endNs > nowNs + nextNs) {
      return;
    }
    writing = true;
    committedNs = Math.min(committedNs, nextNs);
    transport.recordLease(
        term,
        (int) (nextNs / Timing.MILLISECOND_NS),
        committed -> {
          writing = false;
          if (committed) {
            committedNs = nextNs;
          }
        });
  }
}
