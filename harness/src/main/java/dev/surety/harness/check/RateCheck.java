package dev.surety.harness.check;

import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.TokenBucket;
import java.util.ArrayDeque;

/** Checks that the requests of every kind at one provider stay within its configured limit. */
final class RateCheck {
  private final String provider;
  private final double requestsPerSecond;
  private final Findings findings;
  private final TokenBucket bucket = new TokenBucket();
  private final ArrayDeque<Long> recentTimesMicros = new ArrayDeque<>();
  private int peakCount;

  RateCheck(String provider, double requestsPerSecond, Findings findings) {
    this.provider = provider;
    this.requestsPerSecond = requestsPerSecond;
    this.findings = findings;
  }

  void checkRequest(ProviderLogEntry request) {
    long timeMicros = request.timeMicros();
    recentTimesMicros.add(timeMicros);
    while (recentTimesMicros.element() <= timeMicros - 1_000_000) {
      recentTimesMicros.remove();
    }
    peakCount = Math.max(peakCount, recentTimesMicros.size());
    if (!bucket.tryAcquire(requestsPerSecond, timeMicros)) {
      findings.report(
          Violation.Kind.RATE_LIMIT,
          "provider %s at %d us: over %s requests/s by more than one second's worth (%d in the last second)"
              .formatted(provider, timeMicros, requestsPerSecond, recentTimesMicros.size()));
    }
  }

  void reportPeak() {
    findings.addCount(provider + "_peak_requests_per_second", peakCount);
  }
}
