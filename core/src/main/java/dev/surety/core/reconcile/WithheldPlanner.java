package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.effect.Step;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.TimeRange;
import dev.surety.core.reconcile.StepPlanner.Decision;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ReviewObligation;
import dev.surety.protocol.Rule;
import java.util.List;

/** Delays the step of {@link RestorePolicy} for a lane's withheld head by backoff. */
final class WithheldPlanner {
  /** Bounds how late a step of the wall clock or a new feature version is noticed. */
  private static final long MAX_WAIT_MS = 10_000;

  private WithheldPlanner() {}

  static Decision decideStep(
      LeaderContext context, Lane lane, long offset, OpenObligation obligation) {
    lane.setConditions(/* inDoubt= */ true, false, false, false);
    ProviderDefinition provider = context.state().getProvider(obligation);
    TimeRange now = context.getTimeRange();
    long nowNs = context.getMonotonicNs();
    // Entries of an earlier feature version would apply the evidence by rules that allow a send.
    Step step =
        context.state().hasCommitted(Rule.WITHHELD_WORK)
            ? RestorePolicy.decideStep(obligation, provider, now)
            : Step.WAIT;
    if (step == Step.GIVE_UP) {
      var review = ReviewObligation.newBuilder().setOffset(offset).setMayGiveUp(true);
      return new Decision(step, nowNs, List.of(), false, review.build());
    }
    long dueNs;
    if (step == Step.WAIT) {
      long delayMs = RestorePolicy.getRemainingDelayMs(obligation, provider, now);
      dueNs =
          nowNs + MILLISECONDS.toNanos(delayMs > 0 ? Math.min(delayMs, MAX_WAIT_MS) : MAX_WAIT_MS);
    } else {
      HeadProgress progress = lane.getProgress(offset);
      dueNs =
          Math.max(
              progress.getNextCallNs(step, obligation, provider, false, now.earliestMs()),
              progress.getHoldEndNs());
    }
    return new Decision(dueNs > nowNs ? Step.WAIT : step, dueNs, List.of(), false, null);
  }
}
