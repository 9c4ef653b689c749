package dev.surety.core.reconcile;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.obligation.SentPositions;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.core.trace.ObligationSpans;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.CheckSentEvent;
import dev.surety.protocol.Command;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.SentBatch;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.SentPosition;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * After a recovery that lost history, asks each target whether it still has the events that were
 * fulfilled. It repeats its pass over {@link SentPositions} until all of them are checked.
 */
final class SentEventChecker {
  private static final int PAGE_SIZE = 256;
  private static final long PAGE_INTERVAL_MS = 5;
  private static final long PASS_INTERVAL_MS = 200;

  /** Of the lookups in flight. Lanes that wait for their check can use twice as much. */
  private static final long MAX_SCAN_BYTES = 512 << 10;

  private static final int LOOKUP_OVERHEAD_BYTES = 2 << 10;

  private final LeaderContext context;
  private final PartitionState state;
  private final Set<Key> runningKeys = new HashSet<>();
  private long runningBytes;
  private int scannedLossyCount;
  private boolean isScanning;

  SentEventChecker(LeaderContext context) {
    this.context = context;
    state = context.state();
  }

  void followRecoveries() {
    if (!isScanning && scannedLossyCount != state.getRestorePolicy().lossyCount()) {
      scannedLossyCount = state.getRestorePolicy().lossyCount();
      isScanning = true;
      scanPage(null, false);
    }
  }

  /** Returns whether the lane has to wait, because a delivery would move the target's position. */
  boolean checkLane(String stream, String target) {
    if (state.getRestorePolicy().lossyCount() == 0) {
      return false;
    }
    Key key = SentPositions.createKey(new StreamKeys(stream), target);
    boolean isUnchecked = SentPositions.findUnchecked(state, key) != null;
    if (isUnchecked && runningBytes < 2 * MAX_SCAN_BYTES) {
      startCheck(key);
    }
    return isUnchecked;
  }

  private void scanPage(@Nullable Key firstKey, boolean hadUnchecked) {
    BufferedStore.Page<SentPosition> page =
        state.scan(Table.SENT_POSITIONS.createKey(), firstKey, PAGE_SIZE, SentPosition.parser());
    Key nextKey = page.nextKey();
    boolean hasUnchecked = hadUnchecked;
    for (BufferedStore.Entry<SentPosition> entry : page.entries()) {
      if (entry.value().getCheckedRecoveryCount() < scannedLossyCount) {
        hasUnchecked = true;
        if (runningBytes >= MAX_SCAN_BYTES) {
          nextKey = entry.key();
          break;
        }
        startCheck(entry.key());
      }
    }
    schedulePage(nextKey, hasUnchecked);
  }

  private void schedulePage(@Nullable Key nextKey, boolean hasUnchecked) {
    if (nextKey != null) {
      context.scheduleAfter(PAGE_INTERVAL_MS, () -> scanPage(nextKey, hasUnchecked));
    } else if (hasUnchecked) {
      context.scheduleAfter(PASS_INTERVAL_MS, () -> scanPage(null, false));
    } else {
      isScanning = false;
    }
  }

  private void startCheck(Key key) {
    String stream = StreamKeys.parseStream(key);
    SentPosition position = SentPositions.findUnchecked(state, key);
    if (position == null
        || !context.barrier().allowsCalls()
        || state.getErasures().isErased(stream)
        || !runningKeys.add(key)) {
      return;
    }
    var keys = new StreamKeys(stream);
    long offset = position.getLastOffset();
    CheckSentEvent.Builder check =
        CheckSentEvent.newBuilder()
            .setTargetHash(StreamKeys.parseName(key))
            .setOffset(offset)
            .setLossyRecoveryCount(state.getRestorePolicy().lossyCount());
    if (state.log.isTrimmed(keys, offset)) {
      runningBytes += LOOKUP_OVERHEAD_BYTES;
      submitCheck(key, check, LOOKUP_OVERHEAD_BYTES);
      return;
    }
    PartitionRequest lookup = createLookup(keys, offset);
    long byteCount = LOOKUP_OVERHEAD_BYTES + (long) lookup.getSerializedSize();
    runningBytes += byteCount;
    context
        .ports()
        .peers()
        .sendToStream(lookup, response -> handleResponse(key, check, byteCount, response));
  }

  private PartitionRequest createLookup(StreamKeys keys, long offset) {
    ObligationRecorded recorded = state.log.getRecord(keys, offset).getObligationRecorded();
    return PartitionRequest.newBuilder()
        .setStream(recorded.getRequest().getTarget())
        .setAppend(
            AppendRequest.newBuilder()
                .addEvents(
                    SentEvents.createEvent(
                        keys.getStream(),
                        ObligationSpans.addSpanContext(
                            context.ports(), keys.getStream(), offset, recorded)))
                .setSent(
                    SentBatch.newBuilder()
                        .setSourceStream(keys.getStream())
                        .setLossyRecoveryCount(recorded.getDelivery().getLossyRecoveryCount())
                        .setLookupOnly(true)
                        .setChecksPosition(true)
                        .addOrigins(SentBatch.Origin.newBuilder().setSourceOffset(offset))))
        .build();
  }

  /** An erased target lacks nothing that it should have. The next pass repeats a failed lookup. */
  private void handleResponse(
      Key key, CheckSentEvent.Builder check, long byteCount, PartitionResponse response) {
    if (response.hasAppend()
        || response.getError().getCode() == ErrorCode.ERROR_CODE_UNDELIVERABLE) {
      submitCheck(
          key,
          check.setMissing(response.hasAppend() && response.getAppend().getOffsetsCount() == 0),
          byteCount);
    } else {
      finishCheck(key, byteCount);
    }
  }

  private void submitCheck(Key key, CheckSentEvent.Builder check, long byteCount) {
    context
        .batcher()
        .submit(
            Command.newBuilder().setStream(StreamKeys.parseStream(key)).setCheckSentEvent(check),
            result -> {
              finishCheck(key, byteCount);
              if (check.getMissing() && result instanceof CommandResult.Applied) {
                context.scheduleAfter(0, () -> startCheck(key));
              }
            });
  }

  private void finishCheck(Key key, long byteCount) {
    runningKeys.remove(key);
    runningBytes -= byteCount;
  }
}
