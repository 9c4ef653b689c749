package dev.surety.core.schedule;

import dev.surety.core.effect.Contracts;
import dev.surety.protocol.PermitScope;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderTotals;
import dev.surety.protocol.ScopeGrant;
import dev.surety.protocol.ScopeReport;
import dev.surety.protocol.WaitReason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's tokens, calls and waiters for a provider, an account or a target. */
final class Scope extends TimerQueue.Element {
  private static final long PREFETCH_RETENTION_NS = 10 * Timing.SECOND_NS;
  static final long HEALTH_RETENTION_NS = 60 * Timing.SECOND_NS;

  /** How soon a blocked stream notices that the permits of others have ended. */
  private static final long UNBLOCK_INTERVAL_NS = 25 * Timing.MILLISECOND_NS;

  final PermitScope id;
  final @Nullable Scope parent;
  final Scope root;
  final Map<String, Scope> children = new HashMap<>();
  final ScopeHealth health;
  final StallDetector stallDetector = new StallDetector();
  final ScopeSlots slots = new ScopeSlots();

  /** Null for a target, to which a stream has only one lane. */
  final @Nullable ScopeUsers users;

  @Nullable FairQueue queue;

  /** Whether a waiter has moved here and the issuer's first answer is outstanding. */
  boolean awaited;

  /** The awaited scopes inside this one. A token is set aside for each. */
  int awaitedCount;

  /** Tokens that the issuer was asked for and has not delivered. */
  int requestedCount;

  /** Grows whenever the scope's tokens become void, those that waiters hold included. */
  int tokenGeneration;

  /** Whether the next request has to report this scope. */
  boolean dirty;

  /** For a provider: the waiters of all its scopes. */
  long totalWaiterCount;

  /** For a provider: the accounts and targets that have a scope. */
  int innerScopeCount;

  /** For a provider: {@link #countFailingScopes} at the last sweep. */
  int failingScopeCount;

  /** The provider's, by the id of an account or a target. */
  final Map<PermitScope, Pause> pauses;

  /** The entry in {@link #pauses} that has this scope's Retry-After, or once had. */
  @Nullable Pause pause;

  /** For a provider: the issuer's latest figures. */
  @Nullable ProviderTotals totals;

  /** The provider's, which applies while it has no concurrency limit. */
  final DefaultPermitLimit defaultLimit;

  private final RateMeter startMeter = new RateMeter();
  private final long creationNs;
  private final ArrayDeque<Long> futureTokensNs = new ArrayDeque<>(1);
  private final List<Long> unreportedStartsNs = new ArrayList<>();
  private @Nullable ProviderDefinition definition;
  private ScopeLimit limit;
  private boolean targetsLimited;
  private int dueTokenCount;
  private int unstartedCount;
  private int inFlightCount;

  /**
   * The calls in flight that have started during the fault that began at {@link #probedFaultNs}.
   */
  private int runningProbeCount;

  private long probedFaultNs = Timing.DISTANT_PAST;
  private boolean keepSpare;
  private boolean prefetching;
  private long lastUseNs;
  private long nextUnblockNs;

  Scope(PermitScope id, @Nullable Scope parent, long nowNs) {
    this.id = id;
    this.parent = parent;
    root = parent == null ? this : parent.root;
    defaultLimit = parent == null ? new DefaultPermitLimit() : parent.defaultLimit;
    health = new ScopeHealth(nowNs);
    pauses = parent == null ? new LinkedHashMap<>() : parent.pauses;
    pause = pauses.isEmpty() ? null : pauses.get(id);
    if (pause != null) {
      health.restorePause(pause);
    }
    users = id.hasTarget() ? null : new ScopeUsers();
    limit = ScopeLimit.of(parent == null ? null : parent.root.definition, id);
    creationNs = nowNs;
    lastUseNs = nowNs;
  }

  Scope getOrCreateChild(String name, long nowNs) {
    Scope child = children.get(name);
    if (child == null) {
      PermitScope.Builder childId = id.toBuilder();
      child =
          new Scope(
              (parent == null ? childId.setAccount(name) : childId.setTarget(name)).build(),
              this,
              nowNs);
      children.put(name, child);
      root.innerScopeCount++;
    }
    return child;
  }

