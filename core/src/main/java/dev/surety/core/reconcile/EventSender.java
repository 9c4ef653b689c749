package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.leader.CommandCosts;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.Permit;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.trace.ObligationSpans;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Command;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.SentBatch;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.SettleSentEvents;

/**
 * Delivers each lane of sent events to the leader of its target, one batch at a time. An event
 * leaves only once the archive has its obligation, and the target answers only once the archive has
 * the append. So a restore loses neither half while it keeps the other's consequences.
 */
final class EventSender {
  private static final int MAX_BATCH_COUNT = 2_048;

  /** Of the events after the first. With an archive, a lane sends one batch for each upload. */
  private static final int MAX_FURTHER_BYTES = 4 << 20;

  /** The memory that every call reserves covers these. They are the limit after a failure. */
  private static final int RESERVED_FURTHER_BYTES = 64 << 10;

  /** An event's id, attributes and origin, beside its request and the name of its stream. */
  private static final int EVENT_OVERHEAD_BYTES = 256;

  private static final long MIN_BACKOFF_MS = 25;
  private static final long MAX_BACKOFF_MS = 2_000;
  private static final long CHECK_POLL_INTERVAL_MS = 100;

  private final LeaderContext context;
  private final PartitionState state;
  private final LaneCache lanes;
  private final SentEventChecker checker;

  EventSender(LeaderContext context, LaneCache lanes) {
    this.context = context;
    state = context.state();
    this.lanes = lanes;
    checker = new SentEventChecker(context);
  }

  void followRecoveries() {
    checker.followRecoveries();
  }

  void deliverLane(Lane lane, long offset, OpenObligation head) {
    long delayMs =
        head.getWithheld()
            ? RestorePolicy.getRemainingDelayMs(head, SentEvents.PROVIDER, context.getTimeRange())
            : 0;
    if (checker.checkLane(lane.id.stream(), lane.id.target())) {
      delayMs = Math.max(delayMs, CHECK_POLL_INTERVAL_MS);
    }
    if (delayMs > 0) {
      lanes.scheduleWake(lane, context.getMonotonicNs() + MILLISECONDS.toNanos(delayMs));
      return;
    }
    if (!context.barrier().isArchived(head.getBarrierIndex())) {
      lanes.markAfterUpload(lane, head.getBarrierIndex());
      return;
    }
    var keys = new StreamKeys(lane.id.stream());
    Permit memory = lanes.admission.admitCall(lane, keys, offset, Permit.UNLIMITED);
    if (memory == null) {
      return;
    }
    PartitionRequest request =
        PartitionRequest.newBuilder()
            .setStream(lane.id.target())
            .setAppend(createBatch(lane, keys, offset, head, memory))
            .build();
    long settlementBytes = CommandCosts.estimateSettlementBytes(request);
    lane.pendingCount++;
    context
        .ports()
        .peers()
        .sendToStream(
            request,
            response -> {
              memory.cancel();
              if (!lane.isRemoved) {
                handleResponse(lane, offset, head, response, settlementBytes);
              }
            });
  }

  private AppendRequest createBatch(
      Lane lane, StreamKeys keys, long headOffset, OpenObligation head, Permit memory) {
    AppendRequest.Builder request = AppendRequest.newBuilder();
    request
        .getSentBuilder()
        .setSourceStream(keys.getStream())
        .setLossyRecoveryCount(state.getRestorePolicy().lossyCount())
        .setLookupOnly(head.getWithheld());
    ObligationRecorded first =
        lanes.admission.loadRecord(memory, keys, headOffset).getObligationRecorded();
    addEvent(request, headOffset, head, first);
    int furtherBytes = 0;
    int maxBytes = lane.deliveryFailureCount == 0 ? MAX_FURTHER_BYTES : RESERVED_FURTHER_BYTES;
    OpenObligation last = head;
    while (!head.getWithheld()
        && last.hasNextOffset()
        && request.getEventsCount() < MAX_BATCH_COUNT) {
      long offset = last.getNextOffset();
      last = state.getOpenObligation(keys, offset);
      if (last.getWithheld() || !context.barrier().isArchived(last.getBarrierIndex())) {
        break;
      }
      ObligationRecorded next = state.log.getRecord(keys, offset).getObligationRecorded();
      int eventBytes =
          next.getRequest().getSerializedSize() + keys.getStream().length() + EVENT_OVERHEAD_BYTES;
      furtherBytes += eventBytes;
      if (furtherBytes > maxBytes
          || (furtherBytes > RESERVED_FURTHER_BYTES
              && !lanes.admission.tryExtendCall(memory, eventBytes))) {
        break;
      }
      addEvent(request, offset, last, next);
    }
    return request.build();
  }

  private void addEvent(
      AppendRequest.Builder request,
      long offset,
      OpenObligation open,
      ObligationRecorded recorded) {
    SentBatch.Builder batch = request.getSentBuilder();
    request.addEvents(
        SentEvents.createEvent(
            batch.getSourceStream(),
            ObligationSpans.addSpanContext(
                context.ports(), batch.getSourceStream(), offset, recorded)));
    batch.addOrigins(
        SentBatch.Origin.newBuilder()
            .setSourceOffset(offset)
            .setTimeMs(open.getSourceTimeMs())
            .setLineage(recorded.getLineage()));
  }

  private void handleResponse(
      Lane lane,
      long offset,
      OpenObligation head,
      PartitionResponse response,
      long settlementBytes) {
    if (!response.hasAppend()
        && response.getError().getCode() != ErrorCode.ERROR_CODE_UNDELIVERABLE) {
      long backoffMs =
          Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS << Math.min(lane.deliveryFailureCount++, 16));
      long delayMs = context.ports().random().nextLong(backoffMs / 2, backoffMs);
      lane.pendingCount--;
      lanes.scheduleWake(lane, context.getMonotonicNs() + MILLISECONDS.toNanos(delayMs));
      return;
    }
    lane.deliveryFailureCount = 0;
    Command.Builder command = Command.newBuilder().setStream(lane.id.stream());
    if (head.getWithheld()) {
      Evidence.Builder evidence =
          Evidence.newBuilder()
              .setCallKind(CallKind.CALL_KIND_LOOKUP)
              .setAttemptNumber(head.getHistory().getAttemptCount())
              .setKind(
                  response.getAppend().getOffsetsCount() > 0
                      ? EvidenceKind.EVIDENCE_KIND_APPLIED
                      : EvidenceKind.EVIDENCE_KIND_ABSENT);
      command.setRecordEvidence(
          RecordEvidence.newBuilder().setOffset(offset).setEvidence(evidence));
    } else {
      command.setSettleSentEvents(
          SettleSentEvents.newBuilder()
              .setTarget(lane.id.target())
              .setLastOffset(
                  response.hasAppend() ? response.getAppend().getOffsetsList().getLast() : offset)
              .setRefusal(response.getError().getMessage()));
    }
    context.batcher().submit(command, settlementBytes, result -> lanes.finishOperation(lane));
  }
}
