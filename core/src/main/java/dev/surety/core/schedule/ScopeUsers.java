package dev.surety.core.schedule;

import dev.surety.core.share.RecentNames;
import dev.surety.core.share.StreamShares;
import dev.surety.protocol.ScopeGrant;
import org.jspecify.annotations.Nullable;

/** The streams that use a provider or an account on one node. */
final class ScopeUsers {
  private final StreamShares shares = new StreamShares();
  private final RecentNames activeStreams = new RecentNames();

  // Of the first attempts that were throttled by a reply that names no scope.
  private @Nullable RecentNames throttledStreams;
  private @Nullable RecentNames throttledTargets;

  private boolean hasOtherNodes;
  private int otherPermitCount;

  void recordUse(String stream, long nowNs) {
    activeStreams.recordName(stream, nowNs);
  }

  void addPermit(String stream) {
    shares.addAmount(stream, 1);
  }

  void removePermit(String stream) {
    shares.removeAmount(stream, 1);
  }

  /** Returns the permits that come on top of a node's default limit. */
  int getReserveCount() {
    return (int) shares.getReserveAmount();
  }

  void applyGrant(ScopeGrant grant) {
    hasOtherNodes = grant.hasOtherPermitCount();
    otherPermitCount = grant.getOtherPermitCount();
  }

  /** Returns whether {@code stream} may take one of the node's {@code freeCount} permits. */
  boolean admitsToDefaultLimit(String stream, int freeCount) {
    return shares.admitsStream(stream, freeCount - 1L);
  }

  /**
   * A configured limit cannot be raised by a reserve, so a stream that is alone leaves none.
   *
   * @param freeCount the limit less this node's permits
   */
  boolean admitsToConfiguredLimit(String stream, int freeCount, long nowNs) {
    return shares.admitsStream(stream, freeCount - otherPermitCount - 1L)
        || !(hasOtherNodes
            || shares.hasOtherHolder(stream)
            || activeStreams.hasOtherName(stream, nowNs));
  }

  void recordThrottled(String stream, String target, long nowNs) {
    if (throttledStreams == null || throttledTargets == null) {
      throttledStreams = new RecentNames();
      throttledTargets = new RecentNames();
    }
    throttledStreams.recordName(stream, nowNs);
    throttledTargets.recordName(target, nowNs);
  }

  /** Returns whether three targets were throttled, in three streams or in all that are active. */
  boolean isWidelyThrottled(long nowNs) {
    return throttledStreams != null
        && throttledTargets != null
        && throttledTargets.countNames(nowNs) == RecentNames.MAX_COUNT
        && throttledStreams.countNames(nowNs) >= activeStreams.countNames(nowNs);
  }
}
