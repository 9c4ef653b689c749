package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.PendingReplies;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.obligation.OutcomeResolutions;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.LaneHead;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.time.CommandDeadlines;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Command;
import dev.surety.protocol.Contract;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits an operator's resolution only between calls, because the reply to a call in flight could
 * disprove it. A denial rests on what the operator saw before its arrival, so it never waits for a
 * request to the provider: it is refused, and the resends pause until it is repeated.
 */
public final class ResolutionGate {
  private static final long POLL_INTERVAL_MS = 10;

  /** Shorter than the timeouts of forwarding nodes and clients. */
  private static final long MAX_WAIT_NS = SECONDS.toNanos(7);

  /** After a timeout no new call starts for this long, so that a repeated request finds none. */
  static final long HOLD_NS = SECONDS.toNanos(30);

  /** The time that a deposed leader needs to notice it, and to forward a reply. */
  private static final long FORMER_LEADER_MARGIN_NS = SECONDS.toNanos(3);

  private static final CommandResult CALL_IN_FLIGHT =
      new CommandResult.Rejected(
          ErrorCode.ERROR_CODE_CONFLICT, "A call for the obligation is still in flight. Try again");
  private static final CommandResult SEND_IN_FLIGHT =
      new CommandResult.Rejected(
          ErrorCode.ERROR_CODE_CONFLICT,
          "A request is in flight, and can still take effect. Resends pause for 30 s. Check the"
              + " provider once the request has ended, and try again");
  private static final CommandResult TERM_ENDED =
      new CommandResult.Rejected(ErrorCode.ERROR_CODE_NOT_LEADER, "The partition's leader changed");

  private static final CommandResult EXPIRED =
      new CommandResult.Rejected(
          CommandDeadlines.ERROR.getCode(), CommandDeadlines.ERROR.getMessage());

  private record Resolution(
      Command.Builder command,
      Consumer<CommandResult> onResult,
      long deadlineNs,
      long commandDeadlineMs,
      int attemptCount) {}

  private final LeaderContext context;
  private final LaneCache lanes;
  private final LapseClock lapseClock;
  private final long termStartNs;
  private final List<Resolution> waiting = new ArrayList<>();

  ResolutionGate(LeaderContext context, LaneCache lanes, LapseClock lapseClock) {
    this.lapseClock = lapseClock;
    this.context = context;
    this.lanes = lanes;
    termStartNs = context.getMonotonicNs();
  }

  /**
   * Calls {@code onResult} exactly once.
   *
   * @param commandDeadlineMs see {@link CommandDeadlines}
   */
  public void submitResolution(
      Command.Builder command, long commandDeadlineMs, Consumer<CommandResult> onResult) {
    OpenObligation obligation = findObligation(command);
    var resolution =
        new Resolution(
            command,
            onResult,
            context.getMonotonicNs() + MAX_WAIT_NS,
            commandDeadlineMs,
            obligation == null ? 0 : obligation.getHistory().getAttemptCount());
    if (!tryFinish(resolution)) {
      waiting.add(resolution);
      schedulePoll(resolution);
    }
  }

  void close() {
    waiting.forEach(resolution -> resolution.onResult().accept(TERM_ENDED));
    waiting.clear();
  }

  private void schedulePoll(Resolution resolution) {
    context.scheduleAfter(
        POLL_INTERVAL_MS,
        () -> {
          if (tryFinish(resolution)) {
            waiting.remove(resolution);
          } else {
            schedulePoll(resolution);
          }
        });
  }