  /** For a provider: returns the innermost scope that a call has to pass. */
  Scope resolveScope(String account, String target, long nowNs) {
    Scope accountScope = getOrCreateChild(account, nowNs);
    return targetsLimited || accountScope.hasPausedTarget(target)
        ? accountScope.getOrCreateChild(target, nowNs)
        : accountScope.children.getOrDefault(target, accountScope);
  }

  private boolean hasPausedTarget(String target) {
    return !pauses.isEmpty() && pauses.containsKey(id.toBuilder().setTarget(target).build());
  }

  /** For a provider: like {@link #resolveScope}, but among the scopes that exist. */
  Scope findScope(String account, String target) {
    Scope accountScope = children.get(account);
    return accountScope == null ? this : accountScope.children.getOrDefault(target, accountScope);
  }

  /** Visits this scope and those inside it, innermost first. */
  void visitTree(Consumer<Scope> visitor) {
    List.copyOf(children.values()).forEach(child -> child.visitTree(visitor));
    visitor.accept(this);
  }

  /** For a provider: returns the scopes that {@code next} may affect, innermost first. */
  List<Scope> listAffectedScopes(ProviderDefinition next) {
    List<Scope> scopes = new ArrayList<>();
    Set<String> accounts = ScopeLimit.findAffectedAccounts(definition, next);
    for (String account : accounts == null ? children.keySet() : accounts) {
      Scope child = children.get(account);
      if (child != null) {
        child.visitTree(scopes::add);
      }
    }
    scopes.add(this);
    return scopes;
  }

  /** For a provider: applies {@code newDefinition} to its {@code affectedScopes}. */
  void setDefinition(ProviderDefinition newDefinition, List<Scope> affectedScopes) {
    ProviderDefinition previous = definition;
    definition = newDefinition;
    targetsLimited = ScopeLimit.of(newDefinition.getTargetLimit(), false).isLimited();
    Pause.listEndedIds(pauses.keySet(), previous, newDefinition)
        .forEach(
            endedId -> Objects.requireNonNull(pauses.get(endedId)).retryNs = Timing.DISTANT_PAST);
    affectedScopes.forEach(
        scope -> {
          if (scope.health.getRetryNs() != Timing.DISTANT_PAST
              && ScopeLimit.endsRetryAfter(previous, newDefinition, scope.id)) {
            scope.health.endRetryAfter();
          }
          ScopeLimit newLimit = ScopeLimit.of(newDefinition, scope.id);
          if (!newLimit.equals(scope.limit)) {
            scope.limit = newLimit;
            scope.slots.clear();
            scope.dropTokens();
          }
        });
  }

  /** For a provider: whether a send in doubt can be repeated. */
  boolean allowsResends() {
    return definition != null && Contracts.allowsResends(definition.getContract());
  }

  ScopeLimit getLimit() {
    return limit;
  }

  /** Returns whether each call needs a token from the issuer. */
  boolean needsTokens() {
    return limit.isLimited() || health.hasFault() || health.isThrottled();
  }

  /** Returns whether an operator's pause, a Retry-After or a stall forbids every call. */
  boolean isSuspended(long nowNs) {
    return limit.paused() || nowNs < health.getRetryNs() || nowNs < getStallProbeNs(nowNs);
  }

  boolean isUnrestricted(long nowNs) {
    return !needsTokens() && !isSuspended(nowNs) && !isStalled(nowNs);
  }

  int getWaiterCount() {
    return queue == null ? 0 : queue.size();
  }

  /** Returns the number of waiters whose streams are not blocked by their shares. */
  int getReadyCount() {
    return queue == null ? 0 : queue.getReadyCount();
  }

  /** Returns whether one more permit leaves {@code stream} within its share of this scope. */
  boolean hasShare(String stream, long nowNs) {
    return hasShare(stream, 0, nowNs);
  }

  /**
   * Like {@link #hasShare}, for this scope and the outer one. It leaves room for the waiters that
   * are on their way from inner scopes, so that few of them have to return their tokens.
   */
  boolean hasShareForTurn(String stream, long nowNs) {
    if (users == null) {
      return true;
    }
    int pendingCount = awaitedCount + (queue == null ? 0 : queue.getAdmittedCount());
    return hasShare(stream, pendingCount, nowNs)
        && (parent == null || parent.hasShareForTurn(stream, nowNs));
  }

