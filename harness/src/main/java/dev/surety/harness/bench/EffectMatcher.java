package dev.surety.harness.bench;

import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.provider.ProviderLogEntry;
import java.util.HashMap;
import java.util.Map;

/** Matches entries of a provider log with the events of load runs, by event id. */
final class EffectMatcher {
  private final Map<String, TrackedRun> runsByName = new HashMap<>();

  TrackedRun trackRun(LoadRun run) {
    return runsByName.computeIfAbsent(run.getName(), _ -> new TrackedRun(run));
  }

  void matchEntry(ProviderLogEntry entry) {
    String eventId = entry.effect().eventId();
    int separatorIndex = eventId.lastIndexOf('-');
    TrackedRun run = runsByName.get(eventId.substring(0, Math.max(0, separatorIndex)));
    if (run != null) {
      run.recordEntry(Integer.parseInt(eventId, separatorIndex + 1, eventId.length(), 10), entry);
    }
  }
}
