package dev.surety.core.effect;

import dev.surety.core.port.ProviderGateway;
import dev.surety.core.port.TimeRange;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.AttemptHistory;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.OverduePolicy;
import dev.surety.protocol.ProviderDefinition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rules R1 to R8 of docs/internals/effect-protocol.md, as pure functions. {@link StepRules} calls
 * them to choose a step, and the state machine calls them again before it accepts the step.
 */
public final class EffectRules {
  /** A smaller step back is within the margin of every lookup, and is not worth a write. */
  private static final long MAX_IGNORED_STEP_MS = 1_000;

  private EffectRules() {}

  /**
   * Returns the next step for an obligation that {@link #advanceTime} was applied to.
   *
   * @param lapsedAttemptNumbers the attempts that have lapsed by the leader's monotonic clock
   * @param lookedUp whether a lookup was answered since the last attempt or unanswered abort
   */
  public static Step decideStep(
      OpenObligation obligation,
      ProviderDefinition provider,
      TimeRange now,
      List<Integer> lapsedAttemptNumbers,
      boolean lookedUp) {
    return shouldGiveUp(obligation, provider, now, lapsedAttemptNumbers)
        ? Step.GIVE_UP // R8
        : decideStepWithoutGivingUp(obligation, provider, now, lookedUp);
  }

  /** Like {@link #decideStep}, for a leader that has a reason to postpone R8. */
  public static Step decideStepWithoutGivingUp(
      OpenObligation obligation, ProviderDefinition provider, TimeRange now, boolean lookedUp) {
    Contract contract = provider.getContract();
    boolean withdrawn = isWithdrawn(obligation);
    boolean unprepared = contract.getPrepare() && obligation.getHandle().isEmpty();
    Step send = unprepared ? Step.PREPARE : Step.SEND;
    if (!mayHaveEffect(obligation)) {
      if (withdrawn) {
        return Step.SETTLE_WITHDRAWN; // R1
      }
      boolean due =
          !obligation.hasPreviousOffset() && now.earliestMs() >= obligation.getNotBeforeMs();
      return due ? send : Step.WAIT; // R2
    }
    if (obligation.hasPreviousOffset()) {
      return Step.WAIT; // Only a forced recovery puts a doubt behind the head.
    }
    boolean abortable = withdrawn && contract.getAbort() && !unprepared;
    if (obligation.getAccepted()) {
      return abortable && lookedUp ? Step.ABORT : Step.LOOKUP;
    }
    boolean windowOpen = contract.hasKeyRetentionMs() && !obligation.getKeyWindowClosed();
    windowOpen &= !isKeyWindowUncertain(obligation, contract, now);
    windowOpen |= contract.getRepeatable();
    boolean resendMayHideEffect = contract.getCachesErrors() || obligation.hasRefusal();
    Step resend =
        resendMayHideEffect && contract.hasLookupLagMs() && !lookedUp ? Step.LOOKUP : send;
    if (windowOpen
        && (!withdrawn || unprepared)
        && now.earliestMs() >= obligation.getNotBeforeMs()) {
      return resend; // R3
    }
    if (abortable) {
      return Step.ABORT; // R4
    }
    if (Contracts.canProveAbsenceByLookup(contract)) {
      return Step.LOOKUP; // R5
    }
    if (windowOpen && shouldFinishOverdue(obligation, provider)) {
      return resend; // R6
    }
    return contract.hasLookupLagMs() ? Step.LOOKUP : Step.WAIT; // R7
  }

  /**
   * Applies the irreversible changes that time causes: withdrawal at the deadline, the end of the
   * key window, and an earlier start of the lookup range. Returns the same instance if there is
   * none.
   *
   * @param closeKeyWindow a monotonic clock shows that the window is over, whatever now says
   */
  public static OpenObligation advanceTime(
      OpenObligation obligation, Contract contract, TimeRange now, boolean closeKeyWindow) {
    OpenObligation result = obligation;
    if (now.earliestMs() < result.getRecordedAtMs() - MAX_IGNORED_STEP_MS) {
      result = result.toBuilder().setRecordedAtMs(now.earliestMs()).build();
    }
    if (result.hasExpiresAtMs() && now.earliestMs() >= result.getExpiresAtMs()) {
      result = withdraw(result, Cause.CAUSE_DEADLINE, "");
    }
    if (contract.hasKeyRetentionMs()
        && result.hasKeyWindowOpenedAtMs()
        && !result.getKeyWindowClosed()) {
      // A clock that is far behind the opening time is as untrustworthy as one far ahead.
      long distanceMs = now.getMinDistanceMs(result.getKeyWindowOpenedAtMs());
      if (closeKeyWindow || distanceMs >= Contracts.getKeyWindowMs(contract)) {
        result = result.toBuilder().setKeyWindowClosed(true).build();
      }
    }
    return result;
  }

