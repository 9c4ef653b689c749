package dev.surety.core.reconcile;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.core.effect.Step;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.obligation.LaneHoldApplier;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.ProviderGateway;
import dev.surety.core.reconcile.StepPlanner.Decision;
import dev.surety.core.state.LaneHead;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Command;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderStatistics;
import dev.surety.protocol.ReviewObligation;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.StartAttempt;
import dev.surety.protocol.WaitReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Drives each open obligation of one partition to its outcome. It is level-triggered: commits,
 * replies, timers and permits only mark a lane, and every decision is made afresh from the
 * open-obligation index.
 */
public final class Reconciler {
  /** Lanes that one call reconciles, before other work gets a turn. */
  private static final int LANE_BUDGET = 512;

  /** The same for the payloads that it reads. */
  private static final int PAYLOAD_BUDGET_BYTES = 8 << 20;

  private final LeaderContext context;
  private final PartitionState state;
  private final LaneCache lanes;
  private final CallAdmission admission;
  private final CallRunner calls;
  private final ResolutionGate resolutions;
  private final RepinGate repins;
  private final StepPlanner planner;
  private final SendReserver reserver;
  private final EventSender events;
  private final CredentialGate credentials;
  private final LaneHoldRunner holds;
  private final WorkFinder finder;
  private final BacklogGate backlog;

  public Reconciler(LeaderContext context, EvidenceOutbox outbox) {
    this.context = context;
    state = context.state();
    finder = new WorkFinder(context);
    lanes = finder.lanes;
    admission = lanes.admission;
    calls = new CallRunner(context, lanes, outbox);
    var lapseClock = new LapseClock(context.ports().clock(), context.ports().peers(), state);
    resolutions = new ResolutionGate(context, lanes, lapseClock);
    repins = new RepinGate(context);
    planner = new StepPlanner(context, lapseClock);
    reserver = new SendReserver(context, lanes, this::spendPermit);
    events = new EventSender(context, lanes);
    credentials = new CredentialGate(context, lanes, this::spendPermit);
    holds = new LaneHoldRunner(context, lapseClock);
    backlog = new BacklogGate(context);
  }

  public LaneHoldRunner getLaneHolds() {
    return holds;
  }

  public WorkFinder getFinder() {
    return finder;
  }

  public ResolutionGate getResolutionGate() {
    return resolutions;
  }

  public RepinGate getRepinGate() {
    return repins;
  }

  /** Lets first attempts share an entry with the commit that records their obligations. */
  public void startAttemptsWithCommit(String stream, List<EventOutput> outputs) {
    for (EventOutput output : outputs) {
      backlog.recordObligations(output.getObligationsCount());
    }
    if (!context.barrier().allowsCalls()) {
      return;
    }
    if (state.hasBarrier()) {
      reserver.reserveWithCommit(stream, outputs);
      return;
    }
    for (EventOutput output : outputs) {
      for (ObligationRequest request : output.getObligationsList()) {
        ProviderDefinition provider = state.findProvider(request.getProvider());
        Lane existing = lanes.findLane(stream, request.getProvider(), request.getTarget());
        if (provider != null
            && !SentEvents.isProvider(request.getProvider())
            && !provider.getContract().getPrepare()
            && request.getNotBeforeMs() == 0
            && (existing == null || existing.emptying)) {
          startFirstAttempt(stream, request, existing);
        }
      }
    }
  }

  /** Reconciles marked lanes. Returns whether it stopped only to give other work a turn. */
  public boolean reconcileLanes() {
    if (!context.barrier().allowsCalls()) {
      return false;
    }
    events.followRecoveries();
    boolean hasHeldPermits = backlog.releasePermits(LANE_BUDGET);
    long maxReadBytes = admission.getReadBytes() + PAYLOAD_BUDGET_BYTES;
    for (int count = 0; count < LANE_BUDGET && admission.getReadBytes() < maxReadBytes; count++) {
      Lane lane = lanes.pollMarkedLane();
      if (lane == null) {
        return hasHeldPermits;
      }
      reconcileLane(lane, null);
    }
    return true;
  }

