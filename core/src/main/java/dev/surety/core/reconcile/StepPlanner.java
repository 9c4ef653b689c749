package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.Observation;
import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.effect.StateDenials;
import dev.surety.core.effect.Step;
import dev.surety.core.effect.StepRules;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.TimeRange;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ReviewObligation;
import dev.surety.protocol.Rule;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives {@link StepRules} the leader's observations, and delays their step by backoff. */
final class StepPlanner {
  private static final long FIRST_IDLE_DELAY_MS = 100;
  private static final long MAX_IDLE_DELAY_MS = 30_000;

  /** A lapse time that is derived from the wall clock varies with its resolution. */
  private static final long WALL_CLOCK_TOLERANCE_NS = MILLISECONDS.toNanos(2);

  /**
   * @param nextReconcileNs if the step is WAIT, until when
   * @param verifiesSettings the step is a lookup that tries the provider's current settings
   * @param review a command that has to be committed before any call, or null
   */
  record Decision(
      Step step,
      long nextReconcileNs,
      List<Integer> lapsedAttemptNumbers,
      boolean verifiesSettings,
      @Nullable ReviewObligation review) {}

  private final LeaderContext context;
  private final PartitionState state;
  private final LapseClock lapseClock;
  private final DoubtWatch doubtWatch;

  StepPlanner(LeaderContext context, LapseClock lapseClock) {
    this.context = context;
    state = context.state();
    this.lapseClock = lapseClock;
    doubtWatch = new DoubtWatch(context, lapseClock);
  }

  Decision decideStep(Lane lane, long offset, OpenObligation obligation) {
    if (obligation.getWithheld()) {
      return WithheldPlanner.decideStep(context, lane, offset, obligation);
    }
    ProviderDefinition provider = context.getCallProvider(obligation);
    Contract contract = provider.getContract();
    TimeRange now = context.getTimeRange();
    long nowMs = now.earliestMs();
    long nowNs = context.getMonotonicNs();
    boolean outdated = isBlockedByOutdatedSettings(obligation, provider);
    boolean inDoubt = EffectRules.isInDoubt(obligation);
    lane.setConditions(inDoubt, obligation.hasRefusal(), outdated, isUnanswered(obligation));

    // A head that was never tried, which is nearly all of a backlog, needs no progress record.
    HeadProgress progress =
        obligation.hasHistory() || lane.progress != null ? lane.getProgress(offset) : null;
    LapseClock.Reading lapses = LapseClock.Reading.NONE;
    long watchEndNs = Long.MAX_VALUE;
    if (progress != null && inDoubt) {
      Contract currentContract = state.getCurrentProvider(obligation.getProvider()).getContract();
      lapses =
          lapseClock.readLapses(
              progress,
              obligation,
              StateDenials.addRequestLifetime(obligation, provider, currentContract));
      watchEndNs = doubtWatch.watchDoubt(lane, progress, obligation, provider);
      progress.pausedSinceLastReply |=
          isPaused(obligation) || isResolverFailing(provider, obligation);
      if (progress.awaitsDenial
          && contract.hasRequestLifetimeMs()
          && lapses.lastLapseNs() != Long.MAX_VALUE) {
        progress.denialHoldEndNs = lapses.lastLapseNs() + ResolutionGate.HOLD_NS;
      }
    }
    List<Integer> lapsed = lapses.lapsedAttemptNumbers();
    if (progress != null && EffectRules.mayHaveEffect(obligation)) {
      progress.retention.observeObligation(obligation, nowNs);
      progress.awaitsLapse =
          StepRules.canLookupProveAbsence(obligation, contract)
              && !Attempts.haveLapsed(obligation, lapsed);
    }
    boolean windowOver = progress != null && progress.isKeyWindowOver(obligation, contract, nowNs);
    OpenObligation current = EffectRules.advanceTime(obligation, contract, now, windowOver);
    if (progress != null && EffectRules.needsAbortForProof(current, contract)) {
      progress.observeClosedKeyWindow(nowNs);
    }
    boolean watched = context.getMonotonicNs() >= watchEndNs;
    Predicate<Observation> observed =
        observation ->
            progress != null && isObserved(observation, progress, obligation, provider, watched);
    Step step = StepRules.decideStep(current, provider, now, lapsed, observed);
    if (step == Step.SETTLE_WITHDRAWN || step == Step.GIVE_UP || !current.equals(obligation)) {
      ReviewObligation.Builder review =
          ReviewObligation.newBuilder()
              .setOffset(offset)
              .setCloseKeyWindow(windowOver)
              .setMayGiveUp(step == Step.GIVE_UP)
              .addAllLapsedAttemptNumbers(lapsed);
      return new Decision(step, nowNs, lapsed, false, review.build());
    }

    long dueNs = Long.MIN_VALUE;
    boolean verifiesSettings = false;
    if (step == Step.WAIT) {
      long delayMs = getIdleDelayMs(lane.getProgress(offset), obligation, nowMs);
      if (EffectRules.needsAbortForProof(current, contract)) {
        delayMs = Math.min(delayMs, HeadProgress.getMaxAbortIntervalMs(provider));
      }
      dueNs = nowNs + MILLISECONDS.toNanos(delayMs);
    } else if (progress != null) {
      progress.applySettings(obligation);
      verifiesSettings = StepRules.verifiesSettings(obligation, contract, observed);
      if (!verifiesSettings) {
        dueNs = progress.getNextCallNs(step, obligation, provider, outdated, nowMs);
        if (step == Step.LOOKUP && !obligation.getAccepted()) {
          dueNs = Math.min(dueNs, getProvingLookupNs(progress, contract, lapses));
        }
      }
      if (step == Step.SEND && progress.awaitsDenial) {
        dueNs = Math.max(dueNs, progress.denialHoldEndNs);
      }
      dueNs = Math.max(dueNs, progress.getHoldEndNs());
    }
    long nextChangeNs = Math.min(lapses.nextReconcileNs(), watched ? Long.MAX_VALUE : watchEndNs);
    return new Decision(
        dueNs > nowNs ? Step.WAIT : step,
        Math.min(dueNs, nextChangeNs),
        lapsed,
        verifiesSettings,
        null);
  }

