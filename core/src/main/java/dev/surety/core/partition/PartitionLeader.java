package dev.surety.core.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.core.admission.AppendAdmission;
import dev.surety.core.dispatch.Dispatcher;
import dev.surety.core.leader.BackfillRunner;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.PurgeRunner;
import dev.surety.core.leader.TimerRunner;
import dev.surety.core.leader.UnconfirmedTimers;
import dev.surety.core.leader.WorkBudget;
import dev.surety.core.port.LeaderLog;
import dev.surety.core.query.RequestHandler;
import dev.surety.core.reconcile.CleanupRunner;
import dev.surety.core.reconcile.EvidenceOutbox;
import dev.surety.core.reconcile.Reconciler;
import dev.surety.core.retention.TrimRunner;
import dev.surety.core.state.StateObserver;
import dev.surety.core.trace.ObligationSpans;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ResourceBudget;

/** The parts that run on a partition's leader, for one term. A new term builds them anew. */
final class PartitionLeader implements StateObserver {
  /** Bounds how late a step of the wall clock is noticed. */
  private static final long MAX_WALL_WAIT_MS = 1_000;

  final LeaderContext context;
  final Reconciler reconciler;
  final Dispatcher dispatcher;
  final RequestHandler requests;
  final AppendAdmission appends;

  private final TimerRunner timers;
  private final CleanupRunner cleanups;
  private final BackfillRunner backfill;
  private final PurgeRunner purge;
  private final TrimRunner trims;
  private final ObligationSpans spans;
  private final UnconfirmedTimers unconfirmedTimers;

  /** The lowest difference between wall and monotonic time since the last step forward. */
  private long wallOffsetMs = Long.MAX_VALUE;

  PartitionLeader(LeaderContext context, LeaderLog log, EvidenceOutbox outbox) {
    this.context = context;
    reconciler = new Reconciler(context, outbox);
    dispatcher = new Dispatcher(context, reconciler::startAttemptsWithCommit);
    cleanups = new CleanupRunner(context);
    unconfirmedTimers = new UnconfirmedTimers(context);
    appends = new AppendAdmission(context);
    trims = new TrimRunner(context);
    requests =
        new RequestHandler(
            context, log, dispatcher, reconciler, cleanups, unconfirmedTimers, trims, appends);
    timers = new TimerRunner(context);
    backfill = new BackfillRunner(context);
    purge = new PurgeRunner(context);
    spans = new ObligationSpans(context.ports(), context.state());
  }

  /** Returns the monotonic time at which there is more to do. */
  long runPending() {
    long nowNs = context.getMonotonicNs();
    long nowMs = context.getWallMs();
    followClockStep(nowMs - NANOSECONDS.toMillis(nowNs));
    spans.exportSettledSpans();
    context.wakes().runDue(nowNs, new WorkBudget(context.state()));
    context.barrier().runPending();
    purge.advancePurge();
    if (context.barrier().awaitsConfirmation()) {
      // If history is lost after all, an outcome that is recorded now can be false.
      context.batcher().proposeBatches();
      requests.answerWaiters();
      return Math.max(
          nowNs,
          Math.min(nowNs + MILLISECONDS.toNanos(MAX_WALL_WAIT_MS), context.wakes().getNextDueNs()));
    }
    long nextMs = Math.min(reconciler.getFinder().runPending(nowMs), timers.fireDueTimers(nowMs));
    backfill.advanceBackfill();
    trims.proposeCommands();
    unconfirmedTimers.followRecoveries();
    boolean unfinished = reconciler.reconcileLanes();
    context.batcher().proposeBatches();
    unfinished |= dispatcher.dispatchEvents();
    context.batcher().proposeBatches();
    requests.answerWaiters();
    long waitMs = unfinished ? 0 : Math.min(nextMs, nowMs + MAX_WALL_WAIT_MS) - nowMs;
    if (dispatcher.isWaitingForMemory()) {
      waitMs = Math.min(waitMs, ResourceBudget.RETRY_INTERVAL_MS);
    }
    return Math.max(
        nowNs, Math.min(nowNs + MILLISECONDS.toNanos(waitMs), context.wakes().getNextDueNs()));
  }

  /** Work that a step forward has made due is not in memory, or has a later monotonic timer. */
  private void followClockStep(long offsetMs) {
    wallOffsetMs = Math.min(wallOffsetMs, offsetMs);
    if (offsetMs - wallOffsetMs > MAX_WALL_WAIT_MS) {
      wallOffsetMs = offsetMs;
      reconciler.getFinder().startRescan();
    }
  }

  void close() {
    reconciler.close();
    cleanups.close();
    requests.close();
    appends.close();
    context.batcher().close();
    context.barrier().close();
    context.reservation().close();
  }

  @Override
  public void onStreamChanged(String stream, boolean behind) {
    requests.markStream(stream);
    if (behind && keepsMark()) {
      dispatcher.markStream(stream);
    }
  }

  @Override
  public void onStreamErased(String stream) {
    requests.markStream(stream);
    context.scheduleAfter(0, () -> dispatcher.reviewParkedHosts(stream));
  }

  @Override
  public void onObligationChanged(String stream, long offset, OpenObligation obligation) {
    if (keepsMark()) {
      reconciler.getFinder().markObligation(stream, offset, obligation);
    }
  }

  @Override
  public void onObligationSettled(String stream, long offset, OpenObligation obligation) {
    appends.recordOutcome(stream, obligation);
    spans.markSettled(stream, offset);
    if (keepsMark()) {
      reconciler.getFinder().markSettled(stream, obligation);
    }
  }

  @Override
  public void onLaneHeld(String stream, String provider, String target) {
    if (keepsMark()) {
      reconciler.getLaneHolds().markHold(stream, provider, target);
    }
  }

  @Override
  public void onCleanupScheduled(String stream, long offset, long dueAtMs) {
    if (keepsMark()) {
      cleanups.markCleanup(stream, offset, dueAtMs);
    }
  }

  @Override
  public void onTimerSet(long dueAtMs) {
    if (keepsMark()) {
      timers.markTimer(dueAtMs);
    }
  }

  private boolean keepsMark() {
    return !context.settings().dropMark().getAsBoolean();
  }
}