  public WaitReason getWaitReason(String stream, OpenObligation obligation) {
    if (obligation.hasPreviousOffset()) {
      return WaitReason.WAIT_REASON_BEHIND_EARLIER_OBLIGATION;
    }
    Lane lane = lanes.findLane(stream, obligation.getProvider(), obligation.getTarget());
    if (state.getConfiguration().getAwaitsDiskConfirmation()) {
      return WaitReason.WAIT_REASON_PAUSED;
    }
    if (!context.barrier().allowsCalls() || (lane != null && lane.awaitsArchive)) {
      return WaitReason.WAIT_REASON_ARCHIVE;
    }
    if (lane != null && lane.credentialWait != null) {
      return WaitReason.WAIT_REASON_CREDENTIALS;
    }
    if (isHeld(new StreamKeys(stream), obligation)) {
      return WaitReason.WAIT_REASON_EARLIER_REQUEST;
    }
    if (lane != null && lane.pendingCount > 0) {
      return WaitReason.WAIT_REASON_CALL_IN_FLIGHT;
    }
    if (SentEvents.isProvider(obligation.getProvider())) {
      return lane != null && lane.wake != null
          ? WaitReason.WAIT_REASON_RETRY_BACKOFF
          : WaitReason.WAIT_REASON_READY;
    }
    WaitReason permitReason =
        lane != null && lane.permitWait != null && lane.permitWait.ticket != null
            ? lane.permitWait.ticket.getWaitReason()
            : WaitReason.WAIT_REASON_NONE;
    if (permitReason != WaitReason.WAIT_REASON_PAUSED) {
      if (ReplyDeclarations.findMissingDeclaration(
              context.getCallProvider(obligation), obligation.getAccount())
          != null) {
        return WaitReason.WAIT_REASON_MISCONFIGURED;
      }
      if (planner.isBlockedByOutdatedSettings(obligation, state.getProvider(obligation))) {
        return WaitReason.WAIT_REASON_OUTDATED_SETTINGS;
      }
      if (obligation.hasRefusal()) {
        return WaitReason.WAIT_REASON_REFUSED;
      }
    }
    if (permitReason != WaitReason.WAIT_REASON_NONE) {
      return permitReason;
    }
    if (lane != null && lane.breaker != null) {
      return WaitReason.WAIT_REASON_CIRCUIT_OPEN;
    }
    if (lane != null && lane.memoryWait != null) {
      return WaitReason.WAIT_REASON_CONCURRENCY_LIMIT;
    }
    if (obligation.getWithheld()) {
      return WaitReason.WAIT_REASON_WITHHELD;
    }
    if (obligation.getHistory().getEvidenceCount() > 0
        && obligation.getHistory().getEvidenceList().getLast().getKind()
            == EvidenceKind.EVIDENCE_KIND_MISCONFIGURED) {
      return WaitReason.WAIT_REASON_MISCONFIGURED;
    }
    if (EffectRules.mayHaveEffect(obligation)) {
      return obligation.getAccepted()
          ? WaitReason.WAIT_REASON_ACCEPTED
          : WaitReason.WAIT_REASON_IN_DOUBT;
    }
    if (obligation.getNotBeforeMs() > context.getWallMs()) {
      return WaitReason.WAIT_REASON_NOT_BEFORE;
    }
    return lane != null && lane.wake != null
        ? WaitReason.WAIT_REASON_RETRY_BACKOFF
        : WaitReason.WAIT_REASON_READY;
  }

  /** Returns why the resolver has given no token for {@code obligation}, or an empty string. */
  public String getCredentialsError(String stream, OpenObligation obligation) {
    return credentials.getError(
        lanes.findLane(stream, obligation.getProvider(), obligation.getTarget()));
  }

  /** A pause keeps the calls from failing, so it must not hide that a repin is due. */
  public boolean awaitsRepin(OpenObligation obligation) {
    return EffectRules.isPinned(obligation) && planner.awaitsRepin(obligation);
  }

  public void addStatistics(String provider, ProviderStatistics.Builder statistics) {
    lanes.addStatistics(provider, statistics);
  }

  /** A call counts until its evidence is committed, by this leader or a later one. */
  public boolean hasCallInFlight() {
    return lanes.hasCallInFlight() || calls.replies.isForwardingEvidence();
  }

  /** Starts no further call. Calls in flight finish, and their evidence goes to the next leader. */
  public void close() {
    calls.replies.close();
    backlog.close();
    resolutions.close();
    repins.close();
    lanes.clear();
  }

