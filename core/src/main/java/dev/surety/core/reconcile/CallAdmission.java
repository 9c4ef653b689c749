package dev.surety.core.reconcile;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.Permit;
import dev.surety.core.share.FairShare;
import dev.surety.core.share.StreamShares;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.ResourceBudget;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of a node's calls. A call is admitted before its attempt is committed, so a
 * lane that has to wait holds no payload, no permit and no open attempt.
 */
final class CallAdmission {
  /** A call's connection, and the part of its reply that arrives before the reply is admitted. */
  private static final int OVERHEAD_BYTES = 64 << 10;

  /** The record, the payload as text, the request's body as text, and the encoded request. */
  private static final int BYTES_PER_PAYLOAD_BYTE = 5;

  /** Large calls leave the budget divided by this to the small ones. */
  private static final int HEADROOM_DIVISOR = 4;

  private record QueueId(String provider, boolean isLarge) {}

  private record WaitingCall(Lane lane, long costBytes) {}

  /** A lane's position in a queue. */
  record Wait(FairShare<String, WaitingCall> queue, FairShare.Item<String, WaitingCall> item) {}

  private final LeaderContext context;
  private final Consumer<Lane> markLane;
  private final ResourceBudget budget;

  private final StreamShares streamShares = new StreamShares();

  /** The queues take turns, and so do the streams in each. */
  private final SequencedMap<QueueId, FairShare<String, WaitingCall>> queues =
      new LinkedHashMap<>();

  private long readBytes;

  CallAdmission(LeaderContext context, Consumer<Lane> markLane) {
    this.context = context;
    this.markLane = markLane;
    budget = context.settings().memory().calls;
  }

  /**
   * Admits a call for the obligation at {@code offset}. Returns a permit that also holds the call's
   * memory, or null after it has cancelled {@code permit}; the lane is then marked later.
   */
  @Nullable Permit admitCall(Lane lane, StreamKeys keys, long offset, @Nullable Permit permit) {
    if (permit == null) {
      return null;
    }
    StreamRecord record;
    try {
      record = context.state().log.getRecord(keys, offset);
    } catch (RuntimeException e) {
      permit.cancel(); // The provider's budget outlives this replica.
      throw e;
    }
    ObligationRequest request = record.getObligationRecorded().getRequest();
    readBytes += request.getPayloadJson().size();
    return reserveMemory(new AdmittedPermit(lane, permit, request, offset, record));
  }

  /** The same for an obligation that is not recorded yet. */
  @Nullable Permit admitCall(Lane lane, ObligationRequest request, @Nullable Permit permit) {
    return permit == null
        ? null
        : reserveMemory(new AdmittedPermit(lane, permit, request, -1, null));
  }

  /** Returns the record that a call is made for, and corrects the reservation of its permit. */
  StreamRecord loadRecord(Permit permit, StreamKeys keys, long offset) {
    var admitted = (AdmittedPermit) permit;
    if (admitted.record != null && admitted.offset == offset) {
      return admitted.record;
    }
    StreamRecord record = context.state().log.getRecord(keys, offset);
    long costBytes = computeCostBytes(record.getObligationRecorded().getRequest());
    if (costBytes != admitted.costBytes) {
      admitted.reservation.forceReserve(budget, costBytes - admitted.costBytes);
      streamShares.addAmount(keys.getStream(), costBytes - admitted.costBytes);
      admitted.costBytes = costBytes;
    }
    return record;
  }

  /**
   * Adds a further payload to an admitted call, if the budget that large calls may use has room.
   */
  boolean tryExtendCall(Permit permit, int payloadBytes) {
    var admitted = (AdmittedPermit) permit;
    long costBytes = (long) BYTES_PER_PAYLOAD_BYTE * payloadBytes;
    readBytes += payloadBytes;
    if (!isWithinShare(admitted.lane, costBytes)
        || !admitted.reservation.tryReserve(
            budget, costBytes, budget.getLimit() / HEADROOM_DIVISOR)) {
      return false;
    }
    streamShares.addAmount(admitted.lane.id.stream(), costBytes);
    admitted.costBytes += costBytes;
    return true;
  }

  /** Returns the total size of the payloads that were read to admit calls. */
  long getReadBytes() {
    return readBytes;
  }