  void unblockStreamsIfDue(long nowNs) {
    if (queue != null && queue.hasBlockedStream() && nowNs >= nextUnblockNs) {
      nextUnblockNs = nowNs + UNBLOCK_INTERVAL_NS;
      queue.unblockStreams(nowNs);
    }
  }

  int getDueTokenCount() {
    return dueTokenCount;
  }

  int getUnstartedCount() {
    return unstartedCount;
  }

  int getPermitCount() {
    return unstartedCount + inFlightCount;
  }

  double getStartsPerSecond(long nowNs) {
    return startMeter.getEventsPerSecond(nowNs);
  }

  /** A target's calls before its first refusal had no scope, so its provider's rate bounds them. */
  private double estimateStartsPerSecond(long nowNs) {
    boolean isUnmeasured = id.hasTarget() && nowNs - creationNs < RateMeter.HISTORY_NS;
    return (isUnmeasured ? root : this).getStartsPerSecond(nowNs);
  }

  /** Returns how many calls this scope allows now. */
  int getAvailableCount(long nowNs, boolean leaseValid) {
    collectDueTokens(nowNs);
    if (isSuspended(nowNs)) {
      return 0;
    }
    int headroom =
        isStalled(nowNs) ? Math.clamp(1 - unstartedCount, 0, getHeadroom()) : getHeadroom();
    return needsTokens() ? Math.min(headroom, leaseValid ? dueTokenCount : 0) : headroom;
  }

  /** Returns when time alone can next let a waiter move. */
  long getNextChangeNs(long nowNs) {
    collectDueTokens(nowNs);
    if (nowNs < health.getRetryNs()) {
      return health.getRetryNs();
    }
    long probeNs = getStallProbeNs(nowNs);
    if (nowNs < probeNs) {
      return probeNs;
    }
    return Math.min(
        futureTokensNs.isEmpty() ? Timing.NEVER : futureTokensNs.getFirst(),
        queue != null && queue.hasBlockedStream() ? nextUnblockNs : Timing.NEVER);
  }

  int getDemandCount() {
    return Math.max(0, getNeededCount() - getTokenCount());
  }

  void takeToken(String stream, long nowNs) {
    if (needsTokens()) {
      dueTokenCount--;
    }
    unstartedCount++;
    recordUse(stream, nowNs);
    if (users != null && (parent == null || limit.hasConcurrency())) {
      users.addPermit(stream);
    }
  }

  /** The issuer reuses the token after the next report. */
  void releaseToken(String stream) {
    unstartedCount--;
    if (users != null) {
      users.removePermit(stream);
    }
  }

  void recordStart(long nowNs) {
    unstartedCount--;
    inFlightCount++;
    if (health.hasFault()) {
      runningProbeCount = countProbes() + 1;
      probedFaultNs = health.getFaultStartNs();
    }
    startMeter.recordEvent(nowNs);
    if (needsTokens()) {
      unreportedStartsNs.add(nowNs);
    }
  }

  void recordEnd(String stream, long startNs, long nowNs) {
    inFlightCount--;
    if (runningProbeCount > 0 && startNs >= probedFaultNs) {
      runningProbeCount--;
    }
    recordUse(stream, nowNs);
    if (users != null) {
      users.removePermit(stream);
    }
  }

  void recordUse(String stream, long nowNs) {
    lastUseNs = nowNs;
    if (users != null) {
      users.recordUse(stream, nowNs);
    }
  }

  /** Sums from this scope up to, but without, {@code end}. The sum grows when a token is voided. */
  int sumTokenGenerations(@Nullable Scope end) {
    int sum = 0;
    for (Scope scope = this; scope != null && !scope.equals(end); scope = scope.parent) {
      sum += scope.tokenGeneration;
    }
    return sum;
  }

  void dropTokens() {
    tokenGeneration++;
    dueTokenCount = 0;
    futureTokensNs.clear();
  }