  /** Without a permit it leaves no lane behind, since applying the commit adds one. */
  private void startFirstAttempt(String stream, ObligationRequest request, @Nullable Lane cached) {
    // Only a queue reads the deadline and the stream's open obligations.
    var permitRequest =
        new PermitRequest(
            request.getProvider(),
            request.getAccount(),
            stream,
            request.getTarget(),
            PermitRequest.Purpose.SEND,
            Long.MAX_VALUE,
            0,
            0,
            0);
    Permit permit =
        lanes.breakers.isBlocking(permitRequest)
            ? null
            : context.ports().permits().tryAcquire(permitRequest);
    if (permit == null) {
      if (cached != null) {
        cached.emptying = false; // A further obligation of the commit would not be its head.
      }
      return;
    }
    Lane lane = cached != null ? cached : tryAddLane(stream, request);
    if (lane == null) {
      permit.cancel();
      return;
    }
    permit =
        admission.admitCall(lane, request, lanes.breakers.watchCall(lane, permitRequest, permit));
    if (permit != null) {
      calls.startAttempt(lane, StartAttempt.newBuilder().setAccount(request.getAccount()), permit);
    } else {
      lane.emptying = false;
      lanes.markLane(lane); // reconcileLane removes the lane if the Commit is not applied yet.
    }
  }

  private @Nullable Lane tryAddLane(String stream, ObligationRequest request) {
    var head =
        new LaneHead(
            request.getProvider(),
            LaneHead.Phase.UNSENT,
            request.getAccount(),
            0,
            stream,
            request.getTarget());
    return lanes.tryFreeCapacity(head, LaneCache.Replacement.ANY) ? lanes.addLane(head) : null;
  }

  /** Returns the lane's head and sets {@link Lane#headOffset}, or returns null if it has none. */
  private @Nullable OpenObligation findHead(Lane lane, StreamKeys keys) {
    OpenObligation expected =
        lane.headOffset < 0 ? null : state.findOpenObligation(keys, lane.headOffset);
    if (expected != null && LaneHead.isHeadOf(expected, lane.id.provider(), lane.id.target())) {
      return expected;
    }
    LaneEnds ends = state.findLane(keys, lane.id.provider(), lane.id.target());
    if (ends == null) {
      return null;
    }
    lane.headOffset = ends.getHeadOffset();
    return state.getOpenObligation(keys, lane.headOffset);
  }

  /** Takes the next step for the lane's head. */
  private void reconcileLane(Lane lane, @Nullable Grant grant) {
    lanes.cancelWake(lane);
    admission.removeLane(lane);
    StreamKeys keys = state.getKeys(lane.id.stream());
    OpenObligation obligation =
        state.getHead(keys).getOpenObligationCount() == 0 ? null : findHead(lane, keys);
    if (obligation == null) {
      lanes.removeLane(lane);
      return;
    }
    long offset = lane.headOffset;
    if (context.isBeyondHorizon(LaneHead.of(lane.id.stream(), obligation).getDueAtMs())) {
      lanes.removeLane(lane); // A later rescan loads it.
      return;
    }
    lane.recordDueTime(obligation);
    if (SentEvents.isProvider(lane.id.provider())) {
      events.deliverLane(lane, offset, obligation);
      return;
    }
    Decision decision = planner.decideStep(lane, offset, obligation);
    if (decision.review() != null) {
      submitReview(lane, decision.review());
      return;
    }
    if (decision.step() == Step.WAIT) {
      lanes.breakers.removeLane(lane);
      lane.cancelPermitWait();
      lanes.scheduleWake(lane, decision.nextReconcileNs());
      return;
    }
    ProviderDefinition provider =
        decision.verifiesSettings()
            ? state.getCurrentProvider(obligation.getProvider())
            : state.getProvider(obligation);
    if ((decision.step() == Step.SEND && isHeld(keys, obligation))
        || credentials.awaitFailingResolver(lane, provider, obligation.getAccount())) {
      lanes.breakers.removeLane(lane);
      lane.cancelPermitWait();
      return;
    }
    SendReserver.Status reservation = reserver.checkHead(lane, obligation, decision.step());
    if (reservation == SendReserver.Status.WAITING) {
      lanes.breakers.removeLane(lane);
      lane.cancelPermitWait();
      return;
    }
    PermitRequest request = calls.createPermitRequest(lane, keys, obligation);
    if (!lanes.breakers.tryPass(lane, request)) {
      lane.cancelPermitWait();
      return;
    }
    Permit permit;
    if (grant != null && grant.account.equals(request.account())) {
      grant.spent = true;
      permit = grant.permit;
    } else {
      permit = acquirePermit(lane, request);
    }
    if (permit != null && credentials.awaitToken(lane, provider, request.account(), permit)) {
      return;
    }
    if (permit != null && reservation == SendReserver.Status.UNRESERVED) {
      reserver.reserveHead(lane, offset, obligation, permit);
      return;
    }
    permit =
        admission.admitCall(lane, keys, offset, lanes.breakers.watchCall(lane, request, permit));
    if (permit != null) {
      startCall(lane, offset, obligation, decision, permit);
    }
  }

