package dev.surety.core.effect;

import dev.surety.protocol.Contract;

/** What follows from a provider's contract. */
public final class Contracts {
  private static final long MAX_SEND_LEASE_MS = 5_000;

  private Contracts() {}

  /** Whether an empty lookup can ever close an attempt. */
  public static boolean canProveAbsenceByLookup(Contract contract) {
    return contract.hasLookupLagMs() && contract.hasRequestLifetimeMs();
  }

  public static boolean offersEvidence(Contract contract) {
    return contract.hasKeyRetentionMs() || contract.hasLookupLagMs() || contract.getAbort();
  }

  /** The other half of key_retention is the margin for late requests and clock error. */
  public static long getKeyWindowMs(Contract contract) {
    return contract.getKeyRetentionMs() / 2;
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
}
