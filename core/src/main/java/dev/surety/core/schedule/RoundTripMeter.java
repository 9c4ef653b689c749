package dev.surety.core.schedule;

import java.util.Arrays;

/** The median of the latest round trips, which one pause or retransmission does not raise. */
final class RoundTripMeter {
  private static final int SAMPLE_COUNT = 5;

  private final long[] samplesNs = new long[SAMPLE_COUNT];
  private int nextIndex;

  void recordSample(long roundTripNs) {
    samplesNs[nextIndex] = roundTripNs;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
  }

  long getMedianNs() {
    long[] sortedNs = samplesNs.clone();
    Arrays.sort(sortedNs);
    return sortedNs[SAMPLE_COUNT / 2];
  }
}
