package dev.surety.core.effect;

import dev.surety.protocol.CallKind;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Rule;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;

/**
 * Work that a provider without a lookup has reported as pending. Such an obligation is not
 * accepted, so only its listed evidence shows that the work can outlast every attempt.
 */
public final class PendingReplies {
  private PendingReplies() {}

  public static boolean hasPendingReply(OpenObligation obligation) {
    return findLastIndex(obligation).isPresent();
  }

  /** Whether the last pending reply is less than {@code doubtTimeoutMs} old. */
  public static boolean mayStillRun(OpenObligation obligation, long doubtTimeoutMs, long nowMs) {
    OptionalInt index = findLastIndex(obligation);
    return index.isPresent()
        && nowMs - obligation.getHistory().getEvidence(index.getAsInt()).getTimeMs()
            < doubtTimeoutMs;
  }

  /**
   * Returns the wall time that identifies the current doubt watch.
   *
   * @param holds whether a rule is in force
   */
  public static long getWatchStartMs(OpenObligation obligation, Predicate<Rule> holds) {
    OptionalInt index =
        holds.test(Rule.PENDING_REPLIES) ? findLastIndex(obligation) : OptionalInt.empty();
    long doubtStartMs = obligation.getDoubtStartedAtMs();
    if (index.isEmpty()) {
      return doubtStartMs;
    }
    long replyMs = obligation.getHistory().getEvidence(index.getAsInt()).getTimeMs();
    return holds.test(Rule.WATCH_AFTER_CLOCK_STEP) ? replyMs : Math.max(doubtStartMs, replyMs);
  }

  /** Shortens a full list of evidence whose next entry would evict the last pending reply. */
  public static OpenObligation retainLastReply(OpenObligation obligation) {
    if (obligation.getHistory().getEvidenceCount() < EvidenceRules.MAX_LISTED_COUNT
        || !findLastIndex(obligation).equals(OptionalInt.of(0))) {
      return obligation;
    }
    return obligation.toBuilder()
        .setHistory(obligation.getHistory().toBuilder().removeEvidence(1))
        .build();
  }

  private static OptionalInt findLastIndex(OpenObligation obligation) {
    if (obligation.getAccepted()) {
      return OptionalInt.empty();
    }
    List<Evidence> replies = obligation.getHistory().getEvidenceList();
    for (int index = replies.size() - 1; index >= 0; index--) {
      if (isPending(replies.get(index))) {
        return OptionalInt.of(index);
      }
    }
    return OptionalInt.empty();
  }

  private static boolean isPending(Evidence reply) {
    return reply.getKind() == EvidenceKind.EVIDENCE_KIND_PENDING
        && reply.getCallKind() != CallKind.CALL_KIND_PREPARE
        && !reply.getInconclusive();
  }
}
