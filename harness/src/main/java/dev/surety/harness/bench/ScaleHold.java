package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.bench.ScalePart.FixedRate;
import dev.surety.harness.load.LoadRun;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * What one generator observed during a hold. Its figures are known once the mocks' logs are read.
 *
 * @param statuses {@code GET /v1/cluster} before the hold, after its first quarter, and at its end
 */
record ScaleHold(long startMicros, long endMicros, Load load, List<JsonNode> statuses) {
  /**
   * @param outcomeCount this generator's share of the outcomes, when the load ended
   * @param fixedRate zero for saturating load
   * @param outcomeBacklogSeconds for a fixed rate, the due events without an outcome in each second
   */
  record Load(
      List<TrackedRun> runs,
      long outcomeCount,
      double fixedRate,
      List<Double> outcomeBacklogSeconds) {}

  ScalePart.Hold computeFigures() {
    long effectCount =
        load.runs().stream()
            .flatMapToLong(
                run ->
                    IntStream.range(0, run.getRun().getSentCount()).mapToLong(run::getEffectMicros))
            .filter(micros -> micros <= endMicros)
            .count();
    List<String> finalDownIds = listDownNodeIds(statuses.getLast());
    List<String> finalWorkerIds = listWorkerIds(statuses.getLast());
    return new ScalePart.Hold(
        startMicros,
        Math.min(effectCount, load.outcomeCount()),
        load.runs().stream().mapToLong(run -> run.getRun().getRefusedCount()).sum(),
        (int) listDownNodeIds(statuses.get(1)).stream().filter(finalDownIds::contains).count(),
        !finalWorkerIds.isEmpty()
            && Collections.disjoint(listWorkerIds(statuses.getFirst()), finalWorkerIds),
        load.fixedRate() > 0 ? computeFixedRate() : null);
  }

  /**
   * Returns the backlog as {@link RateTrial} defines it: for each second, the largest of the events
   * without an outcome, the events without an effect, and half the age of the oldest of those.
   *
   * @param effectMicros takes an event's index, and returns a time from the start of the hold
   */
  static List<Double> computeBacklogSeconds(
      List<Double> outcomeBacklogSeconds,
      double rate,
      int eventCount,
      IntToLongFunction effectMicros) {
    var pendingCounts = new int[outcomeBacklogSeconds.size()];
    var ageSeconds = new double[pendingCounts.length];
    for (int index = 0; index < eventCount; index++) {
      double sentSeconds = index / rate;
      double effectSeconds = effectMicros.applyAsLong(index) / 1e6;
      for (int second = (int) sentSeconds;
          second < pendingCounts.length && second + 1 < effectSeconds;
          second++) {
        pendingCounts[second]++;
        ageSeconds[second] = Math.max(ageSeconds[second], second + 1 - sentSeconds);
      }
    }
    return IntStream.range(0, pendingCounts.length)
        .mapToDouble(
            second ->
                Math.max(
                    outcomeBacklogSeconds.get(second),
                    Math.max(pendingCounts[second] / rate, ageSeconds[second] / 2)))
        .mapToObj(seconds -> Math.round(100 * seconds) / 100.0)
        .toList();
  }

  /**
   * Returns the due events without an outcome, whether unacknowledged, unprocessed or open, in
   * seconds of load. They are counted at the time of the sample, so that its age is no backlog,
   * unless that exceeds a second.
   *
   * @param completedSeconds the sample's outcome count, in seconds of load
   */
  static double computeOutcomeBacklogSeconds(
      double nowSeconds, double sampleSeconds, double completedSeconds) {
    return Math.max(0, Math.clamp(sampleSeconds, nowSeconds - 1, nowSeconds) - completedSeconds);
  }

  private FixedRate computeFixedRate() {
    TrackedRun tracked = load.runs().getFirst();
    LoadRun run = tracked.getRun();
    Latencies effects = Latencies.measureFromSend(run, tracked::getEffectMicros);
    return new FixedRate(
        load.fixedRate(),
        computeBacklogSeconds(
            load.outcomeBacklogSeconds(),
            load.fixedRate(),
            run.getSentCount(),
            index -> tracked.getEffectMicros(index) - run.getScheduledMicros(0)),
        Latencies.measureFromSend(run, run::getAcknowledgedMicros).getPercentileMs(99),
        effects.getPercentileMs(50),
        effects.getPercentileMs(99));
  }

  private static List<String> listDownNodeIds(JsonNode status) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> !node.path("reachable").asBoolean())
        .map(node -> node.path("id").asText())
        .toList();
  }

  private static List<String> listWorkerIds(JsonNode status) {
    return status.path("workers").valueStream().map(worker -> worker.path("id").asText()).toList();
  }
}