  /** Returns false if {@code resolution} has to wait. */
  private boolean tryFinish(Resolution resolution) {
    if (CommandDeadlines.hasPassed(resolution.commandDeadlineMs(), context.ports().clock())) {
      resolution.onResult().accept(EXPIRED);
      return true;
    }
    String stream = resolution.command().getStream();
    long offset = resolution.command().getOperator().getResolve().getOffset();
    OpenObligation head = findObligation(resolution.command());
    Outcome finding = resolution.command().getOperator().getResolve().getOutcome();
    boolean isDenial = OutcomeResolutions.deniesEffect(finding);
    long lapseMs =
        head == null && isDenial ? getRemainingLapseMs(new StreamKeys(stream), offset) : 0;
    if (lapseMs > 0) {
      resolution.onResult().accept(createEarlyDenialError(Math.ceilDiv(lapseMs, 1000), ""));
      return true;
    }
    if (head == null || head.hasPreviousOffset()) {
      context.batcher().submit(resolution.command(), resolution.onResult());
      return true;
    }
    long nowNs = context.getMonotonicNs();
    Lane cached = lanes.findLane(stream, head.getProvider(), head.getTarget());
    // Otherwise the loader could start a call before the resolution is committed.
    Lane lane = cached != null ? cached : lanes.addLane(LaneHead.of(stream, head));
    if (cached == null) {
      lanes.markLane(lane);
    }
    HeadProgress progress = lane.getProgress(offset);

    long earliestDenialNs = isDenial ? getEarliestDenialNs(progress, head) : Long.MIN_VALUE;
    if (earliestDenialNs > nowNs) {
      progress.awaitsDenial = true;

      lanes.markLane(lane);
      resolution.onResult().accept(rejectEarlyDenial(head, earliestDenialNs - nowNs));
      return true;
    }
    if (isDenial && hasSendSinceArrival(resolution, lane, head)) {
      progress.resolutionHoldEndNs = nowNs + HOLD_NS;
      lanes.markLane(lane);
      resolution.onResult().accept(SEND_IN_FLIGHT);
      return true;
    }
    // This leader's calls go on meanwhile, since they can replace a reply that is lost.
    boolean awaitsFormerLeader = mayFormerLeaderHaveCall(head, nowNs);
    if (!awaitsFormerLeader) {
      progress.resolutionHoldEndNs = nowNs + HOLD_NS;
    }
    if (!awaitsFormerLeader && lane.pendingCount == 0) {
      progress.resolutionCount++;
      context
          .batcher()
          .submit(
              resolution.command(),
              result -> {
                progress.resolutionCount--;
                progress.resolutionHoldEndNs = Long.MIN_VALUE;
                lanes.markLane(lane);
                resolution.onResult().accept(result);
              });
      return true;
    }
    if (nowNs >= resolution.deadlineNs()) {
      resolution.onResult().accept(CALL_IN_FLIGHT);
      return true;
    }
    return false;
  }

  private @Nullable OpenObligation findObligation(Command.Builder command) {
    return context
        .state()
        .findOpenObligation(
            new StreamKeys(command.getStream()), command.getOperator().getResolve().getOffset());
  }

  /** Whether a send of this leader is in flight, or has started while {@code resolution} waited. */
  private boolean hasSendSinceArrival(Resolution resolution, Lane lane, OpenObligation head) {
    return !head.getWithheld()
        && (head.getHistory().getAttemptCount() > resolution.attemptCount()
            || (lane.pendingCount > 0
                && head.getHistory().getAttemptsList().stream()
                    .anyMatch(
                        attempt ->
                            attempt.getOpen()
                                && !attempt.getCallClosed()
                                && attempt.getSender().getTerm() == context.term())));
  }

  /**
   * Returns when no open attempt can take effect unseen any more, as far as the contract tells.
   * Before that, what an operator finds at the provider does not show that there is no effect.
   */
  private long getEarliestDenialNs(HeadProgress progress, OpenObligation obligation) {
    if (!EffectRules.isInDoubt(obligation) || obligation.getWithheld()) {
      return Long.MIN_VALUE; // The state machine decides whether the denial applies.
    }
    ProviderDefinition provider = context.state().getProvider(obligation);
    if (provider.getContract().hasRequestLifetimeMs()) {
      return lapseClock.readLapses(progress, obligation, provider).lastLapseNs();
    }
    boolean maySenderRun =
        obligation.getHistory().getAttemptsList().stream()
            .filter(attempt -> attempt.getOpen() && !attempt.getCallClosed())
            .map(Attempt::getSender)
            .anyMatch(
                sender -> sender.getTerm() != context.term() && !lapseClock.checkStopped(sender));
    return maySenderRun ? termStartNs + LapseClock.getMaxSendDelayNs(provider) : Long.MIN_VALUE;
  }