  boolean isBlockedByOutdatedSettings(OpenObligation obligation, ProviderDefinition pinned) {
    return areCallsFailing(obligation, pinned)
        && context.areSettingsOutdated(
            obligation, pinned, EffectRules.getPinnedFingerprint(obligation));
  }

  boolean awaitsRepin(OpenObligation obligation) {
    ProviderDefinition pinned = state.getProvider(obligation);
    return (isPaused(obligation) || areCallsFailing(obligation, pinned))
        && context.areSettingsOutdated(
            obligation, pinned, EffectRules.getPinnedFingerprint(obligation));
  }

  /** A resolver that fails stops a lane before any call, and so leaves no evidence. */
  private boolean areCallsFailing(OpenObligation obligation, ProviderDefinition pinned) {
    return ProviderSettings.hasLatestCallFailed(obligation)
        || (EffectRules.isPinned(obligation) && isResolverFailing(pinned, obligation));
  }

  private boolean isObserved(
      Observation observation,
      HeadProgress progress,
      OpenObligation obligation,
      ProviderDefinition provider,
      boolean isWatched) {
    RetentionClock retention = progress.retention;
    return switch (observation) {
      case LOOKED_UP -> hasLookedUp(progress, obligation, provider);
      case LAST_CALL_WAS_ABORT -> progress.lastCallWasAbort;
      case LOOKUP_CAN_PROVE ->
          retention.isEffectRetained(context, provider, CallKind.CALL_KIND_LOOKUP);
      case ABORT_CAN_PROVE ->
          retention.isEffectRetained(context, provider, CallKind.CALL_KIND_ABORT);
      case ABORT_IS_URGENT -> isAbortUrgent(progress, provider);
      case NEEDS_LOOKUP_BEFORE_ABORT ->
          progress.needsLookupBeforeAbort(isAbortUrgent(progress, provider));
      case DOUBT_WATCHED -> isWatched;
      case PAUSED_SINCE_LAST_REPLY -> progress.pausedSinceLastReply;
      case DEADLINES_PASSED ->
          progress.haveDeadlinesPassed(obligation, provider, context.getMonotonicNs());
      case HAS_UNTRIED_SETTINGS ->
          isBlockedByOutdatedSettings(obligation, provider)
              && shouldVerifySettings(progress, obligation, provider);
      case RESENDS_UNCONFIRMED -> state.hasCommitted(Rule.UNCONFIRMED_RESENDS);
      case ENDS_OVERDUE_DOUBTS -> state.hasCommitted(Rule.OVERDUE_FINAL_DOUBTS);
      case REFUSAL_IS_FINAL, OTHER_WORK_SUCCEEDS, EFFECT_RETAINED, RETENTION_ENDED ->
          throw new IllegalArgumentException("observation: " + observation + " is about a reply");
    };
  }

