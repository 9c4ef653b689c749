package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRules;
import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.port.ProviderGateway;
import dev.surety.core.port.RefusalLog;
import dev.surety.core.record.AbridgedResults;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.AttemptHistory;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Command;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.Limits;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.RecordProgress;
import dev.surety.protocol.RefusalScope;
import dev.surety.protocol.Sender;
import dev.surety.protocol.StartAttempt;
import dev.surety.protocol.StreamRecord;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Spends permits: commits an attempt where one is needed, makes the call, commits its evidence. */
final class CallRunner {
  /** Bounds the delay from a wrong header. A limit that still applies refuses the call again. */
  private static final long MAX_CALL_RETRY_AFTER_MS = 60_000;

  /**
   * One call, with the state that it was made from.
   *
   * @param progress of the head when a call without an attempt started, else null
   * @param triedVersion the provider version whose unverified settings a lookup uses, or 0
   */
  private record Call(
      Lane lane,
      StreamKeys keys,
      long offset,
      OpenObligation obligation,
      ProviderDefinition provider,
      CallKind kind,
      @Nullable Attempt attempt,
      @Nullable HeadProgress progress,
      long triedVersion,
      long credentialFingerprint,
      Permit permit) {
    HeadProgress getProgress() {
      return progress != null ? progress : lane.getProgress(offset);
    }
  }

  private final LeaderContext context;
  private final PartitionState state;
  private final LaneCache lanes;
  private final Sender sender;
  private final EvidenceOutbox outbox;
  private final RefusalPoller refusalPoller;
  private final long termStartNs;
  private int forwardingCount;
  private boolean closed;

  CallRunner(LeaderContext context, LaneCache lanes, EvidenceOutbox outbox) {
    this.outbox = outbox;
    this.context = context;
    this.state = context.state();
    this.lanes = lanes;
    termStartNs = context.getMonotonicNs();
    refusalPoller = new RefusalPoller(context, lanes);
    sender = context.ports().process().createSender(context.ports().nodeId(), context.term());
  }

  boolean isForwardingEvidence() {
    return forwardingCount > 0;
  }

  void close() {
    closed = true;
  }

  PermitRequest createPermitRequest(Lane lane, StreamKeys keys, OpenObligation obligation) {
    PermitRequest.Purpose purpose =
        obligation.getAccepted()
            ? PermitRequest.Purpose.POLL
            : EffectRules.mayHaveEffect(obligation)
                ? PermitRequest.Purpose.DOUBT
                : PermitRequest.Purpose.SEND;
    return new PermitRequest(
        lane.id.provider(),
        obligation.getAccount(),
        lane.id.stream(),
        lane.id.target(),
        purpose,
        // A deadline that has passed would put every call of this lane before its stream's others.
        obligation.hasExpiresAtMs() && !EffectRules.isWithdrawn(obligation)
            ? obligation.getExpiresAtMs()
            : Long.MAX_VALUE,
        Math.max(0, context.getWallMs() - obligation.getRecordedAtMs()),
        state.getHead(keys).getOpenObligationCount(),
        obligation.getHistory().getAttemptCount());
  }

  /**
   * Commits an attempt for the lane's head and then sends it.
   *
   * @param command names the account, and the head unless the attempt shares an entry with the
   *     command that creates it
   */
  void startAttempt(Lane lane, StartAttempt.Builder command, Permit permit) {
    long fingerprint = context.getCurrentFingerprint(lane.id.provider(), command.getAccount());
    if (fingerprint == ProviderGateway.UNREADABLE_CREDENTIALS && !command.hasOffset()) {
      permit.cancel(); // The lane is reconciled once its head is committed.
      lane.emptying = false;
      lanes.markLane(lane);
      return;
    }
    command
        .setCredentialFingerprint(fingerprint)
        .setProviderVersion(context.getFingerprintVersion(lane.id.provider()));
    command.setProvider(lane.id.provider()).setTarget(lane.id.target()).setSender(sender);
    command.setArchivedIndex(context.barrier().getArchivedIndex());
    long leaseStartNs = context.getMonotonicNs();
    lane.pendingCount++;
    lane.emptying = false;
    context
        .batcher()
        .submit(
            Command.newBuilder().setStream(lane.id.stream()).setStartAttempt(command),
            result -> {
              if (!(result instanceof CommandResult.AttemptStarted started
                  && sendAttempt(lane, started, permit, leaseStartNs))) {
                permit.cancel();
              }
              lanes.finishOperation(lane);
            });
  }

