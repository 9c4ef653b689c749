package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.load.StreamSet;
import java.io.IOException;
import java.time.Duration;
import java.util.function.DoubleFunction;

/** The time from send to effect at rising rates, up to the first rate that is not sustained. */
final class LoadCurveScenario {
  static final String NAME = "load-curve";

  private static final Duration HOLD = Duration.ofSeconds(20);
  private static final double MAX_RATE_STEP = 4000;

  private LoadCurveScenario() {}

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    BenchOptions options = runner.getOptions();
    runner.runMeasurement(
        testbed -> {
          StreamSet streams = ThroughputScenario.warmUpCluster(testbed, options);
          measurePoints(
              options.getBalsaRate(),
              rate -> RateTrial.runTrial(testbed, streams, rate, options.getDuration(HOLD)),
              report);
          return CheckOptions.DEFAULT;
        });
  }

  static void measurePoints(
      double firstRate, DoubleFunction<RateTrial> runTrial, ObjectNode report) {
    report.putNull("highest_sustained_rate");
    ArrayNode points = report.putArray("points");
    for (double rate = firstRate; ; rate = getNextRate(rate)) {
      RateTrial trial = runTrial.apply(rate);
      points.add(trial.report());
      if (!trial.sustained()) {
        return;
      }
      report.put("highest_sustained_rate", Math.round(rate));
    }
  }

  /** Doubles the rate, by at most {@link #MAX_RATE_STEP}, and rounds up to a multiple of 1,000. */
  private static double getNextRate(double rate) {
    return 1000 * Math.ceil((rate + Math.min(rate, MAX_RATE_STEP)) / 1000);
  }
}
