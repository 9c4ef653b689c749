package dev.surety.harness.check;

import java.time.Duration;
import java.util.Set;

/**
 * What a run is entitled to.
 *
 * @param settleTimeout how long after the check starts a stream may still have an unprocessed event
 *     or an open obligation
 * @param backlogProviders providers at which the run leaves obligations open on purpose
 * @param maxExpiredShare the largest share of obligations that may expire
 * @param clockTolerance the largest difference between the clocks of clients and nodes
 */
public record CheckOptions(
    Duration settleTimeout,
    Set<String> backlogProviders,
    double maxExpiredShare,
    Duration clockTolerance) {

  /** For a run on one machine with no provider outage. */
  public static final CheckOptions DEFAULT =
      new CheckOptions(Duration.ofMinutes(2), Set.of(), 0.05, Duration.ofMillis(2));

  public CheckOptions withSettleTimeout(Duration timeout) {
    return new CheckOptions(timeout, backlogProviders, maxExpiredShare, clockTolerance);
  }

  public CheckOptions withBacklogProviders(Set<String> providers) {
    return new CheckOptions(settleTimeout, providers, maxExpiredShare, clockTolerance);
  }

  /** Lifts the limit on expiries, which holds only outside an outage. */
  public CheckOptions withOutage() {
    return new CheckOptions(settleTimeout, backlogProviders, 1, clockTolerance);
  }

  public CheckOptions withClockTolerance(Duration tolerance) {
    return new CheckOptions(settleTimeout, backlogProviders, maxExpiredShare, tolerance);
  }
}
