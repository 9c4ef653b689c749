package dev.surety.harness.check;

import dev.surety.harness.provider.ProviderLogEntry;
import java.util.ArrayDeque;

/**
 * Checks that the requests of every kind at one provider stay within its configured limit. The
 * limit applies to writes, so a request counts for a window only if it was certainly written in it.
 */
final class RateCheck {
  /** Each of three nodes may keep one permit through a pause; see docs/reference/scheduling.md. */
  private static final int MAX_EXCESS_REQUEST_COUNT = 3;

  private final String provider;
  private final double requestsPerSecond;
  private final WriteTimes writeTimes;
  private final Findings findings;
  private final Window shortWindow = new Window(1);

  /** Finds a steady excess that is below the resolution of the short window. */
  private final Window longWindow = new Window(10);

  RateCheck(String provider, double requestsPerSecond, WriteTimes writeTimes, Findings findings) {
    this.provider = provider;
    this.requestsPerSecond = requestsPerSecond;
    this.writeTimes = writeTimes;
    this.findings = findings;
  }

  void checkRequest(ProviderLogEntry request) {
    long earliestMicros = writeTimes.getEarliestMicros(request.timeMicros());
    shortWindow.addRequest(earliestMicros, request.timeMicros());
    longWindow.addRequest(earliestMicros, request.timeMicros());
  }

  void reportPeak() {
    findings.addCount(provider + "_peak_requests_per_second", shortWindow.peakCount);
  }

  private final class Window {
    private final int seconds;
    private final ArrayDeque<Long> earliestTimesMicros = new ArrayDeque<>();
    private int peakCount;

    Window(int seconds) {
      this.seconds = seconds;
    }

    void addRequest(long earliestMicros, long loggedMicros) {
      earliestTimesMicros.add(earliestMicros);
      while (!earliestTimesMicros.isEmpty()
          && earliestTimesMicros.element() <= loggedMicros - seconds * 1_000_000L) {
        earliestTimesMicros.remove();
      }
      int requestCount = earliestTimesMicros.size();
      peakCount = Math.max(peakCount, requestCount);
      if (requestCount > requestsPerSecond * seconds + MAX_EXCESS_REQUEST_COUNT) {
        findings.report(
            Violation.Kind.RATE_LIMIT,
            "provider %s: %d requests in the %d s before %d us, at a limit of %s/s"
                .formatted(provider, requestCount, seconds, loggedMicros, requestsPerSecond));
      }
    }
  }
}
