package dev.surety.core.schedule;

import dev.surety.core.share.RecentNames;
import dev.surety.protocol.PermitScope;
import dev.surety.protocol.ProviderTotals;
import dev.surety.protocol.ScopeClaim;
import dev.surety.protocol.ScopeFault;
import dev.surety.protocol.ScopeGrant;
import dev.surety.protocol.ScopeReport;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The issuer's cluster-wide state of one scope. */
final class Budget extends TimerQueue.Element {
  /** One node's unstarted tokens are at most this part of a window: the bunch after its stall. */
  private static final int NODE_RESERVATION_DIVISOR = 6;

  private static final int CLUSTER_RESERVATION_DIVISOR = 2;

  /** A token is reserved this long: for its assignment, delivery, commit and report. */
  private static final int RESERVATION_ROUND_TRIP_COUNT = 4;

  /** This part of a window is spread over the nodes ahead of demand. */
  private static final int SPARE_DIVISOR = 10;

  /** Spare tokens stay recalled for this long after a node's demand could not be met. */
  private static final long RECALL_NS = 200 * Timing.MILLISECOND_NS;

  final PermitScope id;
  private final long issuerStartNs;
  private final Map<String, Holder> holders = new LinkedHashMap<>();
  private final HolderSelector selector = new HolderSelector();
  private final ProbeSchedule probes = new ProbeSchedule();
  private final RecentNames activeNodes = new RecentNames();
  private final RateWindow window;
  private final ClaimableSlots claimable = new ClaimableSlots();
  private AdaptiveRate adaptiveRate = new AdaptiveRate();
  private ScopeLimit limit;
  private double ratePerSecond;
  private long recallEndNs = Timing.DISTANT_PAST;

  /** A node with an older provider version still reports a Retry-After that has been ended. */
  private long minRetryAfterVersion;

  /** Sums over the holders, valid during {@link #issueTokens}. */
  private int reservedCount;

  private int inFlightCount;

  /** The part of {@code inFlightCount} that no fault has preceded, or whose node is lost. */
  private int earlierCallCount;

  /** Slots that are unused but may still be claimed, valid during {@link #issueTokens}. */
  private int claimableRateCount;

  private int claimablePermitCount;

  /** The concurrency slots that nodes have claimed from the previous issuer. */
  private int inheritedPermitCount;

  private boolean hasInherited;

  Budget(PermitScope id, ScopeLimit limit, long issuerStartNs) {
    this.id = id;
    this.limit = limit;
    this.issuerStartNs = issuerStartNs;
    ratePerSecond = limit.ratePerSecond();
    window = new RateWindow(issuerStartNs);
  }

  ScopeFault getFault() {
    return probes.getFault();
  }

  void setLimit(ScopeLimit newLimit, long nowNs) {
    probes.restartBackoff(nowNs); // The new configuration may have repaired the fault.
    if (!newLimit.equals(limit)) {
      limit = newLimit;
      revokeTokens();
    }
  }

  long getResumeNs() {
    return adaptiveRate.getResumeNs();
  }

  void endRetryAfter(long providerVersion, long nowNs) {
    minRetryAfterVersion = providerVersion;
    if (nowNs < getResumeNs()) {
      adaptiveRate = new AdaptiveRate();
    }
  }

  void inheritSlots(ScopeClaim claim, long nowNs) {
    hasInherited = true;
    inheritedPermitCount += claim.getPermitCount();
    // Without a rate limit, every slot of the window is usable.
    window.inheritSlots(
        limit.hasRate() ? claim.getStartAgesUsCount() + claim.getTokenCount() : Integer.MAX_VALUE);
    claim
        .getStartAgesUsList()
        .forEach(ageUs -> window.recordStart(nowNs - ageUs * Timing.MICROSECOND_NS));
  }

  /** {@code sentNs} is the time of {@code report} on its node's clock. */
  void applyReport(IssuerSession session, ScopeReport report, long sentNs, long nowNs) {
    Holder holder = holders.computeIfAbsent(session.nodeId, nodeId -> new Holder(this));
    holder.session = session;
    holder.expiryNs = Timing.NEVER;
    session.holders.add(holder);
    if (holder.report.getDemandCount() == 0) {
      selector.addHolder(holder);
    }
    int undeliveredCount = holder.undeliveredTokensNs.size();
    int newReservedCount = report.getTokenCount() + report.getUnstartedCount() + undeliveredCount;
    window.refundTokens(
        Math.max(0, holder.reservedCount - report.getStartAgesUsCount() - newReservedCount));
    long windowNs = limit.getWindowNs();
    for (long ageUs : report.getStartAgesUsList()) {
      long ageNs = ageUs * Timing.MICROSECOND_NS;
      recordStart(session, nowNs - ageNs, sentNs - ageNs + windowNs);
      adaptiveRate.recordStart(nowNs - ageNs);
    }
    if (limit.hasConcurrency()) {
      holder.observeCalls(report, limit.concurrency(), nowNs);
      if (holder.hasWork() || report.getDemandCount() + report.getStartAgesUsCount() > 0) {
        activeNodes.recordName(session.nodeId, nowNs);
      }
    }
    holder.report = report;
    holder.reservedCount = newReservedCount;
    holder.inFlightCount = report.getInFlightCount();
    holder.demandCount = Math.max(0, report.getDemandCount() - undeliveredCount);
    holder.priorityCount = report.getPriorityCount() - report.getTokenCount() - undeliveredCount;
    holder.requestDelivery();
    applyEvents(report, nowNs);
  }

