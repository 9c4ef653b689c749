package dev.surety.harness.bench;

import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.provider.MockProviders;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Follows the providers' log, and matches its entries with the events of load runs. */
public final class EffectTracker {
  private final MockProviders providers;
  private final EffectMatcher matcher = new EffectMatcher();
  private final List<Consumer<ProviderLogEntry>> listeners = new ArrayList<>();
  private long position;

  /** When a provider saw each event's effect. A time is {@link LoadRun#NEVER} until then. */
  public static final class TrackedRun {
    private final LoadRun run;
    private final long[] requestMicros;
    private final long[] decisionMicros;
    private final Map<Integer, Set<String>> decidedKeysByIndex = new HashMap<>();
    private int effectsPerEvent = 1;
    private int decisionCount;
    private int firstPendingIndex;

    TrackedRun(LoadRun run) {
      this.run = run;
      requestMicros = new long[run.getEventCount()];
      Arrays.fill(requestMicros, LoadRun.NEVER);
      decisionMicros = requestMicros.clone();
    }

    public LoadRun getRun() {
      return run;
    }

    /**
     * Gives an event the time of the last of its effects. Call it before the next {@link
     * EffectTracker#readLog}.
     */
    void setEffectsPerEvent(int count) {
      effectsPerEvent = count;
    }

    /** Returns when the first request for the event's effect arrived. */
    long getRequestMicros(int index) {
      return requestMicros[index];
    }

    /** Returns when the provider applied or declined the event's effect. */
    long getEffectMicros(int index) {
      return decisionMicros[index];
    }

    /** Returns the number of events whose effect was applied or declined. */
    public int getEffectCount() {
      return decisionCount;
    }

    /**
     * Returns how long the oldest due event without an effect has waited, or 0 if there is none.
     */
    long getOldestPendingMicros(long nowMicros) {
      int dueCount = run.countDue(nowMicros);
      while (firstPendingIndex < dueCount && decisionMicros[firstPendingIndex] != LoadRun.NEVER) {
        firstPendingIndex++;
      }
      return firstPendingIndex < dueCount
          ? nowMicros - run.getScheduledMicros(firstPendingIndex)
          : 0;
    }

    void recordEntry(int index, ProviderLogEntry entry) {
      if (entry.call() == Call.SEND) {
        requestMicros[index] = Math.min(requestMicros[index], entry.timeMicros());
      }
      if ((entry.isEffect() || entry.result() == Result.DECLINED)
          && decisionMicros[index] == LoadRun.NEVER
          && (effectsPerEvent == 1 || addDecidedKey(index, entry) == effectsPerEvent)) {
        decisionMicros[index] = entry.timeMicros();
        decisionCount++;
      }
    }

    /** Returns how many effects of the event have a decision. */
    private int addDecidedKey(int index, ProviderLogEntry entry) {
      Set<String> keys = decidedKeysByIndex.computeIfAbsent(index, _ -> new HashSet<>());
      keys.add(entry.effect().key());
      return keys.size();
    }
  }

  EffectTracker(MockProviders providers) {
    this.providers = providers;
  }

  /** Call this between the start of the run and the next {@link #readLog}. */
  TrackedRun trackRun(LoadRun run) {
    return matcher.trackRun(run);
  }

  /** Passes each entry that is read from now on to the listener. */
  public void addListener(Consumer<ProviderLogEntry> listener) {
    listeners.add(listener);
  }

  /** Reads the log to its current end. */
  public void readLog() {
    try {
      position = providers.readLog(position, this::handleEntry);
    } catch (IOException e) {
      throw new ClusterException("Cannot read the log of the mock providers: " + e, e);
    }
  }

  private void handleEntry(ProviderLogEntry entry) {
    listeners.forEach(listener -> listener.accept(entry));
    matcher.matchEntry(entry);
  }
}
