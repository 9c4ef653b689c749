package dev.surety.harness.check;

import dev.surety.harness.check.Violation.Kind;

/**
 * Finds a cluster that lets obligations expire instead of sending them.
 *
 * <p>With {@link CheckOptions#shortTtl}, the run's other obligations are a control group: the share
 * of them that took longer than the TTL is the share of the short ones that is expected to expire.
 * That only lowers the limit, since a stalled cluster delays both groups as a slow machine does.
 */
final class ExpiryCheck {
  private static final double MAX_EXPIRED_SHARE = 0.05;

  /** Five standard deviations for 150 obligations with a short TTL, as in a brief demo. */
  private static final double MAX_EXCESS_SHARE = 0.2;

  private ExpiryCheck() {}

  /** Counts a settled obligation of the expiry scope. */
  static void countObligation(
      RecordedObligation obligation, CheckOptions options, Findings findings) {
    int expiredCount = obligation.outcome == Outcome.EXPIRED ? 1 : 0;
    findings.addCount("expiry_scope_obligation_count", 1);
    findings.addCount("expiry_scope_expired_count", expiredCount);
    long shortTtlMs = options.shortTtl().toMillis();
    if (shortTtlMs == 0) {
      return;
    }
    if (obligation.expiresAtMs - obligation.eventTimeMs <= shortTtlMs) {
      findings.addCount("short_ttl_count", 1);
    } else {
      boolean isLate = obligation.settledAtMs - obligation.eventTimeMs > shortTtlMs;
      findings.addCount("control_count", 1);
      findings.addCount("late_control_count", isLate && expiredCount == 0 ? 1 : 0);
    }
  }

  static void checkTotals(CheckOptions options, Findings findings) {
    Verdict verdict = findings.toVerdict();
    long expiredCount = verdict.getCount("expiry_scope_expired_count");
    long obligationCount = verdict.getCount("expiry_scope_obligation_count");
    double allowedCount = MAX_EXPIRED_SHARE * obligationCount;
    if (options.shortTtl().isPositive()) {
      double lateShare =
          (double) verdict.getCount("late_control_count")
              / Math.max(1, verdict.getCount("control_count"));
      double explainedCount = (lateShare + MAX_EXCESS_SHARE) * verdict.getCount("short_ttl_count");
      allowedCount = Math.min(allowedCount, explainedCount);
    }
    if (expiredCount > allowedCount) {
      findings.report(
          Kind.TOO_MANY_EXPIRED,
          "%d of %d obligations expired outside an outage; at most %d may"
              .formatted(expiredCount, obligationCount, (long) allowedCount));
    }
  }
}
