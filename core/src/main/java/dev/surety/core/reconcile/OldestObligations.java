package dev.surety.core.reconcile;

import dev.surety.protocol.OpenObligation;
import java.util.HashMap;
import java.util.Map;

/** Derives the age of each provider's oldest open obligation from the passes over the index. */
final class OldestObligations {
  private Map<String, Long> lastPassAgesMs = Map.of();
  private Map<String, Long> agesMs = new HashMap<>();

  /** An obligation ages from its not-before time, if that is later than its record. */
  void addObligation(OpenObligation obligation, long nowMs) {
    long dueAtMs = Math.max(obligation.getRecordedAtMs(), obligation.getNotBeforeMs());
    agesMs.merge(obligation.getProvider(), Math.max(0, nowMs - dueAtMs), Math::max);
  }

  void finishPass() {
    lastPassAgesMs = agesMs;
    agesMs = new HashMap<>();
  }

  long getAgeMs(String provider) {
    return Math.max(lastPassAgesMs.getOrDefault(provider, 0L), agesMs.getOrDefault(provider, 0L));
  }
}