  /** Assumes the worst: the node has used every token, and its calls run until {@code expiryNs}. */
  void detachHolder(IssuerSession session, Holder holder, long nowNs, long expiryNs) {
    int deliveredCount = holder.reservedCount - holder.undeliveredTokensNs.size();
    for (int count = 0; count < deliveredCount; count++) {
      recordStart(session, nowNs, Timing.NEVER);
    }
    holder.inFlightCount += deliveredCount;
    if (limit.hasConcurrency()) {
      claimable.addPermits(session, holder.inFlightCount);
    }
    holder.reservedCount = 0;
    holder.demandCount = 0;
    holder.undeliveredTokensNs.clear();
    holder.report = ScopeReport.getDefaultInstance();
    holder.session = null;
    holder.expiryNs = expiryNs;
  }

  /**
   * Assigns the tokens that are due soon. Returns when to call again, even without a report.
   *
   * @param roundTripNs extends the lookahead and the reservations; 0 on a fast network
   */
  long issueTokens(long nowNs, long roundTripNs) {
    boolean wasThrottled = isThrottled();
    ratePerSecond = adaptiveRate.getRatePerSecond(limit.ratePerSecond(), nowNs);
    window.setRate(limit.ratePerSecond(), ratePerSecond, nowNs);
    if (wasThrottled != isThrottled()) {
      holders.values().forEach(Holder::requestDelivery);
    }
    long nextWakeNs = refreshHolders(nowNs);
    claimableRateCount =
        claimable.countExpiredSlots(
            nowNs + Timing.LOOKAHEAD_NS + roundTripNs - window.getWindowNs(), nowNs);
    claimablePermitCount = claimable.countPermits(holders, nowNs);
    if (hasTransientSlots(nowNs)) {
      // No report of this scope announces their end.
      nextWakeNs = Math.min(nextWakeNs, nowNs + Timing.BUSY_SYNC_NS);
    } else if (holders.isEmpty()) {
      return getIdleNs();
    }
    if (limit.paused() || (!limit.isLimited() && !isThrottled() && !probes.hasFault())) {
      return nextWakeNs;
    }
    long demandWakeNs = serveDemand(nowNs, roundTripNs);
    return Math.min(
        nextWakeNs, demandWakeNs == Timing.NEVER ? addSpares(nowNs, roundTripNs) : demandWakeNs);
  }

  boolean isRemovable(long nowNs) {
    return holders.isEmpty() && nowNs >= getIdleNs() && !hasTransientSlots(nowNs);
  }

  /** Returns the adaptive rate if its Retry-After outlasts all other state, and otherwise null. */
  @Nullable AdaptiveRate findLongPause(long nowNs) {
    return holders.isEmpty()
            && !probes.hasFault()
            && !hasTransientSlots(nowNs)
            && getResumeNs() >= Math.max(window.getIdleNs(), nowNs + Pause.MIN_REMAINING_NS)
        ? adaptiveRate
        : null;
  }

  void restorePause(AdaptiveRate paused) {
    adaptiveRate = paused;
  }

  ScopeGrant.Builder createGrant(Holder holder, long nowNs) {
    ScopeGrant.Builder grant =
        ScopeGrant.newBuilder()
            .setScope(id)
            .setRevoke(holder.revoke)
            .setKeepSpare(getSpareTarget(nowNs) > 0)
            .setFault(probes.getFault())
            .setThrottled(isThrottled());
    for (long dueNs : holder.undeliveredTokensNs) {
      grant.addTokenDelaysUs(Math.ceilDiv(Math.max(0, dueNs - nowNs), Timing.MICROSECOND_NS));
    }
    holder.undeliveredTokensNs.clear();
    holder.revoke = false;
    if (limit.hasConcurrency() && !id.hasTarget() && holder.session != null) {
      addOtherNodes(grant, holder, activeNodes.hasOtherName(holder.session.nodeId, nowNs));
    }
    return grant;
  }

