package dev.surety.harness.cluster;

import java.util.SplittableRandom;

/** The source of the workloads' and the mocks' random choices. */
public final class Seeds {
  private Seeds() {}

  /**
   * Returns a generator with the seed in SURETY_SEED, which the tests set, or else a random one.
   */
  public static SplittableRandom createGenerator() {
    String seed = System.getenv("SURETY_SEED");
    if (seed == null) {
      return new SplittableRandom();
    }
    try {
      return new SplittableRandom(Long.parseLong(seed));
    } catch (NumberFormatException e) {
      throw new ClusterException("SURETY_SEED: expected an integer, actual '" + seed + "'", e);
    }
  }
}
