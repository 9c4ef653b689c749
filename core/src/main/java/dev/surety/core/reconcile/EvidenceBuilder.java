package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRules;
import dev.surety.core.effect.Observation;
import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.effect.ReplyRules;
import dev.surety.core.effect.Step;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.RefusalLog;
import dev.surety.core.record.AbridgedResults;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.Limits;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RefusalScope;
import dev.surety.protocol.Rule;
import java.util.EnumSet;
import java.util.Set;

/**
 * Turns a connector's reply into evidence, with the leader's observations and {@link ReplyRules}.
 */
final class EvidenceBuilder {
  /** Its requests name a uid that is never reused, so a late one has no effect. */
  private static final String POD_DELETION_CONNECTOR = "kubernetes_delete";

  private final LeaderContext context;
  private final RefusalPoller refusalPoller;
  private final long termStartNs;

  EvidenceBuilder(LeaderContext context, LaneCache lanes) {
    this.context = context;
    refusalPoller = new RefusalPoller(context, lanes);
    termStartNs = context.getMonotonicNs();
  }

  /** Adds what only the reconciler knows: which attempts the reply speaks for. */
  Evidence completeEvidence(Call call, Evidence reply) {
    Evidence.Builder evidence =
        reply.toBuilder()
            .setCallKind(call.kind())
            .setAttemptNumber(call.obligation().getHistory().getAttemptCount())
            .clearLapsedAttemptNumbers()
            .setMessage(
                InputValidator.truncateMessage(reply.getMessage(), Limits.MAX_MESSAGE_LENGTH));
    int maxResultBytes = Limits.MAX_RESULT_BYTES;
    if (!context.state().hasCommitted(Rule.DETAILED_OUTCOMES)) {
      maxResultBytes = Limits.MAX_SHORT_RESULT_BYTES;
      if (reply.getAttemptOnly()) {
        evidence.setKind(EvidenceKind.EVIDENCE_KIND_INVALID);
      }
      evidence.clearCode().clearAttemptOnly();
    }
    if (!context.state().hasCommitted(Rule.STATE_REPLIES)) {
      evidence.clearReportsState();
    }
    evidence.setUnconfirmed(
        reply.getKind() == EvidenceKind.EVIDENCE_KIND_PENDING
            && reply.getAcknowledged()
            && context.state().hasCommitted(Rule.UNCONFIRMED_ACCEPTANCE));
    if (reply.getResultJson().size() > maxResultBytes) {
      evidence
          .setResultJson(AbridgedResults.abridgeResult(reply.getResultJson()))
          .setResultAbridged(true);
    }

    evidence.clearAnswered();
    if (call.kind() == CallKind.CALL_KIND_SEND
        && reply.getKind() == EvidenceKind.EVIDENCE_KIND_UNKNOWN) {
      call.getProgress().absences.recordSend(reply.getAnswered());
    }

    if (call.kind() == CallKind.CALL_KIND_PREPARE) {
      evidence
          .setProviderVersion(call.provider().getVersion())
          .setCredentialFingerprint(call.credentialFingerprint());
      if (reply.getKind() == EvidenceKind.EVIDENCE_KIND_MORE_PAGES) {
        call.getProgress().prepareCursor = reply.getHandle();
      }
    } else if (call.kind() == CallKind.CALL_KIND_ABORT && LookupPages.hasNextPage(reply)) {
      call.getProgress().abortCursor = reply.getHandle();
    } else if (call.kind() == CallKind.CALL_KIND_LOOKUP) {
      HeadProgress progress = call.getProgress();
      evidence.addAllLapsedAttemptNumbers(
          LookupPages.finishPage(
              progress, call.obligation(), call.provider().getContract(), reply));
    }
    if (call.triedVersion() == 0) {
      evidence.setOutdatedSettings(
          context.areSettingsOutdated(
              call.obligation(), call.provider(), call.credentialFingerprint()));
    } else if (provesSameAccount(call, reply)) {
      evidence
          .setSettingsVersion(call.triedVersion())
          .setCredentialFingerprint(call.credentialFingerprint());
    } else {
      evidence.setOutdatedSettings(true);
    }
    if (call.obligation().getWithheld() && mayShowAnotherAccount(call, reply)) {
      evidence
          .setKind(EvidenceKind.EVIDENCE_KIND_UNKNOWN)
          .clearResultJson()
          .setMessage("The reply names no key, and the secrets have changed since the request");
    }
    // The limit of a replaced secret or URL must not pause the calls that use the current one.
    if (call.triedVersion() == 0
        && evidence.getOutdatedSettings()
        && evidence.getKind() == EvidenceKind.EVIDENCE_KIND_THROTTLED) {
      evidence.setScope(RefusalScope.REFUSAL_SCOPE_CALL).clearScopeUnknown();
    }
    return evidence.build();
  }