  /** Ends the lane's wait for memory, if it has one. */
  void removeLane(Lane lane) {
    if (lane.memoryWait != null) {
      lane.memoryWait.queue().remove(lane.memoryWait.item());
      lane.memoryWait = null;
    }
  }

  private @Nullable Permit reserveMemory(AdmittedPermit admitted) {
    Lane lane = admitted.lane;
    long costBytes = admitted.costBytes;
    if (isWithinShare(lane, costBytes)
        && admitted.reservation.tryReserve(budget, costBytes, getHeadroomBytes(costBytes))) {
      streamShares.addAmount(lane.id.stream(), costBytes);
      return admitted;
    }
    admitted.permit.cancel();
    if (queues.isEmpty()) {
      context.scheduleAfter(ResourceBudget.RETRY_INTERVAL_MS, this::markWaitingLanes);
    }
    removeLane(lane);
    enqueueCall(new WaitingCall(lane, costBytes));
    return null;
  }

  private void enqueueCall(WaitingCall call) {
    Lane lane = call.lane();
    FairShare<String, WaitingCall> queue =
        queues.computeIfAbsent(
            new QueueId(lane.id.provider(), isLarge(call.costBytes())),
            unused -> new FairShare<>());
    lane.memoryWait = new Wait(queue, queue.add(lane.id.stream(), call, 1));
  }

  /** Polls, because the calls of other partitions release the budget too. */
  private void markWaitingLanes() {
    long markedBytes = 0;
    Deque<QueueId> candidates = new ArrayDeque<>(queues.keySet());
    while (!candidates.isEmpty() && markedBytes < budget.getLimit()) {
      QueueId id = candidates.removeFirst();
      FairShare<String, WaitingCall> queue = Objects.requireNonNull(queues.get(id));
      WaitingCall call = queue.poll(1);
      if (call == null) {
        queues.remove(id);
      } else if (isWithinShare(call.lane(), call.costBytes() + markedBytes)
          && budget.hasCapacity(
              call.costBytes() + getHeadroomBytes(call.costBytes()) + markedBytes)) {
        markedBytes += call.costBytes();
        call.lane().memoryWait = null;
        markLane.accept(call.lane());
        queues.putLast(id, queue);
        candidates.addLast(id);
      } else {
        enqueueCall(call);
      }
    }
    if (!queues.isEmpty()) {
      context.scheduleAfter(ResourceBudget.RETRY_INTERVAL_MS, this::markWaitingLanes);
    }
  }

  private boolean isWithinShare(Lane lane, long costBytes) {
    long remainingBytes =
        Math.min(budget.getLimit() - budget.getUsed(), Long.MAX_VALUE >> 8) - costBytes;
    return streamShares.admitsStream(lane.id.stream(), remainingBytes);
  }

  private long getHeadroomBytes(long costBytes) {
    return isLarge(costBytes) ? budget.getLimit() / HEADROOM_DIVISOR : 0;
  }

  private static boolean isLarge(long costBytes) {
    return costBytes > 2 * OVERHEAD_BYTES;
  }

  static long computeCostBytes(ObligationRequest request) {
    return OVERHEAD_BYTES + (long) BYTES_PER_PAYLOAD_BYTE * request.getPayloadJson().size();
  }

  private final class AdmittedPermit implements Permit {
    final BudgetReservation reservation = new BudgetReservation("call");
    final Lane lane;
    final Permit permit;
    final long offset;
    final @Nullable StreamRecord record;
    long costBytes;

    AdmittedPermit(
        Lane lane,
        Permit permit,
        ObligationRequest request,
        long offset,
        @Nullable StreamRecord record) {
      this.lane = lane;
      this.permit = permit;
      this.offset = offset;
      this.record = record;
      costBytes = computeCostBytes(request);
    }

    @Override
    public void recordCommit() {
      permit.recordCommit();
    }

    @Override
    public boolean tryStart() {
      return permit.tryStart();
    }

    @Override
    public void cancel() {
      releaseMemory();
      permit.cancel();
    }

    @Override
    public void complete(Evidence evidence) {
      releaseMemory();
      permit.complete(evidence);
    }

    private void releaseMemory() {
      reservation.close();
      streamShares.removeAmount(lane.id.stream(), costBytes);
      costBytes = 0;
    }
  }
}
