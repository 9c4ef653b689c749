package dev.surety.core.schedule;

/** The latency estimate of TCP's retransmission timer (RFC 6298), for a provider's replies. */
public final class LatencyEstimate {
  private static final long MIN_SILENCE_NS = 250 * Timing.MILLISECOND_NS;
  private static final long INITIAL_SILENCE_NS = Timing.SECOND_NS;

  /** Negative before any reply. */
  private long smoothedNs = -1;

  private long variationNs;

  public void recordReply(long latencyNs) {
    if (smoothedNs < 0) {
      smoothedNs = latencyNs;
      variationNs = latencyNs / 2;
    } else {
      variationNs += (Math.abs(latencyNs - smoothedNs) - variationNs) / 4;
      smoothedNs += (latencyNs - smoothedNs) / 8;
    }
  }

  /** Returns the time without any reply that is much longer than usual. */
  public long getMaxSilenceNs() {
    return smoothedNs < 0
        ? INITIAL_SILENCE_NS
        : Math.max(MIN_SILENCE_NS, smoothedNs + 4 * variationNs);
  }
}
