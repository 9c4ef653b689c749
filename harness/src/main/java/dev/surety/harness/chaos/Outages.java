package dev.surety.harness.chaos;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The intervals of a run in which a fault entitles obligations to expire. Thread-safe. */
final class Outages {
  /** The shortest TTL of the Balsa workload. */
  private static final long MARGIN_MS = 5_000;

  private record Interval(long startMs, long endMs, Predicate<String> affectsProvider) {}

  private final Map<Fault.Track, Interval> openIntervals = new EnumMap<>(Fault.Track.class);
  private final List<Interval> intervals = new ArrayList<>();

  /** Starts an outage that affects the obligations of every provider. */
  void startOutage(Fault.Track track, long nowMs) {
    startOutage(track, nowMs, _ -> true);
  }

  /** Does nothing if the track has an outage already. */
  synchronized void startOutage(Fault.Track track, long nowMs, Predicate<String> affectsProvider) {
    openIntervals.putIfAbsent(track, new Interval(nowMs, Long.MAX_VALUE, affectsProvider));
  }

  /** Does nothing if the track has no outage. */
  synchronized void endOutage(Fault.Track track, long nowMs) {
    Interval open = openIntervals.remove(track);
    if (open != null) {
      intervals.add(new Interval(open.startMs(), nowMs, open.affectsProvider()));
    }
  }

  synchronized boolean affectsObligation(String provider, long recordedAtMs) {
    return Stream.concat(intervals.stream(), openIntervals.values().stream())
        .filter(it -> it.affectsProvider().test(provider))
        .anyMatch(
            it ->
                recordedAtMs + MARGIN_MS >= it.startMs() && recordedAtMs - MARGIN_MS <= it.endMs());
  }
}
