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
 *
 * <p>A stream that holds its share of a scope's permits has no turn there. It holds a permit, whose
 * call ends, and a stream without one always has a turn. So no waiter can cycle through the queues
 * without a call.
 */
final class PermitScheduler {
  /** Waiters that one dispatch moves before the node's other callers get a turn. */
  private static final int MAX_DISPATCH_COUNT = 2048;

  /** A doubt's first resolution is urgent. After this many attempts, the next is a retry. */
  private static final int MIN_RETRY_ATTEMPT_COUNT = 2;

  /** An estimate of the heap for a scope with its queue, and for its budget at the issuer. */
  private static final long SCOPE_BYTES = 4096;

  private static final long PAUSE_BYTES = 512;

  final RefusalTracker refusals = new RefusalTracker(this::getNowNs);
  final CallTracker calls = new CallTracker();

  private final Clock clock;
  private final long originNs;
  private final ReportQueue reports;
  private final Map<String, Scope> providers = new TreeMap<>();
  private final TimerQueue<Scope> timers = new TimerQueue<>();
  private long leaseEndNs = Timing.DISTANT_PAST;
  private long nextSweepNs;
  private long maxScopeBytes = Long.MAX_VALUE;

  PermitScheduler(Clock clock, ReportQueue reports) {
    this.clock = clock;
    this.reports = reports;
    originNs = clock.getMonotonicNs();
  }

  /** Returns the monotonic time since construction, which all times of this package use. */
  long getNowNs() {
    return clock.getMonotonicNs() - originNs;
  }

  void setMaxScopeBytes(long byteCount) {
    maxScopeBytes = byteCount;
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
    if (!canBypassQueue(provider, request.stream(), nowNs) || exceedsMemory(provider)) {
      return null;
    }
    Scope innermost = provider.resolveScope(request.account(), request.target(), nowNs);
    if (findBlockingScope(innermost, provider, request.stream(), nowNs) != null) {
      return null;
    }
    takeTokens(innermost, null, request.stream(), nowNs);
    return new GrantedPermit(this, innermost, request, nowNs);
  }

  /** May call {@code onGrant} before it returns. */
  Waiter enqueue(PermitRequest request, Consumer<Permit> onGrant) {
    long nowNs = getNowNs();
    var waiter = new Waiter(this, request, onGrant, nowNs, clock.getWallMs());
    Scope provider = getOrCreateProvider(request.provider(), nowNs);
    provider.totalWaiterCount++;
    Scope innermost = provider.findScope(request.account(), request.target());
    waiter.isRetry = isRetry(request, innermost);
    // A turn at the provider would count as demand of healthy work, and only lead to this queue.
    Scope first = provider;
    for (Scope scope = innermost; scope.parent != null; scope = scope.parent) {
      first = scope.health.hasFault() ? scope : first;
    }
    addWaiter(first, waiter, nowNs);
    dispatchWaiters(first, nowNs);
    return waiter;
  }

  private static boolean isRetry(PermitRequest request, Scope innermost) {
    boolean isTargetFailing = innermost.id.hasTarget() && innermost.health.hasRepeatedFailures();
    return switch (request.purpose()) {
      case SEND -> request.attemptCount() >= MIN_RETRY_ATTEMPT_COUNT;
      case DOUBT -> request.attemptCount() >= MIN_RETRY_ATTEMPT_COUNT || isTargetFailing;
      case POLL -> isTargetFailing;
    };
  }

  void cancelWaiter(Waiter waiter) {
    Scope scope = waiter.queueScope;
    if (waiter.pause != null) {
      waiter.pause.waiters.remove(waiter);
      waiter.pause = null;
      getOrCreateProvider(waiter.request.provider(), getNowNs()).totalWaiterCount--;
    } else if (scope != null) {
      Objects.requireNonNull(scope.queue).remove(waiter, getNowNs());
      releaseInnerTokens(waiter);
      waiter.queueScope = null;
      scope.root.totalWaiterCount--;
      reports.recordChange(scope);
    }
  }

