package dev.surety.core.admission;

import dev.surety.core.leader.LeaderContext;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.ProviderDefinition;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Measures the time from an event to the first attempt of its obligation, where fewer appends would
 * shorten it. A wait for a provider's declared limit or for an upload does not count. Work that
 * does not finish, as during a deploy, a pause or an outage, gives no sample, and its backlog is
 * tolerated afterwards. See journal/overload.md.
 */
final class ProcessingLag {
  /** An attempt is late if it starts this long, and this many log rounds, after its event. */
  private static final long MIN_LATE_MS = 250;

  private static final int LATE_ROUND_COUNT = 4;

  /**
   * A lag counts if this many streams have it, and one for every {@link #APPENDS_PER_LATE_STREAM}
   * appends. The backlog of a few streams, or of a slow provider or processor, is too thin for
   * that.
   */
  private static final int MIN_LATE_STREAM_COUNT = 16;

  private static final int APPENDS_PER_LATE_STREAM = 12;

  /** Lags are counted in fractions of {@code lateMs}, up to the one of the smallest window. */
  private static final int BUCKETS_PER_LATE_TIME = 4;

  private static final int MAX_BUCKET_INDEX = 8 * BUCKETS_PER_LATE_TIME;

  private static final int MAX_LATENESS = MAX_BUCKET_INDEX / BUCKETS_PER_LATE_TIME;

  /** A lag has ended after this many intervals without one. */
  private static final int LOW_LAG_INTERVAL_COUNT = 8;

  /** The backlog of an outage may grow by this factor while a provider or a worker warms up. */
  private static final int BACKLOG_GROWTH_FACTOR = 2;

  /** A deploy is catching up while one of this many outcomes is for an event before its end. */
  private static final int OUTCOMES_PER_DEPLOY_OUTCOME = 4;

  /** It has caught up after this long without such an interval. A slow log has empty ones. */
  private static final long CATCH_UP_GAP_NS = TimeUnit.SECONDS.toNanos(5);

  /** Obligations follow their appends, so one interval's ratio of them is far off. */
  private static final double FAN_OUT_DECAY = 0.875;

  /** The events until this long after a worker has connected or left belong to the deploy. */
  private static final long DEPLOY_MS = 10_000;

  /**
   * A lag that has lasted this long is overload, which a later change of workers does not excuse.
   */
  private static final long OVERLOAD_NS = TimeUnit.SECONDS.toNanos(20);

  /**
   * @param lateness the longest lag that counts, in multiples of the time that is late, from 1 to 8
   * @param fanOut the obligations that were recorded for each append, and at least 1
   * @param outcomeCount those of the interval
   */
  record Measurement(double lateness, double fanOut, long outcomeCount) {}

  private final LeaderContext context;
  private long lateMs = MIN_LATE_MS;
  private long workerChangeMs;
  private long deployEndMs;

  // The latest period in which attempts were late, with no gap of CATCH_UP_GAP_NS.
  private long latePeriodStartNs;
  private long latePeriodEndNs = Long.MIN_VALUE;

  /** A deploy lasts until then, because its events were still getting their outcomes. */
  private long catchUpEndNs = Long.MIN_VALUE;

  private int lowLagIntervalCount = LOW_LAG_INTERVAL_COUNT;

  /** The open obligations that an outage or a deploy explains. Up to these, no lag counts. */
  private long toleratedOpenCount;

  private double recentAppendCount;
  private double recentObligationCount;

  // These describe the current interval.
  private final Set<String> lateStreams = new HashSet<>();
  private final int[] streamCountsByLag = new int[MAX_BUCKET_INDEX + 1];
  private long appendCount;
  private long outcomeCount;
  private long deployOutcomeCount;
  private long lateDeployOutcomeCount;
  private long initialOpenCount;
  private long minCommitNs = Long.MAX_VALUE;

  ProcessingLag(LeaderContext context) {
    this.context = context;
  }

  void recordWorkerChange(long timeMs) {
    workerChangeMs = timeMs;
    long nowNs = context.getMonotonicNs();
    if (nowNs >= latePeriodEndNs || nowNs - latePeriodStartNs < OVERLOAD_NS) {
      deployEndMs = timeMs + DEPLOY_MS;
    }
  }

  /** Whether a deploy was under way at any time in the last {@code durationNs}. */
  boolean hasDeployedWithin(long durationNs) {
    long elapsedMs = context.getWallMs() - workerChangeMs;
    return (elapsedMs >= 0 // The clock can step back.
            && elapsedMs < DEPLOY_MS + TimeUnit.NANOSECONDS.toMillis(durationNs))
        || context.getMonotonicNs() - durationNs < catchUpEndNs;
  }

  /** The shortest commit measures a round of the log. Longer ones include stalls and queues. */
  void recordAppend(long commitNs) {
    appendCount++;
    minCommitNs = Math.min(minCommitNs, commitNs);
  }