  /** The lookup of a withheld obligation uses the current secrets. */
  private static boolean mayShowAnotherAccount(Call call, Evidence reply) {
    return reply.getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED
        && reply.getReportsState()
        && ProviderSettings.areSecretsReplaced(
            EffectRules.getPinnedFingerprint(call.obligation()), call.credentialFingerprint());
  }

  /** The token can have arrived, with another account_id, after the lookup was chosen. */
  private boolean provesSameAccount(Call call, Evidence reply) {
    return ProviderSettings.provesSameAccount(call.obligation(), reply)
        && !ProviderSettings.hasAccountIdChanged(
            call.obligation(),
            context.state().getProvider(call.obligation()),
            call.provider(),
            call.credentialFingerprint());
  }

  /**
   * Returns what the result of {@link #completeEvidence} proves.
   *
   * @param isLeader false if the term has ended, so that no command may be submitted
   */
  Evidence interpretReply(Call call, Evidence reply, long startNs, boolean isLeader) {
    Set<Observation> observed = EnumSet.noneOf(Observation.class);
    Evidence evidence = reply;
    if (ReplyRules.isRefusedRequest(reply)) {
      evidence = observeRefusal(call, reply, startNs, observed);
    } else if (ReplyRules.answersRequest(reply)) {
      endRefusal(call, reply);
    } else if (call.kind() == CallKind.CALL_KIND_LOOKUP
        && call.obligation().getAccepted()
        && call.getProgress().polls.recordReply(context, call.obligation(), reply)) {
      observed.add(Observation.OTHER_WORK_SUCCEEDS);
    }
    observeRetention(call, evidence, startNs, isLeader, observed);
    Evidence interpreted =
        ReplyRules.interpretReply(
            call.obligation(), call.provider().getContract(), evidence, observed::contains);
    return limitRetries(call, avoidLongHold(call, interpreted));
  }

  /**
   * Without request_lifetime, a fulfilment by a state holds the lane for half of key_retention. One
   * resend comes first, because its reply shows that the provider ignores a late request.
   */
  private Evidence avoidLongHold(Call call, Evidence evidence) {
    OpenObligation obligation = call.obligation();
    ProviderDefinition provider = call.provider();
    if (call.kind() != CallKind.CALL_KIND_LOOKUP
        || evidence.getKind() != EvidenceKind.EVIDENCE_KIND_APPLIED
        || !evidence.getReportsState()
        || provider.getContract().hasRequestLifetimeMs()
        || obligation.getWithheld()) {
      return evidence;
    }
    if (provider.getConnector().equals(POD_DELETION_CONNECTOR)) {
      return evidence.toBuilder().clearReportsState().build();
    }
    int attemptCount = obligation.getHistory().getAttemptCount();
    boolean wasResent =
        obligation.getHistory().getAttemptsList().stream()
            .anyMatch(attempt -> attempt.getOpen() && attempt.getNumber() < attemptCount);
    if (wasResent
        || !EffectRules.mayHaveEffect(obligation)
        || EffectRules.decideStepWithoutGivingUp(obligation, provider, context.getTimeRange(), true)
            != Step.SEND) {
      return evidence;
    }
    call.getProgress().lookedUp = true;
    return evidence.toBuilder()
        .setKind(EvidenceKind.EVIDENCE_KIND_UNKNOWN)
        .clearResultJson()
        .clearResultAbridged()
        .setMessage("The lookup names no key, so it does not show that the request has arrived")
        .build();
  }

