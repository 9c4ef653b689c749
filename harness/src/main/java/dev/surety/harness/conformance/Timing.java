package dev.surety.harness.conformance;

import java.time.Duration;
import java.util.function.Function;

/**
 * How long a check waits, by the rule that it is testing.
 *
 * @param timeouts for something that the rule requires
 * @param observationTimes for something that the rule forbids. Load can only hide a violation
 */
record Timing(Function<Rule, Duration> timeouts, Function<Rule, Duration> observationTimes) {
  static final Duration OBSERVATION_TIME = Duration.ofMillis(500);

  static Timing withTimeout(Duration timeout) {
    return new Timing(_ -> timeout, _ -> OBSERVATION_TIME);
  }
}
