package dev.surety.node.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The second longest of the last five samples, which one outlier does not raise. Thread-safe. */
final class DelayMeter {
  private static final int SAMPLE_COUNT = 5;

  private final Deque<LongSupplier> samplesNs = new ArrayDeque<>();

  /** The value of a sample grows for as long as its probe has no answer. */
  synchronized void addSample(LongSupplier getDelayNs) {
    samplesNs.addLast(getDelayNs);
    if (samplesNs.size() > SAMPLE_COUNT) {
      samplesNs.removeFirst();
    }
  }

  synchronized int getDelayMs() {
    long[] sortedNs = samplesNs.stream().mapToLong(LongSupplier::getAsLong).sorted().toArray();
    return sortedNs.length < 2
        ? 0
        : (int) TimeUnit.NANOSECONDS.toMillis(sortedNs[sortedNs.length - 2]);
  }
}
