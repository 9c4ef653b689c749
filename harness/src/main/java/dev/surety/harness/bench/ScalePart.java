package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.surety.harness.check.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The report of one load generator of the scale benchmark. */
record ScalePart(Run run, int generatorIndex, List<Hold> holds, Verdict verdict) {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  /** What the generators of one run have in common. */
  record Run(
      String clusterId,
      String startAt,
      int nodeCount,
      int generatorCount,
      int streamCount,
      int holdSeconds,
      List<String> rates) {}

  /**
   * One generator's share of a hold.
   *
   * @param completedCount the events with an effect and an outcome before the hold ended
   * @param downNodeCount the nodes that were unreachable both after its first quarter and at its
   *     end
   * @param deployed whether every worker was replaced during the hold
   * @param fixedRate null for a saturating hold
   */
  record Hold(
      long startMicros,
      long completedCount,
      long refusedCount,
      int downNodeCount,
      boolean deployed,
      @Nullable FixedRate fixedRate) {}

  /**
   * The figures that only open-loop load has. A latency is null if it is infinite.
   *
   * @param backlogSeconds the backlog at the end of each second, in seconds of load
   */
  record FixedRate(
      double eventsPerSecond,
      List<Double> backlogSeconds,
      @Nullable Double appendP99Ms,
      @Nullable Double effectP50Ms,
      @Nullable Double effectP99Ms) {}

  static ScalePart readFile(Path file) {
    try {
      return JSON.readValue(file.toFile(), ScalePart.class);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          file + ": expected a report of `bench scale`: " + e.getMessage(), e);
    }
  }

  void writeFile(Path file) throws IOException {
    JSON.writeValue(file.toFile(), this);
  }
}
