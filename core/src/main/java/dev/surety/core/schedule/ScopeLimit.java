package dev.surety.core.schedule;

import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.core.metadata.LimitRules;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.PermitScope;
import dev.surety.protocol.ProviderDefinition;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the configuration says about one scope.
 *
 * @param ratePerSecond infinite if there is no rate limit
 * @param concurrency Integer.MAX_VALUE if there is no concurrency limit
 */
record ScopeLimit(double ratePerSecond, int concurrency, boolean paused) {
  /** A provider whose {@code definition} has not arrived yet counts as paused. */
  static ScopeLimit of(@Nullable ProviderDefinition definition, PermitScope scope) {
    if (definition == null) {
      return of(CallLimit.getDefaultInstance(), !scope.hasAccount());
    }
    if (scope.hasTarget()) {
      return of(definition.getTargetLimit(), false);
    }
    if (!scope.hasAccount()) {
      return of(definition.getLimit(), definition.getPaused());
    }
    return of(
        LimitRules.resolveAccountLimit(definition, scope.getAccount()),
        definition.getPausedAccountsList().contains(scope.getAccount()));
  }

  static ScopeLimit of(CallLimit limit, boolean paused) {
    return new ScopeLimit(
        limit.hasRate()
            ? limit.getRate().getRequestCount() * 1000.0 / limit.getRate().getPeriodMs()
            : Double.POSITIVE_INFINITY,
        limit.getConcurrency() > 0 ? limit.getConcurrency() : Integer.MAX_VALUE,
        paused);
  }

  /** Returns the only accounts whose scopes {@code next} affects, or null if it may affect any. */
  static @Nullable Set<String> findAffectedAccounts(
      @Nullable ProviderDefinition previous, ProviderDefinition next) {
    if (previous == null || !removeAccounts(previous).equals(removeAccounts(next))) {
      return null;
    }
    Set<String> accounts = new TreeSet<>(previous.getPausedAccountsList());
    for (String paused : next.getPausedAccountsList()) {
      if (!accounts.remove(paused)) {
        accounts.add(paused);
      }
    }
    accounts.addAll(Accounts.listChangedNames(previous, next));
    return accounts;
  }

  private static ProviderDefinition removeAccounts(ProviderDefinition definition) {
    return definition.toBuilder()
        .clearVersion()
        .clearAccounts()
        .clearAccountTable()
        .clearPausedAccounts()
        .build();
  }

  /** An operator's resume, or new settings or limits, may have removed the cause. */
  static boolean endsRetryAfter(
      @Nullable ProviderDefinition previous, ProviderDefinition next, PermitScope scope) {
    return previous != null
        && (previous.getResumeCount() != next.getResumeCount()
            || !of(previous, scope).equals(of(next, scope))
            || !Objects.equals(
                ReplyDeclarations.findSuccess(previous, scope.getAccount()),
                ReplyDeclarations.findSuccess(next, scope.getAccount()))
            || !ProviderSettings.haveSameSettings(previous, next, scope.getAccount()));
  }

  boolean hasRate() {
    return Double.isFinite(ratePerSecond);
  }

  long getWindowNs() {
    return RateWindow.computeWindowNs(ratePerSecond);
  }

  boolean hasConcurrency() {
    return concurrency != Integer.MAX_VALUE;
  }

  boolean isLimited() {
    return hasRate() || hasConcurrency();
  }
}
