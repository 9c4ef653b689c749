package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.effect.Reservations;
import dev.surety.core.effect.Step;
import dev.surety.core.leader.ArchiveBarrier;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.obligation.BarrierApplier;
import dev.surety.core.port.Permit;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Command;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ReserveSend;
import dev.surety.protocol.SentEvents;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when to reserve obligations, and holds their lanes until the archive has that. A restore
 * doubts whatever is reserved, so a lane reserves only when its provider has a short queue or it
 * has a permit.
 */
final class SendReserver {
  private static final int MAX_LANE_RESERVATION_COUNT = 256;

  /** A lane that uses up its reservations within this time gets more of them. */
  private static final long FAST_LANE_NS = SECONDS.toNanos(2);

  private static final int GROWTH_FACTOR = 4;
  private static final long MAX_PERMIT_HOLD_MS = 1_000;
  private static final long MAX_ABORT_RECHECK_MS = 10_000;

  enum Status {
    /** The step needs no reservation, or the archive has it. */
    PERMITTED,
    /** The lane is marked after an upload. */
    WAITING,
    /** The lane has to get a permit, and then call {@link #reserveHead}. */
    UNRESERVED
  }

  interface PermitSpender {
    void spendPermit(Lane lane, String account, Permit permit);
  }

  private record Destination(String provider, String target, String account) {}

  private final LeaderContext context;
  private final PartitionState state;
  private final ArchiveBarrier barrier;
  private final LaneCache lanes;
  private final PermitSpender spender;

  SendReserver(LeaderContext context, LaneCache lanes, PermitSpender spender) {
    this.context = context;
    state = context.state();
    barrier = context.barrier();
    this.lanes = lanes;
    this.spender = spender;
  }

  /** Whether the barrier lets an attempt or a prepare call start now. */
  static boolean permitsRequest(LeaderContext context, OpenObligation obligation) {
    ArchiveBarrier barrier = context.barrier();
    return !context.state().hasBarrier()
        || (barrier.hasLease()
            && Reservations.permitsRequest(
                obligation, describeUse(context, obligation), barrier.getArchivedIndex()));
  }

  /** Lets reservations share an entry with the commit that records their obligations. */
  void reserveWithCommit(String stream, List<EventOutput> outputs) {
    Map<Destination, Integer> counts = new LinkedHashMap<>();
    long latestNotBeforeMs = 0;
    for (EventOutput output : outputs) {
      for (ObligationRequest request : output.getObligationsList()) {
        latestNotBeforeMs = Math.max(latestNotBeforeMs, request.getNotBeforeMs());
        if (state.findProvider(request.getProvider()) != null
            && !SentEvents.isProvider(request.getProvider())
            && !lanes.hasLongQueue(request.getProvider())
            && context.hasCredentials(request.getProvider(), request.getAccount())) {
          counts.merge(
              new Destination(request.getProvider(), request.getTarget(), request.getAccount()),
              1,
              Integer::sum);
        }
      }
    }
    if (counts.isEmpty() || barrier.isStalled()) {
      return;
    }
    long openCount = state.getHead(new StreamKeys(stream)).getOpenObligationCount();
    boolean areDue = latestNotBeforeMs == 0;
    counts.forEach(
        (destination, count) -> {
          if (openCount + count <= MAX_LANE_RESERVATION_COUNT) {
            context
                .batcher()
                .submit(
                    Command.newBuilder()
                        .setStream(stream)
                        .setReserveSend(createCommand(destination, count)),
                    result -> {
                      if (openCount == 0 && areDue && result instanceof CommandResult.Applied) {
                        holdNewLane(stream, destination);
                      }
                    });
          }
        });
  }

