package dev.surety.core.retention;

import dev.surety.core.port.TimeRange;
import dev.surety.core.record.RecordDigests;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.rerun.RerunMarks;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.RetentionPolicy;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.TrimSchedule;
import dev.surety.core.stream.EmitChains;
import dev.surety.protocol.AdvanceBackfill;
import dev.surety.protocol.Backfill;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.RetentionRule;
import dev.surety.protocol.RetentionState;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TrimBlocker;
import dev.surety.protocol.TrimStreams;

/**
 * Deletes expired history from the start of streams, and schedules their next trims. A command only
 * names streams: the rules that hold when it is applied decide what is deleted.
 */
public final class TrimApplier {
  private final PartitionState state;
  private final TimeRange now;
  private long trimmedRecordCount;

  public TrimApplier(PartitionState state, TimeRange now) {
    this.state = state;
    this.now = now;
  }

  /** Starts the pass that schedules every stream, if {@code next} has other retention rules. */
  public static void applyConfiguration(
      PartitionState state, ClusterConfiguration next, long nowMs) {
    boolean hasChanged =
        !next.getRetentionRulesList().equals(state.getConfiguration().getRetentionRulesList());
    // What an earlier feature version has trimmed is undated, and may be newer than a feed's
    // cursor.
    RetentionState old = state.getRetention();
    boolean isUndated = old.getRulesVersion() > 0 && old.getRulesChangedAtMs() == 0;
    if ((hasChanged || isUndated) && state.isApplying(Rule.DELETED_OUTCOME_BOUNDS)) {
      TrimSchedule.changeState(
          state,
          retention -> {
            retention.setRulesChangedAtMs(nowMs);
            DeletedOutcomeBounds.addRules(retention, next.getRetentionRulesList());
            if (isUndated && old.getOutcomeExpiryMs() > 0) {
              retention.setOutcomeExpiryMs(Math.max(old.getOutcomeExpiryMs(), nowMs));
            }
          });
    }
    if (hasChanged) {
      TrimSchedule.changeState(
          state,
          retention ->
              retention
                  .setRulesVersion(next.getVersion())
                  .clearScheduledStreamCount()
                  .setPass(Backfill.newBuilder().setConfigurationVersion(next.getVersion())));
    }
  }

  /** The streams that the budget does not reach stay due. */
  public CommandResult applyTrim(TrimStreams command) {
    if (!state.isApplying(Rule.RETENTION)) {
      return CommandResult.STALE;
    }
    var budget = new TrimBudget();
    for (int index = 0; index < command.getStreamsCount() && !budget.isExhausted(); index++) {
      trimStream(command.getStreams(index), budget);
    }
    if (budget.getByteCount() > 0) {
      TrimSchedule.changeState(
          state,
          next ->
              next.setTrimmedRecordCount(next.getTrimmedRecordCount() + trimmedRecordCount)
                  .setTrimmedBytes(next.getTrimmedBytes() + budget.getByteCount()));
    }
    return CommandResult.APPLIED;
  }

  /** Applies one page of the pass that follows a change of the rules. It deletes nothing. */
  public CommandResult applyPass(AdvanceBackfill page) {
    RetentionState retention = state.getRetention();
    if (!retention.hasPass()
        || retention.getPass().getConfigurationVersion() != page.getConfigurationVersion()) {
      return CommandResult.STALE;
    }
    page.getStreamsList().forEach(name -> trimStream(name, TrimBudget.createExhausted()));
    TrimSchedule.changeState(
        state,
        next -> {
          next.setScheduledStreamCount(next.getScheduledStreamCount() + page.getStreamsCount());
          if (page.getNextKey().isEmpty()) {
            next.clearPass();
          } else {
            next.getPassBuilder().setNextKey(page.getNextKey());
          }
        });
    return CommandResult.APPLIED;
  }

  private void trimStream(String name, TrimBudget budget) {
    var stream = new StreamWriter(state, name, StateObserver.NONE, now);
    RetentionRule rule = RetentionPolicy.selectRule(state.getConfiguration(), name);
    var ids = new TrimmedIds(stream, rule.getDeduplicationMs(), budget);
    TrimRules.Hold hold = trimRecords(stream, rule.getRetentionMs(), ids, budget);

    long dueAtMs = Math.min(hold.dueAtMs(), ids.finishTrim());
    TrimSchedule.scheduleStream(stream, dueAtMs, hold.blocker());
    stream.finish();
  }

  /** Returns why the first remaining record stays. */
  private TrimRules.Hold trimRecords(
      StreamWriter stream, long retentionMs, TrimmedIds ids, TrimBudget budget) {
    var rules = new TrimRules(state, stream.keys, retentionMs, now.earliestMs());
    var marks = new RerunMarks(stream);
    long offset = stream.getFirstOffset();
    long maxTimeMs = stream.getTrimState().getMaxRecordTimeMs();
    StreamRecord last = null;
    var result = new TrimRules.Hold(TrimBlocker.TRIM_BLOCKER_NONE, RetentionPolicy.NEVER);
    for (; retentionMs > 0 && offset < stream.getNextOffset(); offset++) {
      StreamRecord record = state.log.getStoredRecord(stream.keys, offset);
      TrimRules.Hold hold = rules.findHold(offset, record);
      if (hold != null || budget.isExhausted()) {
        result = hold != null ? hold : new TrimRules.Hold(result.blocker(), now.earliestMs());
        break;
      }
      if (record.hasEvent()
          && !record.getEvent().getSource().equals(RecordEvents.PROCESSOR_SOURCE)) {
        ids.addEvent(offset, record);
      }
      marks.deleteMarks(offset, record);
      new EmitChains(stream).deleteCount(offset, record);
      budget.addCost(1, stream.deleteFirstRecord(record));
      trimmedRecordCount++;
      maxTimeMs = Math.max(maxTimeMs, record.getTimeMs());
      last = record;
    }
    if (last != null) {
      stream.setTrimState(
          stream.getTrimState().toBuilder()
              .setTrimmedAtMs(now.earliestMs())
              .setMaxRecordTimeMs(maxTimeMs)
              .setLastRecordDigest(
                  RecordDigests.digestIdentity(stream.keys.getStream(), offset - 1, last)));
    }
    return result;
  }
}
