package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.BenchOptions.Keys;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.load.EventSender;
import dev.surety.harness.load.JavaClientSender;
import dev.surety.harness.load.StreamSet;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The highest rate that is carried to recorded outcomes for three minutes. */
final class ThroughputScenario {
  private static final Duration HOLD = Duration.ofMinutes(3);
  private static final Duration PROBE = Duration.ofSeconds(6);
  private static final int WARM_UP_EVENT_COUNT = 60_000;
  private static final int MAX_WARM_UP_COUNT = 8;
  private static final int MAX_PROBE_COUNT = 10;
  private static final int MAX_HOLD_COUNT = 8;
  private static final double SEARCH_STEP = 1.4;
  private static final double SEARCH_RESOLUTION = 1.1;

  /** A hold meets compactions and snapshots that a probe is too short for. */
  private static final double FIRST_HOLD_SHARE = 0.93;

  private static final double HOLD_STEP = 0.9;

  private final Testbed testbed;
  private final BenchOptions options;
  private final @Nullable EventSender sender;

  private ThroughputScenario(Testbed testbed, BenchOptions options, @Nullable EventSender sender) {
    this.sender = sender;
    this.testbed = testbed;
    this.options = options;
  }

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(
        testbed -> new ThroughputScenario(testbed, runner.getOptions(), null).measure(report));
  }

  /** Returns the uniform streams that the warm-up used. */
  static StreamSet warmUpCluster(Testbed testbed, BenchOptions options) {
    int streamCount = options.getStreamCount(BalsaWorkload.STREAM_COUNT);
    StreamSet streams = StreamSet.createUniform(testbed.getStreamPrefix("project"), streamCount);
    testbed.getProgress().printLine("Warming up");
    new ThroughputScenario(testbed, options, null)
        .warmUp(streams, Math.min(streamCount, WARM_UP_EVENT_COUNT));
    return streams;
  }

  /** Returns the highest rate that passes a short probe. */
  static double searchSustainableRate(Testbed testbed, BenchOptions options, StreamSet streams) {
    var scenario = new ThroughputScenario(testbed, options, null);
    int burstEventCount = Math.min(streams.getCount(), WARM_UP_EVENT_COUNT);
    return scenario.searchRate(streams, scenario.measureBurstRate(streams, burstEventCount));
  }

  private CheckOptions measure(ObjectNode report) {
    String prefix = testbed.getStreamPrefix("project");
    int streamCount = options.getStreamCount(BalsaWorkload.STREAM_COUNT);
    int warmUpCount = Math.min(streamCount, WARM_UP_EVENT_COUNT);
    StreamSet uniformStreams = warmUpCluster(testbed, options);
    if (options.keys != Keys.ZIPF && options.keys != Keys.BATCHED) {
      testbed.getProgress().printLine("Uniform keys");
      RateTrial hold = findSustainedRate(uniformStreams, warmUpCount, report.putObject("uniform"));
      writeRates(hold, "", report);
    }
    if (options.keys != Keys.UNIFORM && options.keys != Keys.BATCHED) {
      testbed.getProgress().printLine("Zipf keys");
      StreamSet streams = StreamSet.createZipf(prefix, streamCount);
      RateTrial hold =
          findSustainedRate(streams, Math.ceilDiv(warmUpCount, 6), report.putObject("zipf"));
      report.put("zipf_events_per_second", getRate(hold));
    }
    if (options.keys == Keys.BATCHED || options.keys == Keys.ALL) {
      testbed.getProgress().printLine("Uniform keys, batched by the Java client");
      try (var client =
          new JavaClientSender(testbed.getClient(), testbed.getClient().getCaFile())) {
        RateTrial hold =
            new ThroughputScenario(testbed, options, client)
                .findSustainedRate(uniformStreams, warmUpCount, report.putObject("batched"));
        writeRates(hold, "batched_", report);
      }
    }
    return CheckOptions.DEFAULT;
  }

  private static void writeRates(RateTrial hold, String fieldPrefix, ObjectNode report) {
    report.put(fieldPrefix + "events_per_second", getRate(hold));
    boolean hasCpuTime = hold.sustained() && hold.clusterCpuSeconds() > 0;
    report.put(
        fieldPrefix + "events_per_cpu_second",
        hasCpuTime ? Long.valueOf(Math.round(hold.eventCount() / hold.clusterCpuSeconds())) : null);
  }

  /** Returns the last hold, which is sustained unless every one failed. */
  private RateTrial findSustainedRate(StreamSet streams, int burstEventCount, ObjectNode report) {
    Double fixedRate = options.eventsPerSecond;
    double rate =
        fixedRate != null
            ? fixedRate
            : FIRST_HOLD_SHARE * searchRate(streams, measureBurstRate(streams, burstEventCount));
    ArrayNode failedRates = report.putArray("failed_hold_rates");
    while (true) {
      RateTrial hold =
          RateTrial.runTrial(testbed, streams, Math.ceil(rate), options.getDuration(HOLD), sender);
      if (hold.sustained() || fixedRate != null || failedRates.size() + 1 == MAX_HOLD_COUNT) {
        report.setAll(hold.report());
        return hold;
      }
      failedRates.add(Math.round(hold.rate()));
      rate =
          Math.clamp(hold.completedPerSecond() * FIRST_HOLD_SHARE, rate * 0.75, rate * HOLD_STEP);
    }
  }

  /** Sends bursts until the JIT compilers have stopped making them faster. */
  private void warmUp(StreamSet streams, int burstEventCount) {
    double previousRate = 0;
    for (int count = 0; count < MAX_WARM_UP_COUNT; count++) {
      double rate = measureBurstRate(streams, burstEventCount);
      if (rate < previousRate * SEARCH_RESOLUTION) {
        return;
      }
      previousRate = rate;
    }
  }

  /** Brackets the highest rate that passes a short probe, then bisects. */
  private double searchRate(StreamSet streams, double firstRate) {
    double passedRate = 0;
    double failedRate = Double.POSITIVE_INFINITY;
    double rate = firstRate;
    for (int count = 0;
        count < MAX_PROBE_COUNT && failedRate > passedRate * SEARCH_RESOLUTION;
        count++) {
      if (passesProbe(streams, rate)) {
        passedRate = rate;
      } else {
        failedRate = rate;
      }
      if (passedRate == 0) {
        rate /= SEARCH_STEP;
      } else {
        rate = Math.min(passedRate * SEARCH_STEP, Math.sqrt(passedRate * failedRate));
      }
    }
    return passedRate > 0 ? passedRate : rate;
  }

  /** Repeats a probe that failed narrowly, so that one stall does not cap the search. */
  private boolean passesProbe(StreamSet streams, double rate) {
    RateTrial probe = RateTrial.runTrial(testbed, streams, Math.ceil(rate), PROBE, sender);
    return probe.sustained()
        || (probe.completedPerSecond() > rate / SEARCH_RESOLUTION
            && RateTrial.runTrial(testbed, streams, Math.ceil(rate), PROBE, sender).sustained());
  }

  private double measureBurstRate(StreamSet streams, int eventCount) {
    long startNanos = System.nanoTime();
    testbed.runBurst(LatencyScenario.createWorkload(testbed, streams), eventCount);
    double rate = eventCount * 1e9 / (System.nanoTime() - startNanos);
    testbed
        .getProgress()
        .printLine("A burst of %,d events ran at %,.0f events/s", eventCount, rate);
    return rate;
  }

  private static @Nullable Long getRate(RateTrial hold) {
    return hold.sustained() ? Math.round(hold.rate()) : null;
  }
}