  /**
   * Makes a call that cannot cause the effect, and so needs no attempt. A send of this kind writes
   * no request, and only obtains the error about its unreadable secrets.
   */
  void startInertCall(
      Lane lane,
      long offset,
      OpenObligation obligation,
      CallKind kind,
      StepPlanner.Decision decision,
      Permit permit) {
    HeadProgress progress = lane.getProgress(offset);
    long nowNs = context.getMonotonicNs();
    String pageCursor = progress.takeCursor(kind);
    ProviderDefinition current = state.getCurrentProvider(lane.id.provider());
    long triedVersion = decision.verifiesSettings() ? current.getVersion() : 0;
    long fingerprint =
        EffectRules.isPinned(obligation)
                && !decision.verifiesSettings()
                && !obligation.getWithheld()
            ? EffectRules.getPinnedFingerprint(obligation)
            : context.getCurrentFingerprint(obligation);
    if (kind == CallKind.CALL_KIND_SEND) {
      fingerprint = ProviderGateway.UNREADABLE_CREDENTIALS;
    }
    if (kind == CallKind.CALL_KIND_LOOKUP) {
      var now = RetentionClock.Reading.readClocks(context);
      pageCursor =
          LookupPages.startPage(progress, obligation, decision, triedVersion, fingerprint, now);
      if (decision.verifiesSettings()) {
        fingerprint = progress.lookupFingerprint;
      }
    } else {
      progress.lookup = null;
    }
    var keys = new StreamKeys(lane.id.stream());
    ProviderDefinition provider = context.getCallProvider(obligation);
    if (decision.verifiesSettings()) {
      provider = ProviderSettings.replaceSettings(provider, current);
    }
    try {
      startCall(
          new Call(
              lane,
              keys,
              offset,
              obligation,
              provider,
              kind,
              null,
              progress,
              triedVersion,
              fingerprint,
              permit),
          pageCursor,
          nowNs);
    } catch (RuntimeException e) {
      permit.cancel(); // The record is unreadable. The provider's budget outlives this replica.
      throw e;
    }
  }

  /** Returns false if a later command of the same entry has closed the attempt. */
  private boolean sendAttempt(
      Lane lane, CommandResult.AttemptStarted started, Permit permit, long leaseStartNs) {
    var keys = new StreamKeys(lane.id.stream());
    OpenObligation obligation = state.findOpenObligation(keys, started.offset());
    if (obligation == null) {
      return false;
    }
    Attempt attempt = obligation.getHistory().getAttemptsList().getLast();
    if (attempt.getNumber() != started.attemptNumber() || !attempt.getOpen()) {
      return false;
    }
    if (lane.progress != null) {
      lane.progress.awaitsDenial = false;
      lane.progress.lookedUp = false;
      lane.progress.lookup = null;
    }
    ProviderDefinition provider = context.getCallProvider(obligation);
    CallKind kind = CallKind.CALL_KIND_SEND;
    permit.recordCommit();
    startCall(
        new Call(
            lane,
            keys,
            started.offset(),
            obligation,
            provider,
            kind,
            attempt,
            null,
            0,
            obligation.getCredentialFingerprint(),
            permit),
        "",
        leaseStartNs);
    return true;
  }

