package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.Step;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.Contract;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ReviewObligation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Feeds the effect rules with the leader's clocks, and delays their step by backoff. */
final class StepPlanner {
  private static final long FIRST_IDLE_LOOK_MS = 100;
  private static final long MAX_IDLE_LOOK_MS = 30_000;

  /** Short enough that frequent changes of leader cannot postpone outcome_unknown for ever. */
  private static final long MAX_DOUBT_WATCH_MS = 600_000;

  /** A lapse time that is derived from the wall clock varies with its resolution. */
  private static final long WALL_CLOCK_TOLERANCE_NS = MILLISECONDS.toNanos(2);

  /**
   * @param nextLookNs if the step is WAIT, until when
   * @param review a command that has to be committed before any call, or null
   */
  record Decision(
      Step step,
      long nextLookNs,
      List<Integer> lapsedAttemptNumbers,
      @Nullable ReviewObligation review) {}

  private final LeaderContext context;
  private final PartitionState state;
  private final LapseClock lapseClock;

  StepPlanner(LeaderContext context) {
    this.context = context;
    state = context.state();
    lapseClock = new LapseClock(context.ports().clock(), context.ports().peers());
  }

  Decision decideStep(Lane lane, long offset, OpenObligation obligation) {
    ProviderDefinition provider = state.getProvider(obligation);
    Contract contract = provider.getContract();
    long nowMs = context.getWallMs();
    long nowNs = context.getMonotonicNs();
    // A head that was never tried, which is nearly all of a backlog, needs no progress record.
    HeadProgress progress =
        obligation.hasHistory() || lane.progress != null ? lane.getProgress(offset) : null;
    LapseClock.Reading lapses =
        progress != null && EffectRules.mayHaveEffect(obligation)
            ? lapseClock.readLapses(progress, obligation, provider)
            : LapseClock.Reading.NONE;
    List<Integer> lapsed = lapses.lapsedAttemptNumbers();
    boolean windowOver = progress != null && progress.isKeyWindowOver(obligation, contract, nowNs);
    OpenObligation current = EffectRules.advanceTime(obligation, contract, nowMs, windowOver);
    List<Integer> lapsedForGivingUp =
        progress != null && hasWatchedDoubt(progress, obligation, provider, nowNs)
            ? lapsed
            : List.of();
    Step step =
        EffectRules.decideStep(
            current, provider, nowMs, lapsedForGivingUp, progress != null && progress.lookedUp);
    if (step == Step.SETTLE_WITHDRAWN || step == Step.GIVE_UP || !current.equals(obligation)) {
      ReviewObligation.Builder review =
          ReviewObligation.newBuilder()
              .setOffset(offset)
              .setCloseKeyWindow(windowOver)
              .addAllLapsedAttemptNumbers(lapsedForGivingUp);
      return new Decision(step, nowNs, lapsed, review.build());
    }
    long dueNs = Long.MIN_VALUE;
    if (step == Step.WAIT) {
      long delayMs = getIdleDelayMs(lane.getProgress(offset), obligation, nowMs);
      dueNs = nowNs + MILLISECONDS.toNanos(delayMs);
    } else if (progress != null) {
      dueNs = progress.getNextCallNs(step, obligation, provider);
      long toleranceNs = contract.getEnforcesDeadline() ? WALL_CLOCK_TOLERANCE_NS : 0;
      if (step == Step.LOOKUP
          && !obligation.getAccepted()
          && Contracts.canProveAbsenceByLookup(contract)
          && progress.lastLookupStartNs < lapses.lastLapseNs() - toleranceNs) {
        dueNs = Math.min(dueNs, lapses.lastLapseNs()); // The first lookup that can prove absence.
      }
      dueNs = Math.max(dueNs, progress.retryAfterEndNs);
    }
    return new Decision(
        dueNs > nowNs ? Step.WAIT : step, Math.min(dueNs, lapses.nextLookNs()), lapsed, null);
  }

  /**
   * A step of the wall clock can end doubt_timeout at once, while the provider is still working. So
   * the leader also has to have watched the doubt for a while on its monotonic clock.
   */
  private static boolean hasWatchedDoubt(
      HeadProgress progress, OpenObligation obligation, ProviderDefinition provider, long nowNs) {
    long watchMs = Math.min(provider.getDoubtTimeoutMs(), MAX_DOUBT_WATCH_MS);
    return !Contracts.offersEvidence(provider.getContract())
        || progress.getDoubtWatchNs(obligation, nowNs) >= MILLISECONDS.toNanos(watchMs);
  }

  /** Nothing can be called, so only the passing of time can change the step. */
  private static long getIdleDelayMs(HeadProgress progress, OpenObligation obligation, long nowMs) {
    long delayMs =
        obligation.getNotBeforeMs() > nowMs
            ? obligation.getNotBeforeMs() - nowMs
            : FIRST_IDLE_LOOK_MS << Math.min(progress.idleLookCount++, 16);
    return Math.min(delayMs, MAX_IDLE_LOOK_MS);
  }
}
