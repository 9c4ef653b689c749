package dev.surety.core.leader;

import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.core.trace.TimerSpans;
import dev.surety.protocol.Command;
import dev.surety.protocol.FireTimer;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.Rule;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fires due timers from the index that is ordered by time. A waiting timer costs no memory. While
 * one stream has a backlog of them, a second cursor reads ahead and fires those of the others.
 */
public final class TimerRunner {
  private static final int PAGE_SIZE = 128;

  /** Firing a timer copies its data into a record. */
  private static final int PAGE_BYTES = 1 << 20;

  private static final byte[] NO_KEY = {};

  /** Bounds how long one round of the second cursor occupies the event loop. */
  private static final int MAX_LOOKAHEAD_PAGE_COUNT = 32;

  /** Bounds how many pages one task reads that have only timers which must not fire. */
  private static final int MAX_SKIPPED_PAGE_COUNT = WorkBudget.MAX_COST / PAGE_SIZE;

  /** A stream with this part of a round's count or bytes has a backlog. */
  private static final int BACKLOG_DIVISOR = 4;

  private static final int MAX_BACKLOG_STREAM_COUNT = 256;

  /** The timers that one cursor has fired for one log entry. */
  private static final class Round {
    private final Map<String, Long> costsByStream = new HashMap<>();
    private int count;
    private long byteCount;

    boolean isFull() {
      return count == PAGE_SIZE || byteCount >= PAGE_BYTES;
    }

    /** Returns whether {@code stream} has a backlog. */
    boolean addTimer(String stream, long timerBytes) {
      count++;
      byteCount += timerBytes;
      long cost = Math.max(timerBytes, PAGE_BYTES / PAGE_SIZE);
      return costsByStream.merge(stream, cost, Long::sum) >= PAGE_BYTES / BACKLOG_DIVISOR;
    }
  }

  private final LeaderContext context;

  /** The streams that the second cursor passes over, so that their timers stay in order. */
  private final Set<String> backlogStreams = new HashSet<>();

  /** Only those streams have timers before this key that were not fired. Null if there is none. */
  private @Nullable Key lookaheadKey;

  /** No timer is due earlier. */
  private long earliestDueMs;

  /**
   * No timer that is due at {@code earliestDueMs} has a smaller key. Scans start here, behind the
   * tombstones of fired timers, of which any number can have the same due time.
   */
  private byte[] earliestTimerKey = NO_KEY;

  /** The last scan ended among overdue timers that must not fire, such as erased ones. */
  private boolean isSkipping;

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
    if (lookaheadKey != null && dueAtMs <= getDueAtMs(lookaheadKey)) {
      lookaheadKey = Table.DUE_TIMERS.createKey(dueAtMs, NO_KEY);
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
    int pageCount = 0;
    do {
      BufferedStore.Page<OffsetValue> page =
          context.state().scan(Table.DUE_TIMERS.createKey(), from, PAGE_SIZE, OffsetValue.parser());
      entries = omitTimersAwaitingUpgrade(page.entries());
      from = page.nextKey();
    } while (entries.isEmpty() && from != null && ++pageCount < MAX_SKIPPED_PAGE_COUNT);
    if (entries.isEmpty()) {
      earliestDueMs = from == null ? Long.MAX_VALUE : getDueAtMs(from);
      earliestTimerKey = from == null ? NO_KEY : getTimerKey(from).getBytes();
      isSkipping = earliestDueMs <= nowMs;
      return;
    }
    isSkipping = false;
    // The next scan starts at this page's first timer, because its command may be rejected.
    Key firstKey = entries.getFirst().key();
    earliestDueMs = getDueAtMs(firstKey);
    earliestTimerKey = getTimerKey(firstKey).getBytes();
    if (lookaheadKey == null || lookaheadKey.compareTo(firstKey) <= 0) {
      lookaheadKey = null;
      backlogStreams.clear();
    }
    var round = new Round();
    for (BufferedStore.Entry<OffsetValue> entry : entries) {
      if (getDueAtMs(entry.key()) > nowMs) {
        return;
      }
      if (round.isFull()) {
        from = entry.key();
        break;
      }
      fireTimer(entry.key(), round);
    }
    if (from != null && !backlogStreams.isEmpty()) {
      fireTimersAhead(
          lookaheadKey == null || lookaheadKey.compareTo(from) < 0 ? from : lookaheadKey, nowMs);
    }
  }

  private void fireTimersAhead(Key startKey, long nowMs) {
    var round = new Round();
    Key from = startKey;
    lookaheadKey = startKey;
    for (int count = 0; from != null && count < MAX_LOOKAHEAD_PAGE_COUNT; count++) {
      BufferedStore.Page<OffsetValue> page =
          context.state().scan(Table.DUE_TIMERS.createKey(), from, PAGE_SIZE, OffsetValue.parser());
      for (BufferedStore.Entry<OffsetValue> entry : omitTimersAwaitingUpgrade(page.entries())) {
        if (getDueAtMs(entry.key()) > nowMs
            || round.isFull()
            || backlogStreams.size() >= MAX_BACKLOG_STREAM_COUNT) {
          return;
        }
        // A fired timer's entry is gone before the next round. A rejected one is fired again.
        lookaheadKey = entry.key();
        if (!backlogStreams.contains(StreamKeys.parseStream(getTimerKey(entry.key())))) {
          fireTimer(entry.key(), round);
        }
      }
      from = page.nextKey();
    }
  }

  private void fireTimer(Key dueKey, Round round) {
    Key timerKey = getTimerKey(dueKey);
    String stream = StreamKeys.parseStream(timerKey);
    PendingTimer timer = context.state().getTimer(timerKey);
    if (round.addTimer(stream, timer.getSerializedSize())
        && backlogStreams.size() < MAX_BACKLOG_STREAM_COUNT) {
      backlogStreams.add(stream);
    }
    FireTimer.Builder fire =
        FireTimer.newBuilder()
            .setProcessorId(StreamKeys.parseScope(timerKey))
            .setName(StreamKeys.parseName(timerKey));
    inFlightCount++;
    context
        .batcher()
        .submit(
            Command.newBuilder().setStream(stream).setFireTimer(fire),
            result -> {
              inFlightCount--;
              if (timer.hasTrace() && result instanceof CommandResult.Applied) {
                TimerSpans.exportSpan(context.ports(), stream, fire.build(), timer);
              }
            });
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

  private static long getDueAtMs(Key dueKey) {
    return ByteBuffer.wrap(dueKey.getBytes()).getLong(1);
  }

  private static Key getTimerKey(Key dueKey) {
    return new Key(Arrays.copyOfRange(dueKey.getBytes(), 1 + Long.BYTES, dueKey.getBytes().length));
  }

  private void scheduleRescan() {
    context.scheduleAfter(
        context.settings().rescanInterval().toMillis(),
        () -> {
          if (!isSkipping) { // Otherwise a long skip would never reach the timers behind it.
            markTimer(0);
          }
          scheduleRescan();
        });
  }
}
