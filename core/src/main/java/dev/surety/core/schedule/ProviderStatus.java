package dev.surety.core.schedule;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The scheduling state of one provider, summed over the cluster.
 *
 * @param grantedPerSecond calls started in the last second
 * @param effectiveLimitPerSecond the configured rate, or a lower one after throttled calls; null if
 *     there is no limit
 * @param queueLength lanes that wait for a permit
 * @param inFlightCount permits that were granted and have not ended
 * @param misconfiguredAccounts accounts that get probes only; "" is the default account
 * @param failingTargetCount targets that get probes only, while the breaker may be closed
 * @param retryAfterMs what remains of the longest Retry-After in any scope
 * @param clusterWide false while the node has no totals from the issuer, and reports only its own
 */
public record ProviderStatus(
    String provider,
    double grantedPerSecond,
    @Nullable Double effectiveLimitPerSecond,
    long queueLength,
    long inFlightCount,
    BreakerState breakerState,
    List<String> misconfiguredAccounts,
    long failingTargetCount,
    long retryAfterMs,
    boolean clusterWide) {
  /** The state of the provider's circuit breaker. */
  public enum BreakerState {
    CLOSED,
    /** Only single probes are sent. */
    OPEN
  }
}