  /** The first withdrawal wins. */
  public static OpenObligation withdraw(OpenObligation obligation, Cause cause, String message) {
    return isWithdrawn(obligation)
        ? obligation
        : obligation.toBuilder().setWithdrawalCause(cause).setWithdrawalMessage(message).build();
  }

  /** Also replaces the cause DEADLINE, under which R6 would keep resending the request. */
  public static OpenObligation withdrawWithoutResend(
      OpenObligation obligation, Cause cause, String message) {
    boolean overdue = obligation.getWithdrawalCause() == Cause.CAUSE_DEADLINE;
    return withdraw(
        overdue ? obligation.toBuilder().clearWithdrawalCause().build() : obligation,
        cause,
        message);
  }

  /** A cancel or supersede is too late unless the contract can still prove absence. */
  public static boolean canCancel(OpenObligation obligation, Contract contract) {
    return !mayHaveEffect(obligation)
        || contract.getAbort()
        || (!obligation.getAccepted() && Contracts.canProveAbsenceByLookup(contract));
  }

  /** Stores a cancel or supersede, which applies at once unless it is too late for now. */
  public static OpenObligation withdrawOrDefer(
      OpenObligation obligation, Contract contract, Cause cause) {
    if (canCancel(obligation, contract)) {
      return withdraw(obligation, cause, "");
    }
    return obligation.getDeferredWithdrawalCause() == Cause.CAUSE_NONE
        ? obligation.toBuilder().setDeferredWithdrawalCause(cause).build()
        : obligation;
  }

  /** Withdrawing earlier would stop the resends that resolve a doubt. */
  public static OpenObligation applyDeferredWithdrawal(OpenObligation obligation) {
    return obligation.getDeferredWithdrawalCause() == Cause.CAUSE_NONE || mayHaveEffect(obligation)
        ? obligation
        : withdraw(obligation, obligation.getDeferredWithdrawalCause(), "");
  }

  /**
   * Whether a doubt needs no doubt_timeout, because no call is left that could resolve it and its
   * attempts have lapsed.
   */
  public static boolean isDoubtFinal(
      OpenObligation obligation, Contract contract, List<Integer> lapsedAttemptNumbers) {
    boolean mayResend = !obligation.getKeyWindowClosed() && !isRejected(obligation);
    return !mayResend && isOnlyResendLeft(obligation, contract, lapsedAttemptNumbers);
  }

  /** Like {@link #isDoubtFinal}, for a withdrawn obligation that R6 does not resend either. */
  public static boolean isOverdueDoubtFinal(
      OpenObligation obligation, ProviderDefinition provider, List<Integer> lapsedAttemptNumbers) {
    return isWithdrawn(obligation)
        && !(provider.getContract().getPrepare() && obligation.getHandle().isEmpty())
        && !shouldFinishOverdue(obligation, provider)
        && isOnlyResendLeft(obligation, provider.getContract(), lapsedAttemptNumbers);
  }

  private static boolean isOnlyResendLeft(
      OpenObligation obligation, Contract contract, List<Integer> lapsedAttemptNumbers) {
    return contract.hasRequestLifetimeMs()
        && !contract.hasLookupLagMs()
        && !contract.getAbort()
        && !obligation.hasPreviousOffset()
        && mayHaveEffect(obligation)
        && Attempts.haveLapsed(obligation, lapsedAttemptNumbers);
  }

  /**
   * Whether the lane has to wait until the open attempts of {@code settled} have lapsed. Without a
   * key, one of them could take effect again after the next obligation's request.
   */
  public static boolean holdsLane(OpenObligation settled, Contract contract, Outcome outcome) {
    if (settled.getFulfilledByState()
        && isAcceptanceConfirmed(settled)
        && hasAcknowledgedSend(settled)) {
      // One request has arrived, although its attempt has stayed open.
      return settled.getHistory().getAttemptsList().stream().filter(Attempt::getOpen).count() > 1;
    }
    return (contract.getRepeatable() || settled.getFulfilledByState())
        && outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED
        && mayHaveEffect(settled);
  }

  /**
   * Like {@link #holdsLane}, for an operator's decision. Nothing shows whether the operations of a
   * contract with keys are only idempotent. Without resends, the one request has arrived if it is
   * fulfilled. A denial follows the lapse.
   */
  public static boolean holdsLaneAfterDecision(
      OpenObligation settled, Contract contract, Outcome outcome) {
    boolean mayArriveLater =
        outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED
            ? Contracts.allowsResends(contract)
            : outcome.getCause() == Cause.CAUSE_OUTCOME_UNKNOWN;
    return mayArriveLater
        && contract.hasRequestLifetimeMs()
        && !settled.getWithheld()
        && !settled.hasPreviousOffset()
        && !Attempts.haveLapsed(settled, List.of());
  }

