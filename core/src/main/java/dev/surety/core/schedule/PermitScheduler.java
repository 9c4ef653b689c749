package dev.surety.core.schedule;

import dev.surety.core.port.Clock;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.protocol.PermitScope;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.WaitReason;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spends one node's tokens on its waiters.
 *
 * <p>A waiter starts in its provider's queue. If, at its turn, its account or target has no token,
 * it moves to that scope's queue, and returns with the token. So inner tokens are requested only
 * shortly before their use, and a blocked scope does not block the others.
 */
final class PermitScheduler {
  /** Waiters that one dispatch moves before the node's other callers get a turn. */
  private static final int MAX_DISPATCH_COUNT = 2048;

  final RefusalTracker refusals = new RefusalTracker(this::getNowNs);
  final CallTracker calls = new CallTracker();

  private final Clock clock;
  private final long originNs;
  private final ReportQueue reports;
  private final Map<String, Scope> providers = new TreeMap<>();
  private final TimerQueue<Scope> timers = new TimerQueue<>();
  private long leaseEndNs = Timing.DISTANT_PAST;
  private long nextSweepNs;

  PermitScheduler(Clock clock, ReportQueue reports) {
    this.clock = clock;
    this.reports = reports;
    originNs = clock.getMonotonicNs();
  }

  /** Returns the monotonic time since construction, which all times of this package use. */
  long getNowNs() {
    return clock.getMonotonicNs() - originNs;
  }

  Collection<Scope> getProviders() {
    return providers.values();
  }

  Scope getOrCreateScope(PermitScope id, long nowNs) {
    Scope scope = getOrCreateProvider(id.getProvider(), nowNs);
    if (id.hasAccount()) {
      scope = scope.getOrCreateChild(id.getAccount(), nowNs);
    }
    return id.hasTarget() ? scope.getOrCreateChild(id.getTarget(), nowNs) : scope;
  }

  void setDefinition(ProviderDefinition definition) {
    long nowNs = getNowNs();
    Scope provider = getOrCreateProvider(definition.getName(), nowNs);
    List<Scope> scopes = provider.listAffectedScopes(definition);
    for (Scope scope : scopes) {
      if (scope.needsTokens()) {
        reports.addScope(scope, true); // Its limit may be about to disappear.
      }
    }
    provider.setDefinition(definition, scopes);
    scopes.forEach(reports::recordChange);
    scopes.forEach(scope -> dispatchWaiters(scope, nowNs));
  }

  /** Tokens are usable until {@code endNs}. */
  void setLeaseEndNs(long endNs, long nowNs) {
    boolean resumes = !hasLease(nowNs) && nowNs < endNs;
    leaseEndNs = endNs;
    if (resumes) {
      providers.values().forEach(root -> root.visitTree(scope -> dispatchWaiters(scope, nowNs)));
    }
  }

  boolean hasLease(long nowNs) {
    return nowNs < leaseEndNs;
  }

  @Nullable Permit tryAcquire(PermitRequest request) {
    long nowNs = getNowNs();
    Scope provider = getOrCreateProvider(request.provider(), nowNs);
    if (!canBypassQueue(provider, nowNs)) {
      return null;
    }
    Scope innermost = provider.resolveScope(request.account(), request.target(), nowNs);
    if (findBlockingScope(innermost, provider, nowNs) != null) {
      return null;
    }
    takeTokens(innermost, null, nowNs);
    return new GrantedPermit(this, innermost, request, nowNs);
  }

  /** May call {@code onGrant} before it returns. */
  Waiter enqueue(PermitRequest request, Consumer<Permit> onGrant) {
    long nowNs = getNowNs();
    var waiter = new Waiter(this, request, onGrant, nowNs, clock.getWallMs());
    Scope provider = getOrCreateProvider(request.provider(), nowNs);
    provider.totalWaiterCount++;
    addWaiter(provider, waiter, nowNs);
    dispatchWaiters(provider, nowNs);
    return waiter;
  }

  void cancelWaiter(Waiter waiter) {
    Scope scope = waiter.queueScope;
    if (scope != null) {
      Objects.requireNonNull(scope.queue).remove(waiter, getNowNs());
      releaseInnerTokens(waiter, scope);
      waiter.queueScope = null;
      scope.root.totalWaiterCount--;
      reports.recordChange(scope);
    }
  }

