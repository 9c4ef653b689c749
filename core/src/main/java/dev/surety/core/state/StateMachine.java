package dev.surety.core.state;

import dev.surety.core.store.BaseStore;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * The deterministic state machine of one partition. Time arrives in the batch, and every command
 * rechecks its preconditions, so a stale proposer is harmless.
 */
public final class StateMachine {
  private static final int MAX_BUFFERED_CHANGE_COUNT = 32_768;
  private static final int MAX_BUFFERED_BYTES = 8 << 20;

  private final PartitionState state;
  private long flushedIndex;

  public StateMachine(BaseStore store) {
    state = new PartitionState(store);
    flushedIndex = state.getAppliedIndex();
  }

  public PartitionState getState() {
    return state;
  }

  /** Whether a Configure command with {@code configuration} would change the state. */
  public boolean isNewer(ClusterConfiguration configuration) {
    return ConfigurationApplier.isNewer(configuration, state.getConfiguration());
  }

  /** Applies the log entry at {@code index} and returns the result of each of its commands. */
  public List<CommandResult> applyBatch(long index, CommandBatch batch, StateObserver observer) {
    if (index <= state.getAppliedIndex()) {
      throw new IllegalArgumentException(
          "index: expected more than " + state.getAppliedIndex() + ", actual " + index);
    }
    List<CommandResult> results = new ArrayList<>(batch.getCommandsCount());
    for (Command command : batch.getCommandsList()) {
      results.add(applyCommand(command, observer, batch.getTimeMs()));
    }
    state.setAppliedIndex(index);
    state.store.releaseWrittenChanges();
    if (state.store.getBufferedChangeCount() >= MAX_BUFFERED_CHANGE_COUNT
        || state.getBufferedBytes() >= MAX_BUFFERED_BYTES) {
      flushChanges();
    }
    return results;
  }

  /** Hands the changes of all applied entries, with the applied index, to the base store. */
  public void flushChanges() {
    state.store.releaseWrittenChanges();
    if (flushedIndex != state.getAppliedIndex()) {
      flushedIndex = state.getAppliedIndex();
      state.flush();
    }
  }

  private CommandResult applyCommand(Command command, StateObserver observer, long nowMs) {
    var stream = new StreamWriter(state, command.getStream(), observer, nowMs);
    CommandResult result =
        switch (command.getCommandCase()) {
          case APPEND -> AppendApplier.applyAppend(stream, command.getAppend());
          case COMMIT -> CheckpointApplier.applyCommit(stream, command.getCommit());
          case RECORD_FAILURE -> CheckpointApplier.applyFailure(stream, command.getRecordFailure());
          case RESET_STATE -> CheckpointApplier.applyReset(stream, command.getResetState());
          case START_ATTEMPT -> EffectApplier.applyStartAttempt(stream, command.getStartAttempt());
          case RECORD_EVIDENCE -> EffectApplier.applyEvidence(stream, command.getRecordEvidence());
          case REVIEW_OBLIGATION ->
              EffectApplier.applyReview(stream, command.getReviewObligation());
          case FIRE_TIMER -> TimerApplier.applyFire(stream, command.getFireTimer());
          case OPERATOR -> new OperatorApplier(stream, command.getOperator()).applyRequest();
          case CONFIGURE ->
              ConfigurationApplier.applyConfiguration(state, command.getConfigure(), nowMs);
          case ADVANCE_BACKFILL ->
              ConfigurationApplier.applyBackfill(
                  state, command.getAdvanceBackfill(), observer, nowMs);
          case COMMAND_NOT_SET ->
              // Skipping it would make this replica diverge from the ones that know the command.
              throw new IllegalStateException("The log has a command of a newer release");
        };
    stream.finish();
    return result;
  }
}
