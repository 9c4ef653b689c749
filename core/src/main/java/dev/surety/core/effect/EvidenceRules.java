package dev.surety.core.effect;

import dev.surety.protocol.Attempt;
import dev.surety.protocol.AttemptHistory;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.Refusal;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The evidence table of docs/internals/effect-protocol.md, as a pure function. Evidence may arrive
 * late, out of order or twice.
 */
public final class EvidenceRules {
  static final int MAX_LISTED_COUNT = 16;
  private static final int MAX_LISTED_MESSAGE_LENGTH = 256;

  /** The replies to a send that close its attempt. */
  private static final Set<EvidenceKind> CONCLUSIVE_KINDS =
      EnumSet.of(
          EvidenceKind.EVIDENCE_KIND_APPLIED,
          EvidenceKind.EVIDENCE_KIND_DECLINED,
          EvidenceKind.EVIDENCE_KIND_ABORTED,
          EvidenceKind.EVIDENCE_KIND_INVALID,
          EvidenceKind.EVIDENCE_KIND_REFUSED,
          EvidenceKind.EVIDENCE_KIND_THROTTLED,
          EvidenceKind.EVIDENCE_KIND_NOT_SENT,
          EvidenceKind.EVIDENCE_KIND_MISCONFIGURED,
          EvidenceKind.EVIDENCE_KIND_NOT_APPLIED);

  /** The provider would answer the call after a wait or a correction. */
  private static final Set<EvidenceKind> CORRECTABLE_KINDS =
      EnumSet.of(
          EvidenceKind.EVIDENCE_KIND_THROTTLED,
          EvidenceKind.EVIDENCE_KIND_MISCONFIGURED,
          EvidenceKind.EVIDENCE_KIND_REFUSED);

  /**
   * The state after evidence.
   *
   * @param outcome the proven outcome, or null if the obligation stays open
   */
  public record Transition(OpenObligation obligation, @Nullable Outcome outcome) {}

  private EvidenceRules() {}

  public static Transition applyEvidence(
      OpenObligation obligation, Contract contract, Evidence evidence) {
    Transition proven = applyProof(obligation, contract, evidence);
    if (proven.outcome() != null || evidence.getKind() == EvidenceKind.EVIDENCE_KIND_MORE_PAGES) {
      return proven;
    }
    OpenObligation.Builder result = proven.obligation().toBuilder();
    switch (evidence.getCallKind()) {
      case CALL_KIND_SEND -> {
        if (isAwaitingReply(obligation, evidence.getAttemptNumber())) {
          recordRefusal(result, evidence);
          if (!EffectRules.mayHaveEffect(proven.obligation())) {
            // The provider need not remember any request so far, so the next opens a new window.
            result.clearKeyWindowOpenedAtMs().clearKeyWindowAttemptNumber().clearKeyWindowClosed();
          }
        }
      }
      case CALL_KIND_PREPARE -> {
        if (result.getHandle().isEmpty()) {
          recordRefusal(result, evidence);
        } else if (obligation.getHandle().isEmpty()) {
          result.clearRefusal();
        }
      }
      default -> recordPoll(result, evidence);
    }
    if (result.getAccepted()) {
      result.clearRefusal();
    }
    return keepOpen(result.build());
  }

