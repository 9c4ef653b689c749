package dev.surety.sdk;

/** What to do with an overdue obligation in doubt when the provider cannot prove its absence. */
public enum OverduePolicy {
  /** Use the policy in the provider's configuration. */
  PROVIDER_DEFAULT,
  /** Resend under the same idempotency key, for a true but late outcome. */
  FINISH,
  /** Never resend. Without further evidence, the outcome becomes {@link Outcome.Unknown}. */
  WAIT
}