  Status checkHead(Lane lane, OpenObligation head, Step step) {
    // Old images or a fenced cluster would end work that the continuing history has not withdrawn.
    // A deadline passes in every history.
    if (step == Step.ABORT
        && head.getWithdrawalCause() != Cause.CAUSE_DEADLINE
        && !(barrier.hasLease() && barrier.isArchived(head.getBarrierIndex()))) {
      long remainingMs =
          head.hasExpiresAtMs()
              ? Math.min(
                  head.getExpiresAtMs() - context.getTimeRange().earliestMs(), MAX_ABORT_RECHECK_MS)
              : MAX_ABORT_RECHECK_MS;
      if (remainingMs > 0) {
        lanes.markAfterUpload(lane, head.getBarrierIndex());
        lanes.scheduleWake(lane, context.getMonotonicNs() + MILLISECONDS.toNanos(remainingMs));
        return Status.WAITING;
      }
    }
    if ((step != Step.SEND && step != Step.PREPARE) || permitsRequest(context, head)) {
      return Status.PERMITTED;
    }
    if (BarrierApplier.lacksSecrets(state, head, context.getCurrentFingerprint(head))) {
      return Status.PERMITTED; // The call only reports the error, and an attempt would be refused.
    }
    if (!barrier.isStalled() && !Reservations.isReserved(head, describeUse(context, head))) {
      return Status.UNRESERVED;
    }
    lanes.markAfterUpload(lane, head.getBarrierIndex());
    return Status.WAITING;
  }

  /** Saves the reads that would only find that the lane's head waits for this entry's upload. */
  private void holdNewLane(String stream, Destination destination) {
    Lane lane = lanes.findLane(stream, destination.provider(), destination.target());
    if (lane != null && lane.pendingCount == 0 && state.hasBarrier()) {
      lanes.unmarkLane(lane);
      lane.dueAtMs = context.getWallMs();
      lanes.markAfterUpload(lane, state.getAppliedIndex());
    }
  }

  /** Keeps {@code permit} meanwhile, since the next lane would take it and reserve too. */
  void reserveHead(Lane lane, long offset, OpenObligation head, Permit permit) {
    long nowNs = context.getMonotonicNs();
    boolean isFast = lane.reservedCount > 0 && nowNs - lane.reservedNs < FAST_LANE_NS;
    lane.reservedCount =
        Math.min(MAX_LANE_RESERVATION_COUNT, GROWTH_FACTOR * (isFast ? lane.reservedCount : 1));
    lane.reservedNs = nowNs;
    var destination = new Destination(head.getProvider(), head.getTarget(), head.getAccount());
    ReserveSend.Builder command = createCommand(destination, lane.reservedCount).setOffset(offset);
    lane.pendingCount++;
    context
        .batcher()
        .submit(
            Command.newBuilder().setStream(lane.id.stream()).setReserveSend(command),
            result -> {
              if (result instanceof CommandResult.Applied) {
                barrier.awaitUpload(
                    state.getAppliedIndex(),
                    MAX_PERMIT_HOLD_MS,
                    isArchived -> releasePermit(lane, head.getAccount(), permit, isArchived));
              } else {
                releasePermit(lane, head.getAccount(), permit, false);
              }
            });
  }

  private void releasePermit(Lane lane, String account, Permit permit, boolean isArchived) {
    if (isArchived && lane.pendingCount == 1) {
      lane.pendingCount--;
      spender.spendPermit(lane, account, permit);
    } else {
      permit.cancel();
      lanes.finishOperation(lane);
    }
  }

  private ReserveSend.Builder createCommand(Destination destination, int count) {
    return ReserveSend.newBuilder()
        .setProvider(destination.provider())
        .setTarget(destination.target())
        .setAccount(destination.account())
        .setCount(count)
        .setProviderVersion(context.getFingerprintVersion(destination.provider()))
        .setCredentialFingerprint(
            context.getCurrentFingerprint(destination.provider(), destination.account()));
  }

  private static Reservations.Use describeUse(LeaderContext context, OpenObligation obligation) {
    return BarrierApplier.describeUse(
        context.state(),
        obligation,
        context.getCurrentFingerprint(obligation),
        context.getTimeRange());
  }
}