  void recordOutcome(String stream, OpenObligation obligation) {
    outcomeCount++;
    long dueAtMs = Math.max(obligation.getSourceTimeMs(), obligation.getNotBeforeMs());
    boolean isDeployOutcome = dueAtMs < deployEndMs;
    if (isDeployOutcome) {
      deployOutcomeCount++;
    }
    if (appendCount == 0
        || obligation.getHistory().getAttemptCount() != 1
        || obligation.getHistory().getAttemptsCount() != 1) {
      return;
    }
    long lagMs =
        obligation.getHistory().getAttempts(0).getStartedAtMs()
            - dueAtMs
            - context.barrier().getUsualWaitMs();
    if (lagMs <= lateMs
        || hasDeclaredLimit(context.state().getCurrentProvider(obligation.getProvider()))) {
      return;
    }
    if (isDeployOutcome) {
      lateDeployOutcomeCount++;
    } else if (lateStreams.size() < appendCount + MIN_LATE_STREAM_COUNT
        && lateStreams.add(stream)) {
      streamCountsByLag[(int) Math.min(BUCKETS_PER_LATE_TIME * lagMs / lateMs, MAX_BUCKET_INDEX)]++;
    }
  }

  Measurement finishInterval() {
    long openCount =
        context.state().getProviderCounts().values().stream()
            .mapToLong(ProviderCounts::getOpenCount)
            .sum();
    double lateness = computeLateness();
    updateTolerance(lateness, openCount);
    if (lateness > 1 || 2 * lateDeployOutcomeCount > outcomeCount) {
      extendLatePeriod();
    }
    recentAppendCount = FAN_OUT_DECAY * recentAppendCount + appendCount;
    recentObligationCount =
        FAN_OUT_DECAY * recentObligationCount + (outcomeCount + openCount - initialOpenCount);
    var measurement =
        new Measurement(
            openCount < toleratedOpenCount ? 1 : lateness,
            Math.max(1, recentObligationCount / Math.max(1, recentAppendCount)),
            outcomeCount);
    if (appendCount > 0) {
      lateMs = Math.max(MIN_LATE_MS, LATE_ROUND_COUNT * TimeUnit.NANOSECONDS.toMillis(minCommitNs));
    }
    lateStreams.clear();
    Arrays.fill(streamCountsByLag, 0);
    appendCount = 0;
    outcomeCount = 0;
    deployOutcomeCount = 0;
    lateDeployOutcomeCount = 0;
    initialOpenCount = openCount;
    minCommitNs = Long.MAX_VALUE;
    return measurement;
  }

  private void extendLatePeriod() {
    long nowNs = context.getMonotonicNs();
    if (nowNs >= latePeriodEndNs) {
      latePeriodStartNs = nowNs;
    }
    latePeriodEndNs = nowNs + CATCH_UP_GAP_NS;
  }

  /** Overload adds at most a second of lag a second. A lag that appears at once is an outage's. */
  private void updateTolerance(double lateness, long openCount) {
    boolean hadLowLag = lowLagIntervalCount >= LOW_LAG_INTERVAL_COUNT;
    boolean isCatchingUp = OUTCOMES_PER_DEPLOY_OUTCOME * deployOutcomeCount > outcomeCount;
    if (isCatchingUp) {
      catchUpEndNs = context.getMonotonicNs() + CATCH_UP_GAP_NS;
    }
    if (isCatchingUp || (hadLowLag && lateness == MAX_LATENESS)) {
      toleratedOpenCount = BACKLOG_GROWTH_FACTOR * openCount;
    } else if (hadLowLag && context.getMonotonicNs() >= catchUpEndNs) {
      toleratedOpenCount = 0;
    }
    lowLagIntervalCount =
        lateness > 1 || isCatchingUp
            ? 0
            : Math.min(lowLagIntervalCount + 1, LOW_LAG_INTERVAL_COUNT);
  }

  private double computeLateness() {
    long streamCount = 0;
    for (int index = MAX_BUCKET_INDEX; index > BUCKETS_PER_LATE_TIME; index--) {
      streamCount += streamCountsByLag[index];
      if (streamCount >= MIN_LATE_STREAM_COUNT
          && streamCount * APPENDS_PER_LATE_STREAM > appendCount) {
        return (double) index / BUCKETS_PER_LATE_TIME;
      }
    }
    return 1;
  }

  private static boolean hasDeclaredLimit(ProviderDefinition provider) {
    return isLimit(provider.getLimit())
        || isLimit(provider.getAccountLimit())
        || isLimit(provider.getTargetLimit());
  }

  private static boolean isLimit(CallLimit limit) {
    return limit.hasRate() || limit.getConcurrency() > 0;
  }
}
