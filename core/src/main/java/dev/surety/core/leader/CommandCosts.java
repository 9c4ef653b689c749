package dev.surety.core.leader;

import dev.surety.core.processor.StateChunks;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Command;
import dev.surety.protocol.Commit;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.StreamRecord;
import org.jspecify.annotations.Nullable;

/** Estimates how many bytes the state machine writes for a command beyond the command's own. */
public final class CommandCosts {
  private static final int KEYS_PER_EVENT = 2;
  private static final int KEYS_PER_OUTPUT = 4;

  /** An event can update the checkpoint of each processor. */
  private static final long CHECKPOINT_BYTES = 16;

  private static final long OUTCOME_BYTES = 256;

  private CommandCosts() {}

  public static long estimateWrittenBytes(PartitionState state, Command command) {
    long nameBytes = command.getStream().length(); // Each key has the stream's name.
    var keys = new StreamKeys(command.getStream());
    return switch (command.getCommandCase()) {
      case APPEND ->
          command.getAppend().getEventsCount()
              * (nameBytes * KEYS_PER_EVENT
                  + CHECKPOINT_BYTES * state.getConfiguration().getProcessorsCount());
      case COMMIT -> nameBytes * countKeys(command.getCommit());
      case RESET_STATE -> nameBytes * command.getResetState().getSpilledKeysCount();
      case MERGE_STATE -> nameBytes * StateChunks.CHUNK_CHANGE_COUNT;
      case REVIEW_OBLIGATION -> {
        long offset = command.getReviewObligation().getOffset();
        yield state.log.isTrimmed(keys, offset)
            ? 0
            : getSize(state.log.findStoredRecord(keys, offset));
      }
      case OPERATOR -> {
        long offset = getObligationOffset(command.getOperator());
        yield state.log.isTrimmed(keys, offset) ? 0 : getSize(state.log.findRecord(keys, offset));
      }
      default -> 0;
    };
  }

  /** Settling a batch of sent events rewrites each one's obligation, and appends its outcome. */
  public static long estimateSettlementBytes(PartitionRequest batch) {
    long nameBytes =
        (long) batch.getAppend().getSent().getSourceStream().length() + batch.getStream().length();
    return batch.getSerializedSize()
        + batch.getAppend().getEventsCount() * (KEYS_PER_OUTPUT * nameBytes + OUTCOME_BYTES);
  }

  /** Returns -1 for a request that is not about an obligation. */
  private static long getObligationOffset(OperatorRequest request) {
    return switch (request.getActionCase()) {
      case CANCEL_OFFSET -> request.getCancelOffset();
      case RESUBMIT_OFFSET -> request.getResubmitOffset();
      case REPIN_OFFSET -> request.getRepinOffset();
      case DISMISS_OFFSET -> request.getDismissOffset();
      case RESOLVE -> request.getResolve().getOffset();
      default -> -1;
    };
  }

  private static int getSize(@Nullable StreamRecord record) {
    return record == null ? 0 : record.getSerializedSize();
  }

  private static long countKeys(Commit commit) {
    long outputCount = 0;
    for (EventOutput output : commit.getOutputsList()) {
      outputCount += InputValidator.countOutputs(output);
    }
    int changeCount = EncodedStateEntries.listChanges(commit).size();
    return (commit.hasStateTotals() ? StateChunks.countChunks(changeCount) : changeCount)
        + KEYS_PER_OUTPUT * outputCount;
  }
}