  private Evidence limitRetries(Call call, Evidence evidence) {
    OpenObligation obligation = call.obligation();
    if (evidence.getKind() != EvidenceKind.EVIDENCE_KIND_ABSENT
        || !EffectRules.mayHaveEffect(obligation)
        || obligation.getWithheld()
        || !context.state().hasCommitted(Rule.BOUNDED_RETRIES)
        || EffectRules.mayHaveEffect(
            EvidenceRules.applyProof(obligation, call.provider().getContract(), evidence)
                .obligation())
        || !call.getProgress().absences.recordProof(context, obligation, evidence.getOperation())) {
      return evidence;
    }
    String lastError =
        obligation.getHistory().getEvidenceList().reversed().stream()
            .filter(ReplyRules::answersRequest)
            .map(Evidence::getMessage)
            .findFirst()
            .orElse("");
    return evidence.toBuilder()
        .setEndsRetries(true)
        .setMessage(
            "No send has taken effect within refusal_timeout, while other work succeeded: "
                + lastError)
        .build();
  }

  private void observeRetention(
      Call call, Evidence evidence, long startNs, boolean isLeader, Set<Observation> observed) {
    OpenObligation obligation = call.obligation();
    EvidenceKind kind = evidence.getKind();
    if (kind == EvidenceKind.EVIDENCE_KIND_APPLIED
        || !EffectRules.mayHaveEffect(obligation)
        || obligation.getWithheld()) {
      return;
    }
    HeadProgress progress = call.getProgress();
    RetentionClock retention = progress.retention;
    if (call.attempt() != null && Attempts.startsDoubt(obligation, call.attempt())) {
      retention.recordFirstAttempt(obligation, startNs);
    }
    retention.observeObligation(obligation, context.getMonotonicNs());
    RetentionClock.Reading start =
        call.kind() == CallKind.CALL_KIND_LOOKUP
            ? progress.lookupStart
            : RetentionClock.Reading.readClocks(context).rewindTo(startNs);
    if (start != null
        && kind == EvidenceKind.EVIDENCE_KIND_PENDING
        && !evidence.getInconclusive()
        && !evidence.getAcknowledged()) {
      retention.recordNoEffect(start, call.provider());
    } else if (start != null
        && kind == EvidenceKind.EVIDENCE_KIND_ABSENT
        && call.kind() == CallKind.CALL_KIND_LOOKUP
        && progress.awaitsLapse
        && retention.isEffectRetained(context, call.provider(), call.kind())) {
      retention.recordNoEffect(start, call.provider());
      if (isLeader) {
        retention.commitNoEffect(
            context, call.keys().getStream(), call.offset(), obligation, call.provider());
      }
    }
    if (retention.isEffectRetained(context, call.provider(), call.kind())) {
      observed.add(Observation.EFFECT_RETAINED);
    } else if (retention.hasRetentionEnded(context, call.provider(), call.kind())) {
      observed.add(Observation.RETENTION_ENDED);
    }
  }

  /** Returns {@code evidence} with the duration of the refusal. */
  private Evidence observeRefusal(
      Call call, Evidence evidence, long startNs, Set<Observation> observed) {
    Lane lane = call.lane();
    long nowNs = context.getMonotonicNs();
    HeadProgress progress = call.getProgress();
    var scope =
        RefusalLog.Scope.of(
            lane.id.provider(),
            call.kind(),
            evidence.getOperation(),
            call.obligation().getAccount(),
            lane.id.target(),
            evidence.getScope());
    if (progress.refusal == null || !progress.refusal.scope.equals(scope)) {
      RefusalLog log = context.ports().permits().getRefusalLog();
      long elapsedMs = call.obligation().getRefusal().getElapsedMs();
      if (progress.refusal == null) {
        long termAgeMs = NANOSECONDS.toMillis(nowNs - termStartNs);
        elapsedMs += RefusalWatch.getUnwatchedMs(call.obligation(), context.getWallMs(), termAgeMs);
      }
      progress.refusal = new RefusalWatch(log, scope, elapsedMs, nowNs);
    }
    if (!evidence.getReplayed()) {
      refusalPoller.addWatch(lane, progress.refusal);
    }
    ProviderDefinition provider = context.state().getCurrentProvider(lane.id.provider());
    if (progress.refusal.recordRefusal(evidence, provider, startNs, nowNs)) {
      observed.add(Observation.REFUSAL_IS_FINAL);
    }
    return evidence.toBuilder().setRefusedForMs(progress.refusal.getElapsedMs(nowNs)).build();
  }

  private static void endRefusal(Call call, Evidence evidence) {
    HeadProgress progress = call.lane().progress;
    if (progress != null
        && progress.offset == call.offset()
        && progress.refusal != null
        && EvidenceRules.isSuccess(evidence)) {
      progress.refusal.recordRecovery();
      progress.refusal = null;
    }
  }
}