  private void startCall(Call call, String pageCursor, long leaseStartNs) {
    StreamRecord record = lanes.admission.loadRecord(call.permit(), call.keys(), call.offset());
    Attempt attempt = call.attempt();
    long recordedAtMs = call.obligation().getRecordedAtMs();
    long leaseMs = Contracts.getSendLeaseMs(call.provider().getContract());
    long leaseEndNs = leaseStartNs + MILLISECONDS.toNanos(leaseMs);
    if (call.kind() == CallKind.CALL_KIND_SEND || call.kind() == CallKind.CALL_KIND_PREPARE) {
      leaseEndNs = Math.min(leaseEndNs, context.barrier().getLeaseEndNs());
    }
    var request =
        new ProviderCall(
            call.kind(),
            call.provider(),
            call.credentialFingerprint(),
            new ObligationId(call.keys().getStream(), call.offset()),
            record.getObligationRecorded(),
            recordedAtMs,
            call.obligation().getHandle(),
            pageCursor,
            attempt != null && attempt.hasNotAfterMs()
                ? OptionalLong.of(attempt.getNotAfterMs())
                : OptionalLong.empty(),
            call.kind() == CallKind.CALL_KIND_LOOKUP
                ? call.getProgress()
                    .lastSend
                    .computeAges(call.obligation(), leaseStartNs, context.getTimeRange().latestMs())
                : Optional.empty(),
            EffectRules.canCheckPayloadFields(call.obligation(), attempt),
            leaseEndNs,
            call.kind() == CallKind.CALL_KIND_SEND && attempt == null
                ? () -> false
                : call.permit()::tryStart);
    call.lane().pendingCount++;
    call.lane().group.inFlightCount++;
    String key = record.getObligationRecorded().getIdempotencyKey();
    boolean looksUpReusedKey =
        call.kind() == CallKind.CALL_KIND_LOOKUP
            && record.getObligationRecorded().getKeyReuseCount() > 0;
    long commitNs = context.getMonotonicNs() - leaseStartNs;
    context.usage().recordCall(call.lane().id.stream());
    context
        .ports()
        .providers()
        .startCall(
            request,
            reply ->
                handleReply(
                    call,
                    key,
                    leaseStartNs,
                    commitNs,
                    looksUpReusedKey
                        ? RestorePolicy.discountLookupOfCopy(call.obligation(), reply)
                        : reply));
  }

  private void handleReply(
      Call call, String idempotencyKey, long startNs, long commitNs, Evidence reply) {
    Lane lane = call.lane();
    lane.group.inFlightCount--;
    Evidence evidence = completeEvidence(call, reply);
    // The rejection of a poll that is already in doubt must not pause its account.
    call.permit()
        .complete(
            call.obligation().getAcceptanceInDoubt()
                    && evidence.getKind() == EvidenceKind.EVIDENCE_KIND_MISCONFIGURED
                ? evidence.toBuilder().setScope(RefusalScope.REFUSAL_SCOPE_CALL).build()
                : evidence);
    if (call.triedVersion() != evidence.getSettingsVersion()) {
      // The reply may come from another account, so it is no evidence.
      if (!LookupPages.hasNextPage(evidence)) {
        call.getProgress().triedSettingsVersion = call.triedVersion();
      }
      recordTimes(call, startNs, evidence);
      lanes.finishOperation(lane);
      return;
    }
    evidence = watchRetention(call, watchRefusal(call, evidence, startNs), startNs);
    if (evidence.getReplayed()) {
      evidence = evidence.toBuilder().clearReplayed().build(); // Earlier releases lack the field.
    }

    RecordEvidence command =
        RecordEvidence.newBuilder().setOffset(call.offset()).setEvidence(evidence).build();
    if (closed) {
      forwardEvidence(lane, command, idempotencyKey);
      return;
    }
    OpenObligation obligation = state.findOpenObligation(call.keys(), call.offset());
    if (obligation == null) {
      submitEvidence(lane, command, idempotencyKey); // It may be worth a note.
    } else if (obligation.getWithheld()) {
      recordTimes(call, startNs, evidence);
      recordReply(call, evidence, obligation, obligation);
      if (RestorePolicy.requiresCommit(obligation, evidence)) {
        submitEvidence(lane, command, idempotencyKey);
      }
    } else {
      Contract contract = call.provider().getContract();
      EvidenceRules.Transition transition =
          EvidenceRules.applyEvidence(obligation, contract, evidence);
      if (transition.outcome() != null) {
        submitEvidence(lane, command, idempotencyKey);
        LaneCycles.deferOutcomeIfUnneeded(
            context, lane, obligation, contract, transition.outcome());
        boolean isCommitBound =
            LaneCycles.isCommitBound(commitNs, context.getMonotonicNs() - startNs);
        startNextAttempt(lane, call.keys(), obligation, isCommitBound);
      } else {
        recordTimes(call, startNs, evidence);
        recordReply(call, evidence, obligation, transition.obligation());
        if (!transition.obligation().equals(obligation) || isNews(obligation, evidence)) {
          submitEvidence(lane, command, idempotencyKey);
        }
      }
    }
    lanes.finishOperation(lane);
  }