  private boolean isAbortUrgent(HeadProgress progress, ProviderDefinition provider) {
    return progress.retention.isRetentionEnding(context, provider, CallKind.CALL_KIND_ABORT);
  }

  private boolean hasLookedUp(
      HeadProgress progress, OpenObligation obligation, ProviderDefinition provider) {
    if (obligation.getAccepted()) {
      return progress.lookedUp
          && (progress.abortTried
              || !progress.isLastReplyStale(provider, context.getMonotonicNs()));
    }
    List<Evidence> evidence = obligation.getHistory().getEvidenceList();
    return progress.lookedUp
        || (!evidence.isEmpty()
            && evidence.getLast().getKind() == EvidenceKind.EVIDENCE_KIND_ABSENT
            && evidence.getLast().getAttemptNumber() == obligation.getHistory().getAttemptCount());
  }

  private boolean shouldVerifySettings(
      HeadProgress progress, OpenObligation obligation, ProviderDefinition pinned) {
    ProviderDefinition current = state.getCurrentProvider(obligation.getProvider());
    return progress.triedSettingsVersion != current.getVersion()
        && ProviderSettings.canVerifyByLookup(pinned, current, obligation.getAccount())
        && !ProviderSettings.hasAccountIdChanged(
            obligation, pinned, current, context.getCurrentFingerprint(obligation));
  }

  private boolean isResolverFailing(ProviderDefinition provider, OpenObligation obligation) {
    return !context
        .ports()
        .providers()
        .getCredentialStatus(provider, obligation.getAccount())
        .error()
        .isEmpty();
  }

  private boolean isPaused(OpenObligation obligation) {
    ProviderDefinition current = state.getCurrentProvider(obligation.getProvider());
    return current.getPaused() || current.getPausedAccountsList().contains(obligation.getAccount());
  }

  /** Returns the time of the first lookup that can prove absence, unless that has been made. */
  private static long getProvingLookupNs(
      HeadProgress progress, Contract contract, LapseClock.Reading lapses) {
    long toleranceNs = contract.getEnforcesDeadline() ? WALL_CLOCK_TOLERANCE_NS : 0;
    return Contracts.canProveAbsenceByLookup(contract)
            && progress.lastLookupStartNs < lapses.lastLapseNs() - toleranceNs
        ? lapses.lastLapseNs()
        : Long.MAX_VALUE;
  }

  /** Nothing can be called, so only the passing of time can change the step. */
  private static long getIdleDelayMs(HeadProgress progress, OpenObligation obligation, long nowMs) {
    long delayMs =
        obligation.getNotBeforeMs() > nowMs
            ? obligation.getNotBeforeMs() - nowMs
            : FIRST_IDLE_DELAY_MS << Math.min(progress.idleReconcileCount++, 16);
    return Math.min(delayMs, MAX_IDLE_DELAY_MS);
  }

  /** Whether the obligation's last call failed to connect, timed out or got a server error. */
  private static boolean isUnanswered(OpenObligation obligation) {
    List<Evidence> evidence = obligation.getHistory().getEvidenceList();
    return !evidence.isEmpty()
        && switch (evidence.getLast().getKind()) {
          case EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_NOT_SENT, EVIDENCE_KIND_NOT_APPLIED -> true;
          default -> false;
        };
  }
}
