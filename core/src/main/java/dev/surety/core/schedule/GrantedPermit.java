package dev.surety.core.schedule;

import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.RefusalScope;
import dev.surety.protocol.ScopeFault;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;

/** Holds a token of each scope from its innermost one up to the provider. */
final class GrantedPermit implements Permit {
  private enum State {
    GRANTED,
    STARTED,
    /** Refused by {@link #tryStart}, which has released its tokens. */
    VOID,
    ENDED
  }

  /** Bounds the damage of a wrong header. A provider that means it will say so again. */
  private static final long MAX_RETRY_AFTER_MS = 3_600_000;

  private static final Set<EvidenceKind> FAILURE_KINDS =
      EnumSet.of(
          EvidenceKind.EVIDENCE_KIND_UNKNOWN,
          EvidenceKind.EVIDENCE_KIND_NOT_SENT,
          EvidenceKind.EVIDENCE_KIND_NOT_APPLIED);
  private static final Set<EvidenceKind> REFUSAL_KINDS =
      EnumSet.of(EvidenceKind.EVIDENCE_KIND_THROTTLED, EvidenceKind.EVIDENCE_KIND_MISCONFIGURED);

  private final PermitScheduler scheduler;
  private final Scope innermostScope;
  private final PermitRequest request;
  private final String account;
  private final String target;

  /** Whether the call is not for an existing doubt or a poll, and so can create a doubt. */
  private final boolean firstSend;

  private final int tokenGeneration;
  private final long grantNs;
  private State state = State.GRANTED;
  private long commitEndNs;
  private long startNs;

  /** Whether the call can stall its whole account: not if its target is known to fail. */
  private boolean monitored;

  GrantedPermit(
      PermitScheduler scheduler, Scope innermostScope, PermitRequest request, long nowNs) {
    this.scheduler = scheduler;
    this.innermostScope = innermostScope;
    this.request = request;
    account = request.account();
    target = request.target();
    firstSend = request.purpose() == PermitRequest.Purpose.SEND;
    tokenGeneration = innermostScope.sumTokenGenerations(null);
    grantNs = nowNs;
    commitEndNs = nowNs;
  }

  @Override
  public void recordCommit() {
    commitEndNs = scheduler.getNowNs();
  }

  @Override
  public boolean tryStart() {
    long nowNs = scheduler.getNowNs();
    if (isPaused(nowNs) || isVoid(nowNs)) {
      cancel();
      state = State.VOID;
      return false;
    }
    changeState(State.GRANTED, State.STARTED);
    startNs = nowNs;
    for (Scope scope = innermostScope; scope != null; scope = scope.parent) {
      scope.recordStart(nowNs);
      if (scheduler.hasLease(nowNs)) {
        scope.slots.recordStart(scope.getLimit(), nowNs);
      }
      if (firstSend) {
        scope.health.recordFirstSend(nowNs);
      }
    }
    monitored = !innermostScope.id.hasTarget() || innermostScope.health.isHealthy();
    if (getAccountOrProvider(nowNs)
        .stallDetector
        .recordStart(request.stream(), target, monitored, nowNs)) {
      getOrCreateTargetScope(nowNs); // Only a target with a scope can be suspended.
    }
    scheduler.calls.recordStart(request, nowNs);
    scheduler.recordChanges(innermostScope);
    return true;
  }

  @Override
  public void cancel() {
    releaseTokens();
    scheduler.handlePermitEnd(innermostScope, request.stream(), scheduler.getNowNs());
  }

  @Override
  public void complete(Evidence evidence) {
    if (state == State.VOID) {
      state = State.ENDED;
      return;
    }
    long nowNs = scheduler.getNowNs();
    EvidenceKind kind = evidence.getKind();
    boolean failed = FAILURE_KINDS.contains(kind) && !evidence.getMisconfigured();
    boolean refused = REFUSAL_KINDS.contains(kind) || evidence.getMisconfigured();
    // A permit starts only on an open connection, so this is no evidence about the provider.
    boolean hasMissedLease = state == State.STARTED && kind == EvidenceKind.EVIDENCE_KIND_NOT_SENT;
    if (hasMissedLease) {
      scheduler.calls.discardStart(request, startNs);
    } else {
      scheduler.calls.recordEnd(
          request, evidence, state == State.GRANTED ? grantNs : startNs, nowNs);
    }
    if (state == State.GRANTED) {
      releaseTokens(); // No request was written, so the evidence is no reply from the provider.
    } else {
      endCall(failed, refused, nowNs);
      scheduler.refusals.recordReply(
          innermostScope.id.getProvider(), account, target, evidence, startNs);
    }
    // A replaced secret or URL must not pause the calls that use the current one.
    boolean affectsScope =
        !evidence.getOutdatedSettings() || kind == EvidenceKind.EVIDENCE_KIND_THROTTLED;
    if (failed && affectsScope && !hasMissedLease) {
      recordFailure(firstSend && kind == EvidenceKind.EVIDENCE_KIND_UNKNOWN, nowNs);
    } else if (refused && affectsScope && evidence.getScope() != RefusalScope.REFUSAL_SCOPE_CALL) {
      recordRefusal(evidence, nowNs);
    }
    // The target may have a scope now that it did not have at the grant.
    scheduler.handlePermitEnd(
        innermostScope.root.resolveScope(account, target, nowNs), request.stream(), nowNs);
  }

