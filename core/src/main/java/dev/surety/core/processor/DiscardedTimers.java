package dev.surety.core.processor;

import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.TimerReference;

/**
 * The timers that imported events and reruns would have left pending. They never fire, and are
 * stored so that an import can report them and an operator can restore them. Any later change of a
 * timer with the same name removes the entry.
 *
 * <p>A restore refuses a timer as {@code behind} while its processor has events to process, and as
 * {@code pending} if a live event has set one with that name.
 */
public final class DiscardedTimers {
  private DiscardedTimers() {}

  /** Returns why {@code timer} cannot be restored, or an empty string. */
  public static String findRefusal(PartitionState state, StreamKeys keys, TimerReference timer) {
    Checkpoint checkpoint = state.findCheckpoint(keys, timer.getProcessorId());
    if (checkpoint != null && state.isBehind(checkpoint)) {
      return "behind"; // An imported event that cancels the timer would not cancel a pending one.
    }
    Key key = keys.createKey(Table.TIMERS, timer.getProcessorId(), timer.getName());
    return state.store.get(key, PendingTimer.parser()) == null ? "" : "pending";
  }

  /** Removes the timer {@code name} only if the event at {@code sourceOffset} has set it. */
  public static void removeEventTimer(
      StreamWriter stream, String processorId, String name, long sourceOffset) {
    Key key = stream.keys.createKey(Table.DISCARDED_TIMERS, processorId, name);
    PendingTimer timer = stream.store.get(key, PendingTimer.parser());
    if (timer != null && timer.getOrigin().getSourceOffset() == sourceOffset) {
      removeTimer(stream, processorId, name);
    }
  }

  static void addTimer(StreamWriter stream, String processorId, String name, PendingTimer timer) {
    stream.store.insert(stream.keys.createKey(Table.DISCARDED_TIMERS, processorId, name), timer);
    stream.countDiscardedTimer(timer, 1);
  }

  static void removeTimer(StreamWriter stream, String processorId, String name) {
    if (!stream.hasDiscardedTimers()) {
      return;
    }
    Key key = stream.keys.createKey(Table.DISCARDED_TIMERS, processorId, name);
    PendingTimer timer = stream.store.get(key, PendingTimer.parser());
    if (timer != null) {
      stream.store.delete(key);
      stream.countDiscardedTimer(timer, -1);
    }
  }
}
