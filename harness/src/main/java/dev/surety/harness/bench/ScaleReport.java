package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.ScalePart.FixedRate;
import dev.surety.harness.bench.ScalePart.Hold;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges the reports of generators into runs, and the runs into figures for each cluster size. */
final class ScaleReport {
  private static final Figure EFFICIENCY = new Figure("efficiency", 0.80, 0.95);
  private static final Figure FAULT_RATE = new Figure("events_per_second", 42_000, 150_000);

  /** It has no floor. The bounds only say that higher is better. */
  private static final Figure SATURATED_RATE = new Figure("saturated_events_per_second", 0, 1);

  static final List<Figure> FIGURES = List.of(EFFICIENCY, FAULT_RATE);

  private static final long MAX_START_SKEW_MICROS = 2_000_000;

  private ScaleReport() {}

  /**
   * {@code efficiency} compares the largest cluster with the smallest, and {@code
   * events_per_second} is that of the largest. A violation in any run removes both.
   */
  static ObjectNode mergeParts(List<ScalePart> parts) {
    var runsByNodeCount = new TreeMap<Integer, List<ObjectNode>>();
    parts.stream()
        .collect(Collectors.groupingBy(ScalePart::run, LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (run, runParts) ->
                runsByNodeCount
                    .computeIfAbsent(run.nodeCount(), _ -> new ArrayList<>())
                    .add(mergeRun(run, runParts)));
    addEfficiencies(runsByNodeCount);
    List<ObjectNode> clusters = new ArrayList<>();
    runsByNodeCount.forEach(
        (nodeCount, runs) -> {
          ObjectNode cluster = Reports.createObject().put("node_count", nodeCount);
          cluster.setAll(
              Reports.combineRuns(List.of(SATURATED_RATE, EFFICIENCY, FAULT_RATE), runs));
          clusters.add(cluster);
        });
    long violationCount =
        parts.stream().mapToLong(part -> part.verdict().getViolationCount()).sum();
    ObjectNode report =
        Reports.createObject().put("scenario", "scale").put("violations", violationCount);
    if (violationCount == 0) {
      report.setAll(
          clusters.getLast().deepCopy().retain(EFFICIENCY.field(), FAULT_RATE.field(), "worst"));
    }
    report.putArray("clusters").addAll(clusters);
    return report;
  }

  /** Compares each run's rate for a node with the median of the smallest cluster. */
  private static void addEfficiencies(NavigableMap<Integer, List<ObjectNode>> runsByNodeCount) {
    int baseNodeCount = runsByNodeCount.firstKey();
    double[] baseRates =
        runsByNodeCount.firstEntry().getValue().stream()
            .mapToDouble(run -> run.path(SATURATED_RATE.field()).asDouble())
            .sorted()
            .toArray();
    // Of two middle values, the higher one gives the worse efficiency.
    double baseRate = baseRates[baseRates.length / 2];
    runsByNodeCount
        .tailMap(baseNodeCount, false)
        .forEach(
            (nodeCount, runs) -> {
              for (ObjectNode run : runs) {
                if (run.has(SATURATED_RATE.field())) {
                  double rate = run.path(SATURATED_RATE.field()).asDouble();
                  run.put(
                      EFFICIENCY.field(),
                      Reports.computeRatio(rate / nodeCount, baseRate / baseNodeCount));
                }
              }
            });
  }

  private static ObjectNode mergeRun(ScalePart.Run run, List<ScalePart> parts) {
    List<Integer> indexes = parts.stream().map(ScalePart::generatorIndex).sorted().toList();
    if (!indexes.equals(IntStream.range(0, run.generatorCount()).boxed().toList())) {
      throw new IllegalArgumentException(
          "The run at %s: expected one report from each of %d generators, actual indexes %s"
              .formatted(run.startAt(), run.generatorCount(), indexes));
    }
    ObjectNode figures =
        Reports.createObject()
            .put("start_at", run.startAt())
            .put("stream_count", run.streamCount())
            .put("hold_seconds", run.holdSeconds());
    ArrayNode holds = figures.putArray("holds");
    int holdCount = parts.stream().mapToInt(part -> part.holds().size()).min().orElseThrow();
    IntStream.range(0, holdCount)
        .mapToObj(index -> parts.stream().map(part -> part.holds().get(index)).toList())
        .forEach(shares -> holds.add(mergeHold(run, shares)));
    holds.forEach(hold -> updateFigures(figures, hold));
    return Reports.createRunReport(figures, parts.stream().map(ScalePart::verdict).toList());
  }

  /**
   * The saturated rate is that of the first saturating hold without a fault. The fault rate is the
   * highest fixed rate that was sustained with a node down and through a deploy.
   */
  private static void updateFigures(ObjectNode figures, JsonNode hold) {
    boolean hasDownNode = hold.path("down_node_count").asInt() > 0;
    boolean deployed = hold.path("deployed").asBoolean();
    if (!hold.has("rate") && !hasDownNode && !deployed) {
      figures.putIfAbsent(SATURATED_RATE.field(), hold.path("completed_per_second"));
    } else if (hold.has("rate") && hasDownNode && deployed) {
      long rate = hold.path("sustained").asBoolean() ? hold.path("rate").asLong() : 0;
      long highestRate = Math.max(rate, figures.path(FAULT_RATE.field()).asLong());
      figures.put(FAULT_RATE.field(), highestRate > 0 ? Long.valueOf(highestRate) : null);
    }
  }

  private static ObjectNode mergeHold(ScalePart.Run run, List<Hold> shares) {
    LongSummaryStatistics starts = shares.stream().mapToLong(Hold::startMicros).summaryStatistics();
    long skewMicros = starts.getMax() - starts.getMin();
    if (skewMicros > MAX_START_SKEW_MICROS) {
      throw new IllegalArgumentException(
          "The run at %s: expected the generators to start a hold within %d ms, actual %d ms"
              .formatted(run.startAt(), MAX_START_SKEW_MICROS / 1000, skewMicros / 1000));
    }
    ObjectNode hold =
        Reports.createObject()
            .put(
                "completed_per_second",
                shares.stream().mapToLong(Hold::completedCount).sum() / run.holdSeconds())
            .put("refused_append_count", shares.stream().mapToLong(Hold::refusedCount).sum())
            .put(
                "down_node_count",
                shares.stream().mapToInt(Hold::downNodeCount).min().orElseThrow())
            .put("deployed", shares.stream().allMatch(Hold::deployed));
    List<FixedRate> rates = shares.stream().map(Hold::fixedRate).filter(Objects::nonNull).toList();
    if (!rates.isEmpty()) {
      hold.put("rate", Math.round(rates.stream().mapToDouble(FixedRate::eventsPerSecond).sum()))
          .put(
              "sustained",
              rates.stream()
                  .allMatch(it -> RateTrial.isSustained(it.backlogSeconds(), run.holdSeconds())))
          .put(
              "max_backlog_seconds", findLargest(rates, it -> Collections.max(it.backlogSeconds())))
          .put("append_p99_ms", findLargest(rates, FixedRate::appendP99Ms))
          .put("effect_p50_ms", findLargest(rates, FixedRate::effectP50Ms))
          .put("effect_p99_ms", findLargest(rates, FixedRate::effectP99Ms));
    }
    return hold;
  }

  /** The largest percentile of any generator bounds that of all events. Null is infinite. */
  private static @Nullable Double findLargest(
      List<FixedRate> rates, Function<FixedRate, @Nullable Double> getValue) {
    double largestValue = 0;
    for (FixedRate rate : rates) {
      Double value = getValue.apply(rate);
      if (value == null) {
        return null;
      }
      largestValue = Math.max(largestValue, value);
    }
    return largestValue;
  }
}
