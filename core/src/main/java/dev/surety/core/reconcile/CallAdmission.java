package dev.surety.core.reconcile;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.Permit;
import dev.surety.core.state.StreamKeys;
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

  private record QueueId(String provider, long headroomBytes) {}

  private final LeaderContext context;
  private final Consumer<Lane> markLane;
  private final ResourceBudget budget;

  /** The waiting lanes, with the cost of each one's call. The queues take turns. */
  private final SequencedMap<QueueId, SequencedMap<Lane, Long>> queues = new LinkedHashMap<>();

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
      record = context.state().getRecord(keys, offset);
    } catch (RuntimeException e) {
      permit.cancel(); // The provider's budget outlives this replica.
      throw e;
    }
    ObligationRequest request = record.getObligationRecorded().getRequest();
    readBytes += request.getPayloadJson().size();
    return reserveMemory(lane, new AdmittedPermit(permit, request, offset, record));
  }

  /** The same for an obligation that is not recorded yet. */
  @Nullable Permit admitCall(Lane lane, ObligationRequest request, @Nullable Permit permit) {
    return permit == null
        ? null
        : reserveMemory(lane, new AdmittedPermit(permit, request, -1, null));
  }

  /** Returns the record that a call is made for, and corrects the reservation of its permit. */
  StreamRecord loadRecord(Permit permit, StreamKeys keys, long offset) {
    var admitted = (AdmittedPermit) permit;
    if (admitted.record != null && admitted.offset == offset) {
      return admitted.record;
    }
    StreamRecord record = context.state().getRecord(keys, offset);
    long costBytes = computeCostBytes(record.getObligationRecorded().getRequest());
    if (costBytes != admitted.costBytes) {
      budget.forceReserve(costBytes - admitted.costBytes);
      admitted.costBytes = costBytes;
    }
    return record;
  }

  /** Returns the total size of the payloads that were read to admit calls. */
  long getReadBytes() {
    return readBytes;
  }

  boolean isWaiting(Lane lane) {
    return queues.values().stream().anyMatch(queue -> queue.containsKey(lane));
  }

  private @Nullable Permit reserveMemory(Lane lane, AdmittedPermit admitted) {
    long headroomBytes =
        admitted.costBytes > 2 * OVERHEAD_BYTES ? budget.getLimit() / HEADROOM_DIVISOR : 0;
    if (budget.tryReserve(admitted.costBytes, headroomBytes)) {
      return admitted;
    }
    admitted.permit.cancel();
    if (queues.isEmpty()) {
      context.scheduleAfter(ResourceBudget.RETRY_INTERVAL_MS, this::markWaitingLanes);
    }
    queues
        .computeIfAbsent(
            new QueueId(lane.id.provider(), headroomBytes), unused -> new LinkedHashMap<>())
        .put(lane, admitted.costBytes);
    return null;
  }

  /** Polls, because the calls of other partitions release the budget too. */
  private void markWaitingLanes() {
    long markedBytes = 0;
    Deque<QueueId> candidates = new ArrayDeque<>(queues.keySet());
    while (!candidates.isEmpty()) {
      QueueId id = candidates.removeFirst();
      SequencedMap<Lane, Long> queue = Objects.requireNonNull(queues.get(id));
      long costBytes = queue.firstEntry().getValue();
      if (budget.hasCapacity(costBytes + id.headroomBytes() + markedBytes)
          && markedBytes < budget.getLimit()) {
        markedBytes += costBytes;
        markLane.accept(queue.pollFirstEntry().getKey());
        queues.remove(id);
        if (!queue.isEmpty()) {
          queues.put(id, queue);
          candidates.addLast(id);
        }
      }
    }
    if (!queues.isEmpty()) {
      context.scheduleAfter(ResourceBudget.RETRY_INTERVAL_MS, this::markWaitingLanes);
    }
  }

  static long computeCostBytes(ObligationRequest request) {
    return OVERHEAD_BYTES + (long) BYTES_PER_PAYLOAD_BYTE * request.getPayloadJson().size();
  }

  private final class AdmittedPermit implements Permit {
    final Permit permit;
    final long offset;
    final @Nullable StreamRecord record;
    long costBytes;

    AdmittedPermit(
        Permit permit, ObligationRequest request, long offset, @Nullable StreamRecord record) {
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
      budget.release(costBytes);
      costBytes = 0;
      permit.cancel();
    }

    @Override
    public void complete(Evidence evidence) {
      budget.release(costBytes);
      costBytes = 0;
      permit.complete(evidence);
    }
  }
}
