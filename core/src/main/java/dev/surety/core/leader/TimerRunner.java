package dev.surety.core.leader;

import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Command;
import dev.surety.protocol.FireTimer;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.Rule;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Fires due timers from the index that is ordered by time. A waiting timer costs no memory. */
public final class TimerRunner {
  private static final int PAGE_SIZE = 128;

  /** Firing a timer copies its data into a record. */
  private static final int PAGE_BYTES = 1 << 20;

  private static final byte[] NO_KEY = {};

  private final LeaderContext context;

  /** No timer is due earlier. */
  private long earliestDueMs;

  /**
   * No timer that is due at {@code earliestDueMs} has a smaller key. Scans start here, behind the
   * tombstones of fired timers, of which any number can have the same due time.
   */
  private byte[] earliestTimerKey = NO_KEY;

  private int inFlightCount;

  public TimerRunner(LeaderContext context) {
    this.context = context;
    scheduleRescan();
  }

  public void markTimer(long dueAtMs) {
    if (dueAtMs <= earliestDueMs) {
      earliestDueMs = dueAtMs;
      earliestTimerKey = NO_KEY;
    }
  }

  /** Returns the wall time at which there is more to do. */
  public long fireDueTimers(long nowMs) {
    if (inFlightCount == 0 && earliestDueMs <= nowMs) {
      firePage(nowMs);
    }
    return inFlightCount == 0 ? earliestDueMs : Long.MAX_VALUE;
  }

  private void firePage(long nowMs) {
    Key from = Table.DUE_TIMERS.createKey(earliestDueMs, earliestTimerKey);
    List<BufferedStore.Entry<OffsetValue>> entries;
    do {
      BufferedStore.Page<OffsetValue> page =
          context.state().scan(Table.DUE_TIMERS.createKey(), from, PAGE_SIZE, OffsetValue.parser());
      entries = omitTimersAwaitingUpgrade(page.entries());
      from = page.nextKey();
    } while (entries.isEmpty() && from != null);
    earliestDueMs = Long.MAX_VALUE;
    long byteCount = 0;
    for (BufferedStore.Entry<OffsetValue> entry : entries) {
      byte[] key = entry.key().getBytes();
      long dueAtMs = ByteBuffer.wrap(key).getLong(1);
      Key timerKey = getTimerKey(entry.key());
      // The next scan starts at this page's first timer, because its command may be rejected.
      if (dueAtMs < earliestDueMs) {
        earliestDueMs = dueAtMs;
        earliestTimerKey = timerKey.getBytes();
      }
      if (dueAtMs > nowMs || byteCount >= PAGE_BYTES) {
        return;
      }
      byteCount += context.state().getTimer(timerKey).getSerializedSize();
      FireTimer.Builder fire =
          FireTimer.newBuilder()
              .setProcessorId(StreamKeys.parseScope(timerKey))
              .setName(StreamKeys.parseName(timerKey));
      inFlightCount++;
      context
          .batcher()
          .submit(
              Command.newBuilder().setStream(StreamKeys.parseStream(timerKey)).setFireTimer(fire),
              result -> inFlightCount--);
    }
  }

  /**
   * The rules of earlier feature versions could send the work of a timer from before a recovery.
   */
  private List<BufferedStore.Entry<OffsetValue>> omitTimersAwaitingUpgrade(
      List<BufferedStore.Entry<OffsetValue>> entries) {
    PartitionState state = context.state();
    RestorePolicy policy = state.getRestorePolicy();
    if (policy.lossyCount() == 0 || state.hasCommitted(Rule.WITHHELD_WORK)) {
      return entries;
    }
    return entries.stream()
        .filter(
            entry ->
                !policy.predatesLoss(state.getTimer(getTimerKey(entry.key())).getRecoveryCount()))
        .toList();
  }

  private static Key getTimerKey(Key dueKey) {
    return new Key(Arrays.copyOfRange(dueKey.getBytes(), 1 + Long.BYTES, dueKey.getBytes().length));
  }

  private void scheduleRescan() {
    context.scheduleAfter(
        context.settings().rescanInterval().toMillis(),
        () -> {
          markTimer(0);
          scheduleRescan();
        });
  }
}
