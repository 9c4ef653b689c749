package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a soak, for each window and as ratios of the last quarter to the second. The first
 * quarter is the warm-up.
 */
final class SoakReport {
  /** A duration that starts at an event's scheduled send. {@code measure} takes event indexes. */
  record Timing(String name, Function<IntStream, Latencies> measure) {}

  private record Gauge(String name, Function<ResourceSample, List<Long>> values) {}

  private static final List<Gauge> MEMORY_GAUGES =
      List.of(
          new Gauge("node_rss", ResourceSample::nodeRssMib),
          new Gauge("worker_rss", ResourceSample::workerRssMib),
          new Gauge("node_heap", ResourceSample::nodeHeapMib),
          new Gauge("worker_heap", ResourceSample::workerHeapMib));
  private static final List<Integer> PERCENTS = List.of(50, 99);
  private static final int SECOND_QUARTER = 1;
  private static final int LAST_QUARTER = 3;

  private final int windowCount;
  private final int eventCount;
  private final List<Timing> timings;
  private final List<ResourceSample> samples = new ArrayList<>();

  /** {@code windowCount} must be a multiple of 4. */
  SoakReport(int windowCount, int eventCount, List<Timing> timings) {
    this.windowCount = windowCount;
    this.eventCount = eventCount;
    this.timings = timings;
  }

  /** Adds the sample from the end of the next window. */
  void addSample(ResourceSample sample) {
    samples.add(sample);
  }

  ObjectNode describeWindow(int windowIndex) {
    ObjectNode window = Reports.createObject().put("window", windowIndex + 1);
    ResourceSample sample = samples.get(windowIndex);
    for (Gauge gauge : MEMORY_GAUGES) {
      window.set(gauge.name() + "_mib", Reports.toJson(gauge.values().apply(sample)));
    }
    window.set("node_disk_mib", Reports.toJson(sample.nodeDiskMib()));
    for (Timing timing : timings) {
      Latencies latencies = measurePart(timing, windowIndex, windowCount);
      for (int percent : PERCENTS) {
        window.put(timing.name() + "_p" + percent + "_ms", latencies.getPercentileMs(percent));
      }
    }
    return window;
  }

  /** Call this once every window has its sample. */
  void writeTo(ObjectNode report) {
    for (Gauge gauge : MEMORY_GAUGES) {
      List<List<Long>> rows = samples.stream().map(gauge.values()).toList();
      report.put(gauge.name() + "_ratio", findLargestRatio(rows));
      report.put(
          gauge.name() + "_max_mib",
          rows.stream().flatMap(List::stream).max(Long::compare).orElse(null));
    }
    for (Timing timing : timings) {
      Latencies second = measurePart(timing, SECOND_QUARTER, 4);
      Latencies last = measurePart(timing, LAST_QUARTER, 4);
      for (int percent : PERCENTS) {
        report.put(
            timing.name() + "_p" + percent + "_ratio",
            Reports.computeRatio(last.getPercentileMs(percent), second.getPercentileMs(percent)));
      }
      measurePart(timing, 0, 1).writeTo(report, timing.name());
    }
    double diskGrowthMib = getMeanDiskMib(windowCount - 1) - getMeanDiskMib(windowCount / 4 - 1);
    report.put(
        "node_disk_mib_per_million_events", Math.round(diskGrowthMib * 1e6 / (0.75 * eventCount)));
    report.put("event_count", eventCount);
    report
        .putArray("windows")
        .addAll(IntStream.range(0, windowCount).mapToObj(this::describeWindow).toList());
  }

  private Latencies measurePart(Timing timing, long partIndex, int partCount) {
    int firstIndex = (int) (eventCount * partIndex / partCount);
    int endIndex = (int) (eventCount * (partIndex + 1) / partCount);
    return timing.measure().apply(IntStream.range(firstIndex, endIndex));
  }

  /** Returns the ratio of the process that grew most, or null if a window has no values. */
  private @Nullable Double findLargestRatio(List<List<Long>> rows) {
    if (rows.stream().anyMatch(List::isEmpty)) {
      return null;
    }
    Double largestRatio = null;
    for (int index = 0; index < rows.getFirst().size(); index++) {
      Double ratio =
          Reports.computeRatio(
              sumQuarter(rows, LAST_QUARTER, index), sumQuarter(rows, SECOND_QUARTER, index));
      if (ratio != null && (largestRatio == null || ratio > largestRatio)) {
        largestRatio = ratio;
      }
    }
    return largestRatio;
  }

  private double sumQuarter(List<List<Long>> rows, int quarterIndex, int processIndex) {
    return rows
        .subList(quarterIndex * windowCount / 4, (quarterIndex + 1) * windowCount / 4)
        .stream()
        .mapToDouble(row -> row.get(processIndex).doubleValue())
        .sum();
  }

  private double getMeanDiskMib(int windowIndex) {
    return samples.get(windowIndex).nodeDiskMib().stream()
        .mapToLong(Long::longValue)
        .average()
        .orElseThrow();
  }
}
