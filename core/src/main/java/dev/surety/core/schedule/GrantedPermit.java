package dev.surety.core.schedule;

import dev.surety.core.port.Permit;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ScopeFault;

/** Holds a token of each scope from its innermost one up to the provider. */
final class GrantedPermit implements Permit {
  private enum State {
    GRANTED,
    STARTED,
    ENDED
  }

  /** Bounds the damage of a wrong header. A provider that means it will say so again. */
  private static final long MAX_RETRY_AFTER_MS = 3_600_000;

  private final PermitScheduler scheduler;
  private final Scope innermostScope;
  private final String account;
  private final String target;
  private State state = State.GRANTED;
  private long startNs;

  /** Whether the stall detector counts this call. It ignores targets that are known to fail. */
  private boolean monitored;

  GrantedPermit(PermitScheduler scheduler, Scope innermostScope, String account, String target) {
    this.scheduler = scheduler;
    this.innermostScope = innermostScope;
    this.account = account;
    this.target = target;
  }

  @Override
  public void start() {
    changeState(State.GRANTED, State.STARTED);
    startNs = scheduler.getNowNs();
    for (Scope scope = innermostScope; scope != null; scope = scope.parent) {
      scope.recordStart(startNs);
    }
    monitored = !innermostScope.id.hasTarget() || innermostScope.health.isHealthy();
    if (monitored) {
      getAccountOrProvider(startNs).stallDetector.recordStart(target, startNs);
    }
    scheduler.recordChanges(innermostScope);
  }

  @Override
  public void cancel() {
    changeState(State.GRANTED, State.ENDED);
    for (Scope scope = innermostScope; scope != null; scope = scope.parent) {
      scope.releaseToken();
    }
    scheduler.handlePermitEnd(innermostScope, scheduler.getNowNs());
  }

  @Override
  public void complete(Evidence evidence) {
    changeState(State.STARTED, State.ENDED);
    long nowNs = scheduler.getNowNs();
    for (Scope scope = innermostScope; scope != null; scope = scope.parent) {
      scope.recordEnd(nowNs);
    }
    switch (evidence.getKind()) {
      case EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_NOT_SENT, EVIDENCE_KIND_NOT_APPLIED ->
          recordFailure(nowNs);
      case EVIDENCE_KIND_THROTTLED, EVIDENCE_KIND_MISCONFIGURED -> {
        recordReply(false, nowNs);
        recordRefusal(evidence, nowNs);
      }
      default -> recordReply(true, nowNs);
    }
    // The target may have a scope now that it did not have at the grant.
    scheduler.handlePermitEnd(innermostScope.root.resolveScope(account, target, nowNs), nowNs);
  }

  private void recordReply(boolean authorized, long nowNs) {
    getAccountOrProvider(nowNs).stallDetector.recordReply(nowNs - startNs);
    Scope first = innermostScope.root.resolveScope(account, target, nowNs);
    for (Scope scope = first; scope != null; scope = scope.parent) {
      scope.health.recordReply(startNs, authorized, nowNs);
    }
  }

  private void recordFailure(long nowNs) {
    if (monitored) {
      getAccountOrProvider(nowNs).stallDetector.recordFailure(startNs);
    }
    Scope accountScope = innermostScope.root.getOrCreateChild(account, nowNs);
    if (innermostScope.root.health.hasFault() || accountScope.health.hasFault()) {
      return; // A failed probe says nothing about its target.
    }
    Scope targetScope = accountScope.getOrCreateChild(target, nowNs);
    targetScope.recordUse(nowNs);
    if (recordFailure(targetScope, nowNs)
        && (account.isEmpty() || recordFailure(accountScope, nowNs))) {
      recordFailure(innermostScope.root, nowNs);
    }
  }

  /** Returns whether the failure also counts for the enclosing scope. */
  private boolean recordFailure(Scope scope, long nowNs) {
    boolean propagates = scope.health.recordFailure(startNs, nowNs);
    if (scope.health.hasFault()) {
      scope.dropTokens();
    }
    return propagates;
  }

  private void recordRefusal(Evidence evidence, long nowNs) {
    Scope accountScope = innermostScope.root.getOrCreateChild(account, nowNs);
    Scope scope =
        switch (evidence.getScope()) {
          case REFUSAL_SCOPE_TARGET -> accountScope.getOrCreateChild(target, nowNs);
          case REFUSAL_SCOPE_PROVIDER -> innermostScope.root;
          default -> getAccountOrProvider(nowNs);
        };
    if (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_THROTTLED) {
      long retryAfterMs = Math.clamp(evidence.getRetryAfterMs(), 0, MAX_RETRY_AFTER_MS);
      scope.health.recordThrottled(startNs, nowNs + retryAfterMs * Timing.MILLISECOND_NS);
    } else {
      scope.health.setFault(ScopeFault.SCOPE_FAULT_MISCONFIGURED, nowNs);
    }
    scope.dropTokens();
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
