package dev.surety.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Distinguishes a silent node from a slow request. A busy node still answers something, so it is
 * not suspected, and its requests are not copied to other nodes. Thread-safe.
 */
final class NodeHealth {
  static final long FAILURE_MEMORY_NS = Duration.ofSeconds(10).toNanos();

  private static final long PROBE_INTERVAL_NS = Duration.ofMillis(200).toNanos();
  private static final long SILENCE_TIMEOUT_NS = Duration.ofMillis(250).toNanos();

  private final Supplier<CompletableFuture<Integer>> sendProbe;
  private long responseNs = System.nanoTime();
  private long failureNs = responseNs - FAILURE_MEMORY_NS;
  private long probeStartNs = responseNs - PROBE_INTERVAL_NS;

  /** Zero before the first response. */
  private long minRoundTripNs;

  private boolean probing;
  private boolean probeFailed;
  private boolean isUnready;

  /** {@code sendProbe} returns the status of the node's readiness check, and has a timeout. */
  NodeHealth(Supplier<CompletableFuture<Integer>> sendProbe) {
    this.sendProbe = sendProbe;
  }

  synchronized void recordResponse(long sentNs) {
    responseNs = System.nanoTime();
    long roundTripNs = responseNs - sentNs;
    minRoundTripNs = minRoundTripNs == 0 ? roundTripNs : Math.min(minRoundTripNs, roundTripNs);
  }

  synchronized boolean hasRecentResponse() {
    return minRoundTripNs > 0 && System.nanoTime() - responseNs < PROBE_INTERVAL_NS;
  }

  synchronized void recordFailure() {
    failureNs = System.nanoTime();
  }

  /** Returns at most {@link #FAILURE_MEMORY_NS}. */
  synchronized long getFailureAgeNs() {
    return Math.min(System.nanoTime() - failureNs, FAILURE_MEMORY_NS);
  }

  /** Returns whether the node failed its last probe, or answers nothing during the current one. */
  synchronized boolean isSuspected() {
    return probeFailed || isSilent();
  }

  /** Returns whether the node answers that it is not ready. It may still serve most partitions. */
  synchronized boolean isUnready() {
    return isUnready && !isSilent();
  }

  /** Returns whether a probe is in flight, and the node has answered nothing for a while. */
  synchronized boolean isSilent() {
    long nowNs = System.nanoTime();
    long silenceNs = Math.min(nowNs - probeStartNs, nowNs - responseNs);
    return probing && silenceNs > SILENCE_TIMEOUT_NS + 2 * minRoundTripNs;
  }

  /** Does nothing during a probe or shortly after one, so any number of callers share it. */
  void startProbe() {
    long startNs = System.nanoTime();
    synchronized (this) {
      if (probing || startNs - probeStartNs < PROBE_INTERVAL_NS) {
        return;
      }
      probing = true;
      probeStartNs = startNs;
    }
    sendProbe
        .get()
        .whenComplete(
            (status, failure) -> {
              // A node answers 200 or 503. Any other status is that of another server.
              finishProbe(failure == null ? status : 0);
              if (failure == null) {
                recordResponse(startNs);
              }
            });
  }

  private synchronized void finishProbe(int status) {
    probing = false;
    probeFailed = status != 200;
    isUnready = status == 503;
  }
}