  /** Whether only an abort can prove the outcome of a doubt that is not withdrawn. */
  public static boolean needsAbortForProof(OpenObligation obligation, Contract contract) {
    return contract.getAbort()
        && !StepRules.canLookupProveAbsence(obligation, contract)
        && !isWithdrawn(obligation)
        && !isAcceptanceConfirmed(obligation)
        && !obligation.hasPreviousOffset()
        && mayHaveEffect(obligation)
        && (hasInconclusiveSend(obligation)
            || obligation.getKeyWindowClosed()
            || !contract.hasKeyRetentionMs());
  }

  /** Whether the provider has taken a send, whose work can outlast request_lifetime. */
  public static boolean hasAcknowledgedSend(OpenObligation obligation) {
    return obligation.getAcceptanceUnconfirmed()
        || obligation.getHistory().getEvidenceList().stream()
            .filter(reply -> reply.getCallKind() == CallKind.CALL_KIND_SEND)
            .anyMatch(
                reply ->
                    reply.getAcknowledged()
                        || reply.getKind() == EvidenceKind.EVIDENCE_KIND_PENDING);
  }

  /**
   * Whether R3 applies to an accepted obligation, because only a 2xx that proves nothing accepted
   * it, such as a proxy's sign-in page, and a lookup has not found it. It stays accepted, since the
   * 2xx may also have queued work that no lookup reports yet. R6 applies in the same way.
   */
  public static boolean mayResendUnconfirmed(
      OpenObligation obligation, ProviderDefinition provider, TimeRange now) {
    Contract contract = provider.getContract();
    boolean finishesOverdue =
        obligation.getAcceptanceUnconfirmed()
            && !contract.getAbort()
            && shouldFinishOverdue(obligation, provider);
    if (!obligation.getAccepted()
        || (isWithdrawn(obligation) && !finishesOverdue)
        || obligation.hasPreviousOffset()
        || obligation.getKeyWindowClosed()
        || !contract.hasKeyRetentionMs()
        || isKeyWindowUncertain(obligation, contract, now)) {
      return false;
    }
    AttemptHistory history = obligation.getHistory();
    List<Evidence> replies = history.getEvidenceList();
    return !replies.isEmpty()
        && replies.getLast().getKind() == EvidenceKind.EVIDENCE_KIND_ABSENT
        && (obligation.getAcceptanceUnconfirmed() || listsUnconfirmedAcceptance(obligation))
        && now.earliestMs() - history.getAttemptsList().getLast().getStartedAtMs()
            >= contract.getLookupLagMs();
  }

  /** Below feature version 4, only the listed evidence shows what has accepted an obligation. */
  static boolean listsUnconfirmedAcceptance(OpenObligation obligation) {
    return obligation.getHistory().getEvidenceList().reversed().stream()
        .filter(reply -> reply.getKind() == EvidenceKind.EVIDENCE_KIND_PENDING)
        .findFirst()
        .filter(reply -> reply.getAcknowledged() && !reply.getUnconfirmed())
        .isPresent();
  }

  /** A resend would get the same reply. */
  public static boolean hasInconclusiveSend(OpenObligation obligation) {
    return obligation.getHistory().getEvidenceList().stream()
        .anyMatch(
            reply -> reply.getInconclusive() && reply.getCallKind() == CallKind.CALL_KIND_SEND);
  }

  /** Returns the outcome of a withdrawn obligation that is proven to have no effect. */
  public static Outcome getWithdrawalOutcome(OpenObligation obligation) {
    return Outcome.newBuilder()
        .setKind(
            isRejected(obligation)
                ? OutcomeKind.OUTCOME_KIND_FAILED
                : OutcomeKind.OUTCOME_KIND_EXPIRED)
        .setCause(obligation.getWithdrawalCause())
        .setMessage(obligation.getWithdrawalMessage())
        .setCode(obligation.getWithdrawalCode())
        .build();
  }

  public static Outcome createFailure(Cause reason, String message) {
    return Outcome.newBuilder()
        .setKind(OutcomeKind.OUTCOME_KIND_FAILED)
        .setCause(reason)
        .setMessage(message)
        .build();
  }

  public static boolean isWithdrawn(OpenObligation obligation) {
    return obligation.getWithdrawalCause() != Cause.CAUSE_NONE;
  }

  /** Whether the provider's rejection of a request has withdrawn the obligation. */
  public static boolean isRejected(OpenObligation obligation) {
    Cause cause = obligation.getWithdrawalCause();
    return cause == Cause.CAUSE_INVALID || cause == Cause.CAUSE_DECLINED;
  }