  /**
   * Applies only what {@code evidence} proves about the effect and the attempts. That is the whole
   * rule for a log entry without a feature version.
   */
  public static Transition applyProof(
      OpenObligation obligation, Contract contract, Evidence evidence) {
    if (evidence.getUnsendable() && !obligation.getAccepted()) {
      return new Transition(obligation, createRejection(Cause.CAUSE_INVALID, evidence));
    }
    if (evidence.getCallKind() == CallKind.CALL_KIND_PREPARE) {
      return applyPrepareReply(obligation, evidence);
    }
    boolean answersSend = evidence.getCallKind() == CallKind.CALL_KIND_SEND;
    // A refusal counts once, for its own attempt, and only while that attempt is open.
    boolean awaited = answersSend && isAwaitingReply(obligation, evidence.getAttemptNumber());
    // A provider can forget a decline with its key, so it says nothing about a later attempt.
    boolean declineCounts =
        answersSend
            ? awaited
            : evidence.getAttemptNumber() == obligation.getHistory().getAttemptCount();
    boolean staysOpen = !CONCLUSIVE_KINDS.contains(evidence.getKind());
    OpenObligation answered =
        awaited
            ? updateAttempt(
                obligation,
                evidence.getAttemptNumber(),
                attempt -> attempt.setCallClosed(true).setOpen(staysOpen).clearStoppedForMs())
            : obligation;
    if (mayShowEarlierDenial(obligation, evidence)) {
      return keepOpen(obligation);
    }
    if (declinesOnlyItsAttempt(contract, evidence)) {
      return awaited
          ? applyRejection(answered, Cause.CAUSE_DECLINED, evidence)
          : keepOpen(obligation);
    }
    return switch (evidence.getKind()) {
      case EVIDENCE_KIND_APPLIED ->
          new Transition(
              markFulfilled(answered, contract, evidence),
              createFulfilment(evidence, EffectRules.isWithdrawn(obligation)));
      case EVIDENCE_KIND_DECLINED ->
          declineCounts
              ? new Transition(answered, createRejection(Cause.CAUSE_DECLINED, evidence))
              : keepOpen(obligation);
      case EVIDENCE_KIND_UNTRACEABLE ->
          // Without keys, an attempt that has not lapsed could take effect after the outcome.
          declineCounts && (contract.hasKeyRetentionMs() || followsLapse(obligation, evidence))
              ? new Transition(answered, createRejection(Cause.CAUSE_OUTCOME_UNKNOWN, evidence))
              : keepOpen(answered);
      case EVIDENCE_KIND_ABORTED ->
          // A key that somebody else barred is a refusal by the provider.
          new Transition(
              answered,
              EffectRules.getWithdrawalOutcome(
                  EffectRules.withdraw(
                      obligation, Cause.CAUSE_DECLINED, "The key is barred at the provider")));
      case EVIDENCE_KIND_INVALID ->
          awaited ? applyRejection(answered, Cause.CAUSE_INVALID, evidence) : keepOpen(obligation);
      case EVIDENCE_KIND_DECLINED_PENDING_ABORT ->
          keepOpen(
              contract.getAbort() && declineCounts
                  ? addWithdrawalCode(
                      answered,
                      EffectRules.withdraw(answered, Cause.CAUSE_DECLINED, evidence.getMessage()),
                      evidence)
                  : answered);
      case EVIDENCE_KIND_NOT_SENT ->
          keepOpen(awaited ? resetUnusedKeyWindow(answered, evidence) : obligation);
      case EVIDENCE_KIND_REFUSED,
          EVIDENCE_KIND_THROTTLED,
          EVIDENCE_KIND_MISCONFIGURED,
          EVIDENCE_KIND_NOT_APPLIED ->
          keepOpen(answered);
      case EVIDENCE_KIND_PENDING ->
          keepOpen(contract.hasLookupLagMs() ? markAccepted(answered, evidence) : answered);
      case EVIDENCE_KIND_ABSENT -> {
        OpenObligation result = applyAbsent(answered, contract, evidence);
        yield evidence.getEndsRetries()
                && EffectRules.mayHaveEffect(answered)
                && !EffectRules.mayHaveEffect(result)
                && !EffectRules.isWithdrawn(result)
            ? new Transition(result, createRejection(Cause.CAUSE_INVALID, evidence))
            : keepOpen(result);
      }
      case EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_PREPARED, EVIDENCE_KIND_MORE_PAGES, UNRECOGNIZED ->
          keepOpen(answered);
    };
  }

  /** Returns {@code history} with a summary of {@code evidence}, for operators to read. */
  public static AttemptHistory listEvidence(AttemptHistory history, Evidence evidence, long nowMs) {
    AttemptHistory.Builder result = history.toBuilder();
    if (result.getEvidenceCount() == MAX_LISTED_COUNT) {
      result.removeEvidence(0);
    }
    String message =
        InputValidator.truncateMessage(evidence.getMessage(), MAX_LISTED_MESSAGE_LENGTH);
    return result
        .addEvidence(evidence.toBuilder().clearResultJson().setMessage(message).setTimeMs(nowMs))
        .build();
  }

  /** Whether the provider applied, accepted or prepared what the call was about. */
  public static boolean isSuccess(Evidence evidence) {
    EvidenceKind kind = evidence.getKind();
    return kind == EvidenceKind.EVIDENCE_KIND_APPLIED
        || (kind == EvidenceKind.EVIDENCE_KIND_PENDING && !evidence.getAcknowledged())
        || kind == EvidenceKind.EVIDENCE_KIND_PREPARED;
  }

  public static Outcome createFulfilment(Evidence evidence, boolean late) {
    return Outcome.newBuilder()
        .setKind(OutcomeKind.OUTCOME_KIND_FULFILLED)
        .setResultJson(evidence.getResultJson())
        .setResultAbridged(evidence.getResultAbridged())
        .setLate(late)
        .build();
  }