  /** Returns unneeded tokens to the issuer, by leaving them out of the report. */
  ScopeReport createReport(long nowNs) {
    prefetching =
        parent == null
            || (!id.hasTarget()
                && needsTokens()
                && nowNs - lastUseNs < PREFETCH_RETENTION_NS
                && !isSavedInPause(nowNs));
    int retainedCount = keepSpare && prefetching ? Integer.MAX_VALUE : getNeededCount();
    while (getTokenCount() > retainedCount) {
      if (futureTokensNs.pollLast() == null) {
        dueTokenCount--;
      }
    }
    ScopeReport.Builder report =
        ScopeReport.newBuilder()
            .setScope(id)
            .setDemandCount(getDemandCount())
            .setTokenCount(getTokenCount())
            .setPrefetch(prefetching)
            .setStartsPerSecond(estimateStartsPerSecond(nowNs))
            .setQueueLength(totalWaiterCount);
    if (parent == null || needsTokens()) { // Otherwise no report would follow when the calls end.
      report.setUnstartedCount(unstartedCount).setInFlightCount(inFlightCount);
      report.setEarlierCallCount(health.hasFault() ? inFlightCount - countProbes() : 0);
    }
    if (queue != null) {
      // While the scope itself has a fault, its retries are its preferred probes.
      int retryCount = queue.getRetryCount();
      int probeCount = health.hasFault() ? retryCount : 0;
      int healthyDemandCount =
          getReadyCount() - retryCount + probeCount + awaitedCount - getTokenCount();
      report
          .setPriorityCount(queue.getPriorityCount() + probeCount)
          .setStreamCount(queue.getStreamCount() + probeCount)
          .setRetryDemandCount(Math.max(0, getDemandCount() - Math.max(0, healthyDemandCount)));
    }
    for (long startNs : unreportedStartsNs) {
      report.addStartAgesUs((nowNs - startNs) / Timing.MICROSECOND_NS);
    }
    unreportedStartsNs.clear();
    health.addToReport(report, nowNs);
    if (report.getRetryAfterUs() > 0 && root.definition != null) {
      report.setProviderVersion(root.definition.getVersion());
    }
    return report.build();
  }

  /** Returns whether the issuer's record of this node is now out of date. */
  boolean applyGrant(ScopeGrant grant, long nowNs) {
    boolean neededTokens = needsTokens();
    boolean hadFault = health.hasFault();
    int previousTokenCount = getTokenCount();
    if (grant.getRevoke()) {
      dropTokens();
    }
    if (!health.hasUnreportedEvent()) { // Otherwise the tokens predate that event.
      for (long delayUs : grant.getTokenDelaysUsList()) {
        futureTokensNs.add(nowNs + delayUs * Timing.MICROSECOND_NS);
      }
    }
    health.applyGrant(grant, nowNs);
    if (users != null) {
      users.applyGrant(grant);
    }
    keepSpare = grant.getKeepSpare();
    if (grant.hasTotals()) {
      totals = grant.getTotals();
    }
    return neededTokens != needsTokens()
        || (!hadFault && health.hasFault() && inFlightCount > 0)
        || (grant.getRevoke() && previousTokenCount > 0)
        || (!keepSpare && getTokenCount() > getNeededCount());
  }

  /** Returns whether the issuer still holds spare tokens ready for an account that is not used. */
  boolean isPrefetchStale(long nowNs) {
    return parent != null
        && prefetching
        && (nowNs - lastUseNs >= PREFETCH_RETENTION_NS || isSavedInPause(nowNs));
  }

  /** Whether a {@link Pause} should take over its Retry-After and its waiters. */
  boolean shouldSavePause(long nowNs) {
    return parent != null
        && root.innerScopeCount > Pause.MIN_SCOPE_COUNT
        && health.getRetryNs() >= nowNs + Pause.MIN_REMAINING_NS
        && !health.hasFault()
        && getWaiterCount() + (pause == null ? 0 : pause.waiters.size()) <= Pause.MAX_WAITER_COUNT;
  }

  /** Counts the inner scopes that are failing or contain a failing one. */
  int countFailingScopes(long nowNs) {
    int count = 0;
    for (Scope child : children.values()) {
      int innerCount = child.countFailingScopes(nowNs);
      count += innerCount + (innerCount > 0 || child.isFailing(nowNs) ? 1 : 0);
    }
    return count;
  }

