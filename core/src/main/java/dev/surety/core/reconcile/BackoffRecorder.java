package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.effect.StateDenials;
import dev.surety.core.effect.StepRules;
import dev.surety.core.leader.LeaderContext;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Command;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.RecordProgress;
import dev.surety.protocol.RefusalScope;

/** Records in {@link HeadProgress} what a reply without an outcome means for the next call. */
final class BackoffRecorder {
  /** Bounds the delay from a wrong header. A limit that still applies refuses the call again. */
  private static final long MAX_CALL_RETRY_AFTER_MS = 60_000;

  private final LeaderContext context;

  BackoffRecorder(LeaderContext context) {
    this.context = context;
  }

  void recordTimes(Call call, long startNs, Evidence evidence) {
    HeadProgress progress = call.getProgress();
    long nowNs = context.getMonotonicNs();
    if (call.kind() == CallKind.CALL_KIND_SEND) {
      progress.lastSend = new SendTimes(evidence.getAttemptNumber(), startNs, nowNs);
    }
    if (evidence.getScope() == RefusalScope.REFUSAL_SCOPE_CALL) {
      long delayMs = Math.min(evidence.getRetryAfterMs(), MAX_CALL_RETRY_AFTER_MS);
      progress.retryAfterEndNs = nowNs + MILLISECONDS.toNanos(delayMs);
    }
  }

  void recordReply(Call call, Evidence evidence, OpenObligation before, OpenObligation after) {
    EvidenceKind kind = evidence.getKind();
    HeadProgress progress = call.getProgress();
    boolean finishesLookup =
        call.kind() == CallKind.CALL_KIND_LOOKUP
            && kind != EvidenceKind.EVIDENCE_KIND_NOT_SENT
            && !LookupPages.hasNextPage(evidence);
    boolean abort = call.kind() == CallKind.CALL_KIND_ABORT;
    // A connection that opens too late serves the next call, so that must be of the same kind.
    boolean repeatsCall = kind == EvidenceKind.EVIDENCE_KIND_NOT_SENT && progress.lastCallWasSent;
    progress.lastCallWasSent = kind != EvidenceKind.EVIDENCE_KIND_NOT_SENT;
    if (!(abort && repeatsCall)) {
      progress.finishedLookupStartNs = finishesLookup ? progress.lastLookupStartNs : Long.MIN_VALUE;
    }
    if (LookupPages.hasNextPage(evidence)) {
      if (progress.lookup != null && EffectRules.isInDoubt(before)) {
        var command =
            RecordProgress.newBuilder().setOffset(call.offset()).setLookup(progress.lookup);
        context
            .batcher()
            .submit(
                Command.newBuilder().setStream(call.keys().getStream()).setRecordProgress(command),
                result -> {});
      }
      return;
    }
    if (ProviderSettings.isFailure(evidence)) {
      progress.triedSettingsVersion = 0;
    }
    if (!repeatsCall) {
      progress.abortTried |= abort;
      progress.lastCallWasAbort = abort;
      if (after.getAccepted()) {
        progress.lookedUp = !abort || kind == EvidenceKind.EVIDENCE_KIND_PENDING;
      } else if (kind == EvidenceKind.EVIDENCE_KIND_ABSENT
          // Only the reply to a resend can end this doubt before half of key_retention.
          || (StateDenials.isStateDenial(evidence)
              && !call.provider().getContract().hasRequestLifetimeMs())) {
        progress.lookedUp = true;
      }
    }
    boolean madeProgress =
        (kind == EvidenceKind.EVIDENCE_KIND_PREPARED && !after.equals(before))
            || (kind == EvidenceKind.EVIDENCE_KIND_ABSENT && !EffectRules.mayHaveEffect(after))
            || EffectRules.isWithdrawn(after) != EffectRules.isWithdrawn(before);
    progress.recordReply(
        kind, madeProgress, context.getMonotonicNs(), context.ports().random().nextDouble());
    // The late connection can expire during a backoff.
    progress.retryRequested |= repeatsCall && (abort || progress.lastCallWasAbort);
    // Without a backoff of its own, that lookup does not delay the next abort.
    progress.retryRequested |=
        progress.lastCallWasAbort
            && StepRules.followsAbortWithLookup(after, call.provider().getContract());
    progress.retryRequested |=
        kind == EvidenceKind.EVIDENCE_KIND_ABSENT
            && !abort
            && call.provider().getContract().hasKeyRetentionMs()
            && EffectRules.needsAbortForProof(after, call.provider().getContract())
            && progress.recordAbsence(call.provider().getContract())
            && progress.retention.isEffectRetained(
                context, call.provider(), CallKind.CALL_KIND_ABORT);
  }
}