  private static void recordRefusal(OpenObligation.Builder obligation, Evidence evidence) {
    if (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_REFUSED) {
      long elapsedMs = Math.max(obligation.getRefusal().getElapsedMs(), evidence.getRefusedForMs());
      obligation.setRefusal(
          Refusal.newBuilder()
              .setMessage(
                  InputValidator.truncateMessage(evidence.getMessage(), MAX_LISTED_MESSAGE_LENGTH))
              .setElapsedMs(elapsedMs));
    }
  }

  /** Records the reply to a lookup or an abort. */
  private static void recordPoll(OpenObligation.Builder obligation, Evidence evidence) {
    EvidenceKind kind = evidence.getKind();
    if (evidence.getSettingsVersion() >= Math.max(1, obligation.getSettingsVersion())
        && evidence.getSettingsVersion() >= obligation.getPinnedProviderVersion()) {
      obligation
          .setSettingsVersion(evidence.getSettingsVersion())
          .setCredentialFingerprint(evidence.getCredentialFingerprint());
    }
    if (kind != EvidenceKind.EVIDENCE_KIND_THROTTLED) {
      obligation.clearLookup();
    }
    if (obligation.getAccepted() && !CORRECTABLE_KINDS.contains(kind)) {
      obligation.setAcceptanceInDoubt(
          kind != EvidenceKind.EVIDENCE_KIND_PENDING || evidence.getInconclusive());
    }
  }

  /** A prepare call has no effect, so its rejection is final only while nothing else was tried. */
  private static Transition applyPrepareReply(OpenObligation obligation, Evidence evidence) {
    if (!obligation.getHandle().isEmpty()) {
      return keepOpen(obligation);
    }
    EvidenceKind kind = evidence.getKind();
    boolean pinned = EffectRules.isPinned(obligation);
    if (kind == EvidenceKind.EVIDENCE_KIND_PREPARED && !evidence.getHandle().isEmpty()) {
      return pinned && evidence.getProviderVersion() != obligation.getPinnedProviderVersion()
          ? keepOpen(obligation)
          : keepOpen(
              obligation.toBuilder()
                  .setHandle(evidence.getHandle())
                  .setPinnedProviderVersion(evidence.getProviderVersion())
                  .setCredentialFingerprint(evidence.getCredentialFingerprint())
                  .build());
    }
    if (!pinned && kind == EvidenceKind.EVIDENCE_KIND_INVALID) {
      return new Transition(obligation, createRejection(Cause.CAUSE_INVALID, evidence));
    }
    if (!pinned && kind == EvidenceKind.EVIDENCE_KIND_DECLINED) {
      return new Transition(obligation, createRejection(Cause.CAUSE_DECLINED, evidence));
    }
    return keepOpen(obligation);
  }

  /**
   * Until its request has lapsed, the state of a resource can be that of other work. An acceptance
   * shows that the request has arrived, but not that a lookup reflects it.
   */
  private static boolean mayShowEarlierDenial(OpenObligation obligation, Evidence evidence) {
    return StateDenials.isStateDenial(evidence)
        && !Attempts.haveLapsed(obligation, evidence.getLapsedAttemptNumbersList());
  }

  /**
   * Whether {@code evidence} is a repeatable provider's rejection of an attempt whose repeat has
   * started and is open. A further repeat can still get the outcome of that one.
   */
  public static boolean rejectsRepeatedAttempt(
      OpenObligation obligation, Contract contract, Evidence evidence) {
    return contract.getRepeatable()
        && evidence.getCallKind() == CallKind.CALL_KIND_SEND
        && (declinesOnlyItsAttempt(contract, evidence)
            || evidence.getKind() == EvidenceKind.EVIDENCE_KIND_INVALID)
        && obligation.getHistory().getAttemptsList().stream()
            .anyMatch(each -> each.getOpen() && each.getNumber() > evidence.getAttemptNumber());
  }

  /** A repeatable provider decides each request by itself. */
  private static boolean declinesOnlyItsAttempt(Contract contract, Evidence evidence) {
    return (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_DECLINED
            || evidence.getKind() == EvidenceKind.EVIDENCE_KIND_ABORTED)
        && (evidence.getAttemptOnly() || contract.getRepeatable());
  }

  /** Applies a rejection that has closed its own attempt, and says nothing about the others. */
  private static Transition applyRejection(
      OpenObligation answered, Cause cause, Evidence evidence) {
    if (!EffectRules.mayHaveEffect(answered)) {
      return new Transition(answered, createRejection(cause, evidence));
    }
    return keepOpen(
        EffectRules.isAcceptanceConfirmed(answered)
            ? answered
            : addWithdrawalCode(
                answered,
                EffectRules.withdrawWithoutResend(answered, cause, evidence.getMessage()),
                evidence));
  }

