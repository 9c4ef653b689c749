package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Requires that all work settles within an hour after the faults. The one exception is a lane whose
 * keyless jobs alone need longer: only an abort near the end of the retention reports a job's end.
 */
final class SettleChecker {
  static final long SETTLE_TIMEOUT_MS = 3_600_000;

  /** Limits the work that an outcome in such a lane causes elsewhere. */
  static final long FOLLOW_UP_TIMEOUT_MS = 60_000;

  record Lane(String stream, String provider, String target) {}

  private record Job(Lane lane, long startMs, long endMs) {}

  private final Map<String, Job> jobsByKey = new LinkedHashMap<>();
  private long lastIdleMs;

  /** A repeat of {@code idempotencyKey} adds no time. */
  void recordKeylessJob(String idempotencyKey, Lane lane, long nowMs, long retentionMs) {
    jobsByKey.putIfAbsent(idempotencyKey, new Job(lane, nowMs, nowMs + retentionMs));
  }

  /**
   * Checks a cluster that has not settled since its faults ended at {@code startMs}.
   *
   * @param hasSettledExcept whether the given lanes have the only remaining work
   */
  void checkProgress(
      long startMs, long nowMs, Predicate<Set<Lane>> hasSettledExcept, Object details) {
    long waitedMs = nowMs - startMs;
    if (waitedMs < SETTLE_TIMEOUT_MS - FOLLOW_UP_TIMEOUT_MS) {
      return;
    }
    Set<Lane> lanes = listDelayedLanes(startMs, nowMs);
    if (hasSettledExcept.test(lanes)) {
      lastIdleMs = nowMs;
    }
    require(
        waitedMs < SETTLE_TIMEOUT_MS
            || (!lanes.isEmpty() && nowMs - lastIdleMs < FOLLOW_UP_TIMEOUT_MS),
        "work never settled in",
        details);
  }

  /** Returns the lanes with a current job, whose jobs' retentions add up to the whole wait. */
  private Set<Lane> listDelayedLanes(long startMs, long nowMs) {
    Map<Lane, Long> delaysMs = new HashMap<>();
    for (Job job : jobsByKey.values()) {
      long delayMs = Math.max(0, job.endMs() - Math.max(startMs, job.startMs()));
      delaysMs.merge(job.lane(), delayMs, Long::sum);
    }
    return jobsByKey.values().stream()
        .filter(job -> nowMs < job.endMs())
        .map(Job::lane)
        .filter(lane -> nowMs - startMs < delaysMs.getOrDefault(lane, 0L))
        .collect(Collectors.toSet());
  }
}
