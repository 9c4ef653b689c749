package dev.surety.core.schedule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The scopes that a node has to report to the issuer, and how soon. */
final class ReportQueue {
  /** Bounds a request's size, and so the time for which it occupies the issuer. */
  static final int MAX_REPORT_COUNT = 2048;

  private final ArrayDeque<Scope> dirtyScopes = new ArrayDeque<>();
  private boolean urgent;
  private int requestingScopeCount;

  /** Notes a change of {@code scope}, if the issuer has to know of it. */
  void recordChange(Scope scope) {
    if (scope.health.hasUnreportedEvent()) {
      addScope(scope, true);
    } else if (scope.needsTokens()) {
      addScope(scope, scope.requestedCount == 0 && scope.getDemandCount() > 0);
    }
  }

  void addScope(Scope scope, boolean isUrgent) {
    urgent |= isUrgent;
    if (!scope.dirty) {
      scope.dirty = true;
      dirtyScopes.add(scope);
    }
  }

  void setRequestedCount(Scope scope, int requestedCount) {
    requestingScopeCount += Integer.signum(requestedCount) - Integer.signum(scope.requestedCount);
    scope.requestedCount = requestedCount;
  }

  /** Returns the longest time from the previous request to the next. */
  long getSyncIntervalNs() {
    if (urgent) {
      return 0;
    }
    return dirtyScopes.isEmpty() && requestingScopeCount == 0
        ? Timing.IDLE_SYNC_NS
        : Timing.BUSY_SYNC_NS;
  }

  /** Returns the scopes of the next request: every provider, and inner scopes that changed. */
  List<Scope> takeScopes(Collection<Scope> providers) {
    List<Scope> scopes = new ArrayList<>(providers);
    while (scopes.size() < providers.size() + MAX_REPORT_COUNT && !dirtyScopes.isEmpty()) {
      Scope scope = dirtyScopes.removeFirst();
      scope.dirty = false;
      if (scope.parent != null) {
        scopes.add(scope);
      }
    }
    urgent = !dirtyScopes.isEmpty();
    return scopes;
  }
}
