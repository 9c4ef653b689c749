package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.PendingReplies;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.Command;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordProgress;
import java.util.List;

/**
 * Times doubts on the monotonic clock, and commits the elapsed time so that the next leader
 * continues from it. A step of the wall clock can end doubt_timeout while the provider is still
 * working, so a doubt also has to be watched for a while before it becomes outcome_unknown.
 */
final class DoubtWatch {
  /** Bounds the writes that one doubt costs. */
  private static final long MAX_DOUBT_WATCH_MS = 600_000;

  private static final long MIN_COMMIT_INTERVAL_MS = 100;
  private static final long MAX_COMMIT_INTERVAL_MS = 30_000;

  private final LeaderContext context;
  private final LapseClock lapseClock;
  private final long termStartNs;

  DoubtWatch(LeaderContext context, LapseClock lapseClock) {
    this.context = context;
    this.lapseClock = lapseClock;
    termStartNs = context.getMonotonicNs();
  }

  /** Returns when the doubt will have been watched for long enough. */
  long watchDoubt(
      Lane lane, HeadProgress progress, OpenObligation obligation, ProviderDefinition provider) {
    if (!progress.timeCommitScheduled) {
      scheduleCommit(lane, progress);
    }
    return progress.getDoubtWatchStartNs(
            obligation, getWatchStartMs(obligation), context.getMonotonicNs())
        + MILLISECONDS.toNanos(getRequiredWatchMs(obligation, provider));
  }

  /** A term loses at most its last third, and a stable leader writes nothing for a short doubt. */
  static long getNextCommitNs(long termStartNs, long nowNs) {
    long termAgeMs = NANOSECONDS.toMillis(nowNs - termStartNs);
    return nowNs
        + MILLISECONDS.toNanos(
            Math.clamp(termAgeMs / 2, MIN_COMMIT_INTERVAL_MS, MAX_COMMIT_INTERVAL_MS));
  }

  private void scheduleCommit(Lane lane, HeadProgress progress) {
    long nowNs = context.getMonotonicNs();
    progress.timeCommitScheduled = true;
    context.scheduleAfter(
        NANOSECONDS.toMillis(getNextCommitNs(termStartNs, nowNs) - nowNs),
        () -> commitElapsedTime(lane, progress));
  }

  private void commitElapsedTime(Lane lane, HeadProgress progress) {
    progress.timeCommitScheduled = false;
    OpenObligation obligation =
        context.state().findOpenObligation(new StreamKeys(lane.id.stream()), progress.offset);
    if (obligation == null || !EffectRules.isInDoubt(obligation)) {
      return;
    }
    ProviderDefinition provider = context.state().getProvider(obligation);
    List<Attempt> attempts =
        lapseClock.listUncommittedTimes(progress, obligation, provider.getContract());
    if (attempts.isEmpty()
        && obligation.getDoubtWatchedMs() >= getRequiredWatchMs(obligation, provider)) {
      return;
    }
    if (!context.batcher().hasFullBatch()) {
      long nowNs = context.getMonotonicNs();
      long watchStartMs = getWatchStartMs(obligation);
      RecordProgress.Builder command =
          RecordProgress.newBuilder()
              .setOffset(progress.offset)
              .addAllAttempts(attempts)
              .setDoubtStartedAtMs(watchStartMs)
              .setDoubtWatchedMs(
                  NANOSECONDS.toMillis(
                      nowNs - progress.getDoubtWatchStartNs(obligation, watchStartMs, nowNs)));
      context
          .batcher()
          .submit(
              Command.newBuilder().setStream(lane.id.stream()).setRecordProgress(command),
              result -> {});
    }
    if (!lane.isRemoved) {
      scheduleCommit(lane, progress);
    }
  }

  private long getWatchStartMs(OpenObligation obligation) {
    return PendingReplies.getWatchStartMs(obligation, context.state()::hasCommitted);
  }

  private static long getRequiredWatchMs(OpenObligation obligation, ProviderDefinition provider) {
    return Contracts.offersEvidence(provider.getContract())
            || PendingReplies.hasPendingReply(obligation)
        ? Math.min(provider.getDoubtTimeoutMs(), MAX_DOUBT_WATCH_MS)
        : 0;
  }
}
