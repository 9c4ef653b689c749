package dev.surety.core.schedule;

import dev.surety.protocol.PermitScope;
import dev.surety.protocol.PermitSyncReply;
import dev.surety.protocol.PermitSyncRequest;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderTotals;
import dev.surety.protocol.ScopeClaim;
import dev.surety.protocol.ScopeFault;
import dev.surety.protocol.ScopeGrant;
import dev.surety.protocol.ScopeReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds every budget of the cluster, in memory only. It works only when a request arrives. */
final class PermitIssuer {
  /** With n nodes, each waits n times this between requests: 5,000 a second in all. */
  private static final long MIN_INTERVAL_PER_NODE_US = 200;

  private static final int MAX_LISTED_ACCOUNT_COUNT = 16;

  /** Bounds the work of computing a provider's totals. */
  private static final int MAX_RETRY_AFTER_SCOPE_COUNT = 256;

  final IssuerLease lease;
  private final Map<String, ProviderDefinition> definitions;
  private final Map<String, IssuerSession> sessions = new LinkedHashMap<>();

  /** Ended sessions whose nodes may still claim their slots. */
  private final List<IssuerSession> endedSessions = new ArrayList<>();

  private final Map<PermitScope, Budget> budgets = new LinkedHashMap<>();
  private final Set<Budget> misconfiguredBudgets = new LinkedHashSet<>();
  private final Set<Budget> retryAfterBudgets = new LinkedHashSet<>();
  private final Map<String, Set<Budget>> failingTargets = new LinkedHashMap<>();
  private final TimerQueue<Budget> timers = new TimerQueue<>();

  /** All that remains of the budgets that only wait for a long Retry-After. */
  private final Map<PermitScope, AdaptiveRate> pauses = new HashMap<>();

  private long nextSweepNs = Timing.DISTANT_PAST;

  /**
   * @param definitions a live view; the caller reports each change to {@link #updateLimits}
   */
  PermitIssuer(Map<String, ProviderDefinition> definitions, IssuerLease lease) {
    this.definitions = definitions;
    this.lease = lease;
  }

  void updateLimits(
      @Nullable ProviderDefinition previous, ProviderDefinition definition, long nowNs) {
    Set<String> accounts = ScopeLimit.findAffectedAccounts(previous, definition);
    Pause.listEndedIds(pauses.keySet(), previous, definition).forEach(pauses::remove);
    for (Budget budget : budgets.values()) {
      if (budget.id.getProvider().equals(definition.getName())
          && (accounts == null || accounts.contains(budget.id.getAccount()))) {
        if (ScopeLimit.endsRetryAfter(previous, definition, budget.id)) {
          budget.endRetryAfter(definition.getVersion(), nowNs);
        }
        budget.setLimit(ScopeLimit.of(definition, budget.id), nowNs);
        timers.setWakeNs(budget, nowNs);
      }
    }
  }

  /** Returns the longest round trip that a node with a session has reported. */
  long getRoundTripNs() {
    long roundTripNs = 0;
    for (IssuerSession session : sessions.values()) {
      roundTripNs = Math.max(roundTripNs, session.roundTripNs);
    }
    return roundTripNs;
  }

  /** The reply's tokens are valid until the end of {@code lease} at most. */
  PermitSyncReply handleRequest(String nodeId, PermitSyncRequest request, long nowNs) {
    for (IssuerSession session : List.copyOf(sessions.values())) {
      if (nowNs > session.expiryNs
          || (request.getSequence() == 0 && session.nodeId.equals(nodeId))) {
        endSession(session, nowNs);
      }
    }
    if (request.getSequence() == 0) {
      sessions.put(nodeId, new IssuerSession(nodeId, request.getSessionId()));
    }
    IssuerSession session = sessions.get(nodeId);
    if (session == null
        || session.id != request.getSessionId()
        || session.nextSequence != request.getSequence()) {
      return PermitSyncReply.getDefaultInstance();
    }
    session.nextSequence++;
    session.roundTripNs = request.getRoundTripUs() * Timing.MICROSECOND_NS;
    session.expiryNs =
        Math.max(nowNs + Timing.MIN_SESSION_TIMEOUT_NS, lease.getEndNs() + Timing.LEASE_MARGIN_NS);
    session.lastRequestNs = nowNs;
    if (request.getSequence() > 0) {
      releaseSlots(session, request.getReleasedUntilNs());
    }
    endedSessions.removeIf(ended -> !ended.mayClaim(Timing.NEVER, nowNs));
    for (ScopeReport report : request.getReportsList()) {
      applyReport(session, report, request.getSentNs(), nowNs);
    }
    if (lease.isClaimValid(request.getClaimAgeUs() * Timing.MICROSECOND_NS)) {
      for (ScopeClaim claim : request.getClaimsList()) {
        Budget budget = getOrCreateBudget(claim.getScope());
        budget.inheritSlots(claim, nowNs);
        timers.setWakeNs(budget, nowNs);
      }
    }
    issueDueTokens(nowNs, lease.isExtended() ? getRoundTripNs() : 0);
    PermitSyncReply.Builder reply =
        PermitSyncReply.newBuilder()
            .setAccepted(true)
            .setTerm(lease.getTerm())
            .setLeaseUs(Math.max(0, lease.getEndNs() - nowNs) / Timing.MICROSECOND_NS)
            .setMinIntervalUs(MIN_INTERVAL_PER_NODE_US * sessions.size());
    session.deliveries.forEach(holder -> reply.addGrants(createGrant(holder, nowNs)));
    session.deliveries.clear();
    return reply.build();
  }

