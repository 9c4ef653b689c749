package dev.surety.core.leader;

import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Command;
import dev.surety.protocol.Commit;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.StreamRecord;

/** Estimates how many bytes the state machine writes for a command beyond the command's own. */
public final class CommandCosts {
  private static final int KEYS_PER_EVENT = 2;
  private static final int KEYS_PER_OUTPUT = 4;

  private CommandCosts() {}

  public static long estimateWrittenBytes(PartitionState state, Command command) {
    long nameBytes = command.getStream().length(); // Each key has the stream's name.
    return switch (command.getCommandCase()) {
      case APPEND -> nameBytes * KEYS_PER_EVENT * command.getAppend().getEventsCount();
      case COMMIT -> nameBytes * countKeys(command.getCommit());
      case RESET_STATE -> nameBytes * command.getResetState().getSpilledKeysCount();
      case REVIEW_OBLIGATION -> {
        StreamRecord record =
            state.findStoredRecord(
                new StreamKeys(command.getStream()), command.getReviewObligation().getOffset());
        yield record == null ? 0 : record.getSerializedSize();
      }
      default -> 0;
    };
  }

  private static long countKeys(Commit commit) {
    long outputCount = 0;
    for (EventOutput output : commit.getOutputsList()) {
      outputCount +=
          output.getObligationsCount()
              + output.getEmittedEventsCount()
              + output.getCancelledSupersedeKeysCount()
              + output.getTimerChangesCount();
    }
    return commit.getStateChangesCount() + KEYS_PER_OUTPUT * outputCount;
  }
}
