package dev.surety.core.state;

import dev.surety.core.store.Key;
import dev.surety.protocol.RetentionState;
import dev.surety.protocol.TrimBlocker;
import dev.surety.protocol.TrimState;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The index of streams by the time of their next trim. A stream without anything to delete has no
 * entry, so trimming costs nothing for it.
 */
public final class TrimSchedule {
  private static final int STREAM_KEY_START = 1 + Long.BYTES;

  private TrimSchedule() {}

  public static void changeState(PartitionState state, Consumer<RetentionState.Builder> change) {
    RetentionState.Builder next = state.getRetention().toBuilder();
    change.accept(next);
    state.setRetention(next);
  }

  /** Moves the stream's entry to {@code dueAtMs}, or deletes it for {@code NEVER}. */
  public static void scheduleStream(StreamWriter stream, long dueAtMs, TrimBlocker blocker) {
    TrimState old = stream.getTrimState();
    long storedMs = dueAtMs == RetentionPolicy.NEVER ? 0 : dueAtMs;
    if (storedMs == old.getDueAtMs() && blocker == old.getBlocker()) {
      return;
    }
    if (old.getDueAtMs() != 0) {
      stream.store.delete(createKey(stream.keys, old.getDueAtMs()));
    }
    if (storedMs != 0) {
      stream.store.insert(createKey(stream.keys, storedMs), StreamWriter.EMPTY_VALUE);
    }
    int blockedDelta = countBlocked(blocker) - countBlocked(old.getBlocker());
    if (blockedDelta != 0) {
      changeState(
          stream.state,
          next -> next.setBlockedStreamCount(next.getBlockedStreamCount() + blockedDelta));
    }
    stream.setTrimState(old.toBuilder().setDueAtMs(storedMs).setBlocker(blocker));
  }

  /** Must precede the deletion of the stream's head. */
  public static void unscheduleStream(PartitionState state, StreamKeys keys) {
    var stream = new StreamWriter(state, keys.getStream(), StateObserver.NONE, 0);
    scheduleStream(stream, RetentionPolicy.NEVER, TrimBlocker.TRIM_BLOCKER_NONE);
  }

  public static Key createKey(StreamKeys keys, long dueAtMs) {
    return Table.DUE_TRIMS.createKey(dueAtMs, keys.createKey(Table.STREAMS).getBytes());
  }

  public static String parseStream(Key key) {
    byte[] bytes = key.getBytes();
    return StreamKeys.parseStream(
        new Key(Arrays.copyOfRange(bytes, STREAM_KEY_START, bytes.length)));
  }

  /** Schedules a stream whose only record is dated {@code timeMs}. Its ids may be due earlier. */
  static void scheduleFirstRecord(StreamWriter stream, long timeMs) {
    long retentionMs =
        RetentionPolicy.selectRule(stream.state.getConfiguration(), stream.keys.getStream())
            .getRetentionMs();
    long dueAtMs = RetentionPolicy.getDueMs(timeMs, retentionMs);
    long oldDueAtMs = stream.getTrimState().getDueAtMs();
    if (oldDueAtMs == 0 || dueAtMs < oldDueAtMs) {
      scheduleStream(stream, dueAtMs, TrimBlocker.TRIM_BLOCKER_NONE);
    }
  }

  private static int countBlocked(TrimBlocker blocker) {
    return blocker == TrimBlocker.TRIM_BLOCKER_NONE ? 0 : 1;
  }
}