  /** Adds what only the reconciler knows: which attempts the reply speaks for. */
  private Evidence completeEvidence(Call call, Evidence reply) {
    Evidence.Builder evidence =
        reply.toBuilder()
            .setCallKind(call.kind())
            .setAttemptNumber(call.obligation().getHistory().getAttemptCount())
            .clearLapsedAttemptNumbers()
            .setMessage(
                InputValidator.truncateMessage(reply.getMessage(), Limits.MAX_MESSAGE_LENGTH));
    if (reply.getResultJson().size() > Limits.MAX_RESULT_BYTES) {
      evidence
          .setResultJson(AbridgedResults.abridgeResult(reply.getResultJson()))
          .setResultAbridged(true);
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
    } else if (ProviderSettings.provesSameAccount(call.obligation(), reply)) {
      evidence
          .setSettingsVersion(call.triedVersion())
          .setCredentialFingerprint(call.credentialFingerprint());
    } else {
      evidence.setOutdatedSettings(true);
    }
    return evidence.build();
  }

  /** Returns {@code evidence} without any proof of absence that is older than the retention. */
  private Evidence watchRetention(Call call, Evidence evidence, long startNs) {
    OpenObligation obligation = call.obligation();
    EvidenceKind kind = evidence.getKind();
    if (kind == EvidenceKind.EVIDENCE_KIND_APPLIED
        || !EffectRules.mayHaveEffect(obligation)
        || obligation.getWithheld()) {
      return evidence;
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
      if (!closed) {
        retention.commitNoEffect(
            context, call.keys().getStream(), call.offset(), obligation, call.provider());
      }
    }
    return retention.limitReply(context, obligation, call.provider(), evidence);
  }