  /** Whether the provider has reported that it has the work. */
  public static boolean isAcceptanceConfirmed(OpenObligation obligation) {
    return obligation.getAccepted() && !obligation.getAcceptanceUnconfirmed();
  }

  /** Whether the obligation is accepted or has an open attempt. */
  public static boolean mayHaveEffect(OpenObligation obligation) {
    if (obligation.getAccepted()) {
      return true;
    }
    for (int index = 0; index < obligation.getHistory().getAttemptsCount(); index++) {
      if (obligation.getHistory().getAttempts(index).getOpen()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a call may refuse an unknown payload field. Releases up to 0.3.0 dropped such fields,
   * so a resend of their request has to drop them too.
   *
   * @param ownAttempt the attempt of a send, which has not been written yet
   */
  public static boolean canCheckPayloadFields(
      OpenObligation obligation, @Nullable Attempt ownAttempt) {
    return canCheckFields(obligation, ownAttempt, obligation.getPayloadFieldsChecked());
  }

  /** Like {@link #canCheckPayloadFields}, for the nested fields that release 0.4.0 dropped. */
  public static boolean canCheckNestedFields(
      OpenObligation obligation, @Nullable Attempt ownAttempt) {
    return canCheckFields(obligation, ownAttempt, obligation.getNestedFieldsChecked());
  }

  private static boolean canCheckFields(
      OpenObligation obligation, @Nullable Attempt ownAttempt, boolean areAttemptsChecked) {
    return !obligation.getAccepted()
        && (areAttemptsChecked
            || obligation.getHistory().getAttemptsList().stream()
                .noneMatch(attempt -> attempt.getOpen() && !Objects.equals(attempt, ownAttempt)));
  }

  /** An accepted obligation is not in doubt for as long as its provider answers pending. */
  public static boolean isInDoubt(OpenObligation obligation) {
    return obligation.getAccepted() ? obligation.getAcceptanceInDoubt() : mayHaveEffect(obligation);
  }

  /** Whether later calls must use the pinned provider version instead of the current one. */
  public static boolean isPinned(OpenObligation obligation) {
    return mayHaveEffect(obligation) || !obligation.getHandle().isEmpty();
  }

  /** Returns 0 unless the obligation is pinned to known secrets, with which a request was made. */
  public static long getPinnedFingerprint(OpenObligation obligation) {
    long fingerprint = obligation.getCredentialFingerprint();
    return fingerprint != ProviderGateway.UNREADABLE_CREDENTIALS && isPinned(obligation)
        ? fingerprint
        : 0;
  }

  /** Such a window allows no resend, but stays open for when the clocks agree again. */
  private static boolean isKeyWindowUncertain(
      OpenObligation obligation, Contract contract, TimeRange now) {
    return now.getUncertaintyMs() > 0
        && now.getMaxDistanceMs(obligation.getKeyWindowOpenedAtMs())
            >= Contracts.getKeyWindowMs(contract);
  }

  static boolean shouldGiveUp(
      OpenObligation obligation,
      ProviderDefinition provider,
      TimeRange now,
      List<Integer> lapsedAttemptNumbers) {
    Contract contract = provider.getContract();
    if (!isInDoubt(obligation) || obligation.hasPreviousOffset()) {
      return false;
    }
    if (Contracts.offersEvidence(contract)
        && now.earliestMs() - obligation.getDoubtStartedAtMs() < provider.getDoubtTimeoutMs()) {
      return false;
    }
    List<Evidence> replies = obligation.getHistory().getEvidenceList();
    if (obligation.getAccepted()
        && !contract.hasRequestLifetimeMs()
        && !replies.isEmpty()
        && replies.getLast().getInconclusive()) {
      return true; // The provider has the key, so a delayed attempt adds no effect.
    }
    for (Attempt attempt : obligation.getHistory().getAttemptsList()) {
      boolean lapsed =
          contract.hasRequestLifetimeMs()
              ? lapsedAttemptNumbers.contains(attempt.getNumber())
              : now.earliestMs() - attempt.getStartedAtMs() >= contract.getKeyRetentionMs();
      if (attempt.getOpen() && !lapsed) {
        return false;
      }
    }
    return true;
  }

  private static boolean shouldFinishOverdue(
      OpenObligation obligation, ProviderDefinition provider) {
    OverduePolicy policy = obligation.getWhenOverdueInDoubt();
    if (policy == OverduePolicy.OVERDUE_POLICY_UNSPECIFIED) {
      policy = provider.getStaleness().getWhenOverdueInDoubt();
    }
    return obligation.getWithdrawalCause() == Cause.CAUSE_DEADLINE
        && policy != OverduePolicy.OVERDUE_POLICY_WAIT;
  }
}