  /** Whether an operator or a Retry-After has stopped the calls since the grant. */
  private boolean isPaused(long nowNs) {
    Scope first = innermostScope.root.resolveScope(account, target, nowNs);
    for (Scope scope = first; scope != null; scope = scope.parent) {
      if (scope.getLimit().paused() || nowNs < scope.health.getRetryNs()) {
        return true;
      }
    }
    return false;
  }

  /**
   * After a pause or a lost session, the issuer has given these tokens to others. A scope's last
   * unstarted permit stays valid, so that a node whose lease keeps ending still makes progress.
   */
  private boolean isVoid(long nowNs) {
    for (Scope scope = innermostScope; scope != null; scope = scope.parent) {
      if (scope.needsTokens() && scope.getUnstartedCount() > 1) {
        return !scheduler.hasLease(nowNs)
            || tokenGeneration != innermostScope.sumTokenGenerations(null);
      }
    }
    return false;
  }

  private void releaseTokens() {
    changeState(State.GRANTED, State.ENDED);
    for (Scope scope = innermostScope; scope != null; scope = scope.parent) {
      scope.releaseToken(request.stream());
    }
  }

  private void endCall(boolean failed, boolean refused, long nowNs) {
    changeState(State.STARTED, State.ENDED);
    innermostScope.defaultLimit.recordCall(
        commitEndNs - grantNs, startNs - commitEndNs, nowNs - startNs);
    for (Scope scope = innermostScope; scope != null; scope = scope.parent) {
      scope.recordEnd(request.stream(), startNs, nowNs);
      scope.health.recordCallEnd(failed);
    }
    if (failed) {
      getAccountOrProvider(nowNs).stallDetector.recordFailure(target, monitored, startNs);
    } else {
      recordReply(!refused, nowNs);
    }
  }

  private void recordReply(boolean authorized, long nowNs) {
    getAccountOrProvider(nowNs).stallDetector.recordReply(target, nowNs - startNs);
    Scope first = innermostScope.root.resolveScope(account, target, nowNs);
    for (Scope scope = first; scope != null; scope = scope.parent) {
      scope.health.recordReply(startNs, authorized, nowNs);
    }
  }

  private void recordFailure(boolean newDoubt, long nowNs) {
    Scope accountScope = innermostScope.root.getOrCreateChild(account, nowNs);
    if (innermostScope.root.health.hasFault() || accountScope.health.hasFault()) {
      return; // A failed probe says nothing about its target.
    }
    // Different obligations say more about a target than the retries of one do.
    if (recordScopeFailure(getOrCreateTargetScope(nowNs), newDoubt ? 2 : 1, nowNs)
        && (account.isEmpty() || recordScopeFailure(accountScope, 1, nowNs))) {
      recordScopeFailure(innermostScope.root, 1, nowNs);
    }
  }

  /** Returns whether the failure also counts for the enclosing scope. */
  private boolean recordScopeFailure(Scope scope, int weight, long nowNs) {
    boolean propagates =
        scope.health.recordFailure(
            startNs, weight, scope.id.hasTarget() ? null : request.stream(), nowNs);
    if (scope.health.hasFault()) {
      scope.dropTokens();
    }
    return propagates;
  }

  private void recordRefusal(Evidence evidence, long nowNs) {
    Scope scope =
        switch (evidence.getScope()) {
          case REFUSAL_SCOPE_TARGET ->
              evidence.getScopeUnknown() && isAccountThrottled(nowNs)
                  ? getAccountOrProvider(nowNs)
                  : getOrCreateTargetScope(nowNs);
          case REFUSAL_SCOPE_PROVIDER -> innermostScope.root;
          default -> getAccountOrProvider(nowNs);
        };
    if (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_THROTTLED) {
      long retryAfterMs = Math.clamp(evidence.getRetryAfterMs(), 0, MAX_RETRY_AFTER_MS);
      long retryNs = nowNs + retryAfterMs * Timing.MILLISECOND_NS;
      // If the limit turns out to be the account's, a lower rate for this target would waste it.
      if (evidence.getScopeUnknown() && scope.id.hasTarget() && !scope.health.wasThrottled()) {
        scope.health.pauseAtSameRate(retryNs);
      } else {
        scope.health.recordThrottled(startNs, retryNs);
      }
    } else {
      scope.health.setFault(ScopeFault.SCOPE_FAULT_MISCONFIGURED, nowNs);
      if (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_UNKNOWN && !scope.root.allowsResends()) {
        scope.health.delayLossyProbe(nowNs);
      }
    }
    scope.dropTokens();
  }

  /** Counts a throttled reply that names no scope. Retries say nothing more about the account. */
  private boolean isAccountThrottled(long nowNs) {
    ScopeUsers users = Objects.requireNonNull(getAccountOrProvider(nowNs).users);
    if (request.attemptCount() == 0) {
      users.recordThrottled(request.stream(), target, nowNs);
    }
    return users.isWidelyThrottled(nowNs);
  }

  private Scope getOrCreateTargetScope(long nowNs) {
    Scope scope =
        innermostScope.root.getOrCreateChild(account, nowNs).getOrCreateChild(target, nowNs);
    scope.recordUse(request.stream(), nowNs);
    return scope;
  }

  /** The account of an obligation that names none is the whole provider. */
  private Scope getAccountOrProvider(long nowNs) {
    Scope provider = innermostScope.root;
    return account.isEmpty() ? provider : provider.getOrCreateChild(account, nowNs);
  }

  private void changeState(State expected, State next) {
    if (state != expected) {
      throw new IllegalStateException("permit state: expected " + expected + ", was " + state);
    }
    state = next;
  }
}
