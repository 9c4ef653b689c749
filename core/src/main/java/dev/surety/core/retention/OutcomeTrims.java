package dev.surety.core.retention;

import dev.surety.core.state.CommandResult;
import dev.surety.core.state.OutcomeLog;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.RetentionPolicy;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.TrimSchedule;
import dev.surety.protocol.OutcomeChunkOrBuilder;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamHead;

/** Deletes the oldest chunk of the outcome log once none of its obligations is left. */
public final class OutcomeTrims {
  private OutcomeTrims() {}

  public static boolean canDeleteFirstChunk(PartitionState state) {
    OutcomeLog log = state.getOutcomeLog();
    long number = log.getFirstChunkNumber();
    if (number == log.getOutcomeCount() / OutcomeLog.CHUNK_SIZE) {
      return false;
    }
    OutcomeChunkOrBuilder chunk = log.getChunk(number);
    // The newest entry is the likeliest to be left.
    for (int index = chunk.getStreamsCount() - 1; index >= 0; index--) {
      StreamHead head = state.getHead(new StreamKeys(chunk.getStreams(index)));
      long offset = chunk.getObligationOffsets(index);
      if (offset >= head.getFirstOffset() && offset < head.getNextOffset()) {
        return false;
      }
    }
    return true;
  }

  public static CommandResult applyTrim(PartitionState state) {
    if (!state.isApplying(Rule.RETENTION) || !canDeleteFirstChunk(state)) {
      return CommandResult.STALE;
    }
    OutcomeLog log = state.getOutcomeLog();
    OutcomeChunkOrBuilder chunk = log.getChunk(log.getFirstChunkNumber());
    log.deleteChunk(chunk.getNumber());
    TrimSchedule.changeState(
        state,
        next -> {
          next.setFirstOutcomeChunkNumber(chunk.getNumber() + 1);
          if (state.isApplying(Rule.DELETED_OUTCOME_BOUNDS)) {
            DeletedOutcomeBounds.addChunk(state, next, chunk);
            return;
          }
          next.setOutcomeMaxTimeMs(chunk.getMaxTimeMs());
          for (int index = 0; index < chunk.getStreamsCount(); index++) {
            next.setOutcomeExpiryMs(
                Math.max(next.getOutcomeExpiryMs(), getExpiryMs(state, chunk, index)));
          }
        });
    return CommandResult.APPLIED;
  }

  /** Returns a time from which the entry of a trimmed obligation was outside the retention. */
  public static long getExpiryMs(PartitionState state, OutcomeChunkOrBuilder chunk, int index) {
    String stream = chunk.getStreams(index);
    return Math.min(
        state.getHead(new StreamKeys(stream)).getTrim().getTrimmedAtMs(),
        Math.max(
            // The current rule says nothing about the time before it was set.
            state.getRetention().getRulesChangedAtMs(),
            RetentionPolicy.getExpiryMs(
                chunk.getBaseTimeMs() + chunk.getTimeDeltasMs(index),
                RetentionPolicy.selectRule(state.getConfiguration(), stream).getRetentionMs())));
  }
}
