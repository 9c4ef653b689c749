package dev.surety.harness.check;

import dev.surety.harness.provider.Stall;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Bounds the time at which a request was written, from its time in the providers' log. */
final class WriteTimes {
  /** Covers two delays that are too short to be recorded as a stall: an accept and a read. */
  private static final long RESOLUTION_MICROS = 20_000;

  /** Disjoint stalls. */
  private final NavigableMap<Long, Long> startMicrosByEnd = new TreeMap<>();

  WriteTimes(List<Stall> stalls) {
    for (Stall stall :
        stalls.stream().sorted(Comparator.comparingLong(Stall::startMicros)).toList()) {
      if (startMicrosByEnd.isEmpty() || startMicrosByEnd.lastKey() < stall.startMicros()) {
        startMicrosByEnd.put(stall.endMicros(), stall.startMicros());
      } else {
        Map.Entry<Long, Long> last = startMicrosByEnd.pollLastEntry();
        startMicrosByEnd.put(Math.max(last.getKey(), stall.endMicros()), last.getValue());
      }
    }
  }

  /** The result never decreases as {@code loggedMicros} grows. */
  long getEarliestMicros(long loggedMicros) {
    long earliestMicros = loggedMicros - RESOLUTION_MICROS;
    Map.Entry<Long, Long> stall = startMicrosByEnd.ceilingEntry(earliestMicros);
    return stall == null ? earliestMicros : Math.min(earliestMicros, stall.getValue());
  }

  long getStalledMicros() {
    return startMicrosByEnd.entrySet().stream().mapToLong(it -> it.getKey() - it.getValue()).sum();
  }
}
