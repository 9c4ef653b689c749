package dev.surety.core.schedule;

import dev.surety.protocol.PermitSyncReply;
import dev.surety.protocol.PermitSyncRequest;
import dev.surety.protocol.ScopeGrant;
import dev.surety.protocol.ScopeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One node's session with the issuer: reports changes and fetches tokens, one request at a time.
 */
final class IssuerClient {
  private static final long RETRY_NS = 25 * Timing.MILLISECOND_NS;
  private static final int RELEASE_ROUND_TRIP_COUNT = 3;

  private final PermitScheduler scheduler;
  private final ReportQueue reports;
  private final PermitTransport transport;
  private final RoundTripMeter roundTrips = new RoundTripMeter();
  private @Nullable String issuerId;
  private long sessionId;
  private long sequence;
  private boolean awaitingReply;
  private long lastRequestNs = Timing.DISTANT_PAST;
  private long notBeforeNs;
  private long releasedUntilNs = Timing.DISTANT_PAST;

  /** The issuer's term, or 0 until it has accepted a request of this session. */
  private long term;

  private long acceptedRequestNs;

  /** What the last accepted session left, until the second request of the next one. */
  private @Nullable SlotClaims claims;

  IssuerClient(
      PermitScheduler scheduler, ReportQueue reports, PermitTransport transport, long bootId) {
    this.scheduler = scheduler;
    this.reports = reports;
    this.transport = transport;
    sessionId = bootId;
  }

  long getNextWakeNs() {
    return awaitingReply || scheduler.getProviders().isEmpty()
        ? Timing.NEVER
        : Math.max(notBeforeNs, lastRequestNs + (claims == null ? reports.getSyncIntervalNs() : 0));
  }

  void runDueWork(@Nullable String leaderId, long nowNs) {
    if (!Objects.equals(leaderId, issuerId)) {
      issuerId = leaderId;
      endSession(nowNs);
    }
    if (nowNs < getNextWakeNs()) {
      return;
    }
    if (leaderId == null) {
      notBeforeNs = nowNs + RETRY_NS;
    } else {
      sendRequest(leaderId, nowNs);
    }
  }

  private void sendRequest(String leaderId, long nowNs) {
    // The issuer assigns a slot before it is free, and the next request may be an idle node's.
    releasedUntilNs =
        Math.max(
            releasedUntilNs,
            nowNs
                + Timing.IDLE_SYNC_NS
                + Timing.LOOKAHEAD_NS
                + RELEASE_ROUND_TRIP_COUNT * roundTrips.getMedianNs());
    PermitSyncRequest.Builder request =
        PermitSyncRequest.newBuilder()
            .setSessionId(sessionId)
            .setSequence(sequence++)
            .setSentNs(nowNs)
            .setReleasedUntilNs(releasedUntilNs)
            .setRoundTripUs(roundTrips.getMedianNs() / Timing.MICROSECOND_NS);
    if (claims != null && term > 0) {
      claims.addToRequest(request, term, nowNs);
      claims = null;
    }
    List<Scope> scopes = reports.takeScopes(scheduler.getProviders());
    for (Scope scope : scopes) {
      ScopeReport report = scope.createReport(nowNs);
      reports.setRequestedCount(scope, report.getDemandCount());
      scope.slots.recordReport(report);
      request.addReports(report);
    }
    awaitingReply = true;
    lastRequestNs = nowNs;
    long requestSessionId = sessionId;
    transport.sendRequest(
        leaderId,
        request.build(),
        reply -> {
          if (requestSessionId == sessionId) {
            handleReply(reply, scopes);
          }
        });
  }

  private void handleReply(PermitSyncReply reply, List<Scope> reportedScopes) {
    long nowNs = scheduler.getNowNs();
    if (!reply.getAccepted()) {
      endSession(nowNs);
      notBeforeNs = nowNs + RETRY_NS;
      return;
    }
    roundTrips.recordSample(nowNs - lastRequestNs);
    term = reply.getTerm();
    acceptedRequestNs = lastRequestNs;
    reportedScopes.forEach(scope -> scope.slots.recordAcceptance());
    awaitingReply = false;
    notBeforeNs = lastRequestNs + reply.getMinIntervalUs() * Timing.MICROSECOND_NS;
    List<Scope> changedScopes = new ArrayList<>();
    for (ScopeGrant grant : reply.getGrantsList()) {
      Scope scope = scheduler.getOrCreateScope(grant.getScope(), nowNs);
      reports.setRequestedCount(
          scope, Math.max(0, scope.requestedCount - grant.getTokenDelaysUsCount()));
      if (scope.applyGrant(grant, nowNs)) {
        reports.addScope(scope, false);
      }
      changedScopes.add(scope);
    }
    scheduler.setLeaseEndNs(lastRequestNs + reply.getLeaseUs() * Timing.MICROSECOND_NS, nowNs);
    // Inner scopes first, so that their waiters get the outer tokens that were set aside.
    for (Scope scope : changedScopes) {
      if (scope.parent != null && scope.getWaiterCount() > 0) {
        scheduler.dispatchWaiters(scope, nowNs);
      }
    }
    reportedScopes.forEach(scope -> scheduler.setAwaited(scope, false));
    for (Scope scope : reportedScopes) {
      Scope outer = scope.parent == null ? scope : scope.parent;
      if (outer.getWaiterCount() > 0) {
        scheduler.dispatchWaiters(outer, nowNs);
      }
    }
  }

  /** Drops every token, and makes the next request open a session with a full report. */
  private void endSession(long nowNs) {
    if (term > 0) {
      var ended = new SlotClaims(term, acceptedRequestNs, releasedUntilNs);
      scheduler.getProviders().forEach(provider -> provider.visitTree(ended::addScope));
      claims = ended;
      term = 0;
    }
    sessionId++;
    sequence = 0;
    awaitingReply = false;
    lastRequestNs = Timing.DISTANT_PAST;
    scheduler.setLeaseEndNs(Timing.DISTANT_PAST, nowNs);
    for (Scope provider : scheduler.getProviders()) {
      provider.totals = null;
      provider.visitTree(
          scope -> {
            scope.dropTokens();
            scope.slots.clear();
            scope.health.repeatFaultReport();
            reports.setRequestedCount(scope, 0);
            scheduler.setAwaited(scope, false);
            reports.recordChange(scope);
            scheduler.dispatchWaiters(scope, nowNs);
          });
    }
  }
}