  WaitReason getWaitReason(Waiter waiter) {
    Scope queueScope = waiter.queueScope;
    if (queueScope == null) {
      return WaitReason.WAIT_REASON_READY;
    }
    long nowNs = getNowNs();
    WaitReason reason = queueScope.getLimitReason();
    Scope scope =
        queueScope.root.resolveScope(waiter.request.account(), waiter.request.target(), nowNs);
    for (; scope != null && reason != WaitReason.WAIT_REASON_PAUSED; scope = scope.parent) {
      WaitReason restriction = scope.getRestrictionReason(nowNs);
      reason = restriction == WaitReason.WAIT_REASON_NONE ? reason : restriction;
    }
    return reason;
  }

  void recordChanges(Scope innermost) {
    for (Scope scope = innermost; scope != null; scope = scope.parent) {
      reports.recordChange(scope);
    }
  }

  void handlePermitEnd(Scope innermost, long nowNs) {
    for (Scope scope = innermost; scope != null; scope = scope.parent) {
      if (scope.getLimit().hasConcurrency()) {
        reports.addScope(scope, true); // Any node may be waiting for the slot.
      }
      reports.recordChange(scope);
      dispatchWaiters(scope, nowNs);
    }
  }

  /** Marks whether the scopes around {@code scope} set a token aside for a waiter in it. */
  void setAwaited(Scope scope, boolean awaited) {
    if (scope.awaited != awaited) {
      scope.awaited = awaited;
      for (Scope outer = scope.parent; outer != null; outer = outer.parent) {
        outer.awaitedCount += awaited ? 1 : -1;
      }
    }
  }

  long getNextWakeNs() {
    return Math.min(timers.getNextWakeNs(), nextSweepNs);
  }

  void runDueWork(long nowNs) {
    for (Scope scope; (scope = timers.pollDueElement(nowNs)) != null; ) {
      dispatchWaiters(scope, nowNs);
    }
    if (nowNs >= nextSweepNs) {
      nextSweepNs = nowNs + Timing.SECOND_NS;
      providers.values().forEach(provider -> removeIdleScopes(provider, nowNs));
    }
  }

  /**
   * Serves the queue of {@code scope}, and then the outer queues that its waiters have moved to.
   */
  void dispatchWaiters(Scope scope, long nowNs) {
    int movedCount = 0;
    while (scope.getWaiterCount() > 0
        && movedCount < MAX_DISPATCH_COUNT
        && moveWaiter(scope, nowNs)) {
      movedCount++;
    }
    long wakeNs =
        movedCount == MAX_DISPATCH_COUNT
            ? nowNs + Timing.MILLISECOND_NS
            : scope.getNextChangeNs(nowNs);
    timers.setWakeNs(scope, scope.getWaiterCount() == 0 ? Timing.NEVER : wakeNs);
    if (movedCount > 0 || (scope.requestedCount == 0 && scope.getDemandCount() > 0)) {
      reports.recordChange(scope);
    }
    if (movedCount > 0 && scope.parent != null) {
      dispatchWaiters(scope.parent, nowNs);
    }
  }

  /** Moves the next waiter of {@code scope} inwards or outwards. Returns false if none can move. */
  private boolean moveWaiter(Scope scope, long nowNs) {
    FairQueue queue = Objects.requireNonNull(scope.queue);
    int availableCount = scope.getAvailableCount(nowNs, hasLease(nowNs));
    if (availableCount == 0) {
      return false;
    }
    Waiter waiter =
        availableCount > scope.awaitedCount
            ? queue.poll(nowNs, scope.health.getQueueMode(scope.getLimit(), nowNs))
            : queue.pollAdmitted(nowNs);
    if (waiter == null) {
      return false;
    }
    if (holdsVoidToken(waiter, scope, nowNs)) {
      releaseInnerTokens(waiter, scope);
    }
    if (waiter.innermostScope != null) {
      scope.takeToken(nowNs);
      admitWaiter(waiter, waiter.innermostScope, scope, nowNs);
    } else if (scope.parent != null && scope.isUnrestricted(nowNs)) {
      addWaiter(scope.parent, waiter, nowNs); // Without priority: a whole backlog may follow.
    } else {
      acquireInnerTokens(waiter, scope, nowNs);
    }
    return true;
  }

