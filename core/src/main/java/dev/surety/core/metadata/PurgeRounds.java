package dev.surety.core.metadata;

import dev.surety.protocol.ArchivePurge;
import dev.surety.protocol.ArchivePurges;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.GroupProgress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Removes erased data from the archive. Once a partition's files are rewritten, a round has every
 * group upload a base, because groups share log objects. The retention then deletes all that is
 * older. Pure functions.
 */
public final class PurgeRounds {
  private static final long MAX_DELETION_INTERVAL_MS = 600_000;

  /**
   * A rewritten partition is uploaded whole, so a retention period has at most this many rounds.
   */
  private static final int MAX_ROUND_COUNT = 28;

  private static final long MAX_ROUND_INTERVAL_MS = 6 * 3_600_000;

  /** For a rewrite and its bases, and again for a deletion. */
  private static final long MIN_STEP_MS = 30_000;

  private static final long MAX_STEP_MS = 3_600_000;

  private PurgeRounds() {}

  public static long getDeletionIntervalMs(ArchiveSettings settings) {
    return Math.min(settings.getRetentionMs(), MAX_DELETION_INTERVAL_MS);
  }

  public static ArchivePurge getLastRound(ArchiveSettings settings) {
    ArchivePurges rounds = settings.getPurges();
    return rounds.getPendingCount() == 0 ? rounds.getFinished() : rounds.getPendingList().getLast();
  }

  /** Returns the generation at which the files of the group's next base must be rewritten. */
  public static long getRequiredGeneration(ArchiveSettings settings, int group) {
    long generation = settings.getPurges().getFinished().getGenerationsOrDefault(group, 0);
    for (ArchivePurge round : settings.getPurges().getPendingList()) {
      generation = round.getGenerationsOrDefault(group, generation);
    }
    return generation;
  }

  /**
   * Returns the next value of {@code AdvanceArchive.purge}, or null if none is due.
   *
   * @param groups has every group
   */
  public static @Nullable ArchivePurge planStep(
      ArchiveSettings settings, Map<Integer, GroupProgress> groups, long nowMs) {
    ArchivePurge last = getLastRound(settings);
    if (awaitsBases(last)) {
      return groups.values().stream().allMatch(group -> group.getPurgeNumber() >= last.getNumber())
          ? last.toBuilder().setBasedAtMs(nowMs).build()
          : null;
    }
    ArchivePurge.Builder next =
        ArchivePurge.newBuilder().setNumber(last.getNumber() + 1).setStartedAtMs(nowMs);
    groups.forEach(
        (group, progress) -> {
          long generation = progress.getRewrittenGeneration();
          if (generation > 0 && generation > getRequiredGeneration(settings, group)) {
            next.putGenerations(group, generation);
          }
        });
    return next.getGenerationsCount() > 0 && nowMs >= getNextStartMs(settings)
        ? next.build()
        : null;
  }

  /** Whether the archive has nothing that was erased up to {@code generation}, which may be 0. */
  public static boolean isRemoved(ArchiveSettings settings, int partition, long generation) {
    return includesGeneration(settings.getPurges().getFinished(), partition, generation);
  }

  /** Returns the time by which {@link #isRemoved} holds, unless a node or the archive is down. */
  public static long getExpiryMs(
      ArchiveSettings settings, int partition, long generation, long nowMs) {
    long stepMs = Math.clamp(getRoundIntervalMs(settings), MIN_STEP_MS, MAX_STEP_MS);
    long basedAtMs =
        settings.getPurges().getPendingList().stream()
            .filter(round -> includesGeneration(round, partition, generation))
            .findFirst()
            .map(round -> awaitsBases(round) ? nowMs + stepMs : round.getBasedAtMs())
            .orElse(Math.max(nowMs, getNextStartMs(settings)) + stepMs);
    return basedAtMs + settings.getRetentionMs() + getDeletionIntervalMs(settings) + stepMs;
  }

  static void applyStep(ArchiveSettings.Builder settings, ArchivePurge step) {
    ArchivePurge last = getLastRound(settings.build());
    ArchivePurges.Builder rounds = settings.getPurgesBuilder();
    if (step.getNumber() == last.getNumber() + 1 && !awaitsBases(last)) {
      rounds.addPending(step);
    } else if (step.getNumber() == last.getNumber() && awaitsBases(last)) {
      rounds.getPendingBuilder(rounds.getPendingCount() - 1).setBasedAtMs(step.getBasedAtMs());
    }
  }

  static void finishRounds(ArchiveSettings.Builder settings, long lastNumber) {
    ArchivePurges.Builder rounds = settings.getPurgesBuilder();
    while (rounds.getPendingCount() > 0
        && rounds.getPending(0).getNumber() <= lastNumber
        && !awaitsBases(rounds.getPending(0))) {
      rounds.mergeFinished(rounds.getPending(0)).removePending(0);
    }
  }

  private static boolean awaitsBases(ArchivePurge round) {
    return round.getNumber() > 0 && round.getBasedAtMs() == 0;
  }

  private static boolean includesGeneration(ArchivePurge round, int partition, long generation) {
    return generation > 0 && round.getGenerationsOrDefault(partition, 0) >= generation;
  }

  private static long getNextStartMs(ArchiveSettings settings) {
    return getLastRound(settings).getStartedAtMs() + getRoundIntervalMs(settings);
  }

  private static long getRoundIntervalMs(ArchiveSettings settings) {
    return Math.min(settings.getRetentionMs() / MAX_ROUND_COUNT, MAX_ROUND_INTERVAL_MS);
  }
}