  /** Whether a failure keeps this scope, other than a Retry-After that a {@link Pause} can hold. */
  private boolean isFailing(long nowNs) {
    return health.hasFault()
        || (!health.isHealthy()
            && pause == null
            && health.getRetryNs() < nowNs + Pause.MIN_REMAINING_NS);
  }

  private boolean isSavedInPause(long nowNs) {
    return pause != null
        && pause.retryNs == health.getRetryNs()
        && nowNs < pause.retryNs
        && !health.hasFault();
  }

  /** Returns whether removing this scope loses nothing. */
  boolean isRemovable(long nowNs) {
    return children.isEmpty()
        && !dirty
        && !awaited
        && !prefetching
        && !isStalled(nowNs)
        && getWaiterCount() + getPermitCount() + getTokenCount() + requestedCount == 0
        && (isSavedInPause(nowNs)
            || (nowNs >= health.getRetryNs()
                && nowNs - lastUseNs
                    >= (health.isHealthy() ? Timing.SECOND_NS : HEALTH_RETENTION_NS)));
  }

  /** Returns NONE if only the ordinary limits apply. */
  WaitReason getRestrictionReason(long nowNs) {
    if (limit.paused()) {
      return WaitReason.WAIT_REASON_PAUSED;
    }
    if (isStalled(nowNs)) {
      return WaitReason.WAIT_REASON_CIRCUIT_OPEN;
    }
    return switch (health.getFault()) {
      case SCOPE_FAULT_CIRCUIT_OPEN -> WaitReason.WAIT_REASON_CIRCUIT_OPEN;
      case SCOPE_FAULT_MISCONFIGURED -> WaitReason.WAIT_REASON_MISCONFIGURED;
      default ->
          health.isThrottled() || isSuspended(nowNs)
              ? WaitReason.WAIT_REASON_THROTTLED
              : WaitReason.WAIT_REASON_NONE;
    };
  }

  /** Decides by this node's calls alone. */
  WaitReason getLimitReason(String stream, long nowNs) {
    return limit.hasRate()
            && getHeadroom() > 0
            && getPermitCount() < limit.concurrency()
            && hasShareForTurn(stream, nowNs)
        ? WaitReason.WAIT_REASON_RATE_LIMIT
        : WaitReason.WAIT_REASON_CONCURRENCY_LIMIT;
  }

  private boolean isStalled(long nowNs) {
    if (parent == null || !id.hasTarget()) {
      return stallDetector.isStalled(nowNs);
    }
    return getTargetDetector().isTargetStalled(id.getTarget(), nowNs);
  }

  /** Returns a time in the past unless this scope is stalled. */
  private long getStallProbeNs(long nowNs) {
    if (!isStalled(nowNs)) {
      return Timing.DISTANT_PAST;
    }
    return parent == null || !id.hasTarget()
        ? stallDetector.getProbeNs()
        : getTargetDetector().getTargetProbeNs(id.getTarget());
  }

  private StallDetector getTargetDetector() {
    return (id.getAccount().isEmpty() ? root : Objects.requireNonNull(parent)).stallDetector;
  }

  private void collectDueTokens(long nowNs) {
    while (!futureTokensNs.isEmpty() && futureTokensNs.getFirst() <= nowNs) {
      futureTokensNs.removeFirst();
      dueTokenCount++;
    }
  }

  private int countProbes() {
    return probedFaultNs == health.getFaultStartNs() ? runningProbeCount : 0;
  }

  private int getTokenCount() {
    return dueTokenCount + futureTokensNs.size();
  }

  private int getNeededCount() {
    return needsTokens() && !limit.paused()
        ? Math.min(getReadyCount() + awaitedCount, getHeadroom())
        : 0;
  }

  private boolean hasShare(String stream, int pendingCount, long nowNs) {
    if (users == null) {
      return true;
    }
    return limit.hasConcurrency()
        ? users.admitsToConfiguredLimit(
            stream, limit.concurrency() - getPermitCount() - pendingCount, nowNs)
        : parent != null || users.admitsToDefaultLimit(stream, getHeadroom() - pendingCount);
  }

  private int getHeadroom() {
    return parent == null && users != null && !limit.hasConcurrency()
        ? Math.max(0, defaultLimit.getPermitCount() + users.getReserveCount() - getPermitCount())
        : Integer.MAX_VALUE;
  }
}
