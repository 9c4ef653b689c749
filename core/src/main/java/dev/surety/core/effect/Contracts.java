package dev.surety.core.effect;

import dev.surety.protocol.Contract;
import dev.surety.protocol.ProviderDefinition;
import java.util.OptionalLong;

/** What follows from a provider's contract. */
public final class Contracts {
  private static final long MAX_SEND_LEASE_MS = 5_000;
  private static final long MAX_WRITE_DELAY_MS = 86_400_000;

  private Contracts() {}

  /** Whether an empty lookup can ever close an attempt. */
  public static boolean canProveAbsenceByLookup(Contract contract) {
    return contract.hasLookupLagMs() && contract.hasRequestLifetimeMs();
  }

  public static boolean offersEvidence(Contract contract) {
    return allowsResends(contract) || contract.hasLookupLagMs() || contract.getAbort();
  }

  /** Whether a send in doubt can be repeated. */
  public static boolean allowsResends(Contract contract) {
    return contract.hasKeyRetentionMs() || contract.getRepeatable();
  }

  /** The other half of key_retention is the margin for late requests and clock error. */
  public static long getKeyWindowMs(Contract contract) {
    return contract.getKeyRetentionMs() / 2;
  }

  /**
   * Returns {@code pinned} with a request_lifetime by which a lane's hold ends. Release 0.4.0
   * stored idempotent operations without one, and a lookup by state needs none. Until {@code
   * current} declares it, the key window applies, which outlasts every request.
   */
  public static ProviderDefinition addRequestLifetime(ProviderDefinition pinned, Contract current) {
    Contract contract = pinned.getContract();
    if (contract.hasRequestLifetimeMs()) {
      return pinned;
    }
    long lifetimeMs =
        current.hasRequestLifetimeMs() ? current.getRequestLifetimeMs() : getKeyWindowMs(contract);
    return pinned.toBuilder()
        .setContract(contract.toBuilder().setRequestLifetimeMs(lifetimeMs))
        .build();
  }

  /** Returns how long after its write a request is assumed to be able to take effect. */
  public static long getMaxNetworkDelayMs(Contract contract) {
    return contract.hasRequestLifetimeMs()
        ? contract.getRequestLifetimeMs()
        : contract.getKeyRetentionMs() / 4;
  }

  /** Returns how long after its proposal an attempt may still be written to a connection. */
  public static long getSendLeaseMs(Contract contract) {
    long leaseMs = MAX_SEND_LEASE_MS;
    if (contract.hasKeyRetentionMs()) {
      leaseMs = Math.min(leaseMs, contract.getKeyRetentionMs() / 4);
    }
    if (contract.getEnforcesDeadline()) {
      leaseMs = Math.min(leaseMs, contract.getRequestLifetimeMs());
    }
    return leaseMs;
  }

  /** Returns the longest wait for a connection, plus call_timeout, which starts at the write. */
  public static long getMaxCallMs(ProviderDefinition provider) {
    long timeoutMs = provider.getCallTimeoutMs();
    return Math.min(timeoutMs / 2, MAX_SEND_LEASE_MS) + timeoutMs;
  }

  /**
   * Returns how long after its send lease a request can still be written without harm, or nothing
   * if the provider refuses a late one.
   */
  public static OptionalLong getMaxWriteDelayMs(ProviderDefinition provider) {
    Contract contract = provider.getContract();
    if (contract.getEnforcesDeadline()) {
      return OptionalLong.empty();
    }
    long leaseMs = getSendLeaseMs(contract);
    long delayMs = MAX_WRITE_DELAY_MS;
    if (contract.hasKeyRetentionMs()) {
      // The rest of the margin is for the network and for clock error.
      delayMs = Math.min(delayMs, (getKeyWindowMs(contract) - leaseMs) / 2);
    }
    if (contract.hasRequestLifetimeMs()) {
      delayMs = Math.min(delayMs, provider.getMaxSenderPauseMs());
    }
    if (contract.getCleanup()) {
      // A cleanup's delay counts from the outcome, which can precede the end of the lease.
      delayMs = Math.clamp(provider.getMaxSenderPauseMs() - leaseMs, 0, delayMs);
    }
    return OptionalLong.of(delayMs);
  }
}
