package dev.surety.core.effect;

import static dev.surety.core.effect.Observation.ABORT_CAN_PROVE;
import static dev.surety.core.effect.Observation.ABORT_IS_URGENT;
import static dev.surety.core.effect.Observation.DOUBT_WATCHED;
import static dev.surety.core.effect.Observation.HAS_UNTRIED_SETTINGS;
import static dev.surety.core.effect.Observation.LAST_CALL_WAS_ABORT;
import static dev.surety.core.effect.Observation.LOOKED_UP;
import static dev.surety.core.effect.Observation.LOOKUP_CAN_PROVE;
import static dev.surety.core.effect.Observation.NEEDS_LOOKUP_BEFORE_ABORT;
import static dev.surety.core.effect.Observation.PAUSED_SINCE_LAST_REPLY;
import static dev.surety.core.effect.Observation.RESENDS_UNCONFIRMED;

import dev.surety.core.port.TimeRange;
import dev.surety.protocol.Contract;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import java.util.List;
import java.util.function.Predicate;

/**
 * A leader's choice of the next step, as a pure function: {@link EffectRules} with each {@link
 * Observation}. Production and the exploration both call it, and production only delays its result.
 */
public final class StepRules {
  private StepRules() {}

  /**
   * Returns the next step for an obligation that {@link EffectRules#advanceTime} was applied to.
   *
   * @param lapsedAttemptNumbers the attempts that have lapsed by the leader's monotonic clock
   */
  public static Step decideStep(
      OpenObligation obligation,
      ProviderDefinition provider,
      TimeRange now,
      List<Integer> lapsedAttemptNumbers,
      Predicate<Observation> observed) {
    Contract contract = provider.getContract();
    boolean mayHaveEffect = EffectRules.mayHaveEffect(obligation);
    boolean lookedUp = mayHaveEffect && observed.test(LOOKED_UP);
    Step step = EffectRules.decideStepWithoutGivingUp(obligation, provider, now, lookedUp);
    if (mayHaveEffect) {
      if (EffectRules.mayResendUnconfirmed(obligation, provider, now)
          && observed.test(RESENDS_UNCONFIRMED)) {
        step = Step.SEND;
      }
      step = selectProvingCall(step, obligation, contract, lapsedAttemptNumbers, observed);
      if (shouldGiveUp(step, obligation, provider, now, lapsedAttemptNumbers, observed)) {
        return Step.GIVE_UP;
      }
      if (step == Step.SEND && haveRepeatsEnded(obligation, provider, now, observed)) {
        return Step.WAIT;
      }
    }
    boolean isCall = step != Step.WAIT && step != Step.SETTLE_WITHDRAWN;
    return isCall && verifiesSettings(obligation, contract, observed) ? Step.LOOKUP : step;
  }

  /** Whether the next call is a lookup that tries the provider's current settings. */
  public static boolean verifiesSettings(
      OpenObligation obligation, Contract contract, Predicate<Observation> observed) {
    return contract.hasLookupLagMs()
        && EffectRules.isPinned(obligation)
        && observed.test(HAS_UNTRIED_SETTINGS);
  }

  /** A provider that refuses every abort, as for a full quota, may still show the effect. */
  public static boolean followsAbortWithLookup(OpenObligation obligation, Contract contract) {
    return contract.hasLookupLagMs()
        && EffectRules.isWithdrawn(obligation)
        && !obligation.getAccepted();
  }

  public static boolean canLookupProveAbsence(OpenObligation obligation, Contract contract) {
    return Contracts.canProveAbsenceByLookup(contract) && !obligation.getAccepted();
  }

  /** No key window limits the repeats, and R8 needs their last attempt to lapse. */
  private static boolean haveRepeatsEnded(
      OpenObligation obligation,
      ProviderDefinition provider,
      TimeRange now,
      Predicate<Observation> observed) {
    return provider.getContract().getRepeatable()
        && now.earliestMs() - obligation.getDoubtStartedAtMs() >= provider.getDoubtTimeoutMs()
        && observed.test(DOUBT_WATCHED)
        && !observed.test(PAUSED_SINCE_LAST_REPLY);
  }

  /** Chooses between an abort and a lookup by what the provider still remembers. */
  private static Step selectProvingCall(
      Step step,
      OpenObligation obligation,
      Contract contract,
      List<Integer> lapsedAttemptNumbers,
      Predicate<Observation> observed) {
    if (step == Step.ABORT
        && followsAbortWithLookup(obligation, contract)
        && observed.test(LAST_CALL_WAS_ABORT)) {
      return Step.LOOKUP;
    }
    boolean needsAbort = EffectRules.needsAbortForProof(obligation, contract);
    if (!needsAbort && !(step == Step.ABORT && canLookupProveAbsence(obligation, contract))) {
      return step;
    }
    if (needsAbort
        && !contract.hasKeyRetentionMs()
        && !EffectRules.hasInconclusiveSend(obligation)
        && (EffectRules.hasAcknowledgedSend(obligation)
            || !(Attempts.haveLapsed(obligation, lapsedAttemptNumbers)
                || (contract.getEnforcesDeadline() && observed.test(Observation.DEADLINES_PASSED))))
        && !observed.test(ABORT_IS_URGENT)) {
      return step; // An abort now would end a running job, or a request that is only slow.
    }
    return contract.hasLookupLagMs()
            && (!observed.test(ABORT_CAN_PROVE)
                || (needsAbort && observed.test(NEEDS_LOOKUP_BEFORE_ABORT)))
        ? Step.LOOKUP
        : Step.ABORT;
  }

  /** R8, for an obligation whose step is otherwise {@code step}. */
  private static boolean shouldGiveUp(
      Step step,
      OpenObligation obligation,
      ProviderDefinition provider,
      TimeRange now,
      List<Integer> lapsedAttemptNumbers,
      Predicate<Observation> observed) {
    Contract contract = provider.getContract();
    // The lane's next effect must not overtake a running job.
    if (PendingReplies.mayStillRun(obligation, provider.getDoubtTimeoutMs(), now.earliestMs())
        || (PendingReplies.hasPendingReply(obligation) && !observed.test(DOUBT_WATCHED))) {
      return false;
    }
    if (EffectRules.isDoubtFinal(obligation, contract, lapsedAttemptNumbers)) {
      return true;
    }
    if (EffectRules.isOverdueDoubtFinal(obligation, provider, lapsedAttemptNumbers)
        && observed.test(Observation.ENDS_OVERDUE_DOUBTS)) {
      return true;
    }
    return EffectRules.shouldGiveUp(obligation, provider, now, lapsedAttemptNumbers)
        && observed.test(DOUBT_WATCHED)
        // A pause must not cost the answer that the next call would get.
        && !(step != Step.WAIT && observed.test(PAUSED_SINCE_LAST_REPLY))
        // Nor must a late lapse cost the lookup that it makes conclusive.
        && !(step == Step.LOOKUP
            && canLookupProveAbsence(obligation, contract)
            && observed.test(LOOKUP_CAN_PROVE));
  }
}