  private void addOtherNodes(ScopeGrant.Builder grant, Holder receiver, boolean wereActive) {
    int permitCount = 0;
    boolean areActive = wereActive;
    for (Holder holder : holders.values()) {
      if (!holder.equals(receiver)) {
        permitCount += holder.report.getUnstartedCount() + holder.inFlightCount;
        areActive |= holder.hasWork();
      }
    }
    if (areActive) {
      grant.setOtherPermitCount(permitCount);
    }
  }

  ProviderTotals.Builder createTotals() {
    ProviderTotals.Builder totals =
        ProviderTotals.newBuilder().setStartsPerSecond(getStartsPerSecond());
    for (Holder holder : holders.values()) {
      ScopeReport report = holder.report;
      totals.setQueueLength(totals.getQueueLength() + report.getQueueLength());
      totals.setInFlightCount(
          totals.getInFlightCount() + report.getUnstartedCount() + report.getInFlightCount());
    }
    return Double.isFinite(ratePerSecond)
        ? totals.setEffectiveLimitPerSecond(ratePerSecond)
        : totals;
  }

  private void applyEvents(ScopeReport report, long nowNs) {
    long previousResumeNs = adaptiveRate.getResumeNs();
    if (report.hasThrottledStartAgeUs()) {
      long startNs = nowNs - report.getThrottledStartAgeUs() * Timing.MICROSECOND_NS;
      int count = Math.max(1, report.getThrottledCount()); // Release 0.3.0 sends no count.
      adaptiveRate.recordThrottled(
          startNs, count, limit.ratePerSecond(), getStartsPerSecond(), nowNs);
    }
    if (report.getRetryAfterUs() > 0 && report.getProviderVersion() >= minRetryAfterVersion) {
      // A new issuer receives the pause, but not its cause.
      if (!isThrottled() && !report.getKeepsRate()) {
        adaptiveRate.recordThrottled(nowNs, 0, limit.ratePerSecond(), getStartsPerSecond(), nowNs);
      }
      adaptiveRate.pauseUntil(nowNs + report.getRetryAfterUs() * Timing.MICROSECOND_NS);
    }
    if (adaptiveRate.getResumeNs() > previousResumeNs) {
      revokeTokens();
    }
    if (report.hasFault() && report.getFault() != probes.getFault()) {
      probes.setFault(report.getFault(), nowNs);
      revokeTokens();
    }
  }

  private void revokeTokens() {
    for (Holder holder : holders.values()) {
      int undeliveredCount = holder.undeliveredTokensNs.size();
      window.refundTokens(undeliveredCount);
      holder.reservedCount -= undeliveredCount;
      holder.demandCount =
          Math.min(holder.report.getDemandCount(), holder.demandCount + undeliveredCount);
      holder.undeliveredTokensNs.clear();
      holder.revoke = true;
      holder.requestDelivery();
    }
  }

  /** Removes idle and expired holders and sums the rest. Returns the next expiry. */
  private long refreshHolders(long nowNs) {
    long nextExpiryNs = Timing.NEVER;
    reservedCount = 0;
    inFlightCount = 0;
    earlierCallCount = 0;
    for (var iterator = holders.values().iterator(); iterator.hasNext(); ) {
      Holder holder = iterator.next();
      if (holder.isIdle() || nowNs >= holder.expiryNs) {
        iterator.remove();
        if (holder.session != null) {
          holder.session.holders.remove(holder);
        }
      } else {
        reservedCount += holder.reservedCount;
        inFlightCount += holder.inFlightCount;
        earlierCallCount +=
            holder.session == null ? holder.inFlightCount : holder.report.getEarlierCallCount();
        nextExpiryNs = Math.min(nextExpiryNs, holder.expiryNs);
      }
    }
    return nextExpiryNs;
  }

  /** Returns when the next token can be assigned, or NEVER if that depends on a report. */
  private long serveDemand(long nowNs, long roundTripNs) {
    long lookaheadNs = Timing.LOOKAHEAD_NS + roundTripNs;
    int maxReservedCount = getMaxReservedCount(roundTripNs);
    for (Holder holder;
        (holder = selector.selectHolder(holders.values(), maxReservedCount, nowNs)) != null; ) {
      long dueNs = getNextTokenNs(nowNs, roundTripNs);
      if (dueNs > nowNs + lookaheadNs) {
        if (dueNs == Timing.NEVER || window.isFull(reservedCount + claimableRateCount)) {
          recallSpares(nowNs);
        }
        return dueNs == Timing.NEVER ? dueNs : dueNs - lookaheadNs;
      }
      selector.chargeToken(holder);
      assignToken(holder, dueNs);
    }
    return Timing.NEVER;
  }

