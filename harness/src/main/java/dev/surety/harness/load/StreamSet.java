package dev.surety.harness.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * The streams {@code PREFIX-0} to {@code PREFIX-(count - 1)}, and how traffic is spread on them.
 */
public final class StreamSet {
  private final String prefix;
  private final int count;

  /** The cumulative Zipf weight of each rank; empty for a uniform distribution. */
  private final double[] cumulativeWeights;

  private StreamSet(String prefix, int count, double[] cumulativeWeights) {
    this.prefix = prefix;
    this.count = count;
    this.cumulativeWeights = cumulativeWeights;
  }

  public static StreamSet createUniform(String prefix, int count) {
    return new StreamSet(prefix, count, new double[0]);
  }

  /** Zipf with exponent 1: the stream with index i has a weight of 1 / (i + 1). */
  public static StreamSet createZipf(String prefix, int count) {
    return createZipf(prefix, count, 1);
  }

  /**
   * The same, but the busiest streams have equal weights, so that none exceeds {@code maxShare}.
   */
  public static StreamSet createZipf(String prefix, int count, double maxShare) {
    var weights = new double[count];
    Arrays.setAll(weights, index -> 1.0 / (index + 1));
    double uncappedSum = Arrays.stream(weights).sum();
    int cappedCount = 0;
    while (cappedCount < count - 1
        && weights[cappedCount] > maxShare * (uncappedSum + cappedCount * weights[cappedCount])) {
      uncappedSum -= weights[cappedCount++];
    }
    Arrays.fill(weights, 0, cappedCount, weights[cappedCount]);
    Arrays.parallelPrefix(weights, Double::sum);
    return new StreamSet(prefix, count, weights);
  }

  public int getCount() {
    return count;
  }

  public String getName(int index) {
    return prefix + "-" + index;
  }

  public String sampleName(RandomGenerator random) {
    if (cumulativeWeights.length == 0) {
      return getName(random.nextInt(count));
    }
    int index =
        Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[count - 1]));
    return getName(index >= 0 ? index : -index - 1);
  }
}
