package dev.surety.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.http.HttpHeaders;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Gives each attempt of an operator's command a deadline in the cluster's time. A paused node can
 * run an abandoned attempt much later, so the call ends only when every such deadline has passed.
 */
final class CommandDeadline {
  /** Covers the uncertainty of the cluster's time. */
  private static final long CLOCK_MARGIN_MS = 500;

  /** Bounds the wait after an abandoned attempt, for a client with a long request timeout. */
  private static final long MAX_VALIDITY_MS = 30_000;

  /** The upload rate that a deadline allows for. */
  private static final long MIN_BYTES_PER_MS = 16;

  private static final Request TIME_REQUEST = Request.createHealthCheck();

  private final Transport transport;
  private long attemptExpiryNs = System.nanoTime();
  private long abandonedExpiryNs = attemptExpiryNs;

  CommandDeadline(Transport transport) {
    this.transport = transport;
  }

  /**
   * Returns {@code request} unchanged if the node is of a release that does not tell its time.
   *
   * @param timeoutMs the attempt's timeout, after which its success would reach nobody
   */
  Request addDeadline(String url, Request request, long timeoutMs)
      throws InterruptedException, ExecutionException, TimeoutException {
    var response = transport.sendRequest(url, TIME_REQUEST, Transport.TEXT);
    HttpHeaders headers;
    try {
      headers = response.get(transport.getRequestTimeoutMs(), MILLISECONDS).headers();
    } finally {
      response.cancel(true);
    }
    String timeMs = headers.firstValue("surety-time").orElse("");
    if (!timeMs.matches("\\d{1,18}")) {
      return request;
    }
    long validityMs =
        Math.min(timeoutMs, MAX_VALIDITY_MS + request.body().bytes.length / MIN_BYTES_PER_MS);
    attemptExpiryNs = System.nanoTime() + MILLISECONDS.toNanos(validityMs + CLOCK_MARGIN_MS);
    return request.withHeader(
        "surety-deadline", Long.toString(Long.parseLong(timeMs) + validityMs));
  }

  /** Records that the latest attempt may still be applied. */
  void abandonAttempt() {
    abandonedExpiryNs = attemptExpiryNs;
  }

  void waitForAbandonedAttempts() throws InterruptedException {
    NANOSECONDS.sleep(abandonedExpiryNs - System.nanoTime());
  }
}
