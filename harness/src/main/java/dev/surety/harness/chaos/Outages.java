package dev.surety.harness.chaos;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The intervals of a run in which a fault entitles obligations to expire. Thread-safe. */
final class Outages {
  /** The shortest TTL of the Balsa workload. */
  private static final long MARGIN_MS = 5_000;

  private record Interval(long startMs, long endMs) {}

  private final Map<Fault.Track, Long> openStartsMs = new EnumMap<>(Fault.Track.class);
  private final List<Interval> intervals = new ArrayList<>();

  synchronized void startOutage(Fault.Track track, long nowMs) {
    openStartsMs.putIfAbsent(track, nowMs);
  }

  /** Does nothing if the track has no outage. */
  synchronized void endOutage(Fault.Track track, long nowMs) {
    Long startMs = openStartsMs.remove(track);
    if (startMs != null) {
      intervals.add(new Interval(startMs, nowMs));
    }
  }

  synchronized boolean affectsObligation(long recordedAtMs) {
    return Stream.concat(
            intervals.stream(),
            openStartsMs.values().stream().map(startMs -> new Interval(startMs, Long.MAX_VALUE)))
        .anyMatch(
            it ->
                recordedAtMs + MARGIN_MS >= it.startMs() && recordedAtMs - MARGIN_MS <= it.endMs());
  }
}