  private void acquireInnerTokens(Waiter waiter, Scope scope, long nowNs) {
    Scope innermost =
        scope.root.resolveScope(waiter.request.account(), waiter.request.target(), nowNs);
    Scope blocking = findBlockingScope(innermost, scope, nowNs);
    if (blocking == null) {
      takeTokens(innermost, scope.parent, nowNs);
      admitWaiter(waiter, innermost, scope, nowNs);
      return;
    }
    addWaiter(blocking, waiter, nowNs);
    if (blocking.getWaiterCount() == 1) {
      timers.setWakeNs(blocking, blocking.getNextChangeNs(nowNs));
      if (blocking.getDemandCount() > 0) {
        setAwaited(blocking, true);
        reports.addScope(blocking, true);
      }
    }
  }

  /** {@code waiter} holds the tokens from {@code innermost} to {@code scope}. */
  private void admitWaiter(Waiter waiter, Scope innermost, Scope scope, long nowNs) {
    if (scope.parent != null) {
      waiter.innermostScope = innermost;
      waiter.tokenGeneration = innermost.sumTokenGenerations(scope.parent);
      // A target's probe must not hold a healthy account's slot while it waits for other probes.
      waiter.isProbe =
          scope.health.hasFault()
              || (innermost.health.hasFault() && !scope.getLimit().hasConcurrency());
      addWaiter(scope.parent, waiter, nowNs);
      return;
    }
    waiter.queueScope = null;
    scope.totalWaiterCount--;
    waiter.onGrant.accept(new GrantedPermit(this, innermost, waiter.request, nowNs));
  }

  /** Returns the outermost scope inside {@code outer} that a new arrival cannot pass, or null. */
  private @Nullable Scope findBlockingScope(Scope innermost, Scope outer, long nowNs) {
    Scope blocking = null;
    for (Scope scope = innermost; scope != null && !scope.equals(outer); scope = scope.parent) {
      if (!scope.isUnrestricted(nowNs) && !canBypassQueue(scope, nowNs)) {
        blocking = scope;
      }
    }
    return blocking;
  }

  private boolean canBypassQueue(Scope scope, long nowNs) {
    return scope.getAvailableCount(nowNs, hasLease(nowNs)) > scope.awaitedCount
        && scope.getWaiterCount() == 0;
  }

  private void takeTokens(Scope innermost, @Nullable Scope end, long nowNs) {
    for (Scope scope = innermost; scope != null && !scope.equals(end); scope = scope.parent) {
      scope.takeToken(nowNs);
      reports.recordChange(scope);
    }
  }

  /** A waiter may hold inner tokens for long, through a pause or the end of a session. */
  private boolean holdsVoidToken(Waiter waiter, Scope outer, long nowNs) {
    for (Scope scope = waiter.innermostScope;
        scope != null && !scope.equals(outer);
        scope = scope.parent) {
      if (scope.isSuspended(nowNs) || (scope.needsTokens() && !hasLease(nowNs))) {
        return true;
      }
    }
    return waiter.innermostScope != null
        && waiter.innermostScope.sumTokenGenerations(outer) != waiter.tokenGeneration;
  }

  private void releaseInnerTokens(Waiter waiter, Scope outer) {
    for (Scope scope = waiter.innermostScope;
        scope != null && !scope.equals(outer);
        scope = scope.parent) {
      scope.releaseToken();
      reports.recordChange(scope);
    }
    waiter.innermostScope = null;
    waiter.tokenGeneration = 0;
  }

  private void addWaiter(Scope scope, Waiter waiter, long nowNs) {
    if (scope.queue == null) {
      scope.queue = new FairQueue();
    }
    scope.queue.add(waiter, nowNs);
    scope.recordUse(nowNs);
    reports.recordChange(scope);
    waiter.queueScope = scope;
  }

  private Scope getOrCreateProvider(String name, long nowNs) {
    Scope provider = providers.get(name);
    if (provider == null) {
      provider = new Scope(PermitScope.newBuilder().setProvider(name).build(), null, nowNs);
      providers.put(name, provider);
    }
    return provider;
  }

  private void removeIdleScopes(Scope scope, long nowNs) {
    if (scope.getWaiterCount() == 0) {
      scope.queue = null; // Its tables never shrink.
    }
    if (scope.isPrefetchStale(nowNs)) {
      reports.addScope(scope, false);
    }
    scope.children.values().forEach(child -> removeIdleScopes(child, nowNs));
    scope.children.values().removeIf(child -> child.isRemovable(nowNs));
  }
}
