package dev.surety.core.processor;

import dev.surety.core.replay.RestoreAttempts;
import dev.surety.core.replay.RestoredDoubts;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.FireTimer;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerChange;
import dev.surety.protocol.TimerFired;
import dev.surety.protocol.TimerOrigin;
import dev.surety.protocol.TimerReference;
import dev.surety.protocol.TraceContext;

/** Sets, cancels and fires the durable timers of processors. */
public final class TimerApplier {
  private TimerApplier() {}

  public static void applyChange(
      StreamWriter stream,
      String processorId,
      TimerChange change,
      String eventId,
      TimerOrigin origin,
      TraceContext trace,
      StreamRecord source) {
    boolean isDiscarded = source.getImported() && !source.getKeepsTimers();
    Key key = stream.keys.createKey(Table.TIMERS, processorId, change.getName());
    PendingTimer old = isDiscarded ? null : stream.store.get(key, PendingTimer.parser());
    if (old != null) {
      deleteTimer(stream, key, old);
    }
    DiscardedTimers.removeTimer(stream, processorId, change.getName());
    if (change.hasDueAtMs()) {
      PendingTimer.Builder builder = createTimer(stream, change, eventId, origin, trace, source);
      // The system that exported the history may have fired it already.
      boolean isOverdue = source.getImported() && change.getDueAtMs() <= source.getTimeMs();
      if (!isDiscarded && !isOverdue) {
        insertTimer(stream, key, builder.build());
      } else if (source.getKeepsTimers()
          || !isOverdue
          || stream.state.isApplying(Rule.OVERDUE_IMPORTED_TIMERS)) {
        DiscardedTimers.addTimer(
            stream, processorId, change.getName(), builder.setOverdueAtImport(isOverdue).build());
      }
    }
  }

  /**
   * Applies {@code change} only to the discarded timers. Returns whether a timer with its name is
   * pending.
   */
  public static boolean discardChange(
      StreamWriter stream,
      String processorId,
      TimerChange change,
      String eventId,
      TimerOrigin origin,
      TraceContext trace,
      StreamRecord source) {
    DiscardedTimers.removeTimer(stream, processorId, change.getName());
    if (change.hasDueAtMs()) {
      PendingTimer timer = createTimer(stream, change, eventId, origin, trace, source).build();
      DiscardedTimers.addTimer(stream, processorId, change.getName(), timer);
    }
    Key key = stream.keys.createKey(Table.TIMERS, processorId, change.getName());
    return stream.store.get(key, PendingTimer.parser()) != null;
  }

  public static CommandResult applyFire(StreamWriter stream, FireTimer command) {
    Key key = stream.keys.createKey(Table.TIMERS, command.getProcessorId(), command.getName());
    PendingTimer timer = stream.store.get(key, PendingTimer.parser());
    if (timer == null || timer.getDueAtMs() > stream.now.earliestMs()) {
      return CommandResult.STALE;
    }
    deleteTimer(stream, key, timer);
    if (stream.state.isRemoved(command.getProcessorId())) {
      return CommandResult.APPLIED;
    }
    TimerFired.Builder fired =
        TimerFired.newBuilder()
            .setProcessorId(command.getProcessorId())
            .setName(command.getName())
            .setDataJson(timer.getDataJson())
            .setDueAtMs(timer.getDueAtMs())
            .setDueAtRoundingNs(timer.getDueAtRoundingNs())
            .setEventId(timer.getEventId());
    if (timer.hasOrigin()) {
      fired.setOrigin(timer.getOrigin());
    }
    StreamRecord.Builder record =
        stream.state.isApplying(Rule.WITHHELD_WORK)
            ? stream
                .createRecord(timer.getRecoveryCount())
                .setWithheldDepth(timer.getWithheldDepth())
            : RestoredDoubts.createFiredRecord(stream, timer);
    if (timer.hasTrace()) {
      record.setTrace(timer.getTrace());
    }
    stream.appendRecord(record.setTimerFired(fired).build());
    return CommandResult.APPLIED;
  }