  /** A node gives up the claims of its earlier sessions once it knows that this one is open. */
  private void releaseSlots(IssuerSession session, long releasedUntilNs) {
    session.releasedUntilNs = releasedUntilNs;
    for (IssuerSession ended : endedSessions) {
      if (ended.nodeId.equals(session.nodeId)) {
        ended.releasedUntilNs = Timing.NEVER;
      }
    }
  }

  private Budget getOrCreateBudget(PermitScope scope) {
    return budgets.computeIfAbsent(
        scope,
        id -> {
          var budget =
              new Budget(
                  id, ScopeLimit.of(definitions.get(id.getProvider()), id), lease.getFenceEndNs());
          AdaptiveRate paused = pauses.remove(id);
          if (paused != null) {
            budget.restorePause(paused);
          }
          return budget;
        });
  }

  private void applyReport(IssuerSession session, ScopeReport report, long sentNs, long nowNs) {
    Budget budget = getOrCreateBudget(report.getScope());
    budget.applyReport(session, report, sentNs, nowNs);
    if (report.getRetryAfterUs() > 0 && retryAfterBudgets.size() < MAX_RETRY_AFTER_SCOPE_COUNT) {
      retryAfterBudgets.add(budget);
    }
    if (budget.getFault() == ScopeFault.SCOPE_FAULT_MISCONFIGURED && !budget.id.hasTarget()) {
      misconfiguredBudgets.add(budget);
    } else {
      misconfiguredBudgets.remove(budget);
    }
    if (budget.id.hasTarget()
        && (budget.getFault() == ScopeFault.SCOPE_FAULT_CIRCUIT_OPEN
            || budget.getFault() == ScopeFault.SCOPE_FAULT_MISCONFIGURED)) {
      getFailingTargets(budget).add(budget);
    } else {
      getFailingTargets(budget).remove(budget);
    }
    timers.setWakeNs(budget, nowNs);
  }

  private Set<Budget> getFailingTargets(Budget budget) {
    return failingTargets.computeIfAbsent(budget.id.getProvider(), name -> new LinkedHashSet<>());
  }

  private void issueDueTokens(long nowNs, long roundTripNs) {
    for (Budget budget; (budget = timers.pollDueElement(nowNs)) != null; ) {
      long wakeNs = budget.issueTokens(nowNs, roundTripNs);
      if (budget.isRemovable(nowNs) || trySavePause(budget, nowNs)) {
        budgets.remove(budget.id);
        misconfiguredBudgets.remove(budget);
        getFailingTargets(budget).remove(budget);
      } else {
        timers.setWakeNs(budget, wakeNs);
      }
    }
    if (nowNs >= nextSweepNs) {
      nextSweepNs = nowNs + Timing.SECOND_NS;
      pauses.values().removeIf(paused -> paused.getRecoveredNs() <= nowNs);
    }
  }

  private boolean trySavePause(Budget budget, long nowNs) {
    AdaptiveRate paused =
        budgets.size() > Pause.MIN_SCOPE_COUNT && !retryAfterBudgets.contains(budget)
            ? budget.findLongPause(nowNs)
            : null;
    if (paused != null) {
      pauses.put(budget.id, paused);
    }
    return paused != null;
  }

  private ScopeGrant.Builder createGrant(Holder holder, long nowNs) {
    Budget budget = holder.budget;
    ScopeGrant.Builder grant = budget.createGrant(holder, nowNs);
    if (budget.id.hasAccount()) {
      return grant;
    }
    ProviderTotals.Builder totals = budget.createTotals();
    misconfiguredBudgets.stream()
        .filter(other -> other.id.getProvider().equals(budget.id.getProvider()))
        .limit(MAX_LISTED_ACCOUNT_COUNT)
        .forEach(other -> totals.addMisconfiguredAccounts(other.id.getAccount()));
    retryAfterBudgets.removeIf(other -> other.getResumeNs() <= nowNs);
    for (Budget other : retryAfterBudgets) {
      if (other.id.getProvider().equals(budget.id.getProvider())) {
        long remainingUs = (other.getResumeNs() - nowNs) / Timing.MICROSECOND_NS;
        totals.setRetryAfterUs(Math.max(totals.getRetryAfterUs(), remainingUs));
      }
    }
    return grant.setTotals(totals.setFailingTargetCount(getFailingTargets(budget).size()));
  }

  private void endSession(IssuerSession session, long nowNs) {
    sessions.remove(session.nodeId);
    endedSessions.add(session);
    for (Holder holder : session.holders) {
      long callTimeoutMs =
          definitions
              .getOrDefault(holder.budget.id.getProvider(), ProviderDefinition.getDefaultInstance())
              .getCallTimeoutMs();
      holder.budget.detachHolder(
          session, holder, nowNs, nowNs + callTimeoutMs * Timing.MILLISECOND_NS);
      timers.setWakeNs(holder.budget, nowNs);
    }
  }
}