  /**
   * A sender can stop sooner than {@code remainingNs} assumes, and the pause of the resends then
   * ends sooner too. The advised delay lies within the shortest possible pause.
   */
  private CommandResult rejectEarlyDenial(OpenObligation obligation, long remainingNs) {
    Contract contract = context.state().getProvider(obligation).getContract();
    long maxDelayNs = MILLISECONDS.toNanos(LapseClock.getWaitMs(contract)) + HOLD_NS / 2;
    long delayNs =
        contract.hasRequestLifetimeMs() ? Math.min(remainingNs, maxDelayNs) : remainingNs;
    String worstCase =
        delayNs < remainingNs
            ? " (it can take up to %d s)".formatted(Math.ceilDiv(remainingNs, SECONDS.toNanos(1)))
            : "";
    return createEarlyDenialError(
        Math.ceilDiv(delayNs, SECONDS.toNanos(1)),
        worstCase + ". To free its lane now, resolve the obligation as outcome_unknown");
  }

  private static CommandResult createEarlyDenialError(long delaySeconds, String suffix) {
    return new CommandResult.Rejected(
        ErrorCode.ERROR_CODE_CONFLICT,
        "A request can still take effect, or its effect may not be visible yet. Try again in %d s%s"
            .formatted(delaySeconds, suffix));
  }

  /**
   * Returns for how long an attempt that an unknown outcome has left open can take effect unseen.
   * The state machine times the lost requests of withheld work.
   */
  private long getRemainingLapseMs(StreamKeys keys, long offset) {
    PartitionState state = context.state();
    StreamRecord record =
        state.log.isTrimmed(keys, offset) ? null : state.log.findStoredRecord(keys, offset);
    if (record == null
        || !record.getObligationRecorded().hasSettledOffset()
        || record.getObligationRecorded().getRestoreMark().getWithheld()) {
      return 0;
    }
    StreamRecord outcome =
        state.log.getStoredRecord(keys, record.getObligationRecorded().getSettledOffset());
    ObligationSettled settled = outcome.getObligationSettled();
    if (settled.getOutcome().getCause() != Cause.CAUSE_OUTCOME_UNKNOWN) {
      return 0;
    }
    ProviderDefinition provider = state.getCurrentProvider(settled.getProvider());
    Contract contract = provider.getContract();
    long waitMs = contract.hasRequestLifetimeMs() ? LapseClock.getWaitMs(contract) : 0;
    // No poll follows an outcome, so work that was pending counts as running for doubt_timeout.
    boolean wasPending =
        (settled.hasPendingUntilMs()
                && outcome.getTimeMs() - settled.getPendingUntilMs() < provider.getDoubtTimeoutMs())
            || PendingReplies.mayStillRun(
                OpenObligation.newBuilder().setHistory(settled.getHistory()).build(),
                provider.getDoubtTimeoutMs(),
                outcome.getTimeMs());
    long endMs = wasPending ? outcome.getTimeMs() + provider.getDoubtTimeoutMs() : 0;
    for (Attempt attempt : settled.getHistory().getAttemptsList()) {
      if (attempt.getOpen()) {
        boolean hasStopped =
            attempt.getCallClosed()
                || (attempt.hasStoppedForMs() && attempt.getStoppedForMs() >= 0)
                || lapseClock.checkStopped(attempt.getSender());
        long stopMs =
            hasStopped
                ? Math.min(
                    outcome.getTimeMs(),
                    attempt.getStartedAtMs() + Contracts.getMaxCallMs(provider))
                : attempt.getStartedAtMs()
                    + NANOSECONDS.toMillis(LapseClock.getMaxSendDelayNs(provider));
        endMs = Math.max(endMs, stopMs + waitMs);
      }
    }
    return endMs - context.getTimeRange().earliestMs();
  }

  /** Lookups and aborts are not committed, so only their timeout shows that they have ended. */
  private boolean mayFormerLeaderHaveCall(OpenObligation obligation, long nowNs) {
    ProviderDefinition provider = context.state().getProvider(obligation);
    return (provider.getContract().hasLookupLagMs() || provider.getContract().getAbort())
        && nowNs - termStartNs
            < MILLISECONDS.toNanos(Contracts.getMaxCallMs(provider)) + FORMER_LEADER_MARGIN_NS
        && obligation.getHistory().getAttemptsList().stream()
            .anyMatch(
                attempt -> attempt.getOpen() && attempt.getSender().getTerm() != context.term());
  }
}
