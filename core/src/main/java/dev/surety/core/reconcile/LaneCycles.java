package dev.surety.core.reconcile;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.record.EventFilter;
import dev.surety.protocol.Contract;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;

/**
 * Decides how urgent the entry with an obligation's outcome is. A lane's cycle is one such commit
 * and one call. See journal/hot-lane.md.
 */
final class LaneCycles {
  private static final int MAX_COMMIT_BOUND_CYCLE_RATIO = 4;
  private static final int MIN_COMMIT_BOUND_SCORE = 16;
  private static final int MAX_COMMIT_BOUND_SCORE = 64;
  private static final int OTHER_CYCLE_PENALTY = 8;

  private LaneCycles() {}

  /** Whether the commit took a large part of the cycle, unlike with a slow provider. */
  static boolean isCommitBound(long commitNs, long cycleNs) {
    return cycleNs < MAX_COMMIT_BOUND_CYCLE_RATIO * commitNs;
  }

  /** Ends the cycle of an obligation that has a successor. */
  static void recordCycle(Lane lane, boolean isCommitBound) {
    lane.commitBoundScore =
        Math.clamp(
            lane.commitBoundScore + (isCommitBound ? 1L : -OTHER_CYCLE_PENALTY),
            0,
            MAX_COMMIT_BOUND_SCORE);
  }

  /** Each wait for the attempt of {@code next} delays all obligations behind it. */
  static void expediteBacklog(LeaderContext context, Lane lane, OpenObligation next) {
    if (next.hasNextOffset()) {
      context.batcher().expediteQueue();
      if (lane.commitBoundScore >= MIN_COMMIT_BOUND_SCORE) {
        context.batcher().getPacer().reportLaneLag(context.getWallMs() - next.getRecordedAtMs());
      }
    }
  }

  /**
   * Lets the outcome that was just submitted share a later entry, if no obligation or processor
   * waits for it. Only with keys does a crash in that time cost nothing but a repeated request.
   */
  static void deferOutcomeIfUnneeded(
      LeaderContext context,
      Lane lane,
      OpenObligation obligation,
      Contract contract,
      Outcome outcome) {
    if (context.batcher().canDeferLastCommand()
        && outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED
        && contract.hasKeyRetentionMs()
        && !obligation.hasNextOffset()
        && !EventFilter.hasOutcomeProcessor(context.state().getConfiguration())) {
      context.batcher().deferLastCommand(lane.id.stream());
    }
  }
}