  private Evidence watchRefusal(Call call, Evidence evidence, long startNs) {
    if (call.kind() != CallKind.CALL_KIND_SEND && call.kind() != CallKind.CALL_KIND_PREPARE) {
      return call.kind() == CallKind.CALL_KIND_LOOKUP && call.obligation().getAccepted()
          ? call.getProgress().polls.classifyReply(context, call.obligation(), evidence)
          : evidence;
    }
    Lane lane = call.lane();
    if (evidence.getKind() != EvidenceKind.EVIDENCE_KIND_REFUSED) {
      HeadProgress progress = lane.progress;
      if (progress != null
          && progress.offset == call.offset()
          && progress.refusal != null
          && EvidenceRules.isSuccess(evidence)) {
        progress.refusal.recordRecovery();
        progress.refusal = null;
      }
      return evidence;
    }
    long nowNs = context.getMonotonicNs();
    HeadProgress progress = call.getProgress();
    var scope =
        RefusalLog.Scope.of(
            lane.id.provider(),
            call.kind(),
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
    return progress.refusal.classifyRefusal(
        evidence, state.getCurrentProvider(lane.id.provider()), startNs, nowNs);
  }

  private void recordTimes(Call call, long startNs, Evidence evidence) {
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

  private void recordReply(
      Call call, Evidence evidence, OpenObligation before, OpenObligation after) {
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
      } else if (kind == EvidenceKind.EVIDENCE_KIND_ABSENT) {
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
    progress.retryRequested |= progress.needsLookupAfterAbort(after, call.provider().getContract());
    progress.retryRequested |=
        kind == EvidenceKind.EVIDENCE_KIND_ABSENT
            && !abort
            && EffectRules.needsAbortForProof(after, call.provider().getContract())
            && progress.recordAbsence(call.provider().getContract())
            && progress.retention.isEffectRetained(
                context, call.provider(), CallKind.CALL_KIND_ABORT);
  }

  /** A repeated poll that changes nothing costs no write. */
  private static boolean isNews(OpenObligation obligation, Evidence evidence) {
    AttemptHistory history = obligation.getHistory();
    if (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_MORE_PAGES) {
      return false;
    }
    if (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_PENDING
        && evidence.getCallKind() == CallKind.CALL_KIND_ABORT
        && !evidence.getInconclusive()
        && !obligation.getAccepted()) {
      return true; // Without a lookup, doubt_timeout counts from the last listed one.
    }
    return history.getEvidenceCount() == 0
        || history.getEvidenceList().getLast().getKind() != evidence.getKind()
        || history.getEvidenceList().getLast().getInconclusive() != evidence.getInconclusive();
  }

  private void submitEvidence(Lane lane, RecordEvidence command, String idempotencyKey) {
    lane.pendingCount++;
    context
        .batcher()
        .submit(
            Command.newBuilder().setStream(lane.id.stream()).setRecordEvidence(command),
            result -> {
              if (result.equals(CommandResult.UNKNOWN)) {
                forwardEvidence(lane, command, idempotencyKey);
              }
              lane.emptying = false;
              lanes.finishOperation(lane);
            });
  }

  /** Lets the lane's next attempt share an entry with the outcome that was just submitted. */
  private void startNextAttempt(
      Lane lane, StreamKeys keys, OpenObligation settling, boolean isCommitBound) {
    lane.clearConditions();
    if (!settling.hasNextOffset()) {
      lane.emptying = true;
      return;
    }
    OpenObligation next = state.getOpenObligation(keys, settling.getNextOffset());
    if (next.getHistory().getAttemptCount() > 0
        || next.getNotBeforeMs() != 0
        || state.getProvider(next).getContract().getPrepare()
        || !SendReserver.permitsRequest(context, next)) {
      return;
    }
    PermitRequest request = createPermitRequest(lane, keys, next);
    Permit permit =
        lanes.breakers.watchCall(lane, request, context.ports().permits().tryAcquire(request));
    permit = lanes.admission.admitCall(lane, keys, settling.getNextOffset(), permit);
    LaneCycles.recordCycle(lane, isCommitBound && permit != null);
    if (permit != null) {
      startAttempt(lane, StartAttempt.newBuilder().setAccount(next.getAccount()), permit);
      LaneCycles.expediteBacklog(context, lane, next);
    }
  }

  private void forwardEvidence(Lane lane, RecordEvidence command, String idempotencyKey) {
    EvidenceKind kind = command.getEvidence().getKind();
    // The next leader prepares again, since the secret of this handle may be replaced by then.
    if (kind != EvidenceKind.EVIDENCE_KIND_MORE_PAGES
        && kind != EvidenceKind.EVIDENCE_KIND_PREPARED) {
      RecordEvidence.Builder identified =
          command.toBuilder()
              .setIdempotencyKey(idempotencyKey)
              .setRecoveryCount(state.getConfiguration().getRecoveryCount());
      forwardingCount++;
      outbox.forwardEvidence(
          PartitionRequest.newBuilder()
              .setStream(lane.id.stream())
              .setLateEvidence(identified)
              .build(),
          () -> forwardingCount--);
    }
  }
}
