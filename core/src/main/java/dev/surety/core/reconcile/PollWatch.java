package dev.surety.core.reconcile;

import dev.surety.core.effect.ReplyRules;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.RefusalLog;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.RefusalScope;
import java.util.List;

/**
 * Decides whether the rejected polls of an accepted obligation are about that obligation, such as a
 * 404 for a deleted job, and not about the configuration. Such polls count as unanswered.
 */
final class PollWatch {
  private static final List<CallKind> WITNESS_KINDS =
      List.of(CallKind.CALL_KIND_SEND, CallKind.CALL_KIND_LOOKUP);

  /** When the previous poll was rejected, or Long.MIN_VALUE if it was not. */
  private long rejectionNs = Long.MIN_VALUE;

  /**
   * Counts the reply to a poll. Returns whether other work has succeeded between two rejections.
   */
  boolean recordReply(LeaderContext context, OpenObligation obligation, Evidence reply) {
    if (!ReplyRules.isRejectedPoll(obligation, reply)) {
      if (reply.getKind() == EvidenceKind.EVIDENCE_KIND_PENDING) {
        rejectionNs = Long.MIN_VALUE;
      }
      return false;
    }
    long nowNs = context.getMonotonicNs();
    long ageNs = rejectionNs == Long.MIN_VALUE ? 0 : nowNs - rejectionNs;
    rejectionNs = nowNs;
    RefusalLog log = context.ports().permits().getRefusalLog();
    boolean othersSucceed = false;
    for (CallKind kind : WITNESS_KINDS) {
      var scope =
          RefusalLog.Scope.of(
              obligation.getProvider(),
              kind,
              reply.getOperation(),
              obligation.getAccount(),
              obligation.getTarget(),
              RefusalScope.REFUSAL_SCOPE_ACCOUNT);
      // The first query of a scope also makes the log follow it.
      othersSucceed |= log.acceptsOtherWork(scope, ageNs, ageNs);
    }
    return othersSucceed;
  }
}