  /** Tops up the nodes that prefetch, the emptiest first. Returns when to continue. */
  private long addSpares(long nowNs, long roundTripNs) {
    int spareTarget = getSpareTarget(nowNs);
    int maxReservedCount = getMaxReservedCount(roundTripNs);
    for (Holder holder; (holder = findEmptiestHolder(spareTarget, maxReservedCount)) != null; ) {
      long dueNs = getNextTokenNs(nowNs, roundTripNs);
      if (dueNs > nowNs) {
        return dueNs;
      }
      assignToken(holder, dueNs);
    }
    return nowNs < recallEndNs ? recallEndNs : Timing.NEVER;
  }

  private @Nullable Holder findEmptiestHolder(int spareTarget, int maxReservedCount) {
    Holder emptiest = null;
    for (Holder holder : holders.values()) {
      if (holder.report.getPrefetch()
          && holder.demandCount == 0
          && holder.getSpareCount() < spareTarget
          && holder.reservedCount < maxReservedCount
          && (emptiest == null || holder.getSpareCount() < emptiest.getSpareCount())) {
        emptiest = holder;
      }
    }
    return emptiest;
  }

  private int getMaxReservedCount(long roundTripNs) {
    return Math.max(2, getReservationLimit(NODE_RESERVATION_DIVISOR, roundTripNs));
  }

  private int getReservationLimit(int windowDivisor, long roundTripNs) {
    int capacity = window.getCapacity();
    double transitSeconds = (double) RESERVATION_ROUND_TRIP_COUNT * roundTripNs / Timing.SECOND_NS;
    return (int) Math.min(capacity, capacity / windowDivisor + (long) (capacity * transitSeconds));
  }

  private void recallSpares(long nowNs) {
    if (nowNs >= recallEndNs) {
      holders.values().forEach(Holder::requestDelivery);
    }
    recallEndNs = nowNs + RECALL_NS;
  }

  /** Returns how many tokens each node may hold without demand. */
  private int getSpareTarget(long nowNs) {
    if (nowNs < recallEndNs || probes.hasFault() || !(limit.isLimited() || isThrottled())) {
      return 0;
    }
    int nodeCount = Math.max(1, holders.size());
    int capacity = window.getCapacity();
    int byRate = Math.max(capacity / SPARE_DIVISOR / nodeCount, capacity >= 3 * nodeCount ? 1 : 0);
    return Math.min(
        DefaultPermitLimit.MIN_PERMIT_COUNT, Math.min(byRate, limit.concurrency() / 2 / nodeCount));
  }

  private long getNextTokenNs(long nowNs, long roundTripNs) {
    int concurrency = limit.concurrency();
    boolean isInheriting = hasInherited && nowNs < issuerStartNs && !probes.hasFault();
    if (isInheriting && limit.hasConcurrency()) {
      concurrency = Math.min(concurrency, inheritedPermitCount);
    }
    int clusterLimit = Math.max(4, getReservationLimit(CLUSTER_RESERVATION_DIVISOR, roundTripNs));
    if (reservedCount + inFlightCount + claimablePermitCount >= concurrency
        // The reply to an earlier call cannot end the fault, so a probe does not wait for it.
        || (probes.hasFault() && reservedCount + inFlightCount > earlierCallCount)
        || reservedCount >= clusterLimit) {
      return Timing.NEVER;
    }
    long notBeforeNs =
        Math.max(
            isInheriting ? nowNs : issuerStartNs,
            Math.max(adaptiveRate.getResumeNs(), probes.getNotBeforeNs()));
    return Math.max(
        Math.max(nowNs, notBeforeNs), window.getNextTokenNs(reservedCount + claimableRateCount));
  }

  private void assignToken(Holder holder, long dueNs) {
    window.issueToken(reservedCount + claimableRateCount, dueNs);
    probes.recordProbe(dueNs);
    reservedCount++;
    holder.reservedCount++;
    holder.undeliveredTokensNs.add(dueNs);
    holder.requestDelivery();
  }

  private void recordStart(IssuerSession session, long startNs, long freeNs) {
    window.recordStart(startNs);
    if (limit.hasRate()) {
      claimable.addRateSlot(session, startNs, freeNs);
    }
  }

  private boolean hasTransientSlots(long nowNs) {
    return claimableRateCount + claimablePermitCount > 0
        || (hasInherited && nowNs < window.getFullCapacityNs());
  }

  private boolean isThrottled() {
    return ratePerSecond < limit.ratePerSecond();
  }

  private double getStartsPerSecond() {
    double sum = 0;
    for (Holder holder : holders.values()) {
      sum += holder.report.getStartsPerSecond();
    }
    return sum;
  }

  private long getIdleNs() {
    return Math.max(
        window.getIdleNs(), Math.max(probes.getIdleNs(), adaptiveRate.getRecoveredNs()));
  }
}
