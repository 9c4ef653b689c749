package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.core.effect.EvidenceRetention;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.TimeRange;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Command;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordProgress;

/**
 * Measures how long ago a lane's head can have taken effect, to decide whether the provider still
 * remembers that. Each reply that rules out an effect until some time restarts the measurement.
 */
final class RetentionClock {
  /** The margin for clock rates, as a fraction of the retention. */
  private static final int MONOTONIC_MARGIN_DIVISOR = 32;

  /** Lookups and commits of their result each happen this often within one retention. */
  static final int RENEWAL_COUNT = 4;

  /**
   * One time on both clocks.
   *
   * @param exact false if the time of {@code wallMs} precedes {@code monotonicNs} by an unknown
   *     duration
   */
  record Reading(long wallMs, long monotonicNs, boolean exact) {
    static Reading readClocks(LeaderContext context) {
      return new Reading(context.getWallMs(), context.getMonotonicNs(), true);
    }

    Reading rewindTo(long earlierNs) {
      return new Reading(wallMs - NANOSECONDS.toMillis(monotonicNs - earlierNs), earlierNs, exact);
    }
  }

  private long committedMs = Long.MIN_VALUE;
  private Reading noEffectBefore = new Reading(Long.MIN_VALUE, 0, false);

  /** Adopts the committed time of an obligation that may have an effect, if that is later. */
  void observeObligation(OpenObligation obligation, long nowNs) {
    long timeMs = EvidenceRetention.getNoEffectBeforeMs(obligation);
    if (timeMs != committedMs && timeMs > noEffectBefore.wallMs()) {
      noEffectBefore = new Reading(timeMs, nowNs, false);
    }
    committedMs = timeMs;
  }

  /** This leader proposed the only open attempt of {@code obligation} at {@code proposalNs}. */
  void recordFirstAttempt(OpenObligation obligation, long proposalNs) {
    committedMs = EvidenceRetention.getNoEffectBeforeMs(obligation);
    noEffectBefore = new Reading(committedMs, proposalNs, true);
  }

  /** A call that began at {@code start} found no effect, apart from those that lag behind. */
  void recordNoEffect(Reading start, ProviderDefinition provider) {
    long lagMs = provider.getContract().getLookupLagMs();
    long timeNs = start.monotonicNs() - MILLISECONDS.toNanos(lagMs);
    if (start.wallMs() - lagMs > noEffectBefore.wallMs() || timeNs > noEffectBefore.monotonicNs()) {
      noEffectBefore = new Reading(start.wallMs() - lagMs, timeNs, true);
    }
  }

  /** Lets the next leader continue from {@link #recordNoEffect}. A short doubt costs no write. */
  void commitNoEffect(
      LeaderContext context,
      String stream,
      long offset,
      OpenObligation obligation,
      ProviderDefinition provider) {
    long intervalMs =
        EvidenceRetention.getRetentionMs(provider, CallKind.CALL_KIND_LOOKUP) / RENEWAL_COUNT;
    if (noEffectBefore.wallMs() - committedMs >= intervalMs) {
      RecordProgress.Builder command =
          RecordProgress.newBuilder()
              .setOffset(offset)
              .setDoubtStartedAtMs(obligation.getDoubtStartedAtMs())
              .setNoEffectBeforeMs(noEffectBefore.wallMs());
      context
          .batcher()
          .submit(Command.newBuilder().setStream(stream).setRecordProgress(command), result -> {});
    }
  }

  /** Whether a reply to a call of {@code kind} that arrives now would report any effect. */
  boolean isEffectRetained(LeaderContext context, ProviderDefinition provider, CallKind kind) {
    return isWithinRetention(context, provider, kind, getMaxWallAgeMs(context), 0);
  }

  /** Whether less than an eighth of the retention is left for a call of {@code kind}. */
  boolean isRetentionEnding(LeaderContext context, ProviderDefinition provider, CallKind kind) {
    long delayMs = EvidenceRetention.getRetentionMs(provider, kind) / 8;
    return !isWithinRetention(context, provider, kind, getMaxWallAgeMs(context), delayMs);
  }

  private long getMaxWallAgeMs(LeaderContext context) {
    TimeRange now = context.getTimeRange();
    // Without the monotonic age, a wall clock that is far behind is as suspect as one far ahead.
    return noEffectBefore.exact()
        ? now.latestMs() - noEffectBefore.wallMs()
        : now.getMaxDistanceMs(noEffectBefore.wallMs());
  }

  /** Whether the retention for a call of {@code kind} has ended even by the earliest wall time. */
  boolean hasRetentionEnded(LeaderContext context, ProviderDefinition provider, CallKind kind) {
    long minWallAgeMs = context.getWallMs() - noEffectBefore.wallMs();
    return !isWithinRetention(context, provider, kind, minWallAgeMs, 0);
  }

  /** The wall clock can step back, and the monotonic clock stops in a suspended machine. */
  private boolean isWithinRetention(
      LeaderContext context,
      ProviderDefinition provider,
      CallKind kind,
      long wallAgeMs,
      long delayMs) {
    long retentionMs = EvidenceRetention.getRetentionMs(provider, kind);
    long marginMs =
        noEffectBefore.exact()
            ? retentionMs / MONOTONIC_MARGIN_DIVISOR
            : EvidenceRetention.getClockMarginMs(provider, kind);
    long monotonicAgeMs =
        NANOSECONDS.toMillis(context.getMonotonicNs() - noEffectBefore.monotonicNs());
    return Math.max(wallAgeMs, monotonicAgeMs) + delayMs < retentionMs - marginMs;
  }
}
