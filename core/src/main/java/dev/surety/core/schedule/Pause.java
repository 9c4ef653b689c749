package dev.surety.core.schedule;

import dev.surety.protocol.PermitScope;
import dev.surety.protocol.ProviderDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A long Retry-After of an account or target, and the waiters that it holds back. It takes a
 * fraction of the heap of a {@link Scope}, which is removed meanwhile and restored on demand.
 */
final class Pause {
  /** A provider with fewer scopes keeps them whole. */
  static final int MIN_SCOPE_COUNT = 1024;

  static final long MIN_REMAINING_NS = 3 * Timing.SECOND_NS;

  /** More waiters stay in their scope's queue, whose cost they share. */
  static final int MAX_WAITER_COUNT = 64;

  final List<Waiter> waiters = new ArrayList<>(0);
  long retryNs;
  boolean throttled;
  boolean pausedAtSameRate;

  /** Returns those of {@code pausedIds} whose Retry-After the change to {@code next} ends. */
  static List<PermitScope> listEndedIds(
      Set<PermitScope> pausedIds, @Nullable ProviderDefinition previous, ProviderDefinition next) {
    if (pausedIds.isEmpty()) {
      return List.of();
    }
    Set<String> accounts = ScopeLimit.findAffectedAccounts(previous, next);
    return pausedIds.stream()
        .filter(id -> id.getProvider().equals(next.getName()))
        .filter(id -> accounts == null || accounts.contains(id.getAccount()))
        .filter(id -> ScopeLimit.endsRetryAfter(previous, next, id))
        .toList();
  }
}