  private boolean isHeld(StreamKeys keys, OpenObligation head) {
    return LaneHoldApplier.findHold(state, keys, head.getProvider(), head.getTarget()) != null;
  }

  private void submitReview(Lane lane, ReviewObligation review) {
    lane.cancelPermitWait();
    lane.pendingCount++;
    context
        .batcher()
        .submit(
            Command.newBuilder().setStream(lane.id.stream()).setReviewObligation(review),
            result -> lanes.finishOperation(lane));
  }

  /** Returns null if the lane has to wait for a grant. */
  private @Nullable Permit acquirePermit(Lane lane, PermitRequest request) {
    Lane.PermitWait existing = lane.permitWait;
    if (existing != null
        && existing.account.equals(request.account())
        && existing.purpose == request.purpose()) {
      return null; // The lane keeps its position in the queue, even if its head has changed.
    }
    lane.cancelPermitWait();
    Permit permit = context.ports().permits().tryAcquire(request);
    if (permit == null) {
      var wait = new Lane.PermitWait(request);
      lane.setPermitWait(wait);
      long requestNs = context.getMonotonicNs();
      wait.ticket =
          context
              .ports()
              .permits()
              .enqueue(
                  request,
                  granted ->
                      backlog.submitPermit(
                          lane.group,
                          request,
                          requestNs,
                          granted,
                          released -> handleGrant(lane, wait, released)));
    }
    return permit;
  }

  private void handleGrant(Lane lane, Lane.PermitWait wait, Permit permit) {
    if (!wait.equals(lane.permitWait)) {
      permit.cancel();
      return;
    }
    lane.setPermitWait(null);
    spendPermit(lane, wait.account, permit);
  }

  private void spendPermit(Lane lane, String account, Permit permit) {
    var grant = new Grant(permit, account);
    try {
      reconcileLane(lane, grant);
    } finally {
      if (!grant.spent) {
        permit.cancel();
      }
    }
  }

  private void startCall(
      Lane lane, long offset, OpenObligation obligation, Decision decision, Permit permit) {
    CallKind kind =
        switch (decision.step()) {
          case SEND -> CallKind.CALL_KIND_SEND;
          case PREPARE -> CallKind.CALL_KIND_PREPARE;
          case LOOKUP -> CallKind.CALL_KIND_LOOKUP;
          case ABORT -> CallKind.CALL_KIND_ABORT;
          case WAIT, GIVE_UP, SETTLE_WITHDRAWN ->
              throw new IllegalArgumentException("step: " + decision.step() + " is not a call");
        };
    // An attempt that cannot make a request would still become a doubt if this leader failed.
    if (kind == CallKind.CALL_KIND_SEND && !lacksSecrets(obligation)) {
      StartAttempt.Builder command =
          StartAttempt.newBuilder()
              .setAccount(obligation.getAccount())
              .setOffset(offset)
              .setExpectedAttemptCount(obligation.getHistory().getAttemptCount());
      calls.startAttempt(lane, command, permit);
    } else {
      calls.startInertCall(lane, offset, obligation, kind, decision, permit);
    }
  }

  /** A pinned obligation makes one attempt without its secrets, whose evidence names the cause. */
  private boolean lacksSecrets(OpenObligation obligation) {
    if (!EffectRules.isPinned(obligation)) {
      return context.getCurrentFingerprint(obligation) == ProviderGateway.UNREADABLE_CREDENTIALS;
    }
    ProviderDefinition pinned = context.getCallProvider(obligation);
    return ProviderSettings.hasLatestCallFailed(obligation)
        && planner.isBlockedByOutdatedSettings(obligation, pinned)
        && obligation.getHistory().getEvidenceList().getLast().getKind()
            == EvidenceKind.EVIDENCE_KIND_MISCONFIGURED
        && !context
            .ports()
            .providers()
            .hasSecrets(
                pinned, obligation.getAccount(), EffectRules.getPinnedFingerprint(obligation));
  }

  private static final class Grant {
    final Permit permit;
    final String account;
    boolean spent;

    Grant(Permit permit, String account) {
      this.permit = permit;
      this.account = account;
    }
  }
}