  WaitReason getWaitReason(Waiter waiter) {
    Scope queueScope = waiter.queueScope;
    if (queueScope == null && waiter.pause == null) {
      return WaitReason.WAIT_REASON_READY;
    } else if (queueScope == null) {
      return getOrCreateProvider(waiter.request.provider(), getNowNs()).getLimit().paused()
          ? WaitReason.WAIT_REASON_PAUSED
          : WaitReason.WAIT_REASON_THROTTLED;
    }
    long nowNs = getNowNs();
    WaitReason reason = queueScope.getLimitReason(waiter.request.stream(), nowNs);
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

  void handlePermitEnd(Scope innermost, String stream, long nowNs) {
    for (Scope scope = innermost; scope != null; scope = scope.parent) {
      if (scope.getLimit().hasConcurrency()) {
        reports.addScope(scope, true); // Any node may be waiting for the slot.
      }
      if (scope.queue != null) {
        scope.queue.unblockStream(stream, nowNs);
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
      for (Scope provider : providers.values()) {
        boolean wasFull = exceedsMemory(provider);
        removeIdleScopes(provider, nowNs);
        provider.failingScopeCount = provider.countFailingScopes(nowNs);
        if (endPauses(provider, nowNs) || wasFull) {
          dispatchWaiters(provider, nowNs);
        }
      }
    }
  }

  /**
   * Serves the queue of {@code scope}, and then the outer queues that its waiters have moved to.
   */
  void dispatchWaiters(Scope scope, long nowNs) {
    scope.unblockStreamsIfDue(nowNs);
    int movedCount = 0;
    while (scope.getReadyCount() > 0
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
    for (Scope outer = scope.parent; movedCount > 0 && outer != null; outer = outer.parent) {
      dispatchWaiters(outer, nowNs);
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
        availableCount > scope.awaitedCount && !exceedsMemory(scope)
            ? queue.poll(nowNs, scope.health.getQueueMode(scope.getLimit(), nowNs))
            : queue.pollAdmitted(nowNs);
    if (waiter == null) {
      return false;
    }
    if (holdsVoidToken(waiter, nowNs)) {
      releaseInnerTokens(waiter);
    }
    Scope innermost = waiter.innermostScope;
    if (!scope.hasShare(waiter.request.stream(), nowNs)) {
      releaseInnerTokens(waiter); // Other streams may need them while this one is blocked.
      addWaiter(scope, waiter, nowNs);
    } else if (innermost != null) {
      acquireTokens(waiter, innermost, Objects.requireNonNull(waiter.nextScope), scope, nowNs);
    } else if (scope.parent != null && scope.isUnrestricted(nowNs)) {
      addWaiter(scope.parent, waiter, nowNs); // Without priority: a whole backlog may follow.
    } else {
      innermost = scope.root.resolveScope(waiter.request.account(), waiter.request.target(), nowNs);
      acquireTokens(waiter, innermost, innermost, scope, nowNs);
    }
    return true;
  }

  /** Takes the tokens from {@code next} to {@code scope}, or queues for the outermost missing. */
  private void acquireTokens(Waiter waiter, Scope innermost, Scope next, Scope scope, long nowNs) {
    Scope blocking = findBlockingScope(next, scope, waiter.request.stream(), nowNs);
    if (blocking == null) {
      takeTokens(next, scope.parent, waiter.request.stream(), nowNs);
      Objects.requireNonNull(scope.queue).recordGrant(waiter);
      admitWaiter(waiter, innermost, scope, nowNs);
      return;
    }
    addWaiter(blocking, waiter, nowNs);
    if (blocking.getReadyCount() == 1) {
      timers.setWakeNs(blocking, blocking.getNextChangeNs(nowNs));
      if (blocking.getDemandCount() > 0) {
        setAwaited(blocking, true);
        reports.addScope(blocking, true);
      }
    }
  }

  /** {@code waiter} holds the tokens from {@code innermost} to {@code scope}. */
  private void admitWaiter(Waiter waiter, Scope innermost, Scope scope, long nowNs) {
    Scope next = scope.parent;
    if (next == null) {
      waiter.queueScope = null;
      scope.totalWaiterCount--;
      waiter.onGrant.accept(new GrantedPermit(this, innermost, waiter.request, nowNs));
      return;
    }
    waiter.innermostScope = innermost;
    waiter.nextScope = next;
    waiter.tokenGeneration = innermost.sumTokenGenerations(next);
    // A probe can wait long for the provider, so it holds no token of a healthy account then.
    waiter.isProbe =
        scope.health.hasFault() || (innermost.health.hasFault() && !scope.needsTokens());
    waiter.isRetry |= waiter.isProbe;
    boolean defersNext = waiter.isProbe && next.needsTokens() && !next.health.hasFault();
    addWaiter(defersNext ? scope.root : next, waiter, nowNs);
  }

  /** Returns the outermost scope inside {@code outer} that a new arrival cannot pass, or null. */
  private @Nullable Scope findBlockingScope(
      Scope innermost, Scope outer, String stream, long nowNs) {
    Scope blocking = null;
    for (Scope scope = innermost; scope != null && !scope.equals(outer); scope = scope.parent) {
      if (!scope.isUnrestricted(nowNs) && !canBypassQueue(scope, stream, nowNs)) {
        blocking = scope;
      }
    }
    return blocking;
  }

  private boolean canBypassQueue(Scope scope, String stream, long nowNs) {
    return scope.getAvailableCount(nowNs, hasLease(nowNs)) > scope.awaitedCount
        && scope.getReadyCount() == 0
        && scope.hasShare(stream, nowNs);
  }

  private void takeTokens(Scope innermost, @Nullable Scope end, String stream, long nowNs) {
    for (Scope scope = innermost; scope != null && !scope.equals(end); scope = scope.parent) {
      scope.takeToken(stream, nowNs);
      reports.recordChange(scope);
    }
  }

  /** A waiter may hold inner tokens for long, through a pause or the end of a session. */
  private boolean holdsVoidToken(Waiter waiter, long nowNs) {
    for (Scope scope = waiter.innermostScope;
        scope != null && !scope.equals(waiter.nextScope);
        scope = scope.parent) {
      if (scope.isSuspended(nowNs) || (scope.needsTokens() && !hasLease(nowNs))) {
        return true;
      }
    }
    return waiter.innermostScope != null
        && waiter.innermostScope.sumTokenGenerations(waiter.nextScope) != waiter.tokenGeneration;
  }

  private void releaseInnerTokens(Waiter waiter) {
    for (Scope scope = waiter.innermostScope;
        scope != null && !scope.equals(waiter.nextScope);
        scope = scope.parent) {
      scope.releaseToken(waiter.request.stream());
      reports.recordChange(scope);
    }
    waiter.innermostScope = null;
    waiter.nextScope = null;
    waiter.tokenGeneration = 0;
  }

  private void addWaiter(Scope scope, Waiter waiter, long nowNs) {
    if (scope.queue == null) {
      scope.queue = new FairQueue(stream -> scope.hasShareForTurn(stream, getNowNs()));
    }
    scope.queue.add(waiter, nowNs);
    scope.recordUse(waiter.request.stream(), nowNs);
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

  /**
   * Whether {@code scope} is a provider whose waiters must not start, because each can add scopes.
   * The other providers have an equal share of the limit in any case.
   */
  private boolean exceedsMemory(Scope scope) {
    return estimateInnerBytes(scope) > maxScopeBytes / providers.size()
        && providers.values().stream().mapToLong(PermitScheduler::estimateInnerBytes).sum()
            > maxScopeBytes;
  }

  /** Omits failing scopes: they can stay indefinitely, and would block the healthy ones as long. */
  private static long estimateInnerBytes(Scope scope) {
    return scope.parent != null
        ? 0
        : (scope.innerScopeCount - scope.failingScopeCount) * SCOPE_BYTES
            + scope.pauses.size() * PAUSE_BYTES;
  }

  private void savePause(Scope scope, long nowNs) {
    Pause pause = scope.pauses.computeIfAbsent(scope.id, unused -> new Pause());
    scope.pause = pause;
    scope.health.savePause(pause);
    FairQueue queue = scope.queue;
    for (Waiter waiter;
        queue != null && (waiter = queue.poll(nowNs, FairQueue.Mode.ALTERNATING)) != null; ) {
      releaseInnerTokens(waiter);
      waiter.queueScope = null;
      waiter.pause = pause;
      pause.waiters.add(waiter);
      reports.recordChange(scope); // The issuer keeps a budget for as long as it has demand.
    }
    if (scope.getWaiterCount() == 0) {
      timers.setWakeNs(scope, Timing.NEVER);
    }
  }

  /** Returns the waiters of ended pauses to the queue of {@code provider}, and whether any were. */
  private boolean endPauses(Scope provider, long nowNs) {
    int previousCount = provider.getWaiterCount();
    for (var pauses = provider.pauses.values().iterator(); pauses.hasNext(); ) {
      Pause pause = pauses.next();
      if (pause.retryNs <= nowNs) {
        for (Waiter waiter : pause.waiters) {
          waiter.pause = null;
          addWaiter(provider, waiter, nowNs);
        }
        pause.waiters.clear();
        // Until then, a restored scope knows that it was throttled.
        if (pause.retryNs + Scope.HEALTH_RETENTION_NS <= nowNs) {
          pauses.remove();
        }
      }
    }
    return provider.getWaiterCount() > previousCount;
  }

  private void removeIdleScopes(Scope scope, long nowNs) {
    if (scope.shouldSavePause(nowNs)) {
      savePause(scope, nowNs);
    }
    if (scope.getWaiterCount() == 0) {
      scope.queue = null; // Its tables never shrink.
    }
    if (scope.isPrefetchStale(nowNs)) {
      reports.addScope(scope, false);
    }
    scope.children.values().forEach(child -> removeIdleScopes(child, nowNs));
    int childCount = scope.children.size();
    scope.children.values().removeIf(child -> child.isRemovable(nowNs));
    scope.root.innerScopeCount -= childCount - scope.children.size();
  }
}
