package dev.surety.harness.bench;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Samples of cumulative counters. A counter is zero until its first sample. Not thread-safe. */
final class CounterSeries {
  /** A counter's name, such as the {@code field} {@code run_s} of the {@code subject} node-1. */
  record CounterKey(String section, String subject, String field) {}

  private final NavigableMap<Long, Map<CounterKey, Double>> samplesByMicros = new TreeMap<>();

  void addSample(long timeMicros, Map<CounterKey, Double> values) {
    samplesByMicros.put(timeMicros, Map.copyOf(values));
  }

  /** Returns each counter's increase, with linear interpolation between two samples. */
  Map<CounterKey, Double> computeIncreases(long startMicros, long endMicros) {
    Map<CounterKey, Double> increases = new HashMap<>();
    Map.Entry<Long, Map<CounterKey, Double>> previous = null;
    for (var sample : samplesByMicros.entrySet()) {
      if (previous != null) {
        long overlapMicros =
            Math.min(endMicros, sample.getKey()) - Math.max(startMicros, previous.getKey());
        double share = (double) Math.max(0, overlapMicros) / (sample.getKey() - previous.getKey());
        for (var counter : sample.getValue().entrySet()) {
          double increase =
              counter.getValue() - previous.getValue().getOrDefault(counter.getKey(), 0.0);
          increases.merge(counter.getKey(), share * increase, Double::sum);
        }
      }
      previous = sample;
    }
    return increases;
  }
}