  /**
   * Makes the timer count as set after every recovery. Returns false if it has fired, or was
   * replaced or confirmed.
   */
  public static boolean confirmTimer(StreamWriter stream, TimerReference reference) {
    Key key = stream.keys.createKey(Table.TIMERS, reference.getProcessorId(), reference.getName());
    PendingTimer timer = stream.store.get(key, PendingTimer.parser());
    if (timer == null
        || !timer.getEventId().equals(reference.getEventId())
        || !stream.state.getRestorePolicy().predatesLoss(timer.getRecoveryCount())) {
      return false;
    }
    stream.store.put(
        key,
        timer.toBuilder()
            .setRecoveryCount(stream.state.getConfiguration().getRecoveryCount())
            .clearWithheldDepth()
            .clearRescheduled()
            .build());
    return true;
  }

  /** Deletes the timer of an erased stream. */
  public static void discardTimer(StreamWriter stream, Key key) {
    deleteTimer(stream, key, stream.state.getTimer(key));
  }

  /** Sets a timer that an import has discarded. Returns false if it has changed, or is refused. */
  public static boolean restoreTimer(StreamWriter stream, TimerReference reference) {
    PendingTimer timer =
        stream.store.get(
            stream.keys.createKey(
                Table.DISCARDED_TIMERS, reference.getProcessorId(), reference.getName()),
            PendingTimer.parser());
    if (timer == null
        || !timer.getEventId().equals(reference.getEventId())
        || !DiscardedTimers.findRefusal(stream.state, stream.keys, reference).isEmpty()) {
      return false;
    }
    DiscardedTimers.removeTimer(stream, reference.getProcessorId(), reference.getName());
    insertTimer(
        stream,
        stream.keys.createKey(Table.TIMERS, reference.getProcessorId(), reference.getName()),
        timer.toBuilder().clearOverdueAtImport().build());
    Checkpoint checkpoint = stream.findCheckpoint(reference.getProcessorId());
    if (checkpoint != null && stream.state.isApplying(Rule.LATER_OUTPUTS)) {
      // It is now an output of its event, which a rerun has to consider.
      Checkpoint.Builder result = checkpoint.toBuilder();
      result
          .getOutputsBuilder()
          .setIndirectSourceEndOffset(
              Math.max(
                  checkpoint.getOutputs().getIndirectSourceEndOffset(),
                  timer.getOrigin().getSourceOffset() + 1));
      stream.setCheckpoint(result);
    }
    return true;
  }

  private static PendingTimer.Builder createTimer(
      StreamWriter stream,
      TimerChange change,
      String eventId,
      TimerOrigin origin,
      TraceContext trace,
      StreamRecord source) {
    PendingTimer.Builder builder =
        PendingTimer.newBuilder()
            .setDueAtMs(change.getDueAtMs())
            .setDueAtRoundingNs(change.getDueAtRoundingNs())
            .setDataJson(change.getDataJson())
            .setEventId(eventId)
            .setRecoveryCount(source.getRecoveryCount())
            .setWithheldDepth(source.getWithheldDepth());
    if (RestoredDoubts.mayRepeatWork(stream.state, source.getRecoveryCount())) {
      builder.setForgottenTime(
          RestoreAttempts.boundTimer(source, change.getDueAtMs() - stream.nowMs));
    }
    // A processor may read a clock. Disks that await their confirmation may already be a recovery.
    builder.setRescheduled(
        stream.state.isApplying(Rule.WITHHELD_DECISIONS)
            && (stream.state.getRestorePolicy().predatesLoss(source.getRecoveryCount())
                || stream.state.getConfiguration().getAwaitsDiskConfirmation()));
    if (stream.state.isApplying(Rule.TIMER_ORIGINS)) {
      builder.setOrigin(origin);
    }
    if (!trace.getTraceparent().isEmpty() && stream.state.isApplying(Rule.TRACE_CONTEXTS)) {
      builder.setTrace(trace);
    }
    return builder;
  }

  private static void insertTimer(StreamWriter stream, Key key, PendingTimer timer) {
    stream.store.insert(key, timer);
    stream.store.insert(createDueKey(key, timer), StreamWriter.EMPTY_VALUE);
    stream.observer.onTimerSet(timer.getDueAtMs());
  }

  private static void deleteTimer(StreamWriter stream, Key key, PendingTimer timer) {
    stream.store.delete(key);
    stream.store.delete(createDueKey(key, timer));
  }

  private static Key createDueKey(Key key, PendingTimer timer) {
    return Table.DUE_TIMERS.createKey(timer.getDueAtMs(), key.getBytes());
  }
}
