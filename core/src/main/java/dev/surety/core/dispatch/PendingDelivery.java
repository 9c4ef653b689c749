package dev.surety.core.dispatch;

import dev.surety.core.trace.DeliverySpans;
import dev.surety.protocol.CheckpointCondition;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.Limits;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.WorkerProtocol;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the leader remembers of a delivery until its result arrives. */
final class PendingDelivery {
  final Host host;
  final WorkerSlot slot;
  final CheckpointCondition condition;
  final int byteCount;
  final boolean stateIncluded;
  final boolean rebuilding;
  final SuspectRange.Level level;
  final Credit credit;
  final long sentNs;

  /** The records that were read for the delivery. */
  final DeliveryReader.Range range;

  /** The worker has reported that it has called the processor. */
  boolean started;

  /** The bytes that count against {@link #credit}. */
  int creditBytes;

  /** How many deliveries the window of {@link #credit} had once this one was added. */
  int windowCount;

  /** Null unless the delivery has a traced event. */
  final @Nullable DeliverySpans spans;

  /** Spilled entries as they are stored at the epoch of {@link #condition}. May omit any. */
  List<StateEntry> storedEntries = List.of();

  private final long[] eventOffsets;

  /** The worker is of release 0.3.0, and omits timers that an import has to keep. */
  private final boolean losesTimers;

  PendingDelivery(
      Host host,
      WorkerSlot slot,
      CheckpointCondition condition,
      Delivery delivery,
      DeliveryReader.Range range,
      @Nullable DeliverySpans spans,
      long sentNs) {
    this.spans = spans;
    this.host = host;
    this.slot = slot;
    this.condition = condition;
    this.range = range;
    this.sentNs = sentNs;
    byteCount = delivery.getSerializedSize();
    creditBytes = byteCount;
    credit = slot.getCredit(host);
    stateIncluded = delivery.getStateIncluded();
    rebuilding = condition.getCursor() < delivery.getRebuildUntilOffset();
    level = host.suspects.getLevel(condition.getCursor());
    losesTimers =
        slot.worker.getHello().getFeatureVersion() < WorkerProtocol.FEATURE_VERSION
            && delivery.getEventsList().stream()
                .anyMatch(
                    event ->
                        event.getKeepsTimers()
                            && event.getOffset() >= delivery.getRebuildUntilOffset());
    eventOffsets = new long[delivery.getEventsCount()];
    Arrays.setAll(eventOffsets, index -> delivery.getEvents(index).getOffset());
  }

  /** Whether the worker ran nothing else, so that its loss counts as a failure. */
  boolean isRunningAlone() {
    return started && level == SuspectRange.Level.EXCLUSIVE;
  }

  void markStarted() {
    started = true;
    credit.limitBytes(this, 0);
  }

  void takeCredit() {
    credit.addDelivery(this);
    host.queue.deliveredShare.addHost(host);
    slot.suspectCount += level.isLimited() ? 1 : 0;
  }

  void returnCredit() {
    credit.removeDelivery(this);
    host.queue.deliveredShare.removeHost(host);
    slot.suspectCount -= level.isLimited() ? 1 : 0;
  }

  /** Returns the cursor after the first {@code processedCount} events. */
  long getCursorAfter(int processedCount) {
    return processedCount < eventOffsets.length ? eventOffsets[processedCount] : range.endOffset();
  }

  /** Returns why {@code result} cannot be committed, or null. Not every SDK is ours. */
  @Nullable String findResultError(DeliveryResult result) {
    int processedCount = result.getProcessedCount();
    int maxCount = eventOffsets.length - (result.getError().isEmpty() ? 0 : 1);
    if (processedCount < 0 || processedCount > maxCount) {
      return "processed_count: expected 0 to " + maxCount + ", actual " + processedCount;
    }
    if (losesTimers && processedCount > 0) {
      return "keep_timers: a worker of release 0.3.0 omits the timers of imported events. Upgrade the workers";
    }
    if (!result.getSizeError().isEmpty()) {
      return result.getSizeError();
    }
    if (result.getStateNeeded() && stateIncluded) {
      return "state_needed: the delivery included the state";
    }
    if (result.getSerializedSize() > 2 * Limits.MAX_BATCH_BYTES) {
      return "result: the limit is %d bytes, actual %d"
          .formatted(2 * Limits.MAX_BATCH_BYTES, result.getSerializedSize());
    }
    try {
      result.getStateChangesList().forEach(InputValidator::validateStateChange);
      for (EventOutput output : result.getOutputsList()) {
        InputValidator.validateOutput(output);
        if (Arrays.binarySearch(eventOffsets, 0, processedCount, output.getSourceOffset()) < 0) {
          return "source_offset: " + output.getSourceOffset() + " is not a processed event";
        }
      }
      ResultContent.validateResult(result, slot.build.definition());
      return null;
    } catch (InvalidInputException e) {
      return e.getMessage();
    }
  }
}
