package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.port.ProviderGateway;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.trace.ObligationSpans;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Command;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rule;
import dev.surety.protocol.Sender;
import dev.surety.protocol.StartAttempt;
import dev.surety.protocol.StreamRecord;
import java.util.Optional;
import java.util.OptionalLong;

/** Spends permits: commits an attempt where one is needed, and starts the call. */
final class CallRunner {
  private final LeaderContext context;
  private final PartitionState state;
  private final LaneCache lanes;
  private final Sender sender;
  final ReplyHandler replies;

  CallRunner(LeaderContext context, LaneCache lanes, EvidenceOutbox outbox) {
    this.context = context;
    this.state = context.state();
    this.lanes = lanes;
    replies = new ReplyHandler(context, lanes, outbox, this::startNextAttempt);
    sender = context.ports().process().createSender(context.ports().nodeId(), context.term());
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
    if (!command.hasOffset()
        && (fingerprint == ProviderGateway.UNREADABLE_CREDENTIALS
            || !context.hasCredentials(lane.id.provider(), command.getAccount()))) {
      permit.cancel(); // The lane is reconciled once its head is committed.
      lane.emptying = false;
      lanes.markLane(lane);
      return;
    }
    command
        .setCredentialFingerprint(fingerprint)
        .setProviderVersion(context.getFingerprintVersion(lane.id.provider()));
    command.setProvider(lane.id.provider()).setTarget(lane.id.target()).setSender(sender);
    if (state.hasCommitted(Rule.SECRET_DIGESTS)) {
      ProviderDefinition provider =
          command.hasOffset()
              ? state.getProvider(
                  state.getOpenObligation(new StreamKeys(lane.id.stream()), command.getOffset()))
              : state.getCurrentProvider(lane.id.provider());
      command.addAllSecretDigests(
          context.ports().providers().listSecretDigests(provider, command.getAccount()));
    }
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
    StreamKeys keys = state.getKeys(lane.id.stream());
    OpenObligation obligation = state.findOpenObligation(keys, started.offset());
    if (obligation == null) {
      return false;
    }
    lane.headOffset = started.offset();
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
            EffectRules.canCheckNestedFields(call.obligation(), attempt),
            call.obligation().getSecretDigestsList(),
            Attempts.hasUnknownToken(call.obligation(), call.provider(), sender),
            leaseEndNs,
            call.kind() == CallKind.CALL_KIND_SEND && attempt == null
                ? () -> false
                : call.permit()::tryStart);
    call.lane().pendingCount++;
    call.lane().group.inFlightCount++;
    call.lane().group.callMeter.recordEvent(context.getMonotonicNs());
    String key = record.getObligationRecorded().getIdempotencyKey();
    boolean reusesKey = record.getObligationRecorded().getKeyReuseCount() > 0;
    String operation = record.getObligationRecorded().getRequest().getOperation();
    long commitNs = context.getMonotonicNs() - leaseStartNs;
    context.usage().recordCall(call.lane().id.stream());
    ObligationSpans.startCall(
        context.ports(),
        request,
        received -> {
          Evidence reply =
              operation.isEmpty() ? received : received.toBuilder().setOperation(operation).build();
          replies.handleReply(
              call,
              key,
              leaseStartNs,
              commitNs,
              reusesKey
                  ? RestorePolicy.discountDeclineOfCopy(
                      call.obligation(), call.provider().getContract(), call.kind(), reply)
                  : reply);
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
}