  /** The code belongs to the rejection that has withdrawn the obligation, as the message does. */
  private static OpenObligation addWithdrawalCode(
      OpenObligation before, OpenObligation after, Evidence evidence) {
    return before.getWithdrawalCause() == after.getWithdrawalCause()
        ? after
        : after.toBuilder().setWithdrawalCode(evidence.getCode()).build();
  }

  private static OpenObligation applyAbsent(
      OpenObligation obligation, Contract contract, Evidence evidence) {
    if (obligation.getAccepted()
        || evidence.getCallKind() != CallKind.CALL_KIND_LOOKUP
        || !Contracts.canProveAbsenceByLookup(contract)) {
      return obligation;
    }
    OpenObligation result = obligation;
    for (int number : evidence.getLapsedAttemptNumbersList()) {
      result = updateAttempt(result, number, attempt -> attempt.setOpen(false));
    }
    return result;
  }

  /** Whether {@code evidence} answers a lookup that began after every open attempt had lapsed. */
  private static boolean followsLapse(OpenObligation obligation, Evidence evidence) {
    return evidence.getLapsedAttemptNumbersCount() > 0
        && EffectRules.mayHaveEffect(obligation)
        && Attempts.haveLapsed(obligation, evidence.getLapsedAttemptNumbersList());
  }

  private static OpenObligation markFulfilled(
      OpenObligation obligation, Contract contract, Evidence evidence) {
    return evidence.getReportsState()
            && (contract.hasRequestLifetimeMs()
                || ReplyRules.answersRequest(evidence)
                || !hasProviderSeenKey(obligation))
        ? obligation.toBuilder().setFulfilledByState(true).build()
        : obligation;
  }

  /** Whether the provider has accepted a send by its key, and so ignores a late request. */
  private static boolean hasProviderSeenKey(OpenObligation obligation) {
    return EffectRules.isAcceptanceConfirmed(obligation)
        && EffectRules.hasAcknowledgedSend(obligation)
        && obligation.getHistory().getEvidenceList().stream()
            .noneMatch(reply -> ReplyRules.answersRequest(reply) && reply.getReportsState());
  }

  private static OpenObligation markAccepted(OpenObligation obligation, Evidence evidence) {
    OpenObligation.Builder result = obligation.toBuilder().setAccepted(true);
    if (!evidence.getUnconfirmed()) {
      result.setAcceptedByState(StateDenials.isAcceptedByState(obligation, evidence));
    }
    if (!obligation.getAccepted()
        || !evidence.getAcknowledged()
        || (evidence.getUnconfirmed() && EffectRules.listsUnconfirmedAcceptance(obligation))) {
      result.setAcceptanceUnconfirmed(evidence.getUnconfirmed());
    }
    if (obligation.getHandle().isEmpty()) {
      result.setHandle(evidence.getHandle());
    }
    return result.build();
  }

  /** The window opens with the first attempt that may have reached the provider. */
  private static OpenObligation resetUnusedKeyWindow(OpenObligation obligation, Evidence evidence) {
    int number = evidence.getAttemptNumber();
    boolean onlyAttemptInWindow =
        number == obligation.getKeyWindowAttemptNumber()
            && number == obligation.getHistory().getAttemptCount();
    return onlyAttemptInWindow && !obligation.getKeyWindowClosed()
        ? obligation.toBuilder().clearKeyWindowOpenedAtMs().clearKeyWindowAttemptNumber().build()
        : obligation;
  }

  private static boolean isAwaitingReply(OpenObligation obligation, int attemptNumber) {
    for (Attempt attempt : obligation.getHistory().getAttemptsList()) {
      if (attempt.getNumber() == attemptNumber) {
        // One reply cannot speak for all the attempts of a lost suffix.
        return attempt.getOpen() && !attempt.getCallClosed() && !attempt.hasLostEpoch();
      }
    }
    return false;
  }

  private static OpenObligation updateAttempt(
      OpenObligation obligation, int number, UnaryOperator<Attempt.Builder> change) {
    AttemptHistory history = obligation.getHistory();
    for (int index = 0; index < history.getAttemptsCount(); index++) {
      Attempt attempt = history.getAttempts(index);
      if (attempt.getNumber() == number) {
        return obligation.toBuilder()
            .setHistory(history.toBuilder().setAttempts(index, change.apply(attempt.toBuilder())))
            .build();
      }
    }
    return obligation;
  }

  private static Outcome createRejection(Cause reason, Evidence evidence) {
    return EffectRules.createFailure(reason, evidence.getMessage()).toBuilder()
        .setCode(evidence.getCode())
        .build();
  }

  private static Transition keepOpen(OpenObligation obligation) {
    return new Transition(obligation, null);
  }
}
