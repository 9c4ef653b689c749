package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.load.LoadRun;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Exact percentiles of durations, in which an event that never completed is infinite. */
final class Latencies {
  private final long[] sortedMicros;

  /** Both functions take an event's index. An end of {@link LoadRun#NEVER} is infinite. */
  Latencies(IntStream indexes, IntToLongFunction startMicros, IntToLongFunction endMicros) {
    sortedMicros =
        indexes
            .mapToLong(
                index -> {
                  long end = endMicros.applyAsLong(index);
                  return end == LoadRun.NEVER
                      ? LoadRun.NEVER
                      : end - startMicros.applyAsLong(index);
                })
            .toArray();
    Arrays.sort(sortedMicros);
  }

  /** Times each event of the run from its scheduled send. */
  static Latencies measureFromSend(LoadRun run, IntToLongFunction endMicros) {
    return new Latencies(
        IntStream.range(0, run.getSentCount()), run::getScheduledMicros, endMicros);
  }

  /** Times each event of the run from one instant. */
  static Latencies measureFrom(long startMicros, LoadRun run, IntToLongFunction endMicros) {
    return new Latencies(IntStream.range(0, run.getSentCount()), _ -> startMicros, endMicros);
  }

  /** Adds the longest time of the events that were due in each second of the run. */
  static void writeMaxBySecond(LoadRun run, IntToLongFunction endMicros, ArrayNode maximaMs) {
    for (int first = 0; first < run.getSentCount(); ) {
      long secondEndMicros = run.getScheduledMicros(0) + 1_000_000L * (maximaMs.size() + 1);
      int end = Math.min(run.countDue(secondEndMicros - 1), run.getSentCount());
      maximaMs.add(
          new Latencies(IntStream.range(first, end), run::getScheduledMicros, endMicros)
              .getPercentileMs(100));
      first = end;
    }
  }

  static double toMillis(long micros) {
    return Math.round(micros / 10.0) / 100.0;
  }

  /** Returns the nearest-rank percentile, or null if it is infinite or there is no event. */
  @Nullable Double getPercentileMs(double percent) {
    if (sortedMicros.length == 0) {
      return null;
    }
    int rank = (int) Math.ceil(percent * sortedMicros.length / 100);
    long micros = sortedMicros[Math.max(0, rank - 1)];
    return micros == LoadRun.NEVER ? null : toMillis(micros);
  }

  long countWithin(long limitMicros) {
    return Arrays.stream(sortedMicros).filter(micros -> micros <= limitMicros).count();
  }

  /** Adds {@code PREFIX_p50_ms} and the like to the report. */
  void writeTo(ObjectNode report, String prefix) {
    report.put(prefix + "_p50_ms", getPercentileMs(50));
    report.put(prefix + "_p90_ms", getPercentileMs(90));
    report.put(prefix + "_p99_ms", getPercentileMs(99));
    report.put(prefix + "_max_ms", getPercentileMs(100));
    long incompleteCount = sortedMicros.length - countWithin(LoadRun.NEVER - 1);
    if (incompleteCount > 0) {
      report.put(prefix + "_incomplete_count", incompleteCount);
    }
  }
}
