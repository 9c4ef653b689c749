package dev.surety.core.effect;

import dev.surety.protocol.CallKind;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import java.util.function.Predicate;

/**
 * What a reply proves given each {@link Observation}, as a pure function. Production and the
 * exploration both pass its result to {@link EvidenceRules}.
 */
public final class ReplyRules {
  private ReplyRules() {}

  /**
   * @param obligation the state before the call
   */
  public static Evidence interpretReply(
      OpenObligation obligation,
      Contract contract,
      Evidence reply,
      Predicate<Observation> observed) {
    if (isRefusedRequest(reply)
        && !reply.getOutdatedSettings()
        && observed.test(Observation.REFUSAL_IS_FINAL)) {
      return reply.toBuilder().setKind(EvidenceKind.EVIDENCE_KIND_INVALID).build();
    }
    if (isRejectedPoll(obligation, reply)
        && !obligation.getAcceptanceInDoubt()
        && observed.test(Observation.OTHER_WORK_SUCCEEDS)) {
      return reply.toBuilder().setKind(EvidenceKind.EVIDENCE_KIND_UNKNOWN).build();
    }
    if ((reply.getKind() == EvidenceKind.EVIDENCE_KIND_ABORTED
            || reply.getKind() == EvidenceKind.EVIDENCE_KIND_ABSENT)
        && EffectRules.mayHaveEffect(obligation)
        && !obligation.getWithheld()
        && !observed.test(Observation.EFFECT_RETAINED)) {
      return EvidenceRetention.discountReply(
          reply,
          !StepRules.canLookupProveAbsence(obligation, contract)
              && observed.test(Observation.RETENTION_ENDED));
    }
    return reply;
  }

  public static boolean isRefusedRequest(Evidence reply) {
    return reply.getKind() == EvidenceKind.EVIDENCE_KIND_REFUSED && answersRequest(reply);
  }

  /** Whether {@code reply} answers a send or a prepare call. */
  public static boolean answersRequest(Evidence reply) {
    return reply.getCallKind() == CallKind.CALL_KIND_SEND
        || reply.getCallKind() == CallKind.CALL_KIND_PREPARE;
  }

  /** Such a reply can be about the obligation, as a 404 for a deleted job, or the configuration. */
  public static boolean isRejectedPoll(OpenObligation obligation, Evidence reply) {
    return reply.getCallKind() == CallKind.CALL_KIND_LOOKUP
        && obligation.getAccepted()
        && !reply.getOutdatedSettings()
        && (reply.getKind() == EvidenceKind.EVIDENCE_KIND_MISCONFIGURED
            || reply.getKind() == EvidenceKind.EVIDENCE_KIND_REFUSED);
  }
}
