package dev.surety.core.processor;

import dev.surety.core.effect.ForgottenAttempts;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.FireTimer;
import dev.surety.protocol.ForgottenTime;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerChange;
import dev.surety.protocol.TimerFired;
import dev.surety.protocol.TimerOrigin;

/** Sets, cancels and fires the durable timers of processors. */
public final class TimerApplier {
  private TimerApplier() {}

  static void applyChange(
      StreamWriter stream,
      String processorId,
      TimerChange change,
      String eventId,
      TimerOrigin origin,
      StreamRecord source) {
    Key key = stream.keys.createKey(Table.TIMERS, processorId, change.getName());
    PendingTimer old = stream.store.get(key, PendingTimer.parser());
    if (old != null) {
      deleteTimer(stream, key, old);
    }
    if (change.hasDueAtMs()) {
      PendingTimer.Builder builder =
          PendingTimer.newBuilder()
              .setDueAtMs(change.getDueAtMs())
              .setDueAtRoundingNs(change.getDueAtRoundingNs())
              .setDataJson(change.getDataJson())
              .setEventId(eventId)
              .setRecoveryCount(source.getRecoveryCount());
      if (stream.state.mayRepeatForgottenWork(source.getRecoveryCount())) {
        builder.setForgottenTime(
            ForgottenAttempts.boundTimer(source, change.getDueAtMs() - stream.nowMs));
      }
      if (stream.state.isApplying(Rule.TIMER_ORIGINS)) {
        builder.setOrigin(origin);
      }
      PendingTimer timer = builder.build();
      stream.store.insert(key, timer);
      stream.store.insert(createDueKey(key, timer), StreamWriter.EMPTY_VALUE);
      stream.observer.onTimerSet(timer.getDueAtMs());
    }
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
    stream.appendRecord(createFiredRecord(stream, timer).setTimerFired(fired).build());
    return CommandResult.APPLIED;
  }

  /** A timer that no forgotten history can have fired passes no doubt on to its descendants. */
  private static StreamRecord.Builder createFiredRecord(StreamWriter stream, PendingTimer timer) {
    if (!stream.state.mayRepeatForgottenWork(timer.getRecoveryCount())) {
      return stream.createRecord(timer.getRecoveryCount());
    }
    ForgottenTime time =
        timer.hasForgottenTime()
            ? timer.getForgottenTime()
            : ForgottenTime.newBuilder()
                .setEarliestMs(timer.getDueAtMs())
                .setIsStoredTimer(true)
                .build();
    return ForgottenAttempts.mayHaveReached(
            time.getEarliestMs(), stream.state.getHeader().getRecoveredAtMs())
        ? stream.createRecord(timer.getRecoveryCount()).setForgottenTime(time)
        : stream.createRecord();
  }

  private static void deleteTimer(StreamWriter stream, Key key, PendingTimer timer) {
    stream.store.delete(key);
    stream.store.delete(createDueKey(key, timer));
  }

  private static Key createDueKey(Key key, PendingTimer timer) {
    return Table.DUE_TIMERS.createKey(timer.getDueAtMs(), key.getBytes());
  }
}
